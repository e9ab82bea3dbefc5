// Bounds the threads of the admin port, so that clients without a token cannot delay those that have one.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <list>
#include <mutex>
#include <optional>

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
    using Clock = std::chrono::steady_clock;

    struct Limits {
        size_t max_anonymous_count = 128;
        // The timeout of one read, so that a client of a burst has as long to present its token as any other.
        Clock::duration min_eviction_wait = std::chrono::seconds(2);
    };
    struct Entry {
        Clock::duration get_client_wait(Clock::time_point now) const {
            return completed_wait + (now - wait_start_time.value_or(now));
        }

        int socket = -1;
        Clock::duration completed_wait{};
        std::optional<Clock::time_point> wait_start_time;
    };
    struct Handle {
        std::list<Entry>::iterator entry;
        bool is_authenticated = false;
    };

    // Spans a read or write of a connection. Any other delay is the node's, and does not count towards an eviction.
    class ClientWait {
    public:
        ClientWait(ConnectionTable& table, const Handle& handle);
        ClientWait(const ClientWait&) = delete;
        ClientWait& operator=(const ClientWait&) = delete;
        ~ClientWait();

    private:
        ConnectionTable& table_;
        Entry& entry_;
    };

    explicit ConnectionTable(const Limits& limits) : limits_(limits) {}

    // Blocks at either limit, so further connections wait in the listen queue. At the limit of anonymous connections,
    // it shuts down the one with the longest sum of ClientWaits, once that is `min_eviction_wait`.
    Handle add_connection(int socket);
    void mark_authenticated(Handle& handle);
    // Call before the socket is closed.
    void remove_connection(const Handle& handle);

private:
    const Limits limits_;
    std::mutex mutex_;
    std::condition_variable changed_;
    std::list<Entry> anonymous_;
    std::list<Entry> authenticated_;
};

}  // namespace vdarray
