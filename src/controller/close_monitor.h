// Tells a scheduler on any worker whether an NBD client still expects its writes to be applied.
//
// A client can close its connection and write through another one at once. The close reaches the connection's worker
// as an event, which a pause or a slow thread delays for any time, so this queries the socket instead.
#pragma once

#include <mutex>

#include "io/network.h"

namespace vdarray {

class CloseMonitor {
public:
    enum class State {
        kOpen,        // Or closed after a disconnect request, which keeps the earlier requests.
        kPeerClosed,  // The connection has yet to read the final input, which can end with a disconnect request.
        kClosed,
    };

    // `stream` must exist, and must not be detached, until mark_closed is called.
    explicit CloseMonitor(const Connection& stream) : stream_(&stream) {}

    void mark_closed() {
        const std::scoped_lock lock(mutex_);
        stream_ = nullptr;
    }

    void set_disconnect_requested(bool is_requested) {
        const std::scoped_lock lock(mutex_);
        is_disconnect_requested_ = is_requested;
    }

    bool is_disconnect_requested() {
        const std::scoped_lock lock(mutex_);
        return is_disconnect_requested_;
    }

    State query_state(Instant now) {
        const std::scoped_lock lock(mutex_);
        if (stream_ == nullptr) return State::kClosed;
        if (is_disconnect_requested_ || now < next_query_time_) return State::kOpen;
        if (stream_->get_receive_state().has_peer_closed) return State::kPeerClosed;
        next_query_time_ = now + kQueryInterval;
        return State::kOpen;
    }

private:
    static constexpr Duration kQueryInterval = 1ms;  // Bounds the system calls of a busy connection.

    std::mutex mutex_;
    const Connection* stream_;
    bool is_disconnect_requested_ = false;
    Instant next_query_time_;
};

}  // namespace vdarray
