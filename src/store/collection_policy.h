// When to collect garbage and how much. docs/block-map.md explains the policy, and journal/garbage-collection.md and
// journal/overload.md the measurements behind its constants.
#pragma once

#include "store/run.h"
#include "store/store.h"

namespace vdarray {

// Relocating a segment that is fuller than this costs over 19 bytes for each byte reclaimed.
constexpr double kMaxVictimLiveFraction = 0.95;
// On an idle shard, segments up to this live fraction are collected even if space is plentiful.
constexpr double kMaxIdleVictimLiveFraction = 0.75;

// What the last pass left behind.
struct CollectionHistory {
    void count_garbage(const SegmentUsage& segment);

    uint64_t reclaimable_bytes = 0;       // Garbage in the segments up to kMaxVictimLiveFraction.
    uint64_t idle_reclaimable_bytes = 0;  // Garbage in the segments up to kMaxIdleVictimLiveFraction.
};

// What is known about a shard between passes. "Upper" runs are those that no pass has merged yet.
struct ShardSummary {
    static ShardSummary make(const RunList& runs);

    uint64_t stored_bytes = 0;
    uint64_t live_bytes = 0;  // At the last pass.
    uint64_t bottom_entry_count = 0;
    uint64_t upper_entry_count = 0;
    uint64_t upper_stored_bytes = 0;
    uint64_t upper_tombstone_block_count = 0;
    uint64_t released_bytes = 0;  // See SpaceUsage. Not set by make().
};

struct CollectionInput {
    ShardSummary shard;
    CollectionHistory history;
    PoolSpace pool;
    double mean_pool_unflushed_bytes = 0;  // Over the last seconds.
    size_t segment_block_capacity = 0;     // Of a narrow segment.
    uint64_t pending_deletion_bytes = 0;
    bool is_idle = false;            // No record has arrived for a while.
    bool is_cooldown_over = false;   // Enough time has passed since the last pass to start one that is not urgent.
    double jitter = 0;               // Between 0 and 1, and drawn again after each pass, to keep shards out of phase.
    double start_draw = 0;           // Between 0 and 1, and drawn again in each heartbeat interval.
    size_t small_segment_count = 0;  // Readable segments smaller than get_small_segment_size().
    DriveGroupBytes bytes_to_move;   // Empty unless rebalancing is due.
    uint64_t bytes_flushed_during_pass = 0;      // During the last one.
    uint64_t bytes_flushed_during_deletion = 0;  // Likewise.
    uint64_t write_buffer_size = 0;              // Of a controller.
    bool has_plaintext_to_encrypt = false;
    bool has_segments_to_widen = false;
};

struct CollectionPlan {
    // Returns how much of `garbage_bytes` to reclaim from a shard with `live_bytes`.
    uint64_t get_bytes_to_reclaim(uint64_t garbage_bytes, uint64_t live_bytes) const;
    bool is_rebalancing() const { return bytes_to_move.get_total() > 0; }

    uint64_t garbage_allowance = 0;  // The garbage that may remain after the pass.
    double max_victim_live_fraction = kMaxVictimLiveFraction;
    uint64_t max_relocated_bytes = 0;
    uint64_t max_step_block_count = 0;  // Bounds the memory of the pass, and the work that a change of owner discards.
    uint64_t min_pipeline_bytes = 0;
    uint64_t min_segment_size = 0;  // A smaller segment is a victim whatever its garbage.
    uint64_t bytes_to_encrypt = 0;  // So are segments with plaintext, up to this many live bytes.
    uint64_t bytes_to_widen = 0;    // Likewise for the narrow segments on a drive group that needs_wide_segments().
    DriveGroupBytes bytes_to_move;  // If not empty, the only victims are this many bytes of each drive group.
    PoolSpace pool;                 // At the start of the pass.
};

constexpr uint64_t get_small_segment_size(size_t segment_block_capacity) {
    return segment_block_capacity * kBlockSize / 2;
}

// Returns nullopt if no pass is due.
std::optional<CollectionPlan> plan_collection(const CollectionInput& input);

// True if discarding `block_count` blocks could free enough of a shard of `stored_bytes` to justify a pass.
bool is_discard_significant(uint64_t block_count, uint64_t stored_bytes);

}  // namespace vdarray
