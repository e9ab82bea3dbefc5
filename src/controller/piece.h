// A piece is the part of a client request that a shard's owner handles as one record or one read.
#pragma once

#include "controller/volume_service.h"

namespace vdarray {

// Names one delivery of a piece. A router sends each piece at most once to each epoch of the shard.
struct PieceId {
    ControllerIndex controller = 0;
    uint64_t session = 0;  // Changes whenever that controller discards its clients' requests.
    ShardId shard = 0;
    Epoch epoch;
    bool is_mutation = false;  // Mutations and reads are numbered separately.
    uint64_t number = 0;

    bool operator==(const PieceId&) const = default;

    VDARRAY_FIELDS(controller, session, shard, epoch, is_mutation, number)
};

struct Piece {
    static constexpr uint64_t kConfirmed = UINT64_MAX;
    static constexpr uint64_t kUnconfirmed = kConfirmed - 1;  // Needs a confirmation whatever the owner has received.

    PieceId id;
    uint16_t open_piece_span = 0;  // Every piece below `id.number - open_piece_span` has been answered.
    bool is_retry = false;         // It was also sent to an earlier epoch, which may have applied it.
    bool is_cancelled = false;     // Its connection has closed, so this epoch must not apply it.
    bool is_cancellation = false;  // Has no request, and cancels the piece `id` if that still waits for admission.
    bool is_confirmation = false;  // Has no request, and answers IoStatus::kNeedsConfirmation for the piece `id`.
    bool is_backlogged = false;    // Its flow values throughput over latency.
    uint64_t known_local_mutation_count = kConfirmed;  // See data_path/local_mutation_counter.h.
    uint64_t known_refusal_count = 0;                  // See data_path/refusal_table.h.
    IoRequest request;

    VDARRAY_FIELDS(id, open_piece_span, is_retry, is_cancelled, is_cancellation, is_confirmation, is_backlogged,
                   known_local_mutation_count, known_refusal_count, request)
};

constexpr bool is_mutation(IoOperation operation) {
    return operation == IoOperation::kWrite || operation == IoOperation::kZeroRange ||
           operation == IoOperation::kDropVolume;
}

// Such a request has no client, and bypasses the scheduler.
constexpr bool is_control_operation(IoOperation operation) { return operation >= IoOperation::kGetSnapshotUsage; }

}  // namespace vdarray
