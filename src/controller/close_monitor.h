// Tells a scheduler on any worker whether an NBD client still expects its writes to be applied.
//
// A client can close its connection and write through another one at once. The close reaches the connection's worker
// as an event, which a pause or a slow thread delays for any time, so this queries the socket instead.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "io/network.h"

namespace vdarray {

class CloseMonitor {
public:
    enum class State {
        kOpen,        // Or closed after a disconnect request, which keeps the earlier requests.
        kPeerClosed,  // The connection has yet to read the final input, which can end with a disconnect request.
        kClosed,
    };

    // When a router queried the socket. See data_path/close_detector.h.
    struct Query {
        Instant time;
        uint64_t access_count = 0;
    };

    // `stream` must exist, and must not be detached, until mark_closed is called.
    explicit CloseMonitor(const Connection& stream) : stream_(&stream) {}

    void mark_closed() {
        const std::scoped_lock lock(mutex_);
        stream_ = nullptr;
        is_last_query_open_ = false;
    }

    void set_disconnect_requested(bool is_requested) {
        const std::scoped_lock lock(mutex_);
        is_disconnect_requested_ = is_requested;
        is_last_query_open_ = false;
    }

    bool is_disconnect_requested() {
        const std::scoped_lock lock(mutex_);
        return is_disconnect_requested_;
    }

    State query_state(std::optional<Query> query = std::nullopt) {
        const std::scoped_lock lock(mutex_);
        if (stream_ == nullptr) return State::kClosed;
        const bool is_open = is_disconnect_requested_ || !stream_->is_closed_by_peer();
        if (query) last_query_ = *query;
        is_last_query_open_ = is_open && query.has_value();
        return is_open ? State::kOpen : State::kPeerClosed;
    }

    // Returns the argument of the last query_state, if that returned kOpen and no change has been reported since.
    std::optional<Query> get_last_open_query() const {
        return is_last_query_open_ ? std::optional(last_query_) : std::nullopt;
    }

private:
    std::atomic<bool> is_last_query_open_ = false;
    Query last_query_;  // Only the router of the connection's shard uses it.
    std::mutex mutex_;
    const Connection* stream_;
    bool is_disconnect_requested_ = false;
};

}  // namespace vdarray
