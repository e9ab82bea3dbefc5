#include "io/tcp_connection.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "io/socket.h"
#include "io/tcp_network.h"

namespace vdarray {
namespace {

constexpr size_t kMinPageSendSize = 64 * kKiB;  // Fewer bytes cost less to copy than three more system calls.
// What a bulk connection receives before its handler has named a destination is copied twice.
constexpr size_t kMaxBulkHeaderReceiveSize = 16 * kKiB;
constexpr size_t kMinBulkSendSize = 64 * kKiB;  // Fewer bytes cost less to send than a thread costs to wake.
// A revocation cannot take back a send, and may leave 1 MiB of output, including the rest of a 256 KiB chunk.
constexpr size_t kMaxBulkSendSize = 704 * kKiB;
constexpr size_t kMaxReadAheadSize = 32 * kKiB;

// The kernel copies the bytes during the reactor's system call, which delays all its other connections.
size_t get_send_size_limit(TrafficClass traffic_class) {
    return traffic_class == TrafficClass::kBulk ? 2 * kMiB : 256 * kKiB;
}

bool is_retryable(int result) {
    return result == -ECANCELED || result == -ENOBUFS || result == -EAGAIN || result == -EINTR;
}

Status make_stream_error(int result) {
    if (result == 0) return absl::UnavailableError("the peer closed the connection");
    return absl::UnavailableError(make_system_error(-result, "the connection failed").message());
}

bool is_send_queue_empty(int socket) {
    int queued_size = 0;
    return ::ioctl(socket, SIOCOUTQ, &queued_size) == 0 && queued_size == 0;
}

void shut_down_socket(int socket, bool should_reset) {
    if (should_reset) {
        // Otherwise the kernel keeps retransmitting replies, and a deposed controller's arrive when a partition heals.
        // This resets the connection now, whereas SO_LINGER would act only after the last operation.
        const sockaddr no_peer{.sa_family = AF_UNSPEC};
        std::ignore = ::connect(socket, &no_peer, sizeof(no_peer));
    }
    ::shutdown(socket, SHUT_RDWR);
}

}  // namespace

std::unique_ptr<Connection> make_tcp_connection(TcpNetwork& network, FileDescriptor socket,
                                                TrafficClass traffic_class) {
    network.run_queued_shutdowns(1);  // So that the queue does not raise the peak number of descriptors.
    TcpStream stream;
    stream.local_address = get_local_socket_address(socket.get());
    stream.peer_address = get_peer_socket_address(socket.get());
    stream.socket = std::move(socket);
    stream.traffic_class = traffic_class;
    return std::make_unique<TcpConnection>(network, std::move(stream));
}

TcpConnection::TcpConnection(TcpNetwork& network, TcpStream stream)
    : network_(network),
      ring_(&network.get_reactor().get_ring()),
      shared_(std::make_shared<SharedState>(this, std::move(stream))),
      stream_(shared_->stream) {
    handle_new_output();
}

// The shutdown ends the stream now and completes the operations in flight. The last of them closes the descriptor.
TcpConnection::~TcpConnection() {
    if (is_scheduled_) network_.unschedule(*this);
    shared_->connection = nullptr;
    if (!stream_.socket.is_valid()) return;
    const bool should_reset = is_gated_ && !is_closing_;
    // The reset can wait if the peer has closed and no reply is left that it could receive.
    if (should_reset && has_input_ended_ && !send_id_ && is_send_queue_empty(stream_.socket.get())) {
        network_.queue_shutdown([shared = shared_] { shut_down_socket(shared->stream.socket.get(), true); });
    } else {
        shut_down_socket(stream_.socket.get(), should_reset);
    }
}

void TcpConnection::start(ConnectionHandler& handler) {
    handler_ = &handler;
    defer_state_change();
}

void TcpConnection::send_copy(ByteSpan bytes) {
    if (is_closed_ || is_closing_) return;
    stream_.output.append_copy(bytes);
    handle_new_output();
}

void TcpConnection::send_buffer(Buffer buffer) {
    if (is_closed_ || is_closing_) return;
    stream_.output.append_buffer(std::move(buffer));
    handle_new_output();
}

void TcpConnection::send_pages(std::span<const Buffer> buffers) {
    size_t size = 0;
    for (const Buffer& buffer : buffers) size += buffer.size();
    if (size < kMinPageSendSize || !network_.get_page_sender().is_available()) return Connection::send_pages(buffers);
    if (is_closed_ || is_closing_) return;
    for (const Buffer& buffer : buffers) stream_.output.append_pages(buffer);
    handle_new_output();
}

uint64_t TcpConnection::count_transferred_bytes() const { return count_transferred_socket_bytes(stream_.socket.get()); }

SendState TcpConnection::get_send_state() const { return get_socket_send_state(stream_.socket.get()); }

ReceiveState TcpConnection::get_receive_state() const { return get_socket_receive_state(stream_.socket.get()); }

bool TcpConnection::is_closed_by_peer() const {
    pollfd descriptor{.fd = stream_.socket.get(), .events = POLLRDHUP};
    return ::poll(&descriptor, 1, 0) != 0 && get_receive_state().has_peer_closed;
}

void TcpConnection::enable_arrival_times() {
    if (stream_.arrival_time) return;
    enable_receive_timestamps(stream_.socket.get());
    stream_.arrival_time = network_.get_reactor().get_time();
}

// The kernel merges the small segments that wait in a socket, and keeps only the last one's timestamp.
bool TcpConnection::should_read_ahead() const {
    const size_t size = stream_.undelivered_input.get_memory_size();
    return size > 0 && size < kMaxReadAheadSize && stream_.arrival_time && is_active() && close_reason_.ok() &&
           !is_input_complete_;
}

// The receive is cancelled only if input arrives during the pause, so a short pause costs nothing.
void TcpConnection::set_receive_paused(bool is_paused) {
    if (std::exchange(is_paused_, is_paused) && !is_paused) defer_state_change();
}

void TcpConnection::set_half_close_allowed(bool is_allowed) {
    is_half_close_allowed_ = is_allowed;
    if (is_closed_ || !has_input_ended_) return;
    if (is_allowed && close_reason_ == make_stream_error(0)) close_reason_ = {};
    if (!is_allowed) close_reason_.Update(make_stream_error(0));
    defer_state_change();
}

void TcpConnection::close_after_send() {
    is_closing_ = true;
    defer_state_change();
}

void TcpConnection::shut_down_output() {
    should_shut_down_output_ = true;
    defer_state_change();
}

bool TcpConnection::try_truncate_output(size_t kept_size) {
    if (kept_size < std::max(get_send_size_limit(stream_.traffic_class), sending_size_)) return false;
    bulk_output_size_ = std::min(bulk_output_size_, kept_size);
    stream_.output.truncate_to_size(kept_size);
    return true;
}

Future<std::unique_ptr<DetachedConnection>> TcpConnection::detach() {
    if (is_closed_) return make_ready_future(std::unique_ptr<DetachedConnection>());
    detachment_.emplace();
    cancel_receive();
    if (reset_poll_id_) ring_->cancel(*reset_poll_id_);
    if (send_id_) send_ring_->cancel(*send_id_);
    defer_state_change();
    return detachment_->get_future();
}

void TcpConnection::schedule() {
    if (!std::exchange(is_scheduled_, true)) network_.schedule(*this);
}

void TcpConnection::handle_new_output() {
    is_drain_awaited_ |= get_queued_bytes() > ConnectionHandler::kDrainThreshold;
    schedule();
}

void TcpConnection::start_operations(std::optional<Instant> gate_deadline) {
    is_scheduled_ = false;
    if (!close_reason_.ok() && stream_.undelivered_input.is_empty()) return;
    if (is_ready_to_send())
        is_gated_ && !gate_deadline ? schedule() : start_send(is_gated_ ? gate_deadline : std::nullopt);
    // A gated connection must notice a close during a pause, by this receive or else by the poll.
    const bool accepts_input = is_active() && handler_ != nullptr && (!is_paused_ || is_gated_);
    const bool should_receive = (accepts_input && stream_.undelivered_input.is_empty()) || should_read_ahead() ||
                                (has_peer_closed_ && is_active() && close_reason_.ok());
    if (should_receive && !receive_id_ && !has_input_ended_) start_receive();
    if (is_gated_ && is_active() && is_paused_ && !stream_.undelivered_input.is_empty()) start_failure_poll();
}

// Without a receive in flight, nothing would notice a close, and only the next send a reset.
void TcpConnection::start_failure_poll() {
    if (std::exchange(has_failure_poll_started_, true)) return;
    io_uring_sqe* entry = ring_->prepare([shared = shared_](const Ring::Completion& completion) {
        TcpConnection* connection = shared->connection;
        if (connection == nullptr || completion.result < 0) return;
        if ((completion.result & (POLLERR | POLLHUP)) == 0) {
            connection->has_peer_closed_ = (completion.result & POLLRDHUP) != 0;
            return connection->schedule();
        }
        connection->close_reason_.Update(make_stream_error(-ECONNRESET));
        if (connection->is_paused_) connection->discard_input();
        connection->defer_state_change();
    });
    io_uring_prep_poll_add(entry, stream_.socket.get(), POLLERR | POLLHUP | POLLRDHUP);
}

// If a reset arrives before a multishot receive has taken the last input, that receive never completes. The poll only
// replaces it with single receives, so that the input still precedes the close.
void TcpConnection::start_reset_poll() {
    if (std::exchange(has_reset_poll_started_, true)) return;
    io_uring_sqe* entry = ring_->prepare([shared = shared_](const Ring::Completion& completion) {
        TcpConnection* connection = shared->connection;
        if (connection == nullptr) return;
        connection->reset_poll_id_.reset();
        if (completion.result < 0 || (completion.result & (POLLERR | POLLHUP)) == 0) return;
        connection->is_reset_ = true;
        connection->cancel_receive();
    });
    io_uring_prep_poll_add(entry, stream_.socket.get(), POLLERR | POLLHUP);
    reset_poll_id_ = entry->user_data;
}

void TcpConnection::start_send(std::optional<Instant> deadline) {
    if (stream_.output.starts_with_pages()) return start_page_send();
    std::vector<iovec>& vectors = shared_->send_vectors;
    Reactor& reactor = network_.get_reactor();
    Ring* bulk_ring = bulk_output_size_ >= kMinBulkSendSize ? reactor.find_bulk_send_ring() : nullptr;
    const size_t size_limit = bulk_ring != nullptr ? kMaxBulkSendSize : get_send_size_limit(stream_.traffic_class);
    sending_size_ = std::min(size_limit, get_queued_bytes());
    const bool precedes_pages = stream_.output.gather(vectors, size_limit);
    const int flags = MSG_NOSIGNAL | (precedes_pages ? MSG_MORE : 0);
    auto on_complete = [shared = shared_](const Ring::Completion& completion) {
        if (shared->connection != nullptr) shared->connection->complete_send(completion.result);
    };
    send_ring_ = bulk_ring != nullptr ? bulk_ring : ring_;
    io_uring_sqe* entry = send_ring_->prepare_send(std::move(on_complete), deadline);
    if (vectors.size() == 1) {
        io_uring_prep_send(entry, stream_.socket.get(), vectors[0].iov_base, vectors[0].iov_len, flags);
    } else {
        shared_->send_header = {.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
        io_uring_prep_sendmsg(entry, stream_.socket.get(), &shared_->send_header, flags);
    }
    send_id_ = entry->user_data;
}

// io_uring would hand a splice to a kernel thread, so it only waits for space in the socket.
void TcpConnection::start_page_send() {
    send_ring_ = ring_;
    io_uring_sqe* entry = ring_->prepare([shared = shared_](const Ring::Completion& completion) {
        TcpConnection* connection = shared->connection;
        if (connection == nullptr) return;
        connection->complete_send(completion.result < 0 ? completion.result : connection->send_queued_pages());
    });
    io_uring_prep_poll_add(entry, stream_.socket.get(), POLLOUT);
    send_id_ = entry->user_data;
}

int TcpConnection::send_queued_pages() {
    stream_.output.gather(shared_->send_vectors, get_send_size_limit(stream_.traffic_class));
    return static_cast<int>(network_.get_page_sender().send_pages(stream_.socket.get(), shared_->send_vectors));
}

void TcpConnection::start_receive() {
    const bool is_bulk = stream_.traffic_class == TrafficClass::kBulk;
    Buffer& buffer = shared_->receive_buffer;
    if (is_bulk) buffer = handler_->get_receive_buffer();
    io_uring_sqe* entry = ring_->prepare([shared = shared_](const Ring::Completion& completion) {
        if (shared->connection != nullptr) shared->connection->complete_receive(completion);
    });
    const size_t size = is_bulk && buffer.empty() ? kMaxBulkHeaderReceiveSize : buffer.size();
    is_receive_timestamped_ = stream_.arrival_time && !is_reset_;  // Such a receive is always multishot.
    if (is_receive_timestamped_) {
        prepare_timestamped_receive(entry, stream_.socket.get());
    } else {
        io_uring_prep_recv(entry, stream_.socket.get(), buffer.data(), size, 0);
    }
    if (buffer.empty()) Ring::select_receive_buffer(entry);
    if (!is_bulk && !is_reset_) entry->ioprio |= IORING_RECV_MULTISHOT;
    if (is_gated_) Ring::set_low_priority(entry);
    receive_id_ = entry->user_data;
    is_receive_cancelled_ = false;
    if (is_gated_) start_reset_poll();  // A client can be idle for any time, so no send reveals its reset.
}

void TcpConnection::cancel_receive() {
    if (receive_id_ && !std::exchange(is_receive_cancelled_, true)) ring_->cancel(*receive_id_);
}

void TcpConnection::complete_send(int result) {
    send_id_.reset();
    sending_size_ = 0;
    if (result >= 0) {
        stream_.output.consume(result);
        bulk_output_size_ -= std::min<size_t>(bulk_output_size_, result);
    } else if (!is_retryable(result)) {
        close_reason_.Update(make_stream_error(result));
        // A handler that pauses until its output drains would never resume.
        if (is_paused_) discard_input();
    }
    if (!close_reason_.ok() || is_closing_ || should_shut_down_output_ || detachment_) return defer_state_change();
    if (get_queued_bytes() > 0) return schedule();
    if (std::exchange(is_drain_awaited_, false) && handler_ != nullptr && !is_closed_) handler_->on_drain();
}

void TcpConnection::complete_receive(const Ring::Completion& completion) {
    const Buffer buffer = std::move(shared_->receive_buffer);
    if (completion.is_last) {
        receive_id_.reset();
        schedule();
    }
    ByteSpan bytes = buffer.empty() ? completion.received : buffer.get_span().first(std::max(completion.result, 0));
    std::optional<Duration> unix_time;
    if (is_receive_timestamped_ && !bytes.empty()) {
        const TimestampedInput input = parse_timestamped_input(bytes);
        bytes = input.payload;
        unix_time = input.unix_time;
    }
    // A timestamped receive reports the end of the input as a header without a payload.
    const int result = completion.result < 0 ? completion.result : static_cast<int>(bytes.size());
    // The end of the input is received again after the handler has taken the input that precedes it.
    if (result == 0 && !stream_.undelivered_input.is_empty() && handler_ != nullptr &&
        handler_->is_final_input_needed(stream_.undelivered_input.join_chunks())) {
        has_peer_closed_ = false;
        is_input_complete_ = true;
        return defer_state_change();
    }
    has_input_ended_ |= result == 0;
    if (result == 0 ? !is_half_close_allowed_ : result < 0 && !is_retryable(result)) {
        close_reason_.Update(make_stream_error(result));
    }
    if (!close_reason_.ok() || detachment_) defer_state_change();
    if (bytes.empty() || has_discarded_input_) return;

    Instant arrival_time;
    if (stream_.arrival_time) {
        arrival_time = unix_time ? network_.get_timestamp_converter().convert_timestamp(*unix_time)
                                 : network_.get_reactor().get_time();
    }
    if (is_delivering() && stream_.undelivered_input.is_empty()) return deliver_input(bytes, arrival_time);
    stream_.undelivered_input.push_chunk(bytes, arrival_time);
    if (!has_peer_closed_ && !should_read_ahead()) cancel_receive();
}

void TcpConnection::deliver_input(ByteSpan bytes, Instant arrival_time) {
    if (stream_.arrival_time) stream_.arrival_time = arrival_time;
    handler_->on_receive(bytes);
}

// A receive can still be in flight, and its bytes must not follow the gap.
void TcpConnection::discard_input() {
    has_discarded_input_ |= !stream_.undelivered_input.is_empty();
    stream_.undelivered_input = {};
}

void TcpConnection::defer_state_change() {
    network_.get_reactor().defer([shared = shared_] {
        if (shared->connection != nullptr) shared->connection->handle_state_change();
    });
}

// Makes at most one non-const handler call, as its last action, because the handler can destroy the connection.
void TcpConnection::handle_state_change() {
    if (is_closed_) return;
    if (detachment_) return finish_detachment();
    if (get_queued_bytes() == 0 && std::exchange(should_shut_down_output_, false))
        ::shutdown(stream_.socket.get(), SHUT_WR);
    if (is_closing_ && get_queued_bytes() == 0) {
        ::shutdown(stream_.socket.get(), SHUT_WR);
        close_reason_.Update(absl::CancelledError("the connection was closed locally"));
        discard_input();
    }
    if (handler_ == nullptr) return;
    schedule();
    // The completion that reported the failure can have overtaken received input, whose priority is low.
    if (!close_reason_.ok() && receive_id_ && is_gated_ && !is_closing_) return cancel_receive();
    if (is_paused_ && !close_reason_.ok() && !handler_->is_final_input_needed(stream_.undelivered_input.join_chunks()))
        discard_input();
    if (!stream_.undelivered_input.is_empty()) {
        if (is_paused_) return;
        defer_state_change();
        const InputQueue::Chunk chunk = stream_.undelivered_input.pop_chunk();
        return deliver_input(chunk.bytes, chunk.arrival_time);
    }
    if (close_reason_.ok()) return;
    is_closed_ = true;
    cancel_receive();
    // A copy, because the handler may destroy this connection.
    handler_->on_close(Status(close_reason_));
}

void TcpConnection::finish_detachment() {
    if (send_id_ || receive_id_) return;
    is_closed_ = true;
    detachment_->set_value(close_reason_.ok() ? std::make_unique<TcpStream>(std::exchange(stream_, {})) : nullptr);
}

}  // namespace vdarray
