#include "support/simulated_socket.h"

#include "common/checksum.h"
#include "support/simulated_network.h"

namespace vdarray {
namespace {

constexpr Duration kMaxRetransmissionDelay = 200ms;
constexpr size_t kMaxSmallPacketSize = 1400;

void discard_consumed_prefix(Bytes& bytes, size_t& offset) {
    if (offset * 2 < bytes.size()) return;
    bytes.erase(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(std::exchange(offset, 0)));
}

}  // namespace

Duration SimulatedInterface::reserve_transfer(SimulationRandom& random, Duration now, size_t size) {
    Duration total = delay;
    for (Duration timeout = kMaxRetransmissionDelay; loss_probability > 0 && random.generate_bool(loss_probability);
         timeout *= 2)
        total += timeout;
    if (bandwidth == 0) return total;
    transfer_end_time = std::max(transfer_end_time, now) + Duration(1s) * size / bandwidth;
    return total + transfer_end_time - now;
}

class SimulatedSocket::DetachedHandle final : public DetachedConnection {
public:
    explicit DetachedHandle(std::shared_ptr<SimulatedSocket> detached) : socket(std::move(detached)) {}
    ~DetachedHandle() override {
        if (socket) socket->close();
    }

    std::shared_ptr<SimulatedSocket> socket;
};

class SimulatedSocket::Handle final : public Connection {
public:
    explicit Handle(std::shared_ptr<SimulatedSocket> socket) : socket_(std::move(socket)) {}
    ~Handle() override {
        if (!is_detached_) socket_->close();
    }

    void start(ConnectionHandler& handler) override {
        get_socket().handler_ = &handler;
        socket_->schedule_delivery(0ns);
    }
    void send_copy(ByteSpan bytes) override { get_socket().queue_output(bytes); }
    void send_buffer(Buffer buffer) override { get_socket().queue_output(buffer.get_span()); }
    size_t get_queued_bytes() const override { return socket_->get_queued_size(); }
    SendState get_send_state() const override { return socket_->send_state_; }
    uint64_t count_transferred_bytes() const override {
        // Acknowledgments take no time. Only bulk links need the count.
        if (socket_->traffic_class_ != TrafficClass::kBulk || !socket_->peer_) return 0;
        return socket_->count_arrived_bytes() + socket_->peer_->count_arrived_bytes();
    }
    void set_receive_paused(bool is_paused) override {
        if (std::exchange(get_socket().is_receive_paused_, is_paused) && !is_paused) socket_->schedule_delivery(0ns);
    }
    void enable_output_gate() override { get_socket().is_output_gated_ = true; }
    void close_after_send() override {
        get_socket().is_closing_after_send_ = true;
        socket_->request_output();
    }
    Future<std::unique_ptr<DetachedConnection>> detach() override {
        get_socket().handler_ = nullptr;
        socket_->is_detached_ = is_detached_ = true;
        std::unique_ptr<DetachedConnection> result = std::make_unique<DetachedHandle>(socket_);
        if (socket_->is_closed_) result.reset();
        return socket_->network_->get_executor().run_operation(
            10us, [result = std::move(result)]() mutable { return std::move(result); });
    }
    Address get_local_address() const override { return socket_->address_; }
    Address get_peer_address() const override { return socket_->peer_address_; }

private:
    SimulatedSocket& get_socket() {
        ASSERT_INVARIANT(!is_detached_, "a connection was used after detach()");
        socket_->network_->get_executor().check_thread();
        return *socket_;
    }

    std::shared_ptr<SimulatedSocket> socket_;
    bool is_detached_ = false;
};

SimulatedSocket::SimulatedSocket(const Endpoint& endpoint)
    : scheduler_(endpoint.network.get_executor().get_scheduler()),
      network_(&endpoint.network),
      link_(endpoint.inbound_link),
      address_(endpoint.address),
      traffic_class_(endpoint.traffic_class) {}

void SimulatedSocket::connect(const std::shared_ptr<SimulatedSocket>& first,
                              const std::shared_ptr<SimulatedSocket>& second) {
    first->peer_ = second;
    first->peer_address_ = second->address_;
    second->peer_ = first;
    second->peer_address_ = first->address_;
}

std::unique_ptr<Connection> SimulatedSocket::make_connection(std::shared_ptr<SimulatedSocket> socket) {
    return std::make_unique<Handle>(std::move(socket));
}

std::unique_ptr<Connection> SimulatedSocket::attach(std::unique_ptr<DetachedConnection> connection,
                                                    SimulatedNetwork& network) {
    std::shared_ptr<SimulatedSocket> socket = std::move(static_cast<DetachedHandle&>(*connection).socket);
    socket->network_ = &network;
    socket->is_detached_ = socket->is_receive_paused_ = socket->is_output_gated_ = false;
    socket->is_output_requested_ = false;
    socket->request_output();
    return make_connection(std::move(socket));
}

void SimulatedSocket::queue_output(ByteSpan bytes) {
    if (is_closed_) return;
    output_.insert(output_.end(), bytes.begin(), bytes.end());
    is_drain_expected_ |= get_queued_size() > ConnectionHandler::kDrainThreshold;
    request_output();
}

void SimulatedSocket::request_output() {
    if (!is_closed_ && !is_detached_ && !std::exchange(is_output_requested_, true)) {
        network_->request_output(shared_from_this());
    }
}

void SimulatedSocket::send_output() {
    is_output_requested_ = false;
    if (is_closed_ || is_detached_) return;
    const size_t window_size = link_.options.window_size;
    const size_t size = std::min(get_queued_size(), window_size - std::min(window_size, peer_->get_unread_size()));
    if (size > 0) {
        const ByteSpan bytes = ByteSpan(output_).subspan(output_offset_, size);
        scheduler_.add_to_trace(compute_crc32c(bytes));
        discard_consumed_prefix(peer_->input_, peer_->input_offset_);
        if (peer_->end_reason_.ok()) peer_->input_.insert(peer_->input_.end(), bytes.begin(), bytes.end());
        output_offset_ += size;
        send_state_.written_size += size;
        discard_consumed_prefix(output_, output_offset_);
        if (peer_->end_reason_.ok()) peer_->receive_packet(size);
    }
    is_window_full_ = get_queued_size() > 0;
    if (is_window_full_) return;
    if (is_closing_after_send_) {
        peer_->receive_end(make_error(StatusCode::kUnavailable, "connection closed by the peer"));
        receive_end(make_error(StatusCode::kUnavailable, "connection closed"));
    } else if (std::exchange(is_drain_expected_, false)) {
        network_->get_executor().schedule(0ns, [self = shared_from_this(), network = network_] {
            if (self->network_ == network && self->handler_ != nullptr) self->handler_->on_drain();
        });
    }
}

void SimulatedSocket::receive_packet(size_t size) {
    ++link_.packet_count;
    const Duration now = scheduler_.get_elapsed_time();
    Duration arrival_time = now + link_.generate_latency();
    for (SimulatedInterface* interface : {&link_.source, &link_.destination})
        arrival_time += interface->reserve_transfer(link_.random, now, size);
    if (link_.stall_probability > 0 && link_.random.generate_bool(link_.stall_probability))
        arrival_time += link_.random.generate_log_duration(10ms, SimulatedLink::kMaxStallDuration);
    if (!packets_.empty()) arrival_time = std::max(arrival_time, packets_.back().arrival_time);
    packets_.push_back({arrival_time, size, link_.large_packet_block_count > 0 && size > kMaxSmallPacketSize});
    schedule_delivery(arrival_time - now);
    if (has_lost_power_) retransmit();
}

void SimulatedSocket::receive_end(Status reason) {
    if (is_closed_ || !end_reason_.ok()) return;
    end_reason_ = std::move(reason);
    receive_packet(0);
}

void SimulatedSocket::receive_reset() {
    if (is_closed_ || !end_reason_.ok()) return;
    collect_arrived_packets();
    const size_t in_flight_size = get_unread_size() - arrived_size_;
    const bool is_blocked = link_.block_count > 0 || std::ranges::any_of(packets_, &Packet::is_blocked);
    const size_t kept_size = is_blocked ? 0 : link_.random.generate_between(0, in_flight_size);
    input_.resize(input_.size() - (in_flight_size - kept_size));
    packets_.clear();
    if (kept_size > 0) receive_packet(kept_size);
    receive_end(make_error(StatusCode::kUnavailable, "connection reset"));
}

void SimulatedSocket::reset_both_ends() {
    if (is_closed_) return;
    receive_reset();
    peer_->receive_reset();
}

void SimulatedSocket::close() {
    handler_ = nullptr;
    if (std::exchange(is_closed_, true)) return;
    std::exchange(peer_, nullptr)->receive_end(make_error(StatusCode::kUnavailable, "connection closed by the peer"));
}

void SimulatedSocket::lose_power() {
    if (std::exchange(is_closed_, true)) return;
    has_lost_power_ = true;
    weak_peer_ = std::exchange(peer_, nullptr);
}

void SimulatedSocket::retransmit() {
    if (packets_.empty() || !link_.is_reachable()) return;
    if (has_lost_power_) {
        if (const auto peer = weak_peer_.lock()) peer->receive_reset();
        return;
    }
    const Duration delay = link_.random.generate_log_duration(10us, kMaxRetransmissionDelay);
    const Duration earliest_time = scheduler_.get_elapsed_time() + delay;
    for (Packet& packet : packets_) {
        packet.arrival_time = std::max(packet.arrival_time, earliest_time);
        schedule_delivery(packet.arrival_time - scheduler_.get_elapsed_time());
    }
}

void SimulatedSocket::unblock_large_packets() {
    for (Packet& packet : packets_) packet.is_blocked = false;
    retransmit();
}

void SimulatedSocket::drop_both_directions() {
    if (!is_closed_) is_dropped_ = peer_->is_dropped_ = true;
}

uint64_t SimulatedSocket::count_arrived_bytes() {
    if (!is_closed_) collect_arrived_packets();
    return total_arrived_size_;
}

void SimulatedSocket::schedule_delivery(Duration delay) {
    if (is_closed_) return;
    network_->get_executor().schedule(delay, [self = shared_from_this(), network = network_] {
        if (self->network_ == network) return self->deliver_input();
        self->schedule_delivery(0ns);
    });
}

void SimulatedSocket::collect_arrived_packets() {
    if (is_dropped_) return;
    const Duration limit = link_.block_count > 0 ? link_.blocked_since : scheduler_.get_elapsed_time();
    for (; !packets_.empty() && packets_.front().arrival_time <= limit && !packets_.front().is_blocked;
         packets_.pop_front()) {
        arrived_size_ += packets_.front().size;
        total_arrived_size_ += packets_.front().size;
        peer_->send_state_.acknowledged_size += packets_.front().size;
        has_end_arrived_ |= packets_.front().size == 0;
    }
}

void SimulatedSocket::deliver_input() {
    if (handler_ == nullptr || is_closed_ || is_receive_paused_) return;
    collect_arrived_packets();
    if (arrived_size_ > 0) {
        deliver_bytes();
        if (arrived_size_ > 0 || has_end_arrived_) schedule_delivery(link_.random.generate_duration(0ns, 2us));
    } else if (has_end_arrived_) {
        ConnectionHandler& handler = *handler_;
        close();
        handler.on_close(end_reason_);
    }
}

void SimulatedSocket::deliver_bytes() {
    size_t size = arrived_size_;
    if (link_.random.generate_bool(link_.options.split_probability)) {
        // Short prefixes split headers.
        size = link_.random.generate_between(1, link_.random.generate_bool(0.5) ? std::min<size_t>(size, 64) : size);
    }
    ByteSpan bytes = ByteSpan(input_).subspan(input_offset_, size);
    const Buffer target = traffic_class_ == TrafficClass::kBulk ? handler_->get_receive_buffer() : Buffer();
    if (!target.empty()) {
        size = std::min(size, target.size());
        std::copy_n(bytes.data(), size, target.data());
        bytes = target.get_span().first(size);
    }
    input_offset_ += size;
    arrived_size_ -= size;
    if (std::exchange(peer_->is_window_full_, false)) peer_->request_output();
    handler_->on_receive(bytes);
}

}  // namespace vdarray
