#include "controller/data_path/shard_router.h"

#include <absl/container/flat_hash_set.h>

#include "common/checksum.h"
#include "controller/data_path/bulk_pacer.h"

namespace vdarray {
namespace {

constexpr uint64_t kMutationWindowSize = 768 * kKiB;
constexpr uint64_t kReadWindowSize = 1 * kMiB;
// A volume also waits while one of its mutations has been open for this long. Its backlog then stays here, where it can
// be cancelled, and not at the owner.
constexpr Duration kMaxOpenDuration = 50ms;
// A volume with less than this open ignores the window, so that it never waits behind a bulk transfer.
constexpr uint64_t kLightVolumeSize = 16 * kKiB;
// Bounds the bitmap that a root keeps for retries.
constexpr size_t kMaxMutationSpan = 4096;
constexpr size_t kMaxReadSpan = 256 * 1024;  // Bounds the entries of answered reads behind one that waits.
constexpr size_t kMaxPartialWriteCount = 4096;

// Large transfers are split at multiples of this size, so that no aligned page is torn.
uint64_t get_piece_size(const IoRequest& request) {
    return request.operation == IoOperation::kWrite ? kMaxRecordPayload : kReadPieceSize;
}

uint32_t count_pieces(const IoRequest& request) {
    const uint64_t size = get_piece_size(request);
    if (get_data_size(request) <= size) return 1;
    return divide_rounding_up(request.offset + request.length, size) - request.offset / size;
}

}  // namespace

SplitRead::Range ShardRouter::ClientRequest::get_piece_range(uint32_t index) const {
    if (split_read) return split_read->get_round_ranges()[index];
    if (piece_count == 1) return {request.offset, request.length};
    const uint64_t aligned_offset = (request.offset / kMaxRecordPayload + index) * kMaxRecordPayload;
    const uint64_t offset = std::max(aligned_offset, request.offset);
    return {offset, std::min(aligned_offset + kMaxRecordPayload, request.offset + request.length) - offset};
}

ShardRouter::VolumeQueue& ShardRouter::get_backlogged_queue(Lane& lane, VolumeId volume) {
    VolumeQueue& queue = lane.volumes[volume];
    if (queue.requests.empty()) lane.backlogged_volumes.push_back(&queue);
    return queue;
}

ShardRouter::ShardRouter(const Runtime& runtime, ControllerIndex controller, Listener& listener)
    : executor_(&runtime.executor),
      controller_(controller),
      listener_(&listener),
      session_(runtime.random.generate_id()),
      mutations_{.is_mutation = true, .window_size = kMutationWindowSize},
      reads_{.window_size = kReadWindowSize},
      next_partial_write_token_(runtime.random.generate_id() / 2) {}

void ShardRouter::submit(IoRequest request, Callback<IoResult> on_complete) {
    Lane& lane = is_mutation(request.operation) ? mutations_ : reads_;
    VolumeQueue& queue = get_backlogged_queue(lane, request.volume);
    ClientRequest& client_request = *queue.requests.emplace_back(std::make_shared<ClientRequest>());
    client_request.piece_count = count_pieces(request);
    if (!lane.is_mutation && client_request.piece_count > 1) {
        client_request.split_read = std::make_unique<SplitRead>(request.offset, request.length);
    }
    client_request.request = std::move(request);
    client_request.on_complete = std::move(on_complete);
    client_request.arrival_time = executor_->get_time();
    if (lane.is_mutation && client_request.piece_count > 1) resume_partial_write(client_request);
    start_pieces(lane);
}

void ShardRouter::cancel_requests(ConnectionId connection) {
    std::vector<std::shared_ptr<ClientRequest>> cancelled_requests;
    // One piece of a write keeps its whole buffer in memory, and the write buffer counts only the pieces that it gets.
    const auto is_cancelled = [connection](const auto& entry) {
        return entry->request.connection == connection && entry->started_count == 0 && entry->completed_count == 0;
    };
    for (Lane* lane : {&mutations_, &reads_}) {
        for (VolumeQueue* queue : lane->backlogged_volumes) {
            std::ranges::copy_if(queue->requests, std::back_inserter(cancelled_requests), is_cancelled);
            std::erase_if(queue->requests, is_cancelled);
        }
        std::erase_if(lane->backlogged_volumes, [](const VolumeQueue* queue) { return queue->requests.empty(); });
        start_pieces(*lane);
    }
    for (const auto& request : cancelled_requests) request->on_complete({.status = IoStatus::kCancelled});
}

void ShardRouter::remove_idle_volumes() {
    for (Lane* lane : {&mutations_, &reads_}) {
        absl::erase_if(lane->volumes,
                       [](const auto& entry) { return entry.second.requests.empty() && entry.second.open_size == 0; });
    }
}

void ShardRouter::prepare_transfer(Executor& executor, Listener& listener, CallbackWrapper wrap_callback) {
    executor_ = &executor;
    listener_ = &listener;
    absl::flat_hash_set<const ClientRequest*> wrapped_requests;
    const auto wrap_once = [&](const std::shared_ptr<ClientRequest>& request) {
        if (!request || !wrapped_requests.insert(request.get()).second) return;
        request->on_complete = wrap_callback(std::move(request->on_complete));
    };
    for (const Lane* lane : {&mutations_, &reads_}) {
        for (const OpenPiece& piece : lane->pieces) wrap_once(piece.parent);
        for (VolumeQueue* queue : lane->backlogged_volumes) {
            std::ranges::for_each(queue->requests, wrap_once);
            queue->bulk_start_time.reset();
        }
    }
}

void ShardRouter::start_pieces(Lane& lane) {
    auto& volumes = lane.backlogged_volumes;
    for (size_t skipped_count = 0; skipped_count < volumes.size();) {
        if (lane.pieces.size() >= (lane.is_mutation ? kMaxMutationSpan : kMaxReadSpan)) return;
        if (!lane.is_mutation && !listener_->can_start_read()) return;
        VolumeQueue& queue = *volumes.front();
        volumes.pop_front();
        if (try_reserve_next_piece(lane, queue)) {
            start_next_piece(lane, queue);
            skipped_count = 0;
        } else {
            ++skipped_count;
        }
        if (!queue.requests.empty()) volumes.push_back(&queue);
    }
}

bool ShardRouter::is_window_closed(const Lane& lane, const VolumeQueue& queue) const {
    if (queue.open_size < kLightVolumeSize) return false;
    if (lane.open_size >= lane.window_size) return true;
    return lane.is_mutation && queue.start_times.front() < executor_->get_time() - kMaxOpenDuration;
}

bool ShardRouter::try_reserve_next_piece(const Lane& lane, VolumeQueue& queue) {
    if (is_window_closed(lane, queue)) return false;
    const IoRequest& request = queue.requests.front()->request;
    if (!BulkPacer::is_bulk(request)) return true;
    if (!queue.bulk_start_time) {
        queue.bulk_start_time = listener_->reserve_bulk_start_time(std::min(get_piece_size(request), request.length));
    }
    if (executor_->get_time() < *queue.bulk_start_time) return false;
    queue.bulk_start_time.reset();
    return true;
}

void ShardRouter::resume_requests() {
    for (Lane* lane : {&mutations_, &reads_}) start_pieces(*lane);
}

void ShardRouter::start_next_piece(Lane& lane, VolumeQueue& queue) {
    ClientRequest& parent = *queue.requests.front();
    const auto skip_applied_pieces = [&parent] {
        while (parent.started_count < parent.applied_pieces.size() && parent.applied_pieces[parent.started_count]) {
            ++parent.started_count;
        }
    };
    skip_applied_pieces();
    const uint32_t index = parent.started_count++;
    skip_applied_pieces();
    const uint32_t size = get_data_size(parent.request) > 0 ? parent.get_piece_range(index).length : kBlockSize;
    lane.pieces.push_back({queue.requests.front(), &queue, index, size});
    lane.open_size += size;
    queue.open_size += size;
    queue.start_times.push_back(executor_->get_time());
    if (parent.started_count == parent.piece_count) queue.requests.pop_front();
    if (owner_epoch_ != Epoch{}) send_piece(lane, lane.pieces.size() - 1);
}

void ShardRouter::send_piece(Lane& lane, size_t position) {
    OpenPiece& open_piece = lane.pieces[position];
    const ClientRequest& parent = *open_piece.parent;
    Piece piece{.id = {controller_, session_, parent.request.shard, owner_epoch_, lane.is_mutation,
                       lane.first_number + position},
                .open_piece_span = static_cast<uint16_t>(lane.is_mutation ? position : 0),
                .is_retry = std::exchange(open_piece.was_sent, true),
                .request = parent.request};
    IoRequest& request = piece.request;
    if (const auto [offset, length] = parent.get_piece_range(open_piece.index); length != request.length) {
        if (lane.is_mutation) request.data = request.data.get_slice(offset - request.offset, length);
        request.offset = offset;
        request.length = length;
    }
    piece.data_checksum = compute_crc32c(request.data);
    listener_->send_piece(std::move(piece));
}

void ShardRouter::set_owner(Epoch epoch) {
    if (epoch <= owner_epoch_) return;
    owner_epoch_ = epoch;
    for (Lane* lane : {&mutations_, &reads_}) {
        for (size_t position = 0; position < lane->pieces.size(); ++position) {
            if (lane->pieces[position].parent) send_piece(*lane, position);
        }
    }
    // Retries wait for the replay of the log's headers, and new writes need not.
    for (auto& [volume, queue] : mutations_.volumes) std::ranges::fill(queue.start_times, Instant::max());
    start_pieces(mutations_);
}

void ShardRouter::complete_piece(const PieceId& id, IoResult result) {
    Lane& lane = id.is_mutation ? mutations_ : reads_;
    const uint64_t position = id.number - lane.first_number;
    // An earlier owner's refusal says nothing about the copy that the current owner has.
    if (id.session != session_ || id.epoch != owner_epoch_ || position >= lane.pieces.size()) return;
    const OpenPiece piece = std::move(lane.pieces[position]);
    if (!piece.parent) return;
    lane.open_size -= piece.size;
    piece.queue->open_size -= piece.size;
    piece.queue->start_times.pop_front();
    for (; !lane.pieces.empty() && !lane.pieces.front().parent; ++lane.first_number) lane.pieces.pop_front();

    merge_result(*piece.parent, piece.index, std::move(result));
    const bool is_complete =
        ++piece.parent->completed_count == piece.parent->piece_count && !try_queue_next_read_round(piece.parent);
    start_pieces(lane);
    if (is_complete) complete_request(*piece.parent);
}

void ShardRouter::merge_result(ClientRequest& parent, uint32_t index, IoResult result) {
    if (result.status == IoStatus::kOk && parent.split_read) {
        parent.split_read->add_result(index, result);
    } else if (result.status == IoStatus::kOk && parent.piece_count > 1) {
        parent.applied_pieces[index] = true;
    } else {
        parent.result = std::move(result);
    }
}

bool ShardRouter::try_queue_next_read_round(const std::shared_ptr<ClientRequest>& parent) {
    if (!parent->split_read || parent->result.status != IoStatus::kOk) return false;
    if (!parent->split_read->plan_next_round()) {
        parent->result.data = parent->split_read->take_data();
        return false;
    }
    parent->piece_count = parent->split_read->get_round_ranges().size();
    parent->started_count = parent->completed_count = 0;
    VolumeQueue& queue = get_backlogged_queue(reads_, parent->request.volume);
    queue.requests.push_front(parent);
    return true;
}

void ShardRouter::complete_request(ClientRequest& client_request) {
    if (client_request.result.status == IoStatus::kNeedsProof) {
        suspend_partial_write(client_request);
    } else {
        listener_->on_request_complete(client_request.request, executor_->get_time() - client_request.arrival_time);
    }
    client_request.on_complete(std::move(client_request.result));
}

void ShardRouter::suspend_partial_write(ClientRequest& client_request) {
    if (std::ranges::count(client_request.applied_pieces, true) == 0) return;
    // The oldest entries belong to associations that ended without a proof.
    if (partial_writes_.size() >= kMaxPartialWriteCount) partial_writes_.erase(partial_writes_.begin());
    const uint64_t token = next_partial_write_token_++;
    partial_writes_[token] = {std::exchange(client_request.result.proof_token, token),
                              std::move(client_request.applied_pieces)};
}

void ShardRouter::resume_partial_write(ClientRequest& client_request) {
    uint64_t& token = client_request.request.writer.proof_token;
    if (auto entry = partial_writes_.extract(token)) {
        token = entry.mapped().owner_token;
        client_request.applied_pieces = std::move(entry.mapped().applied_pieces);
        client_request.completed_count = std::ranges::count(client_request.applied_pieces, true);
    }
    client_request.applied_pieces.resize(client_request.piece_count);
}

}  // namespace vdarray
