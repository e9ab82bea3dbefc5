#include "frontend/client_connection.h"

#include <spdlog/spdlog.h>

#include "controller/piece.h"
#include "frontend/connection_pool.h"
#include "io/async.h"
#include "io/write_tracer.h"
#include "tls/tls_server_connection.h"

namespace vdarray {
namespace {

// Requests that are answered at once, such as invalid ones, never exhaust the memory budget.
constexpr size_t kMaxInputsPerIteration = 1024;
// Shorter waits in the socket are ignored, so that a busy connection makes no system call to measure them.
constexpr Duration kMinSocketWait = 20ms;
constexpr size_t kMaxUnreservedInputSize = kGiB;  // Per worker.
constexpr Duration kCloseTimeout = 5s;
constexpr Duration kCatalogRetryInterval = 100ms;
// A connection that also carries commits or page reads rarely has this many backlogged results in a row.
constexpr size_t kMinBulkResultCount = 3;

}  // namespace

Reservation make_reservation(const IoRequest& request) {
    return {{request.volume, is_mutation(request.operation)}, get_data_size(request)};
}

ClientConnection::ClientConnection(ConnectionContext context)
    : pool_(context.pool),
      id_(context.id),
      stream_(std::move(context.stream)),
      peer_address_(stream_->get_peer_address()),
      input_time_(pool_.get_executor().get_time()),
      timeout_timer_(pool_.get_executor()),
      yield_timer_(pool_.get_executor()),
      scope_(pool_.get_executor()) {}

VolumeService& ClientConnection::get_service() const { return pool_.get_service(); }

void ClientConnection::start(Buffer unread_input) {
    unread_input_ = std::move(unread_input);
    stream_->enable_output_gate();
    stream_->enable_arrival_times();
    stream_->start(*this);
    on_start();
    if (stream_) charge_inherited_output();
    if (!is_input_paused_) resume_input();
}

// The previous phase of the connection, possibly on another worker, can have left replies unsent.
void ClientConnection::charge_inherited_output() {
    const size_t size = get_queued_output_size();
    if (size <= kDrainThreshold) return;
    if (is_budget_exhausted(pool_.charges_, {}, size))
        return close_with_reason("its worker has no memory for the replies that its client has not read");
    output_charges_.emplace_back(BudgetAccount{}, size);
    output_charge_ += size;
    pool_.charges_.add_charge({}, size);
}

void ClientConnection::close() {
    if (!stream_) return;
    close_monitor_->mark_closed();
    stream_.reset();
    is_open_ = false;
    timeout_timer_.cancel();
    pool_.remove_connection(*this);
    fail_proof();
    on_closed();
}

void ClientConnection::close_with_reason(std::string_view reason) {
    if (!stream_) return;
    spdlog::info("closing the {} connection from {}:{}: {}", pool_.get_protocol(), peer_address_.host,
                 peer_address_.port, reason);
    close();
}

void ClientConnection::close_after_send() {
    if (has_stream_ended_) return close();
    if (!std::exchange(is_open_, false)) return;
    stream_->set_half_close_allowed(true);
    stream_->close_after_send();
    start_close_timer();
}

void ClientConnection::start_close_timer() {
    timeout_timer_.start(kCloseTimeout, [this, transferred_size = stream_->count_transferred_bytes()] {
        if (stream_->count_transferred_bytes() != transferred_size) return start_close_timer();
        close_with_reason("the client did not read the last reply");
    });
}

void ClientConnection::set_timeout(Duration timeout, std::string_view reason) {
    timeout_timer_.cancel();
    if (timeout > 0s) timeout_timer_.start(timeout, [this, reason] { close_with_reason(reason); });
}

void ClientConnection::on_close(const Status& /*reason*/) {
    has_stream_ended_ = true;
    if (!is_open_ || !keeps_requests_after_close_) return close();
    release_sent_output();
}

void ClientConnection::expect_input(MutableByteSpan target) {
    input_target_ = target;
    filled_size_ = 0;
}

void ClientConnection::skip_input(size_t size) {
    expect_input({});
    skip_size_ = size;
}

void ClientConnection::pause_input() {
    is_input_paused_ = true;
    if (!is_consuming_input_) update_stream_pause();
}

void ClientConnection::resume_input() {
    is_input_paused_ = false;
    if (is_consuming_input_) return;
    if (is_open_) check_receive_state();
    const size_t unread_size = consume_input(unread_input_.get_span()).size();
    unread_input_ =
        unread_size == 0 ? Buffer() : unread_input_.get_slice(unread_input_.size() - unread_size, unread_size);
}

void ClientConnection::yield_input() {
    input_count_ = 0;
    yield_timer_.start(0ns, [this] {
        if (!is_input_paused_) resume_input();
    });
    if (!is_consuming_input_) update_stream_pause();
}

Instant ClientConnection::check_receive_state() {
    const Instant now = pool_.get_executor().get_time();
    if (now < std::exchange(next_receive_check_time_, now + kMinSocketWait)) return now;
    const ReceiveState state = stream_->get_receive_state();
    has_peer_closed_ = state.has_peer_closed;
    if (state.idle_time < kMinSocketWait) return now;
    next_receive_check_time_ = now;
    return now - state.idle_time;
}

void ClientConnection::on_receive(ByteSpan bytes) {
    has_progressed_ = true;
    if (!is_open_) return;
    input_time_ = check_receive_state();
    const ByteSpan unread = consume_input(bytes);
    if (stream_ && !unread.empty()) unread_input_ = Buffer::copy_from(unread);
}

ByteSpan ClientConnection::consume_input(ByteSpan bytes) {
    is_consuming_input_ = true;
    while (is_open_ && !should_pause_input() && fill_target(bytes)) {
        on_input();
        if (++input_count_ >= kMaxInputsPerIteration && !bytes.empty()) yield_input();
    }
    is_consuming_input_ = false;
    // The end of the input after a disconnect request must not fail the detachment of a moving stream.
    if ((is_open_ || (is_moving_ && stream_)) && keeps_requests_after_close_ != has_disconnect_request(bytes)) {
        keeps_requests_after_close_ = !keeps_requests_after_close_;
        close_monitor_->set_disconnect_requested(keeps_requests_after_close_);
        stream_->set_half_close_allowed(keeps_requests_after_close_);
        if (has_stream_ended_) close();
    }
    update_stream_pause();
    return bytes;
}

bool ClientConnection::fill_target(ByteSpan& bytes) {
    if (skip_size_ == 0) return fill_from_stream(bytes, input_target_, filled_size_);
    const size_t size = std::min(skip_size_, bytes.size());
    bytes = bytes.subspan(size);
    skip_size_ -= size;
    return skip_size_ == 0;
}

void ClientConnection::update_stream_pause() {
    if (!is_open_ || is_stream_paused_ == should_pause_input()) return;
    is_stream_paused_ = should_pause_input();
    stream_->set_receive_paused(is_stream_paused_);
}

void ClientConnection::send_bytes(ByteSpan bytes) {
    if (!is_open_ || bytes.empty()) return;
    output_offset_ += bytes.size();
    stream_->send_copy(bytes);
}

void ClientConnection::send_buffer(Buffer buffer) {
    if (!is_open_) return;
    output_offset_ += buffer.size();
    stream_->send_buffer(std::move(buffer));
}

void ClientConnection::mark_output_boundary() {
    if (!has_output_backlog()) return output_boundaries_.clear();
    output_boundaries_.push_back(output_offset_);
    const size_t max_distance = get_queued_output_size() - kDrainThreshold;
    while (output_offset_ - output_boundaries_.front() > max_distance) output_boundaries_.pop_front();
}

bool ClientConnection::try_truncate_output(size_t max_size) {
    if (!has_output_backlog()) return true;
    mark_output_boundary();
    const auto get_size_before = [this](uint64_t boundary) {
        return get_queued_output_size() - (output_offset_ - boundary);
    };
    const size_t kept_size = get_size_before(
        *std::ranges::lower_bound(output_boundaries_, stream_->get_sending_size(), {}, get_size_before));
    output_boundaries_.clear();
    return kept_size <= max_size && stream_->try_truncate_output(kept_size);
}

bool ClientConnection::try_reserve(const Reservation& reservation) {
    return is_open_ && pool_.try_charge(*this, reservation);
}

// Output below the threshold is not charged, because no on_drain would release it.
void ClientConnection::release_reservation(const Reservation& reservation) {
    if (!stream_) return;
    pool_.remove_charge(*this, reservation.account, reservation.get_charge());
    const size_t queued_size = get_queued_output_size();
    if (queued_size > kDrainThreshold) {
        const size_t reply_size = reservation.account.second ? 0 : reservation.data_size;
        const size_t charge = std::max(reply_size, queued_size - std::min(queued_size, output_charge_));
        const BudgetAccount account{reservation.account.first, false};
        // A reply without data joins the last entry, which bounds the number of entries.
        if (output_charges_.empty() || (reply_size > 0 && output_charges_.back().first != account))
            output_charges_.emplace_back(account, 0);
        output_charges_.back().second += charge;
        output_charge_ += charge;
        pool_.charges_.add_charge(output_charges_.back().first, charge);
    }
    release_sent_output();
}

void ClientConnection::add_unreserved_input(size_t size) {
    if (!stream_) return;
    unreserved_input_size_ += size;
    pool_.unreserved_input_size_ += size;
    if (pool_.unreserved_input_size_ > kMaxUnreservedInputSize)
        close_with_reason("its worker holds the maximum of data for commands that wait for memory");
}

void ClientConnection::remove_unreserved_input(size_t size) {
    if (!stream_) return;
    unreserved_input_size_ -= size;
    pool_.unreserved_input_size_ -= size;
}

void ClientConnection::on_drain() {
    has_progressed_ = true;
    release_sent_output();
    on_output_drained();
}

void ClientConnection::release_sent_output() {
    const size_t queued_size = get_queued_output_size();
    const size_t charge = queued_size > kDrainThreshold ? queued_size : 0;
    if (charge < output_charge_) release_output_charge(output_charge_ - charge);
}

void ClientConnection::release_output_charge(size_t size) {
    output_charge_ -= size;
    while (size > 0) {
        auto& [account, charge] = output_charges_.front();
        const size_t released_size = std::min(size, charge);
        pool_.charges_.remove_charge(account, released_size);
        size -= released_size;
        charge -= released_size;
        if (charge == 0) output_charges_.pop_front();
    }
    pool_.schedule_wake_up();
}

// A connection is stalled if it holds memory that only its client can release.
void ClientConnection::close_if_stalled() {
    release_sent_output();
    const uint64_t transferred_size = stream_->count_transferred_bytes();
    has_progressed_ |= std::exchange(transferred_size_, transferred_size) != transferred_size;
    if (std::exchange(has_progressed_, false) || !request_indexes_.empty()) return;
    const auto is_exhausted = [this](const auto& entry) {
        return is_budget_exhausted(pool_.charges_, entry.first, kMaxTransferSize);
    };
    const auto is_needed_by_others = [&](const auto& entry) {
        return charges_.get_direction_charge(entry.first) > kGuaranteedCharge && is_exhausted(entry);
    };
    if (std::ranges::any_of(charges_.get_charges(), is_needed_by_others) ||
        std::ranges::any_of(output_charges_, is_exhausted)) {
        close_with_reason("it holds buffers that other clients need, and its client neither sends nor reads");
    }
}

RequestMeasurement ClientConnection::start_measurement(const Reservation& reservation) {
    const auto [volume, is_mutation] = reservation.account;
    return pool_.get_traffic_meter().start_request(volume, is_mutation, reservation.data_size,
                                                   stream_->get_arrival_time().value_or(input_time_));
}

void ClientConnection::finish_measurement(RequestMeasurement& measurement) const {
    measurement.finish(pool_.get_executor().get_time());
}

void ClientConnection::submit(ClientRequest request) {
    if (stream_ && request.io.operation == IoOperation::kWrite)
        start_write_trace(request.io.offset, request.tag, stream_->get_arrival_time().value_or(input_time_));
    if (!is_open_) return;
    if (is_request_revoked(request)) return handle_result(std::move(request), {.status = IoStatus::kNoVolume});
    request.io.connection = id_;
    request.io.prover = &pool_;
    pool_.submit(*this, std::move(request));
}

void ClientConnection::handle_result(ClientRequest request, IoResult result) {
    has_progressed_ = true;
    if (result.status == IoStatus::kOk) finish_measurement(request.measurement);
    trace_write_result(request.io.offset, request.tag);
    backlogged_result_count_ = result.is_backlogged ? backlogged_result_count_ + 1 : 0;
    on_result(request, std::move(result));
    if (is_open_ && backlogged_result_count_ >= kMinBulkResultCount) stream_->mark_output_as_bulk();
}

void ClientConnection::request_proof(const ProofRequest& request) {
    waiting_proofs_.push_back(request);
    start_next_proof();
}

void ClientConnection::start_next_proof() {
    if (!running_proofs_.empty() || waiting_proofs_.empty()) return;
    running_proofs_.swap(waiting_proofs_);
    start_proof();
}

// A protocol that finds its association fenced closes the connection first.
void ClientConnection::complete_proof() {
    for (const ProofRequest& request : std::exchange(running_proofs_, {})) pool_.finish_proof(request, is_open_);
    start_next_proof();
}

void ClientConnection::fail_proof() {
    for (auto* requests : {&running_proofs_, &waiting_proofs_}) {
        for (const ProofRequest& request : std::exchange(*requests, {})) pool_.finish_proof(request, false);
    }
}

void ClientConnection::move_to(ConnectionPool& target, ConnectionFactory factory) {
    if (!std::exchange(is_open_, false)) return;
    is_moving_ = true;
    close_monitor_->mark_closed();
    spawn(transfer_stream(target, std::move(factory)));
}

Task<> ClientConnection::transfer_stream(ConnectionPool& target, ConnectionFactory factory) {
    Future<std::unique_ptr<DetachedConnection>> detachment = stream_->detach();
    // A caller inside on_input has yet to store unread_input_, and the detachment can be ready at once.
    co_await sleep_for(0ns);
    std::unique_ptr<DetachedConnection> detached = co_await detachment;
    if (detached && stream_) {
        if (auto* tls = dynamic_cast<TlsServerConnection*>(stream_.get())) {
            factory = [state = tls->take_state(), factory = std::move(factory)](ConnectionContext context) mutable {
                context.stream = std::make_unique<TlsServerConnection>(std::move(state), std::move(context.stream));
                return factory(std::move(context));
            };
        }
        pool_.send_connection(target, {id_, std::move(detached), std::move(unread_input_), std::move(factory)});
    }
    close();
}

Task<CatalogSnapshot> ClientConnection::repeat_catalog_read(Task<Result<CatalogSnapshot>> (VolumeService::*read)()) {
    while (true) {
        Result<CatalogSnapshot> catalog = co_await (get_service().*read)();
        if (catalog.ok()) co_return *std::move(catalog);
        co_await sleep_for(kCatalogRetryInterval);
    }
}

}  // namespace vdarray
