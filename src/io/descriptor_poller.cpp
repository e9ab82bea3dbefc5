#include "io/descriptor_poller.h"

#include <spdlog/spdlog.h>

#include <array>

#include "io/ring.h"

namespace vdarray {

DescriptorPoller::Watch::Watch(DescriptorPoller& poller, int descriptor, uint32_t events,
                               std::function<void(uint32_t)> on_ready)
    : poller_(poller), descriptor_(descriptor), id_(poller.next_id_++), events_(events) {
    poller_.callbacks_.emplace(id_, std::move(on_ready));
    control(EPOLL_CTL_ADD);
}

DescriptorPoller::Watch::~Watch() {
    ::epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_DEL, descriptor_, nullptr);
    poller_.callbacks_.erase(id_);
}

void DescriptorPoller::Watch::set_events(uint32_t events) {
    if (std::exchange(events_, events) != events) control(EPOLL_CTL_MOD);
}

void DescriptorPoller::Watch::control(int operation) {
    epoll_event event{.events = events_, .data = {.u64 = id_}};
    if (::epoll_ctl(poller_.epoll_.get(), operation, descriptor_, &event) != 0) {
        spdlog::error("{}", get_message(make_system_error(errno, "cannot watch descriptor {}", descriptor_)));
    }
}

DescriptorPoller::DescriptorPoller(Ring& ring) : ring_(ring), epoll_(::epoll_create1(EPOLL_CLOEXEC)) {
    wait_for_readiness();
}

// A multishot poll is edge-triggered, and would not report a descriptor that stays ready.
void DescriptorPoller::wait_for_readiness() {
    io_uring_sqe* entry = ring_.prepare([this](const Ring::Completion&) {
        dispatch_events();
        wait_for_readiness();
    });
    io_uring_prep_poll_add(entry, epoll_.get(), EPOLLIN);
}

void DescriptorPoller::dispatch_events() {
    std::array<epoll_event, 64> events;
    const int count = ::epoll_wait(epoll_.get(), events.data(), events.size(), 0);
    for (int index = 0; index < count; ++index) {
        const uint64_t id = events[index].data.u64;
        const auto entry = callbacks_.find(id);
        if (entry == callbacks_.end()) continue;
        const std::function<void(uint32_t)> on_ready = entry->second;  // The call can erase `entry`.
        on_ready(events[index].events);
    }
}

}  // namespace vdarray
