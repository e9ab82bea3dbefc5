// Reliable, ordered byte streams.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "common/buffer.h"
#include "common/config.h"
#include "common/status.h"
#include "io/future.h"

namespace vdarray {

// Called from the executor, never from inside a Connection method. A handler may destroy the connection.
class ConnectionHandler {
public:
    virtual ~ConnectionHandler() = default;
    // `bytes` is valid only during the call.
    virtual void on_receive(ByteSpan bytes) = 0;
    // The peer closed the stream, or it failed. No call follows.
    virtual void on_close(const Status& reason) = 0;
    // All queued output has been passed to the transport, after get_queued_bytes() had exceeded kDrainThreshold.
    virtual void on_drain() {}
    // May return the destination of the next bytes. A bulk connection then receives into it, so that the next
    // on_receive points at its start and needs no copy.
    virtual Buffer get_receive_buffer() { return {}; }
    // The peer has closed a paused stream, and `bytes` is the rest of its input. If this returns false, that is
    // discarded and on_close follows without waiting for the end of the pause.
    virtual bool is_final_input_needed(ByteSpan /*bytes*/) const { return true; }

    static constexpr size_t kDrainThreshold = 256 * kKiB;
};

// A connection between two executors. It may be posted to another thread.
class DetachedConnection {
public:
    virtual ~DetachedConnection() = default;
};

struct ReceiveState {
    Duration idle_time{};  // Since the last byte reached this machine. Its resolution is a few milliseconds.
    bool has_peer_closed = false;
};

// Byte counts of the transport, so with TLS they include its records' overhead.
struct SendState {
    uint64_t written_size = 0;  // Excludes the queued output.
    uint64_t acknowledged_size = 0;
};

// Destruction closes the stream and discards queued output.
class Connection {
public:
    virtual ~Connection() = default;

    // Starts receiving. May be called again to replace the handler.
    virtual void start(ConnectionHandler& handler) = 0;
    // Output is queued without limit, and is sent with one operation at the end of the executor's iteration.
    virtual void send_copy(ByteSpan bytes) = 0;
    virtual void send_buffer(Buffer buffer) = 0;
    // Sends the concatenation of `buffers`. The kernel may read them at any time until the peer has received them, so
    // the caller holds a SentPages, or else the peer must tolerate arbitrary bytes.
    virtual void send_pages(std::span<const Buffer> buffers) {
        for (const Buffer& buffer : buffers) send_buffer(buffer);
    }
    // The queued output is not urgent, so a thread outside the polling CPUs may send it. Later output waits behind it.
    virtual void mark_output_as_bulk() {}
    virtual size_t get_queued_bytes() const = 0;
    // The size of the prefix of the queued output that the transport is sending now.
    virtual size_t get_sending_size() const { return 0; }
    // Keeps only the first `kept_size` queued bytes. Fails if the transport may be sending later ones.
    virtual bool try_truncate_output(size_t /*kept_size*/) { return false; }
    // The bytes that the peer has acknowledged plus those received, or 0 if unknown. May make a system call.
    virtual uint64_t count_transferred_bytes() const { return 0; }
    // May make system calls.
    virtual SendState get_send_state() const { return {}; }
    // Includes what has not been delivered yet. May make a system call. Any thread may call it before detach().
    virtual ReceiveState get_receive_state() const { return {}; }
    // Equals get_receive_state().has_peer_closed, but never waits for another thread's use of the socket.
    virtual bool is_closed_by_peer() const { return get_receive_state().has_peer_closed; }
    // Only for a low-latency connection, and before its first start.
    virtual void enable_arrival_times() {}
    // When the bytes of the last on_receive reached the socket. Absent unless the transport records that.
    virtual std::optional<Instant> get_arrival_time() const { return std::nullopt; }
    // No on_receive call is made while paused. The peer is eventually blocked by flow control.
    virtual void set_receive_paused(bool is_paused) = 0;
    // Subjects this connection's output to Network::set_output_gate. Destroying it without close_after_send then also
    // discards the output that the kernel holds.
    virtual void enable_output_gate() = 0;
    // While allowed, the end of the peer's stream does not close the connection, so the peer still gets the output.
    virtual void set_half_close_allowed(bool /*is_allowed*/) {}
    // Sends the queued output, ends the stream, then calls on_close.
    virtual void close_after_send() = 0;
    // Sends the queued output and ends this direction of the stream. Input continues until the peer closes.
    virtual void shut_down_output() {}
    // Stops all handler calls. Queued output and undelivered input move with the result, which is null if the
    // connection failed. This object must exist until the result is ready.
    virtual Future<std::unique_ptr<DetachedConnection>> detach() = 0;

    virtual Address get_local_address() const = 0;
    virtual Address get_peer_address() const = 0;
};

// Keeps the bytes of a buffer that was passed to Connection::send_pages unchanged, even after its own destruction.
class SentPages {
public:
    SentPages() = default;
    explicit SentPages(Buffer buffer) : buffer_(std::move(buffer)) {}
    SentPages(SentPages&&) noexcept = default;
    SentPages& operator=(SentPages&& other) noexcept {
        std::swap(buffer_, other.buffer_);
        return *this;
    }
    ~SentPages() { buffer_.forbid_reuse(); }

    // Call this once the peer has answered. The memory can then be reused.
    void confirm_receipt() { buffer_ = {}; }

private:
    Buffer buffer_;
};

// Destruction closes the port and resets the connections that were not yet accepted.
class Listener {
public:
    virtual ~Listener() = default;
};

enum class TrafficClass { kLowLatency, kBulk };

class Network {
public:
    virtual ~Network() = default;

    virtual Result<std::unique_ptr<Listener>> listen(const Address& address, TrafficClass traffic_class,
                                                     Callback<std::unique_ptr<Connection>> on_accept) = 0;
    // Has no timeout of its own.
    virtual Future<Result<std::unique_ptr<Connection>>> connect(const Address& address, TrafficClass traffic_class) = 0;
    virtual std::unique_ptr<Connection> attach(std::unique_ptr<DetachedConnection> connection) = 0;
    // `is_open` is called immediately before output is sent on gated connections. While it returns false, that output
    // stays queued, and the call is repeated in each later iteration of the executor.
    virtual void set_output_gate(absl::AnyInvocable<bool()> is_open) = 0;
};

// Moves bytes from the front of `input` to `target` at `filled_size`. Returns true when `target` is full.
inline bool fill_from_stream(ByteSpan& input, MutableByteSpan target, size_t& filled_size) {
    const size_t size = std::min(input.size(), target.size() - filled_size);
    if (input.data() != target.data() + filled_size) std::copy_n(input.data(), size, target.data() + filled_size);
    input = input.subspan(size);
    filled_size += size;
    return filled_size == target.size();
}

}  // namespace vdarray
