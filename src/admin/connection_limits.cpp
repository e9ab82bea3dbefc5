#include "admin/connection_limits.h"

#include <sys/socket.h>

#include <algorithm>

namespace vdarray {
namespace {

constexpr size_t kMaxAuthenticatedCount = 32;

}  // namespace

void RequestSlots::lock() {
    std::unique_lock guard(mutex_);
    const uint64_t index = request_count_++;
    released_.wait(guard, [&] { return index < release_count_ + kSlotCount; });
}

void RequestSlots::unlock() {
    const std::lock_guard guard(mutex_);
    ++release_count_;
    released_.notify_all();
}

ConnectionTable::ClientWait::ClientWait(ConnectionTable& table, const Handle& handle)
    : table_(table), entry_(*handle.entry) {
    const std::lock_guard guard(table_.mutex_);
    entry_.wait_start_time = Clock::now();
}

ConnectionTable::ClientWait::~ClientWait() {
    const std::lock_guard guard(table_.mutex_);
    entry_.completed_wait = entry_.get_client_wait(Clock::now());
    entry_.wait_start_time.reset();
}

ConnectionTable::Handle ConnectionTable::add_connection(int socket) {
    std::unique_lock guard(mutex_);
    changed_.wait(guard, [&] { return authenticated_.size() < kMaxAuthenticatedCount; });
    while (anonymous_.size() >= limits_.max_anonymous_count) {
        const Clock::time_point now = Clock::now();
        const Entry& slowest =
            *std::ranges::max_element(anonymous_, {}, [now](const Entry& entry) { return entry.get_client_wait(now); });
        if (const Clock::duration wait = slowest.get_client_wait(now); wait < limits_.min_eviction_wait) {
            changed_.wait_for(guard, limits_.min_eviction_wait - wait);
        } else {
            shutdown(slowest.socket, SHUT_RDWR);
            changed_.wait(guard);
        }
    }
    return {anonymous_.insert(anonymous_.end(), {socket})};
}

void ConnectionTable::mark_authenticated(Handle& handle) {
    const std::lock_guard guard(mutex_);
    authenticated_.splice(authenticated_.end(), anonymous_, handle.entry);
    handle.is_authenticated = true;
    changed_.notify_all();
}

void ConnectionTable::remove_connection(const Handle& handle) {
    const std::lock_guard guard(mutex_);
    (handle.is_authenticated ? authenticated_ : anonymous_).erase(handle.entry);
    changed_.notify_all();
}

}  // namespace vdarray
