// The local disks of all drive groups form one pool. See docs/block-map.md and journal/capacity-pool.md.
#pragma once

#include <span>
#include <vector>

#include "common/types.h"

namespace vdarray {

// A byte count for each drive group.
struct DriveGroupBytes {
    uint64_t get_bytes(size_t drive_group) const { return drive_group < sizes.size() ? sizes[drive_group] : 0; }
    uint64_t get_wide_bytes(size_t drive_group) const {
        return drive_group < wide_sizes.size() ? wide_sizes[drive_group] : 0;
    }
    uint64_t get_narrow_bytes(size_t drive_group) const { return get_bytes(drive_group) - get_wide_bytes(drive_group); }
    uint64_t get_total() const;
    void add_bytes(size_t drive_group, int64_t size);
    void add_bytes(const DriveGroupBytes& other);
    // Divides `size` among the `drive_groups` of one segment.
    void add_segment_bytes(std::span<const size_t> drive_groups, int64_t size);
    // No count falls below 0.
    void subtract_bytes(const DriveGroupBytes& other);

    std::vector<uint64_t> sizes;
    std::vector<uint64_t> wide_sizes;  // The part of `sizes` that is in wide segments.

    VDARRAY_FIELDS(sizes, kSinceVersion4, wide_sizes)
};

// Of a shard or of the pool. Sizes count data strips only, without parity.
struct SpaceUsage {
    void add_usage(const SpaceUsage& other);

    uint64_t stored_bytes = 0;   // Segments from the start of their job to their deletion, less `dropped_bytes`.
    uint64_t dropped_bytes = 0;  // Dead segments that have left the local disks, but not yet the bucket.
    uint64_t live_bytes = 0;     // What the last collection pass could not reclaim.
    uint64_t unflushed_bytes = 0;
    uint64_t outage_bytes = 0;    // The part of `unflushed_bytes` that a takeover or a stall of flush has added.
    uint64_t deferred_bytes = 0;  // The part of `unflushed_bytes` whose flush waits for a replay.
    uint64_t unmerged_bytes = 0;  // Flushed since the last pass: either new data or overwrites.
    uint64_t rebalance_remaining_bytes = 0;
    DriveGroupBytes drive_group_bytes;  // `stored_bytes`, without the segments that jobs have yet to write.
    uint64_t released_bytes =
        0;  // An estimate of the blocks that the next pass frees because their datasets are removed.

    VDARRAY_FIELDS(stored_bytes, dropped_bytes, live_bytes, unflushed_bytes, outage_bytes, unmerged_bytes,
                   rebalance_remaining_bytes, drive_group_bytes, released_bytes, deferred_bytes)
};

struct DriveGroupCapacity {
    uint64_t capacity_bytes = 0;  // 0 if the drive group is not in use.
    bool is_available = true;     // False beyond its failure budget, when its segments are read from the bucket.
    // What `capacity_bytes` would gain if the narrow segments of the pair were rewritten as wide ones.
    uint64_t pending_capacity_bytes = 0;
};

// Of the shards that one controller owns.
struct ControllerBacklog {
    size_t shard_count = 0;
    uint64_t flushable_bytes = 0;  // Unflushed and not deferred.
    uint64_t replay_remaining_bytes = 0;
    Duration replay_age{};  // Of the oldest unflushed record of the shards that are being replayed.
};

// What each store is told about the pool and about the other shards of its controller.
struct PoolSpace {
    // `drive_groups` have their capacities for narrow segments. In the result, each capacity is the stored bytes plus
    // what the free space holds at `segment_width`.
    static PoolSpace make(std::vector<DriveGroupCapacity> drive_groups, SpaceUsage usage,
                          size_t segment_width = kNarrowSegmentWidth);

    // True if new segments should span `drive_group` and its paired one.
    bool takes_wide_segments(size_t drive_group) const;
    // Of the widest new segments.
    size_t get_data_strip_count() const { return takes_wide_segments(0) ? kWideDataStripCount : kNarrowDataStripCount; }

    uint64_t capacity_bytes = 0;
    size_t segment_width = kNarrowSegmentWidth;
    SpaceUsage usage;  // Sum over the shards of both controllers.
    std::vector<DriveGroupCapacity> drive_groups;
    // The shard may use this multiple of StoreOptions::write_buffer_size. See compute_write_buffer_scale().
    double write_buffer_scale = 1;
    uint64_t controller_stored_bytes = 0;  // Of the shards that divide controller.map_cache_size. 0 if unknown.
    bool is_bucket_lost = false;           // The probes of most responding drives fail.
    ControllerBacklog controller_backlog;
    std::vector<VolumeId> full_volumes;  // Ascending. A quota or a reservation refuses their writes.
    uint64_t purge_threshold_bytes = 0;  // The live bytes that start a purge. 0 if none is possible or running.
    size_t locked_deleted_volume_count = 0;
};

// These return 0 for a capacity of 0.
double get_stored_fraction(const PoolSpace& pool);
double get_stored_fraction(const PoolSpace& pool, size_t drive_group);
// Returns how much the stored fraction of `drive_group` exceeds that of all drive groups together.
double get_fill_deviation(const PoolSpace& pool, size_t drive_group);
// Returns the highest minus the lowest stored fraction among the drive groups in use.
double get_fill_spread(const PoolSpace& pool);

// While true, writes are refused.
bool is_pool_full(const PoolSpace& pool);
// Returns how far SpaceUsage::live_bytes can grow before is_pool_full().
double get_bytes_until_full(const PoolSpace& pool);
// Returns the live fraction if every write since the last passes was new data. It follows each write, whereas
// SpaceUsage::live_bytes jumps with each pass.
double get_max_live_fraction(const PoolSpace& pool);
// Becomes true at least 5% of the capacity in writes before is_pool_full().
bool is_pool_nearly_full(const PoolSpace& pool);

// True if space is scarce, and rewriting the narrow segments of `drive_group` as wide ones would add capacity.
bool needs_wide_segments(const PoolSpace& pool, size_t drive_group);

// Returns how many bytes a shard with `unflushed_bytes` may flush in the next heartbeat interval.
uint64_t get_flush_credit(const PoolSpace& pool, uint64_t unflushed_bytes, uint64_t segment_size,
                          bool is_log_nearly_full);
// Returns the Store::get_backpressure() for local disks that overflow although flush waits for space.
double get_space_backpressure(const PoolSpace& pool);

}  // namespace vdarray
