// The part of a client connection that does not depend on its protocol.
#pragma once

#include <list>

#include "controller/data_path/traffic_meter.h"
#include "controller/volume_service.h"
#include "frontend/memory_budget.h"
#include "frontend/wire.h"

namespace vdarray {

class ClientConnection;
class ConnectionPool;

// Bounds the time from accept to the first I/O, including the wait for a catalog that cannot be confirmed.
constexpr Duration kHandshakeTimeout = 15s;

struct ConnectionContext {
    ConnectionPool& pool;
    ConnectionId id = 0;
    std::unique_ptr<Connection> stream;
};

using ConnectionFactory = absl::AnyInvocable<std::unique_ptr<ClientConnection>(ConnectionContext)>;

// `tag` and `detail` belong to the protocol.
struct ClientRequest {
    IoRequest io;
    uint64_t tag = 0;
    uint16_t detail = 0;
    RequestMeasurement measurement;  // Finished when the request succeeds.
};

Reservation make_reservation(const IoRequest& request);

// One phase of a connection on one worker. Its pool destroys it in a deferred callback after close(), so any method may
// call close() and continue: output and requests are then dropped.
class ClientConnection : private ConnectionHandler {
public:
    explicit ClientConnection(ConnectionContext context);
    ~ClientConnection() override { close_monitor_->mark_closed(); }

    void close();
    // Also logs `reason`.
    void close_with_reason(std::string_view reason);
    // Releases the writes that were held when start_proof was called.
    void complete_proof();
    // Ends every write that waits for a proof with IoStatus::kCancelled.
    void fail_proof();

protected:
    virtual void on_start() = 0;
    // The target of the last expect_input is full, or skip_input is done. Must set the next target, pause or close.
    virtual void on_input() = 0;
    // A try_reserve that failed may succeed now.
    virtual void on_budget_available() = 0;
    virtual void on_topology_change() {}
    virtual void on_closed() {}
    virtual void on_output_drained() {}
    // See Frontend::reset_clients. A connection that remains loses its reservations, and must submit nothing.
    virtual void on_reset() { close(); }
    // While this is true the connection outlasts its stream. Otherwise the end of the stream cancels the submitted
    // requests, as a client that reconnects sends them again. Called whenever input has been consumed.
    virtual bool has_disconnect_request(ByteSpan /*unread_input*/) const { return false; }
    // If so, the request gets IoStatus::kNoVolume and is not submitted.
    virtual bool is_request_revoked(const ClientRequest& /*request*/) const { return false; }
    // The request no longer has its data.
    virtual void on_result(const ClientRequest& /*request*/, IoResult /*result*/) {}
    // Must lead to complete_proof(), fail_proof() or close(). One proof runs at a time, for all writes that were held
    // when it began.
    virtual void start_proof() {}

    void expect_input(MutableByteSpan target);
    template <typename T>
    void expect_object(T& target) {
        expect_input({reinterpret_cast<uint8_t*>(&target), sizeof(T)});
    }
    void skip_input(size_t size);
    // Returns the number of bytes that the last expect_input or skip_input still needs.
    size_t get_missing_input_size() const { return skip_size_ + input_target_.size() - filled_size_; }
    void pause_input();
    void resume_input();
    // Lets the other connections run before the next on_input.
    void yield_input();
    // An upper bound of the time at which the current input reached this machine.
    Instant get_input_time() const { return input_time_; }
    // True if the client is known to have closed the stream after the current input.
    bool has_peer_closed() const { return has_peer_closed_; }
    // Updates has_peer_closed(), and returns the time at which the last input arrived.
    Instant check_receive_state();
    const std::shared_ptr<CloseMonitor>& get_close_monitor() const { return close_monitor_; }
    // Returns the input that was received before the current pause took effect.
    ByteSpan get_unread_input() const { return unread_input_.get_span(); }
    bool should_pause_input() const { return is_input_paused_ || yield_timer_.is_pending(); }
    size_t get_queued_output_size() const { return has_stream_ended_ ? 0 : stream_->get_queued_bytes(); }
    SendState get_send_state() const { return stream_->get_send_state(); }
    // True if so much output is queued that it is charged. on_output_drained follows.
    bool has_output_backlog() const { return stream_ && get_queued_output_size() > kDrainThreshold; }

    void send_bytes(ByteSpan bytes);
    void send_object(const auto& object) { send_bytes(get_object_bytes(object)); }
    void send_buffer(Buffer buffer);
    // Records that a message starts with the next byte of output.
    void mark_output_boundary();
    // Discards the output from the first marked boundary that is at least kDrainThreshold bytes into the queue, and
    // behind the bytes being sent. Returns false if over `max_size` bytes remain.
    bool try_truncate_output(size_t max_size);
    // Stops input and further output, and closes once the queued output is sent.
    void close_after_send();
    // See Connection::shut_down_output.
    void shut_down_output() { stream_->shut_down_output(); }
    // Closes the connection after `timeout`, unless this is called again. A `timeout` of zero only cancels.
    void set_timeout(Duration timeout, std::string_view reason);

    // Charges one request to this connection and its worker, if both have room.
    bool try_reserve(const Reservation& reservation);
    // Call after sending the reply, which stays charged while it is queued.
    void release_reservation(const Reservation& reservation);
    // Counts input that is stored before it has a reservation. Closes the connection if its worker has too much.
    void add_unreserved_input(size_t size);
    void remove_unreserved_input(size_t size);

    // For a request whose header is the input that has just been consumed.
    RequestMeasurement start_measurement(const Reservation& reservation);
    void finish_measurement(RequestMeasurement& measurement) const;

    void submit(ClientRequest request);

    // Continues the stream in the object that `factory` makes on the worker of `target`, and closes this object.
    void move_to(ConnectionPool& target, ConnectionFactory factory);
    // Retries until the catalog is confirmed.
    Task<CatalogSnapshot> wait_for_catalog() { return repeat_catalog_read(&VolumeService::read_catalog); }
    Task<CatalogSnapshot> wait_for_committed_catalog() {
        return repeat_catalog_read(&VolumeService::read_committed_catalog);
    }
    void spawn(Task<> task) { scope_.spawn(std::move(task)); }

    bool is_open() const { return is_open_; }
    ConnectionId get_id() const { return id_; }
    ConnectionPool& get_pool() const { return pool_; }
    VolumeService& get_service() const;
    const Address& get_peer_address() const { return peer_address_; }

private:
    friend class ConnectionPool;

    void on_receive(ByteSpan bytes) final;
    void on_close(const Status& reason) final;
    void on_drain() final;

    void start(Buffer unread_input);
    // Returns the part of `bytes` that is left when input pauses.
    ByteSpan consume_input(ByteSpan bytes);
    bool fill_target(ByteSpan& bytes);
    void update_stream_pause();
    void charge_inherited_output();
    void release_sent_output();
    void release_output_charge(size_t size);
    void handle_result(ClientRequest request, IoResult result);
    void request_proof(const ProofRequest& request);
    void start_next_proof();
    void close_if_stalled();
    void start_close_timer();
    Task<CatalogSnapshot> repeat_catalog_read(Task<Result<CatalogSnapshot>> (VolumeService::*read)());
    Task<> transfer_stream(ConnectionPool& target, ConnectionFactory factory);

    ConnectionPool& pool_;
    const ConnectionId id_;
    std::unique_ptr<Connection> stream_;  // Null once closed.
    const Address peer_address_;
    const std::shared_ptr<CloseMonitor> close_monitor_ = std::make_shared<CloseMonitor>(*stream_);
    bool is_open_ = true;  // False once closing or moving.

    MutableByteSpan input_target_;
    size_t filled_size_ = 0;
    size_t skip_size_ = 0;
    Buffer unread_input_;  // Received before a pause took effect.
    bool is_input_paused_ = false;
    bool is_stream_paused_ = false;
    bool is_consuming_input_ = false;
    bool is_moving_ = false;
    bool has_peer_closed_ = false;
    Instant input_time_;
    Instant next_receive_check_time_;

    uint64_t output_offset_ = 0;             // Counts the bytes that this object has queued.
    std::list<uint64_t> output_boundaries_;  // Values of `output_offset_` within a backlog, in ascending order.

    ChargeTable charges_;                                         // Of reservations.
    std::list<std::pair<BudgetAccount, size_t>> output_charges_;  // Of the queued output, oldest first.
    size_t output_charge_ = 0;                                    // Their sum.
    uint64_t transferred_size_ = 0;                               // At the last close_if_stalled().
    std::vector<uint32_t> request_indexes_;                       // Of its submitted requests, in the pool.
    size_t unreserved_input_size_ = 0;
    size_t backlogged_result_count_ = 0;  // Since the last other result.
    bool keeps_requests_after_close_ = false;
    bool has_stream_ended_ = false;
    bool is_waiting_for_budget_ = false;
    bool has_progressed_ = true;  // Since the last close_if_stalled().

    std::vector<ProofRequest> running_proofs_;
    std::vector<ProofRequest> waiting_proofs_;

    Timer timeout_timer_;
    Timer yield_timer_;       // Pending while the input waits for the executor's next iteration.
    size_t input_count_ = 0;  // Since the last such wait.
    TaskScope scope_;
};

}  // namespace vdarray
