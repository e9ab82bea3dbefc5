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

    // No result is reused, however recent: a write that follows the close can have reached the caller since then.
    State query_state(Instant /*now*/) {
        const std::scoped_lock lock(mutex_);
        if (stream_ == nullptr) return State::kClosed;
        return !is_disconnect_requested_ && stream_->is_closed_by_peer() ? State::kPeerClosed : State::kOpen;
    }

private:
    std::mutex mutex_;
    const Connection* stream_;
    bool is_disconnect_requested_ = false;
};

}  // namespace vdarray
