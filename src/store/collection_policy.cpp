#include "store/collection_policy.h"

#include <algorithm>

namespace vdarray {
namespace {

// Fractions of a group's capacity. The space above kTargetStoredFraction absorbs bursts and segments in flight.
constexpr double kIdleRelocationFraction = 0.002;  // Lets a small shard finish in one pass.
constexpr double kGrowthTrackingStoredFraction = 0.6;
constexpr double kFullLiveFraction = 0.85;
constexpr double kTargetStoredFraction = 0.90;
constexpr double kBackpressureStoredFraction = 0.95;

// At 1, every shard has a fixed share of the spare space. Above 1, busy shards borrow what idle ones leave unused.
constexpr double kSpaceFeedbackGain = 3;
// A pass reduces the garbage to this fraction of the allowance, so that passes are few and write full segments.
constexpr double kGarbageFractionAfterPass = 2.0 / 3;
constexpr double kMaxGarbagePerLiveByte = 1.5;  // However much space there is.

// Fractions of a shard. A pass rewrites the whole map, so it needs the prospect of a gain that outweighs this.
constexpr double kMinUrgentGain = 0.01;
constexpr double kMinOptionalGain = 1.0 / 16;
constexpr double kMaxRelocatedFraction = 0.1;  // Survivors are stored twice until the pass ends.
constexpr double kMaxCandidateFraction = 1.0 / 64;
constexpr uint64_t kMinCandidateBlockCount = 512 * 1024;  // Below this, every segment is a candidate.

// Upper runs need Bloom filters in the cache, and hide how much garbage there is.
constexpr double kMaxUpperEntryFraction = 0.05;
constexpr size_t kMinUpperSegmentCount = 64;

double get_stored_fraction(const GroupSpace& group) {
    return group.capacity_bytes == 0 ? 0 : static_cast<double>(group.usage.stored_bytes) / group.capacity_bytes;
}

// Gives every shard of the group the same fraction of garbage, and steers the group toward kTargetStoredFraction.
uint64_t get_garbage_allowance(const ShardSummary& shard, const GroupSpace& group) {
    if (group.capacity_bytes == 0) return std::numeric_limits<uint64_t>::max();
    const double group_stored = std::max({group.usage.stored_bytes, shard.stored_bytes, uint64_t{1}});
    const double headroom = kTargetStoredFraction * group.capacity_bytes - group_stored;
    const double group_allowance = group_stored - group.usage.live_bytes + kSpaceFeedbackGain * headroom;
    return std::max(0.0, group_allowance * shard.stored_bytes / group_stored);
}

uint64_t get_garbage_limit(uint64_t allowance, uint64_t live_bytes) {
    return std::min<uint64_t>(allowance, kMaxGarbagePerLiveByte * live_bytes);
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
        } else {
            summary.upper_entry_count += run->footer.entry_count;
            summary.upper_stored_bytes += run->usage.stored_bytes;
            summary.upper_tombstone_block_count += run->footer.tombstone_block_count;
        }
    }
    return summary;
}

uint64_t CollectionPlan::get_bytes_to_reclaim(uint64_t garbage_bytes, uint64_t live_bytes) const {
    const uint64_t remaining_bytes = kGarbageFractionAfterPass * get_garbage_limit(garbage_allowance, live_bytes);
    return garbage_bytes - std::min(garbage_bytes, remaining_bytes);
}

std::optional<CollectionPlan> plan_collection(const CollectionInput& input) {
    const auto& [shard, history, group, segment_block_capacity, is_idle, is_rested] = input;
    if (shard.stored_bytes == 0) return std::nullopt;
    const auto is_gain = [&](uint64_t bytes, double fraction) { return bytes >= fraction * shard.stored_bytes; };
    const uint64_t segment_size = segment_block_capacity * kBlockSize;
    const uint64_t entry_count = shard.bottom_entry_count + shard.upper_entry_count;
    CollectionPlan plan{
        .garbage_allowance = get_garbage_allowance(shard, group),
        .max_relocated_bytes = std::max<uint64_t>(kMaxRelocatedFraction * shard.stored_bytes, segment_size),
        .max_candidate_block_count = std::max<uint64_t>(kMaxCandidateFraction * entry_count, kMinCandidateBlockCount)};

    // Until a pass has merged them, upper runs are assumed to consist of overwrites.
    const uint64_t garbage_bytes = shard.stored_bytes - shard.live_bytes;
    if (garbage_bytes > plan.garbage_allowance &&
        is_gain(shard.upper_stored_bytes + history.reclaimable_bytes, kMinUrgentGain)) {
        return plan;
    }
    const bool has_discards = is_discard_significant(shard.upper_tombstone_block_count, shard.stored_bytes);
    if (is_idle && is_rested &&
        (has_discards || is_gain(shard.upper_stored_bytes + history.idle_reclaimable_bytes, kMinOptionalGain))) {
        plan.garbage_allowance = 0;
        plan.max_victim_live_fraction = kMaxIdleVictimLiveFraction;
        plan.max_relocated_bytes =
            std::max<uint64_t>(plan.max_relocated_bytes, kIdleRelocationFraction * group.capacity_bytes);
        return plan;
    }
    const bool has_excess_garbage = history.reclaimable_bytes > kMaxGarbagePerLiveByte * shard.live_bytes;
    const bool has_large_upper_runs = shard.upper_entry_count >= kMaxUpperEntryFraction * shard.bottom_entry_count &&
                                      (shard.upper_entry_count >= kMinUpperSegmentCount * segment_block_capacity ||
                                       shard.upper_stored_bytes >= kMinUpperSegmentCount * segment_size);
    // is_group_full() sees new data only after a pass.
    const bool has_untracked_growth = history.is_growing && is_gain(shard.upper_stored_bytes, kMinOptionalGain) &&
                                      get_stored_fraction(group) >= kGrowthTrackingStoredFraction;
    if (has_large_upper_runs || has_untracked_growth || (is_rested && (has_discards || has_excess_garbage)))
        return plan;
    return std::nullopt;
}

bool is_discard_significant(uint64_t block_count, uint64_t stored_bytes) {
    return block_count > 0 && block_count >= kMinUrgentGain * stored_bytes / kBlockSize;
}

bool is_group_full(const GroupSpace& group) {
    return group.capacity_bytes > 0 && group.usage.live_bytes >= kFullLiveFraction * group.capacity_bytes;
}

double get_space_backpressure(const GroupSpace& group) {
    // Waiting frees nothing in a full group: writes are refused, and discards must get through.
    if (is_group_full(group)) return 0;
    const double excess = get_stored_fraction(group) - kBackpressureStoredFraction;
    return std::clamp(excess / (1 - kBackpressureStoredFraction), 0.0, 1.0);
}

}  // namespace vdarray
