#pragma once

#include <sys/socket.h>

#include <optional>

#include "io/file_descriptor.h"
#include "io/input_queue.h"
#include "io/network.h"
#include "io/output_queue.h"
#include "io/ring.h"

namespace vdarray {

class TcpNetwork;

// The part of a connection that does not depend on a reactor.
struct TcpStream final : DetachedConnection {
    FileDescriptor socket;
    TrafficClass traffic_class = TrafficClass::kLowLatency;
    Address local_address;
    Address peer_address;
    OutputQueue output;
    InputQueue undelivered_input;
    std::optional<Instant> arrival_time;  // Of the last input delivered. Present if the socket has timestamps.
};

// At most one send and one receive are in flight. Methods only record what is needed and schedule the connection;
// start_operations prepares the operations once per iteration of the reactor.
class TcpConnection final : public Connection {
public:
    TcpConnection(TcpNetwork& network, TcpStream stream);
    ~TcpConnection() override;

    void start(ConnectionHandler& handler) override;
    void send_copy(ByteSpan bytes) override;
    void send_buffer(Buffer buffer) override;
    void send_pages(std::span<const Buffer> buffers) override;
    void mark_output_as_bulk() override { bulk_output_size_ = get_queued_bytes(); }
    size_t get_queued_bytes() const override { return stream_.output.get_size(); }
    size_t get_sending_size() const override { return sending_size_; }
    uint64_t count_transferred_bytes() const override;
    SendState get_send_state() const override;
    ReceiveState get_receive_state() const override;
    bool is_closed_by_peer() const override;
    void enable_arrival_times() override;
    std::optional<Instant> get_arrival_time() const override { return stream_.arrival_time; }
    void set_receive_paused(bool is_paused) override;
    void enable_output_gate() override { is_gated_ = true; }
    void set_half_close_allowed(bool is_allowed) override;
    void close_after_send() override;
    void shut_down_output() override;
    bool try_truncate_output(size_t kept_size) override;
    Future<std::unique_ptr<DetachedConnection>> detach() override;
    Address get_local_address() const override { return stream_.local_address; }
    Address get_peer_address() const override { return stream_.peer_address; }

    bool has_gated_output() const { return is_gated_ && is_ready_to_send(); }
    // Gated output waits if there is no `gate_deadline`, and is not sent after it.
    void start_operations(std::optional<Instant> gate_deadline);

private:
    // Kept alive by the operations in flight, so that the kernel never uses freed memory or a reused descriptor.
    struct SharedState {
        TcpConnection* connection = nullptr;  // Null once it is destroyed.
        TcpStream stream;
        std::vector<iovec> send_vectors;
        msghdr send_header{};
        Buffer receive_buffer;
    };

    bool is_active() const { return !is_closed_ && !detachment_; }
    bool is_delivering() const { return is_active() && handler_ != nullptr && !is_paused_; }
    bool should_read_ahead() const;
    bool is_ready_to_send() const { return is_active() && !send_id_ && get_queued_bytes() > 0; }

    void schedule();
    void handle_new_output();
    void start_send(std::optional<Instant> deadline);
    void start_page_send();
    int send_queued_pages();
    void start_receive();
    void start_failure_poll();
    void start_reset_poll();
    void cancel_receive();
    void complete_send(int result);
    void complete_receive(const Ring::Completion& completion);
    void deliver_input(ByteSpan bytes, Instant arrival_time);
    void discard_input();
    void defer_state_change();
    void handle_state_change();
    void finish_detachment();

    TcpNetwork& network_;
    Ring* const ring_;
    const std::shared_ptr<SharedState> shared_;
    TcpStream& stream_;
    ConnectionHandler* handler_ = nullptr;
    Ring* send_ring_ = nullptr;  // Of `send_id_`.
    std::optional<uint64_t> send_id_;
    std::optional<uint64_t> receive_id_;
    std::optional<uint64_t> reset_poll_id_;
    std::optional<Promise<std::unique_ptr<DetachedConnection>>> detachment_;
    Status close_reason_;          // Not OK once the stream has ended or failed.
    size_t bulk_output_size_ = 0;  // A prefix of the queued output.
    size_t sending_size_ = 0;
    bool is_scheduled_ = false;
    bool is_paused_ = false;
    bool is_gated_ = false;
    bool is_half_close_allowed_ = false;
    bool has_failure_poll_started_ = false;
    bool has_reset_poll_started_ = false;
    bool is_reset_ = false;
    bool has_peer_closed_ = false;    // The rest of the input is in the socket, so it is received even during a pause.
    bool is_input_complete_ = false;  // Only its end is still in the socket.
    bool has_input_ended_ = false;
    bool has_discarded_input_ = false;
    bool is_receive_timestamped_ = false;
    bool is_drain_awaited_ = false;
    bool is_receive_cancelled_ = false;
    bool should_shut_down_output_ = false;
    bool is_closing_ = false;  // close_after_send was called.
    bool is_closed_ = false;   // on_close was called, or the stream was detached.
};

std::unique_ptr<Connection> make_tcp_connection(TcpNetwork& network, FileDescriptor socket, TrafficClass traffic_class);

}  // namespace vdarray
