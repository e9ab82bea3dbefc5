#include "controller/data_path/shard_router.h"

namespace vdarray {
namespace {

// Bounds what a stalled owner holds per lane and FlowClass. The rest can still be cancelled.
constexpr uint64_t kMaxLaneCost = 1 * kMiB;
// A lane whose open mutations have had no result for this long is full too.
constexpr Duration kMaxMutationAge = 50ms;
// A sparse flow with less than this open ignores those bounds, so that it never waits behind a bulk transfer.
constexpr uint64_t kGuaranteedFlowCost = 16 * kKiB;
// Sparse flows alone can keep a slow shard above kMaxMutationAge, and must not starve the backlogged ones.
constexpr uint64_t kGuaranteedBacklogCost = 128 * kKiB;
constexpr size_t kMaxReadSpan = 256 * 1024;       // Bounds the entries of answered reads behind one that waits.
constexpr Duration kOverdueReadInterval = 500ms;  // A read is overdue after one to two of these.
// Further overdue reads keep their charges, which bounds what a stalled owner holds and retries.
constexpr size_t kMaxUnchargedReadCount = 512;
// Removing cancelled requests scans all flows, so with many flows several closed connections share one scan.
constexpr size_t kMaxScannedFlowsPerConnection = 4;
constexpr Duration kMaxRemovalDelay = 50ms;

bool is_connection_open(const RoutedRequest& request) {
    return !request.io.close_monitor || request.io.close_monitor->query_state() == CloseMonitor::State::kOpen;
}

}  // namespace

ShardRouter::OpenPiece* ShardRouter::Lane::find_piece(uint64_t number) {
    if (const uint64_t position = number - first_number; position < pieces.size())
        return pieces[position].parent ? &pieces[position] : nullptr;
    const auto entry = overdue_pieces.find(number);
    return entry == overdue_pieces.end() ? nullptr : &entry->second;
}

void ShardRouter::Lane::visit_open_pieces(absl::FunctionRef<void(uint64_t number, OpenPiece&)> visitor) {
    for (auto& [number, piece] : overdue_pieces) visitor(number, piece);
    for (size_t position = 0; position < pieces.size(); ++position) {
        if (pieces[position].parent) visitor(first_number + position, pieces[position]);
    }
}

void ShardRouter::Lane::remove_answered_pieces() {
    for (; !pieces.empty() && !pieces.front().parent; ++first_number) pieces.pop_front();
}

ShardRouter::ShardRouter(const Runtime& runtime, ControllerIndex controller, RequestScheduler& scheduler,
                         Listener& listener)
    : executor_(&runtime.executor),
      controller_(controller),
      scheduler_(&scheduler),
      listener_(&listener),
      session_(runtime.random.generate_id()),
      mutations_{.is_mutation = true},
      last_proof_number_(runtime.random.generate_id() / 2) {}

void ShardRouter::submit(IoRequest request, Callback<IoResult> on_complete) {
    close_detector_.prefetch_region(request);
    const Instant now = executor_->get_time();
    auto routed = std::make_shared<RoutedRequest>(std::move(request), std::move(on_complete), now);
    // The writes that a barrier holds must not delay its release.
    if (is_control_operation(routed->io.operation)) return start_piece(routed, {});
    reorder_buffer_.add_request(std::move(routed), [this, now](std::shared_ptr<RoutedRequest>&& next) {
        schedule_request(std::move(next), now);
    });
}

void ShardRouter::schedule_request(std::shared_ptr<RoutedRequest>&& request, Instant now) {
    if (is_writer_suspended(request->io)) {
        SuspendedWriter& writer = suspended_writers_.at(get_writer_key(request->io));
        if (writer.is_parked) return writer.parked_requests.push_back(std::move(request));
    }
    scheduler_->add_request(*this, std::move(request), now);
}

void ShardRouter::cancel_requests(const absl::flat_hash_set<ConnectionId>& connections) {
    closed_connections_.insert(connections.begin(), connections.end());
    if (scheduler_->get_flow_count() <= closed_connections_.size() * kMaxScannedFlowsPerConnection) {
        remove_cancelled_requests();
    } else {
        start_removal_timer();
    }
    for (size_t position = 0; position < mutations_.pieces.size(); ++position) {
        const OpenPiece& piece = mutations_.pieces[position];
        if (!piece.parent || !connections.contains(piece.parent->io.connection)) continue;
        // The owner can hold the piece for any time, and would spend its capacity on it while the retry times out.
        piece.parent->is_cancelled = true;
        if (piece.was_sent) send_resolution(position);
    }
}

void ShardRouter::send_resolution(size_t position) {
    OpenPiece& piece = mutations_.pieces[position];
    piece.needs_confirmation = false;
    listener_->send_piece({.id = get_piece_id(mutations_, mutations_.first_number + position, piece),
                           .is_cancellation = piece.parent->is_cancelled,
                           .is_confirmation = !piece.parent->is_cancelled,
                           .request = {.operation = IoOperation::kZeroRange}});
}

void ShardRouter::confirm_piece(size_t position) {
    OpenPiece& piece = mutations_.pieces[position];
    if (piece.parent->is_cancelled || is_connection_open(*piece.parent)) return send_resolution(position);
    piece.needs_confirmation = has_unconfirmed_pieces_ = true;
    start_removal_timer();
}

void ShardRouter::block_connection(ConnectionId connection) {
    closed_connections_.insert(connection);
    start_removal_timer();
}

PieceId ShardRouter::get_piece_id(const Lane& lane, uint64_t number, const OpenPiece& piece) const {
    return {controller_, session_, piece.parent->io.shard, owner_epoch_, lane.is_mutation, number};
}

void ShardRouter::start_overdue_read_timer() {
    if (overdue_read_timer_ || reads_.is_empty()) return;
    overdue_read_timer_.emplace(*executor_)
        .start(kOverdueReadInterval,
               [this, end_number = reads_.first_number + reads_.pieces.size()] { separate_overdue_reads(end_number); });
}

void ShardRouter::separate_overdue_reads(uint64_t end_number) {
    overdue_read_timer_.reset();
    while (reads_.first_number < end_number) {
        reads_.overdue_pieces.emplace(reads_.first_number, std::exchange(reads_.pieces.front(), {}));
        reads_.remove_answered_pieces();
    }
    size_t count = 0;
    for (auto& [number, piece] : reads_.overdue_pieces) {
        if (++count > kMaxUnchargedReadCount) break;
        if (piece.charge.flow != nullptr) release_charge(reads_, piece);
    }
    if (count > 0) scheduler_->resume_flows(*this, /*is_mutation=*/false);
    start_overdue_read_timer();
}

void ShardRouter::start_removal_timer() {
    if (removal_timer_ || (closed_connections_.empty() && !has_unconfirmed_pieces_ && !has_unparked_writers_)) return;
    removal_timer_.emplace(*executor_).start(kMaxRemovalDelay, [this] { remove_cancelled_requests(); });
}

void ShardRouter::remove_cancelled_requests() {
    removal_timer_.reset();
    if (std::exchange(has_unconfirmed_pieces_, false)) {
        for (size_t position = 0; position < mutations_.pieces.size(); ++position) {
            if (mutations_.pieces[position].needs_confirmation) confirm_piece(position);
        }
    }
    park_suspended_writers();
    const auto connections = std::exchange(closed_connections_, {});
    if (connections.empty()) return;
    fail_waiting_pieces(IoStatus::kCancelled, [&connections](const RoutedRequest& request) {
        return connections.contains(request.io.connection);
    });
}

void ShardRouter::refuse_revoked_requests(const Catalog& catalog, AccessCache& access) {
    fail_waiting_pieces(IoStatus::kNoVolume, [&](const RoutedRequest& request) {
        return scheduler_->has_volume_limit(request.io.volume) && request.io.operation != IoOperation::kDropVolume &&
               !access.is_request_allowed(catalog, request.io);
    });
}

std::vector<RoutedRequest*> ShardRouter::leave_worker() {
    removal_timer_.reset();
    overdue_read_timer_.reset();
    unscheduled_requests_ = scheduler_->remove_requests(*this, [](const RoutedRequest&) { return true; });
    std::vector<RoutedRequest*> requests;
    absl::flat_hash_set<const RoutedRequest*> added_requests;
    const auto add_once = [&](const std::shared_ptr<RoutedRequest>& request) {
        if (request && added_requests.insert(request.get()).second) requests.push_back(request.get());
    };
    std::ranges::for_each(unscheduled_requests_, add_once);
    reorder_buffer_.visit_requests(add_once);
    for (const auto& [key, writer] : suspended_writers_) {
        std::ranges::for_each(writer.parked_requests, add_once);
        for (const auto& [number, piece] : writer.refused_pieces) add_once(piece.parent);
    }
    for (Lane* lane : {&mutations_, &reads_}) {
        lane->visit_open_pieces([&](uint64_t /*number*/, OpenPiece& piece) {
            add_once(piece.parent);
            release_charge(*lane, piece);
        });
    }
    return requests;
}

void ShardRouter::join_worker(Executor& executor, RequestScheduler& scheduler, Listener& listener) {
    executor_ = &executor;
    scheduler_ = &scheduler;
    listener_ = &listener;
    is_draining_ = false;
    start_removal_timer();
    start_overdue_read_timer();
    for (auto& request : std::exchange(unscheduled_requests_, {}))
        scheduler.add_request(*this, std::move(request), executor.get_time());
}

void ShardRouter::set_draining(bool is_draining) {
    is_draining_ = is_draining;
    if (is_draining) return;
    for (const bool is_mutation : {false, true}) scheduler_->resume_flows(*this, is_mutation);
}

bool ShardRouter::can_start_piece(const Flow& flow, const RoutedRequest& request) const {
    if (is_draining_) return false;
    if (!closed_connections_.empty() && closed_connections_.contains(request.io.connection)) return false;
    if (is_writer_suspended(request.io)) return false;
    const bool is_mutation = flow.key.is_mutation;
    const Lane& lane = is_mutation ? mutations_ : reads_;
    if (lane.pieces.size() >= (is_mutation ? kMaxMutationSpan : kMaxReadSpan)) return false;
    if (lane.is_empty() || (flow.flow_class == FlowClass::kSparse && flow.open_cost < kGuaranteedFlowCost)) return true;
    const uint64_t class_cost = lane.charged_costs[static_cast<size_t>(flow.flow_class)];
    if (flow.flow_class == FlowClass::kBacklogged && class_cost < kGuaranteedBacklogCost) return true;
    if (class_cost >= kMaxLaneCost) return false;
    if (!is_mutation) return true;
    const PieceCharge& oldest = lane.pieces.front().charge;
    return oldest.flow == nullptr ||
           executor_->get_time() - std::max(oldest.start_time, lane.last_result_time) <= kMaxMutationAge;
}

// Only the router of the owner's controller knows of every access.
CloseMonitor::State ShardRouter::get_connection_state(const RoutedRequest& request, Instant now) const {
    const bool is_owner_local = owner_epoch_ != Epoch{} && owner_epoch_.get_controller() == controller_;
    return is_owner_local ? close_detector_.get_connection_state(request, now)
                          : request.io.close_monitor->query_state();
}

void ShardRouter::start_piece(std::shared_ptr<RoutedRequest> request, PieceCharge charge) {
    Lane& lane = is_mutation(request->io.operation) ? mutations_ : reads_;
    const uint32_t index = request->next_piece_index++;
    const uint64_t number = lane.first_number + lane.pieces.size();
    lane.pieces.push_back({std::move(request), charge, number, index});
    if (!lane.is_mutation) start_overdue_read_timer();
    lane.charged_costs[static_cast<size_t>(charge.flow_class)] += charge.cost;
    if (owner_epoch_ != Epoch{}) send_piece(lane, number, /*is_known_open=*/true);
}

void ShardRouter::release_charge(Lane& lane, OpenPiece& piece, std::optional<Instant> success_time) {
    if (piece.charge.flow != nullptr) {
        lane.charged_costs[static_cast<size_t>(piece.charge.flow_class)] -= piece.charge.cost;
        scheduler_->release_charge(std::exchange(piece.charge, {}), success_time.has_value(),
                                   success_time ? *success_time : executor_->get_time());
    }
    scheduler_->resume_flows(*this, lane.is_mutation);
}

void ShardRouter::send_piece(Lane& lane, uint64_t number, bool is_known_open) {
    OpenPiece& open_piece = *lane.find_piece(number);
    const RoutedRequest& parent = *open_piece.parent;
    Piece piece{.id = get_piece_id(lane, number, open_piece),
                .open_piece_span = static_cast<uint16_t>(lane.is_mutation ? number - lane.first_number : 0),
                .is_retry = std::exchange(open_piece.was_sent, true),
                .is_cancelled = parent.is_cancelled,
                .is_backlogged = open_piece.charge.flow_class == FlowClass::kBacklogged,
                .known_refusal_count = refusals_.get_known_count(),
                .request = parent.io};
    if (parent.io.close_monitor && !parent.is_cancelled) {
        // A new owner knows nothing of the writes that earlier owners received after a close. Against a close while it
        // is forwarded, a write with a client id has its proof.
        if (!is_known_open && !is_connection_open(parent)) {
            piece.known_local_mutation_count = Piece::kUnconfirmed;
        } else if (parent.io.writer.host == parent.io.writer.exclusive_host) {
            piece.known_local_mutation_count = local_mutation_count_;
        }
    }
    open_piece.needs_confirmation = false;
    IoRequest& request = piece.request;
    if (const auto [offset, length] = parent.get_piece_range(open_piece.index); length != request.length) {
        if (lane.is_mutation) request.data = request.data.get_slice(offset - request.offset, length);
        // A slice keeps its whole buffer in memory, and the write buffer counts only the pieces that it gets, after
        // compression.
        if (lane.is_mutation && owner_epoch_.get_controller() == controller_)
            request.data = Buffer::copy_from(request.data);
        request.offset = offset;
        request.length = length;
    }
    if (is_known_open) close_detector_.record_access(request);
    listener_->send_piece(std::move(piece));
}

void ShardRouter::set_owner(Epoch epoch) {
    if (epoch <= owner_epoch_) return;
    owner_epoch_ = epoch;
    local_mutation_count_ = 0;
    refusals_ = {};
    close_detector_.invalidate_results();
    for (Lane* lane : {&mutations_, &reads_}) {
        lane->visit_open_pieces([&](uint64_t number, OpenPiece& piece) {
            // Retries wait for the replay of the log's headers, and new writes need not.
            release_charge(*lane, piece);
            send_piece(*lane, number, /*is_known_open=*/false);
        });
    }
}

void ShardRouter::complete_piece(const PieceId& id, IoResult result) {
    Lane& lane = id.is_mutation ? mutations_ : reads_;
    const uint64_t position = id.number - lane.first_number;
    // An earlier owner's refusal says nothing about the copy that the current owner has.
    if (id.session != session_ || id.epoch != owner_epoch_) return;
    OpenPiece* open_piece = lane.find_piece(id.number);
    if (open_piece == nullptr) return;
    local_mutation_count_ = std::max(local_mutation_count_, result.local_mutation_count);
    if (result.status == IoStatus::kNeedsConfirmation) {
        if (id.is_mutation) confirm_piece(position);
        return;
    }
    if (result.status == IoStatus::kDeferred) return release_charge(lane, *open_piece);
    OpenPiece piece = std::exchange(*open_piece, {});
    if (id.number < lane.first_number) lane.overdue_pieces.erase(id.number);
    lane.last_result_time = executor_->get_time();
    if (id.is_mutation) {
        backpressure_ = result.backpressure;
        bulk_backpressure_ = result.bulk_backpressure;
    }
    const bool is_backlogged = piece.charge.flow_class == FlowClass::kBacklogged;
    release_charge(lane, piece, result.status == IoStatus::kOk ? std::optional(lane.last_result_time) : std::nullopt);
    const WriterKey writer_key = get_writer_key(piece.parent->io);
    const bool is_refused = id.is_mutation && result.status == IoStatus::kNeedsProof;
    const bool affects_suspension = is_refused || piece.is_awaited;
    if (piece.is_awaited) --suspended_writers_.at(writer_key).awaited_result_count;
    if (is_refused) {
        refusals_.record_refusal(result.refusal_number);
        suspend_writer(piece, position, result.proof_id);
    }
    lane.remove_answered_pieces();
    if (affects_suspension) advance_writer(writer_key);
    if (is_resend_blocked_ && mutations_.pieces.size() < kMaxMutationSpan) advance_all_writers();
    if (is_refused && !piece.parent->is_cancelled) return;
    if (is_refused) result = {.status = IoStatus::kCancelled};

    merge_result(*piece.parent, piece.index, std::move(result));
    piece.parent->result.is_backlogged = is_backlogged;
    const bool is_complete =
        ++piece.parent->completed_count == piece.parent->piece_count && !try_queue_next_read_round(piece.parent);
    if (is_complete) piece.parent->complete();
}

void ShardRouter::merge_result(RoutedRequest& parent, uint32_t index, IoResult result) {
    if (result.status == IoStatus::kOk && parent.split_read) {
        parent.split_read->add_result(index, result);
    } else if (result.status != IoStatus::kOk || parent.piece_count == 1) {
        parent.result = std::move(result);
    }
}

bool ShardRouter::try_queue_next_read_round(const std::shared_ptr<RoutedRequest>& parent) {
    if (!parent->split_read || parent->result.status != IoStatus::kOk) return false;
    if (!parent->split_read->plan_next_round()) {
        parent->result.data_pieces = parent->split_read->take_pieces();
        return false;
    }
    parent->piece_count = parent->split_read->get_round_ranges().size();
    parent->next_piece_index = parent->completed_count = 0;
    scheduler_->add_request(*this, parent, executor_->get_time());
    return true;
}

}  // namespace vdarray
