#include "store/collection_policy.h"

#include <algorithm>

namespace vdarray {
namespace {

// Fractions of the pool's capacity. They must stay below the limit for flush in pool_space.cpp.
constexpr double kGrowthTrackingLiveFraction = 0.75;
constexpr double kOvercommitStoredFraction = 0.82;
constexpr double kTargetStoredFraction = 0.965;  // On average, with the pipeline reserve.
// The space above the target absorbs the peaks of passes. As far as the write buffer can do that, the target is higher.
constexpr double kMaxBufferedPeakFraction = 0.015;
constexpr double kPeakShareOfWriteBuffer = 0.25;

// The pipeline reserve holds the segments that are being relocated or deleted. They are proportional to the write rate
// and the storage latency, and by Little's law so are the unflushed bytes.
// Above 75% fill they also follow the write amplification, which is about inversely proportional to the spare space.
constexpr double kReserveBytesPerUnflushedByte = 4;
// A backlog raises the unflushed bytes too, and must not raise write amplification much when the CPUs are short.
constexpr double kMaxBacklogReserveFraction = 0.13;  // Of the spare space.
// With a large shard or a slow object store, the bytes flushed during a pass and its deletions decide.
constexpr double kReserveBytesPerPassByte = 2;
constexpr double kMaxReserveFraction = 0.28;  // Of the spare space.
// PoolSpace counts the dead segments in the bucket as stored beyond this fraction of the capacity. With a slow bucket,
// they get a further reserve. See journal/slow-bucket-reserve.md.
constexpr double kUncountedDeletionFraction = 0.03;
constexpr double kReserveBytesPerLateDeletionByte = 2;
constexpr double kMaxTotalReserveFraction = 0.55;  // Of the spare space.

// Busy shards overcommit the spare space that idle ones leave unused, which shows as a low stored fraction.
constexpr double kOvercommitGain = 3;
constexpr double kStoredBytesWeight = 1.0 / 8;  // Gives a share to a shard whose live bytes are not known yet.
// The garbage that accumulates between passes, as a mean fraction of the allowance. Each pass merges the whole map.
constexpr double kPassGarbageFraction = 0.1;
constexpr double kMaxJitterFactor = 1.5;
// A pass also has a fixed cost of about 60 requests, so a small shard accumulates the least of these. Wide segments
// raise that cost, and so the first and the last in proportion to their size.
constexpr double kEfficientPassSegmentCount = 2.5;
constexpr double kEfficientPassAllowanceFraction = 0.4;
constexpr double kEfficientPassCapacityFraction = 0.001;
// A shard with a larger share of the pool makes smaller passes, because the other shards cannot average them out.
constexpr double kMaxPassShare = 0.462;
// For the same reason it leaves room for the peak at the end of a pass, when its survivors are stored twice.
constexpr double kPeakBytesPerReclaimedByte = 2;
// A running pass counts as stored, so only the passes that start within one heartbeat divide the same free space.
constexpr double kRelocationOvercommit = 2;
// Under overload all the shards do start together. They then exceed their half of the free space by at most this
// fraction of the capacity, which bounds the overflow of the local disks.
constexpr double kMaxOvercommitFraction = 0.025;
// The drives hold that overflow in memory (OverflowStrips), so it must not grow with the pool.
constexpr double kMaxOverflowBytes = 1 * kGiB;
constexpr double kMaxEnlargedPassBytes = kMaxOverflowBytes / 8;  // See admit_pass().
constexpr double kMaxRelocationShare = 0.45;     // Flush takes up to half of the free space at the same time.
constexpr double kMaxGarbagePerLiveByte = 1.25;  // However much space there is.

// Fractions of a shard. A pass rewrites the whole map, so it needs the prospect of a gain that outweighs this.
constexpr double kMinUrgentGain = 0.01;
constexpr double kMinOptionalGain = 1.0 / 16;
constexpr double kMinRelocationBudget = 0.005;

// Upper runs need Bloom filters in the cache, and hide how much garbage there is.
constexpr double kMaxUpperEntryFraction = 0.05;
constexpr size_t kMinUpperSegmentCount = 64;

// Small segments are combined when they exceed this count plus this fraction of the full segments that the shard needs.
constexpr size_t kMinSmallSegmentCount = 16;
constexpr double kMaxSmallSegmentFraction = 1.0 / 16;

// One pass encrypts or widens this many segments plus this fraction of the shard. The cooldown then leaves time for
// other work.
constexpr size_t kMinRewrittenSegmentCount = 4;
constexpr double kRewrittenFraction = 1.0 / 16;

double get_free_bytes(const PoolSpace& pool) {
    return std::max(0.0, 1 - get_stored_fraction(pool)) * pool.capacity_bytes;
}

double get_live_fraction(const PoolSpace& pool) {
    return std::min(kMaxVictimLiveFraction, 1.0 * pool.usage.live_bytes / pool.capacity_bytes);
}

double get_shard_share(const ShardSummary& shard, const PoolSpace& pool) {
    const double weight = shard.live_bytes + kStoredBytesWeight * shard.stored_bytes;
    return weight / std::max(weight, pool.usage.live_bytes + kStoredBytesWeight * pool.usage.stored_bytes);
}

double get_pass_garbage_fraction(double share) { return std::min(1.0, kMaxPassShare / share) * kPassGarbageFraction; }

// Returns the garbage that the shard may hold on average. In steady state the result must not follow the pool's stored
// bytes, which jump during passes: that would make all the shards start their passes at the same time.
double get_garbage_allowance(const CollectionInput& input, double share) {
    const PoolSpace& pool = input.pool;
    const double overcommit_fraction =
        kOvercommitGain * std::max(0.0, kOvercommitStoredFraction - get_stored_fraction(pool));
    const double buffered_fraction =
        std::min(kMaxBufferedPeakFraction, kPeakShareOfWriteBuffer * input.write_buffer_size / pool.capacity_bytes);
    const double spare_bytes =
        share * std::max(0.0, (kTargetStoredFraction + buffered_fraction + overcommit_fraction) * pool.capacity_bytes -
                                  pool.usage.live_bytes);
    const double reserve_factor = std::max(kReserveBytesPerUnflushedByte, 1 / (1 - get_live_fraction(pool)));
    const double pipeline_bytes = std::max(
        std::min(share * reserve_factor * input.mean_pool_unflushed_bytes, kMaxBacklogReserveFraction * spare_bytes),
        kReserveBytesPerPassByte * input.bytes_flushed_during_pass + input.bytes_flushed_during_deletion);
    const double peak_fraction = share * kPeakBytesPerReclaimedByte * get_pass_garbage_fraction(share);
    const double late_deletion_bytes =
        std::max(0.0, input.bytes_flushed_during_deletion - share * kUncountedDeletionFraction * pool.capacity_bytes);
    const double reserve_bytes = std::min(pipeline_bytes, kMaxReserveFraction * spare_bytes) +
                                 kReserveBytesPerLateDeletionByte * late_deletion_bytes;
    return (1 - peak_fraction) * spare_bytes - std::min(reserve_bytes, kMaxTotalReserveFraction * spare_bytes);
}

double get_pass_garbage_bytes(const CollectionInput& input, double share, double allowance) {
    const double width_factor = 1.0 * input.pool.get_data_strip_count() / kNarrowDataStripCount;
    const double efficient_bytes =
        std::min({width_factor * kEfficientPassSegmentCount * input.segment_block_capacity * kBlockSize,
                  kEfficientPassAllowanceFraction * allowance,
                  width_factor * kEfficientPassCapacityFraction * input.pool.capacity_bytes});
    return std::max(get_pass_garbage_fraction(share) * allowance, efficient_bytes);
}

// Survivors are stored twice until their victims are deleted, so passes divide the pool's free space among them.
uint64_t get_relocation_budget(const ShardSummary& shard, const PoolSpace& pool, double share) {
    const double free_bytes = get_free_bytes(pool);
    const double pool_budget =
        std::min({kRelocationOvercommit * free_bytes, free_bytes / 2 + kMaxOvercommitFraction * pool.capacity_bytes,
                  free_bytes + kMaxOverflowBytes});
    return std::max(std::min(share * pool_budget, kMaxRelocationShare * free_bytes),
                    kMinRelocationBudget * shard.stored_bytes);
}

// Returns how much more than their own size the upper runs can shadow, in units of kBlockSize. Like discarded blocks,
// that counts as live until a pass. Compressible data, such as zeros, takes far less space than what it overwrites.
uint64_t count_excess_upper_blocks(const ShardSummary& shard, uint64_t shadowed_block_size) {
    const uint64_t block_count = shard.upper_entry_count * shadowed_block_size / kBlockSize;
    return block_count - std::min(block_count, shard.upper_stored_bytes / kBlockSize);
}

uint64_t get_mean_block_size(const ShardSummary& shard) {
    if (shard.bottom_entry_count == 0) return kBlockSize;
    return std::min<uint64_t>(kBlockSize, shard.live_bytes / shard.bottom_entry_count);
}

// If the budget of `plan` is too small to reclaim `garbage_bytes`, the pass instead starts with a sufficient one, but
// with a probability that keeps the expected total of all shards. Otherwise passes would shrink when space is scarce.
std::optional<CollectionPlan> admit_pass(const CollectionInput& input, CollectionPlan plan, double garbage_bytes) {
    const double free_bytes = get_free_bytes(input.pool);
    const double live_fraction = get_live_fraction(input.pool);
    const double survivors_per_garbage_byte = live_fraction * live_fraction / (1 - live_fraction);  // A fit.
    const double required_bytes =
        std::min({survivors_per_garbage_byte * garbage_bytes, kMaxRelocationShare * free_bytes, kMaxEnlargedPassBytes});
    if (input.start_draw * required_bytes > plan.max_relocated_bytes) return std::nullopt;
    plan.max_relocated_bytes = std::max<uint64_t>(plan.max_relocated_bytes, required_bytes);
    return plan;
}

// True if the removal of volumes and snapshots frees more than a pass writes to the map, or space that is needed.
bool is_release_significant(const ShardSummary& shard, const PoolSpace& pool) {
    constexpr uint64_t kMapBytesPerEntry = 8;
    return shard.released_bytes > (is_pool_nearly_full(pool) ? 0 : kMapBytesPerEntry * shard.bottom_entry_count);
}

// True if the block map needs a full merge, whatever the garbage.
bool is_merge_due(const CollectionInput& input) {
    const ShardSummary& shard = input.shard;
    const uint64_t min_block_count = kMinUpperSegmentCount * input.segment_block_capacity;
    const bool has_large_upper_runs =
        shard.upper_entry_count >= kMaxUpperEntryFraction * shard.bottom_entry_count &&
        (shard.upper_entry_count >= min_block_count || shard.upper_stored_bytes >= min_block_count * kBlockSize);
    // Only a pass tells new data, which is_pool_full() must see, from overwrites, which must not raise a warning.
    // Each shard has its own threshold, because one for the pool would make all the shards start together.
    const double margin_bytes = kGrowthTrackingLiveFraction * input.pool.capacity_bytes - input.pool.usage.live_bytes;
    const bool has_untracked_growth =
        shard.upper_stored_bytes >=
        std::max(kMinOptionalGain * shard.stored_bytes,
                 (1 + input.jitter) / 2 * get_shard_share(shard, input.pool) * margin_bytes);
    return has_large_upper_runs || has_untracked_growth;
}

// Deleted volumes are purged only for counted live bytes, so growth must be counted before the pool is full.
bool may_exceed_purge_threshold(const CollectionInput& input) {
    const PoolSpace& pool = input.pool;
    if (pool.purge_threshold_bytes == 0) return false;
    const double margin_bytes = 1.0 * pool.purge_threshold_bytes - pool.usage.live_bytes;
    return input.shard.upper_stored_bytes >=
           std::max(kMinUrgentGain * input.shard.stored_bytes,
                    (1 + input.jitter) / 2 * get_shard_share(input.shard, pool) * margin_bytes);
}

}  // namespace

void CollectionHistory::count_garbage(const SegmentUsage& segment) {
    const double live_fraction = segment.get_live_fraction();
    if (live_fraction <= kMaxVictimLiveFraction) reclaimable_bytes += segment.get_garbage_bytes();
    if (live_fraction <= kMaxIdleVictimLiveFraction) idle_reclaimable_bytes += segment.get_garbage_bytes();
}

ShardSummary ShardSummary::make(const RunList& runs) {
    ShardSummary summary;
    for (const RunPointer& run : runs) {
        summary.stored_bytes += run->usage.stored_bytes;
        if (run->footer.tier == kBottomTier) {
            summary.live_bytes += run->usage.live_bytes;
            summary.bottom_entry_count += run->footer.entry_count;
        } else if (run->is_upper()) {
            summary.upper_entry_count += run->footer.entry_count;
            summary.upper_stored_bytes += run->usage.stored_bytes;
            summary.upper_tombstone_block_count += run->footer.tombstone_block_count;
        }
    }
    return summary;
}

uint64_t CollectionPlan::get_bytes_to_reclaim(uint64_t garbage_bytes, uint64_t live_bytes) const {
    const uint64_t remaining_bytes = std::min<uint64_t>(garbage_allowance, kMaxGarbagePerLiveByte * live_bytes);
    return garbage_bytes - std::min(garbage_bytes, remaining_bytes);
}

std::optional<CollectionPlan> plan_collection(const CollectionInput& input) {
    const auto& [shard, history, pool, mean_pool_unflushed_bytes, segment_block_capacity, pending_deletion_bytes,
                 is_idle, is_cooldown_over, jitter, start_draw, small_segment_count, bytes_to_move,
                 bytes_flushed_during_pass, bytes_flushed_during_deletion, write_buffer_size, has_plaintext_to_encrypt,
                 has_segments_to_widen] = input;
    if (shard.stored_bytes == 0 || pool.capacity_bytes == 0) return std::nullopt;
    const auto is_gain = [&](uint64_t bytes, double fraction) { return bytes >= fraction * shard.stored_bytes; };
    const double share = get_shard_share(shard, pool);
    const double mean_garbage_bytes = get_garbage_allowance(input, share);
    const double pass_garbage_bytes = get_pass_garbage_bytes(input, share, mean_garbage_bytes);
    CollectionPlan plan{.garbage_allowance = static_cast<uint64_t>(mean_garbage_bytes - pass_garbage_bytes / 2),
                        .max_relocated_bytes = get_relocation_budget(shard, pool, share)};

    // Waiting for the deletions would allow a much larger pass.
    if (plan.max_relocated_bytes < pending_deletion_bytes / 4) return std::nullopt;

    // The smallest pass, which writes one victim and the map, exceeds the free space only if none is about to be freed.
    const uint64_t segment_size = segment_block_capacity * kBlockSize;
    if (pending_deletion_bytes > 0 &&
        pool.usage.stored_bytes + plan.max_relocated_bytes + segment_size > pool.capacity_bytes) {
        return std::nullopt;
    }

    const bool has_many_small_segments =
        small_segment_count >= kMinSmallSegmentCount + kMaxSmallSegmentFraction * shard.stored_bytes / segment_size;
    if (has_many_small_segments) {
        plan.min_segment_size = get_small_segment_size(segment_block_capacity);
        plan.max_relocated_bytes = std::max(plan.max_relocated_bytes, segment_size);
    }

    const uint64_t max_rewritten_bytes =
        kMinRewrittenSegmentCount * segment_size + kRewrittenFraction * shard.stored_bytes;
    if (has_plaintext_to_encrypt) plan.bytes_to_encrypt = max_rewritten_bytes;
    if (has_segments_to_widen && is_cooldown_over) plan.bytes_to_widen = max_rewritten_bytes;

    // Until a pass has merged them, upper runs are assumed to consist of overwrites.
    const uint64_t garbage_bytes = shard.stored_bytes - shard.live_bytes;
    if (garbage_bytes > plan.garbage_allowance + (kMaxJitterFactor - 1 + jitter) * pass_garbage_bytes &&
        is_gain(shard.upper_stored_bytes + history.reclaimable_bytes, kMinUrgentGain)) {
        return admit_pass(
            input, plan,
            std::min<double>(garbage_bytes - plan.garbage_allowance, kMaxJitterFactor * pass_garbage_bytes));
    }
    const uint64_t excess_block_count = count_excess_upper_blocks(shard, kBlockSize);
    // The mean can be too low, so the upper bound applies once the error could cause ENOSPC.
    const uint64_t shadowed_block_size =
        excess_block_count * kBlockSize >= share * get_bytes_until_full(pool) ? kBlockSize : get_mean_block_size(shard);
    const uint64_t discarded_block_count =
        std::max(shard.upper_tombstone_block_count,
                 is_pool_nearly_full(pool) ? count_excess_upper_blocks(shard, shadowed_block_size) : 0);
    const bool has_discards =
        is_discard_significant(discarded_block_count, shard.stored_bytes) || is_release_significant(shard, pool);
    const uint64_t max_shadowed_bytes = shard.upper_stored_bytes + excess_block_count * kBlockSize;
    if (is_idle && is_cooldown_over &&
        (has_discards || is_gain(max_shadowed_bytes + history.idle_reclaimable_bytes, kMinOptionalGain))) {
        plan.garbage_allowance = 0;
        plan.max_relocated_bytes /= 2 * kRelocationOvercommit;  // The shards of the pool tend to become idle together.
        plan.max_victim_live_fraction = kMaxIdleVictimLiveFraction;
        return plan;
    }
    // Discarded blocks count as live until a pass, and so can be the only reason for ENOSPC.
    if (shard.upper_tombstone_block_count + excess_block_count > 0 && is_pool_full(pool)) return plan;
    // Upper runs do not count as live, so they can hide that the pool is full.
    const bool may_fill_pool = !is_pool_full(pool) && pool.usage.unmerged_bytes > get_bytes_until_full(pool);
    if (is_idle && is_cooldown_over && may_fill_pool && is_gain(shard.upper_stored_bytes, kMinUrgentGain)) return plan;
    const bool has_excess_garbage =
        history.reclaimable_bytes > (1 + kPassGarbageFraction) * kMaxGarbagePerLiveByte * shard.live_bytes;
    if (is_cooldown_over && (has_discards || has_excess_garbage || has_many_small_segments ||
                             has_plaintext_to_encrypt || may_exceed_purge_threshold(input)))
        return plan;
    plan.bytes_to_move = bytes_to_move;
    if (is_merge_due(input) || (is_cooldown_over && (plan.is_rebalancing() || has_segments_to_widen))) return plan;
    return std::nullopt;
}

bool is_discard_significant(uint64_t block_count, uint64_t stored_bytes) {
    return block_count > 0 && block_count >= kMinUrgentGain * stored_bytes / kBlockSize;
}

}  // namespace vdarray
