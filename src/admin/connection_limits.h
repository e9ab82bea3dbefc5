// Bounds the threads of the admin port, so that clients without a token cannot delay those that have one.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <list>
#include <mutex>

namespace vdarray {

// A first-in, first-out semaphore for std::unique_lock.
class RequestSlots {
public:
    static constexpr uint64_t kSlotCount = 8;

    void lock();
    void unlock();

private:
    std::mutex mutex_;
    std::condition_variable released_;
    uint64_t request_count_ = 0;
    uint64_t release_count_ = 0;
};

// The open connections, each of which has a thread.
class ConnectionTable {
public:
    struct Entry {
        int socket = -1;
        std::chrono::steady_clock::time_point accept_time;
    };
    struct Handle {
        std::list<Entry>::iterator entry;
        bool is_authenticated = false;
    };

    // Blocks at either limit, so further connections wait in the listen queue. At the limit of anonymous connections,
    // it shuts down the oldest.
    Handle add_connection(int socket);
    void mark_authenticated(Handle& handle);
    // Call before the socket is closed.
    void remove_connection(const Handle& handle);

private:
    std::mutex mutex_;
    std::condition_variable changed_;
    std::list<Entry> anonymous_;  // Oldest first.
    std::list<Entry> authenticated_;
};

}  // namespace vdarray
