// The part of ShardRouter that suspends a refused writer, obtains its proof, and sends its pieces again in order.
#include "controller/data_path/shard_router.h"

namespace vdarray {

// The owner refuses the writer's later open pieces too. A piece that was sent again before those results have arrived
// would miss their refusals, and be refused again.
void ShardRouter::suspend_writer(const OpenPiece& piece, size_t position, uint64_t token) {
    const WriterKey key = get_writer_key(piece.parent->io);
    SuspendedWriter& writer = suspended_writers_[key];
    for (++position; !piece.is_awaited && position < mutations_.pieces.size(); ++position) {
        OpenPiece& later = mutations_.pieces[position];
        if (later.parent && get_writer_key(later.parent->io) == key && !std::exchange(later.is_awaited, true))
            ++writer.awaited_result_count;
    }
    if (!piece.parent->is_cancelled) writer.refused_pieces[piece.first_number] = {piece.parent, piece.index};
    if (token != 0) {
        writer.token = token;
        writer.is_proven = false;
    }
    if (writer.is_parked) return;
    has_unparked_writers_ = true;
    start_removal_timer();
}

void ShardRouter::advance_writer(const WriterKey& key) {
    const auto entry = suspended_writers_.find(key);
    if (entry == suspended_writers_.end()) return;
    SuspendedWriter& writer = entry->second;
    if (!writer.is_proven && !writer.refused_pieces.empty()) {
        if (writer.proof_number != 0) return;
        const IoRequest& request = writer.refused_pieces.begin()->second.parent->io;
        writer.proof_number = ++last_proof_number_;
        return request.prover->request_proof(
            {request.shard, request.connection, key, writer.token, writer.proof_number});
    }
    if (writer.awaited_result_count > 0 || !try_resend_pieces(writer)) return;
    RequestScheduler::RequestList requests = std::move(writer.parked_requests);
    suspended_writers_.erase(entry);
    for (auto& request : requests) scheduler_->add_request(*this, std::move(request), executor_->get_time());
    scheduler_->resume_flows(*this, /*is_mutation=*/true);
}

void ShardRouter::advance_all_writers() {
    is_resend_blocked_ = false;
    for (auto entry = suspended_writers_.begin(); entry != suspended_writers_.end();)
        advance_writer(WriterKey(entry++->first));
}

// These pieces have passed the scheduler, and have been charged to their volume's limit.
bool ShardRouter::try_resend_pieces(SuspendedWriter& writer) {
    while (!writer.refused_pieces.empty()) {
        if (mutations_.pieces.size() >= kMaxMutationSpan) {
            is_resend_blocked_ = true;
            return false;
        }
        auto entry = writer.refused_pieces.extract(writer.refused_pieces.begin());
        auto& [parent, index] = entry.mapped();
        parent->is_cancelled |= closed_connections_.contains(parent->io.connection);
        parent->io.writer.proof_id = writer.token;
        mutations_.pieces.push_back({.parent = std::move(parent), .first_number = entry.key(), .index = index});
        close_detector_.invalidate_results();
        send_piece(mutations_, mutations_.first_number + mutations_.pieces.size() - 1, /*is_known_open=*/false);
    }
    return true;
}

void ShardRouter::finish_proof(const ProofRequest& proof, bool is_proven) {
    const auto entry = suspended_writers_.find(proof.writer);
    if (entry == suspended_writers_.end() || entry->second.proof_number != proof.number) return;
    SuspendedWriter& writer = entry->second;
    writer.proof_number = 0;
    if (is_proven) {
        writer.is_proven = writer.token == proof.token;
        return advance_writer(proof.writer);
    }
    // Another connection of the association can still provide the proof.
    fail_waiting_pieces(IoStatus::kCancelled, [&proof](const RoutedRequest& request) {
        return request.io.connection == proof.connection && is_mutation(request.io.operation) &&
               get_writer_key(request.io) == proof.writer;
    });
}

// A host that has abandoned an association never answers its challenge. In the scheduler, the requests of that
// association would hold their retries on another path, which overlap them.
void ShardRouter::park_suspended_writers() {
    if (!std::exchange(has_unparked_writers_, false) || suspended_writers_.empty()) return;
    for (auto& [key, writer] : suspended_writers_) writer.is_parked = true;
    for (auto& request : scheduler_->remove_requests(
             *this, [this](const RoutedRequest& waiting) { return is_writer_suspended(waiting.io); })) {
        SuspendedWriter& writer = suspended_writers_.at(get_writer_key(request->io));
        writer.parked_requests.push_back(std::move(request));
    }
}

void ShardRouter::fail_waiting_pieces(IoStatus status, absl::FunctionRef<bool(const RoutedRequest&)> is_selected) {
    RequestScheduler::RequestList completed_requests;  // Their callbacks can call the router, so they run last.
    const auto fail_piece = [&](const std::shared_ptr<RoutedRequest>& request) {
        request->result = {.status = status};
        if (++request->completed_count == request->piece_count) completed_requests.push_back(request);
    };
    const auto fail_unstarted_pieces = [&](const std::shared_ptr<RoutedRequest>& request) {
        for (; request->has_waiting_pieces(); ++request->next_piece_index) fail_piece(request);
    };
    std::ranges::for_each(scheduler_->remove_requests(*this, is_selected), fail_unstarted_pieces);
    for (auto& [key, writer] : suspended_writers_) {
        std::erase_if(writer.parked_requests, [&](const std::shared_ptr<RoutedRequest>& request) {
            if (is_selected(*request)) fail_unstarted_pieces(request);
            return !request->has_waiting_pieces();
        });
        std::erase_if(writer.refused_pieces, [&](const auto& entry) {
            if (!is_selected(*entry.second.parent)) return false;
            fail_piece(entry.second.parent);
            return true;
        });
    }
    advance_all_writers();
    for (const std::shared_ptr<RoutedRequest>& request : completed_requests) request->complete();
}

}  // namespace vdarray
