#include "admin/connection_limits.h"

#include <sys/socket.h>

namespace vdarray {
namespace {

constexpr size_t kMaxAnonymousCount = 64;
constexpr size_t kMaxAuthenticatedCount = 32;
// Lets each client of a burst present its token.
constexpr std::chrono::milliseconds kMinEvictionAge{1000};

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

ConnectionTable::Handle ConnectionTable::add_connection(int socket) {
    std::unique_lock guard(mutex_);
    changed_.wait(guard, [&] { return authenticated_.size() < kMaxAuthenticatedCount; });
    while (anonymous_.size() >= kMaxAnonymousCount) {
        const auto eviction_time = anonymous_.front().accept_time + kMinEvictionAge;
        if (std::chrono::steady_clock::now() < eviction_time) {
            changed_.wait_until(guard, eviction_time);
        } else {
            shutdown(anonymous_.front().socket, SHUT_RDWR);
            changed_.wait(guard);
        }
    }
    return {anonymous_.insert(anonymous_.end(), {socket, std::chrono::steady_clock::now()})};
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
