#include "io/reactor.h"

#include <sched.h>

#include "io/descriptor_poller.h"
#include "io/ring.h"
#include "io/tcp_network.h"

namespace vdarray {
namespace {

// Each write to an eventfd is an edge, so its counter is never read.
void watch_wake_descriptor(Ring& ring, int descriptor) {
    io_uring_sqe* entry = ring.prepare([&ring, descriptor](const Ring::Completion& completion) {
        if (completion.is_last) watch_wake_descriptor(ring, descriptor);
    });
    io_uring_prep_poll_multishot(entry, descriptor, EPOLLIN);
}

}  // namespace

Result<std::unique_ptr<Reactor>> Reactor::create(const ReactorOptions& options) {
    Result<std::unique_ptr<Ring>> ring = Ring::create();
    RETURN_IF_ERROR(ring.status());
    std::unique_ptr<Reactor> reactor(new Reactor(options, std::move(*ring)));
    if (!reactor->posted_.get_wake_descriptor().is_valid() || !reactor->poller_->is_valid()) {
        return make_system_error(errno, "cannot create the descriptors of a reactor");
    }
    return reactor;
}

Reactor::Reactor(const ReactorOptions& options, std::unique_ptr<Ring> ring)
    : options_(options),
      ring_(std::move(ring)),
      poller_(std::make_unique<DescriptorPoller>(*ring_)),
      network_(std::make_unique<TcpNetwork>(*this)) {
    watch_wake_descriptor(*ring_, posted_.get_wake_descriptor().get());
}

// Queued callbacks can own connections and timers, whose destructors use the other members.
Reactor::~Reactor() {
    ring_->cancel_all();
    posted_.clear();
    timers_.clear();
    while (!deferred_.empty()) std::exchange(deferred_, {});
}

Network& Reactor::get_network() { return *network_; }

void Reactor::run() {
    run_until([this] { return is_stopped_; });
    ring_->cancel_all();
}

void Reactor::stop() {
    post([this] { is_stopped_ = true; });
}

void Reactor::run_until(absl::FunctionRef<bool()> is_done) {
    ring_->bind_to_thread();
    run_deferred();
    while (!is_done()) {
        network_->start_operations();
        wait_for_events();
        dispatch_events();
    }
}

// Heartbeats alone must not start polling, or an idle thread would take time from one that shares its CPU.
bool Reactor::is_polling() const {
    constexpr uint64_t kMinBusyIterationCount = 16;
    return busy_iteration_count_ >= kMinBusyIterationCount;
}

void Reactor::wait_for_events() {
    if (is_polling() || !deferred_.empty()) return ring_->submit();

    std::optional<Duration> timeout;
    if (const std::optional<Instant> deadline = timers_.get_next_deadline()) timeout = *deadline - get_time();
    if (timeout && *timeout <= 0ns) return ring_->submit();

    posted_.set_sleeping(true);
    posted_.is_empty() ? ring_->submit_and_wait(timeout) : ring_->submit();
    posted_.set_sleeping(false);
}

void Reactor::dispatch_events() {
    const Instant now = get_time();
    timers_.set_time(now);

    bool has_event = ring_->dispatch_completions();
    posted_.consume_all([&](Callback<>& callback) {
        callback();
        has_event = true;
    });
    // A result that has arrived takes effect before its timeout can fire.
    run_deferred();
    while (Callback<> callback = timers_.take_due_callback()) {
        callback();
        has_event = true;
    }
    run_deferred();

    // A polling thread that was descheduled has not been idle, and must not add a wake-up to the delay.
    const bool was_idle = !has_event || !is_polling();
    if (was_idle && now - last_event_time_ >= options_.poll_duration) busy_iteration_count_ = 0;
    if (has_event) {
        last_event_time_ = now;
        ++busy_iteration_count_;
    }
    if (!has_event && is_polling() && options_.yield_when_idle) ::sched_yield();
}

void Reactor::run_deferred() {
    while (!deferred_.empty()) {
        deferred_.swap(running_deferred_);
        for (Callback<>& callback : running_deferred_) std::exchange(callback, nullptr)();
        running_deferred_.clear();
    }
}

}  // namespace vdarray
