#include "store/victim_selection.h"

#include <map>
#include <ranges>

namespace vdarray {
namespace {

constexpr double kMaxFillSpreadAfterPass = 0.015;
constexpr double kMaxBalancingVictimLiveFraction = 0.1;

// Bytes gained per byte read and written, times age: a young segment still loses blocks quickly, so waiting pays.
// `age` is the number of newer segments in the shard.
double score_victim(const SegmentUsage& segment, size_t age) {
    const double live_fraction = segment.get_live_fraction();
    return (1 - live_fraction) / (1 + live_fraction) * (age + 1);
}

// Segments without live blocks are released at no cost and do not count.
int64_t get_bytes_to_reclaim(const CollectionPlan& plan, std::span<const SegmentUsage> segments) {
    uint64_t live_bytes = 0;
    uint64_t garbage_bytes = 0;
    for (const SegmentUsage& segment : segments) {
        live_bytes += segment.live_bytes;
        if (segment.live_block_count > 0) garbage_bytes += segment.get_garbage_bytes();
    }
    return plan.get_bytes_to_reclaim(garbage_bytes, live_bytes);
}

uint64_t get_bytes_per_drive_group(const SegmentUsage& segment) {
    return segment.stored_bytes / segment.id.get_drive_group_count();
}

// The segments that die together lie on random drive groups. Further victims keep the other drive groups as empty.
void add_balancing_victims(const ShardAddress& shard, const CollectionPlan& plan,
                           std::span<const SegmentUsage> segments, std::span<const uint32_t> candidates,
                           std::vector<uint32_t>& victims) {
    const std::vector<DriveGroupCapacity>& drive_groups = plan.pool.drive_groups;
    std::map<size_t, double> fills;
    for (size_t index = 0; index < drive_groups.size(); ++index) {
        if (drive_groups[index].capacity_bytes > 0) fills[index] = get_stored_fraction(plan.pool, index);
    }
    // Garbage must not compensate for a difference in live data, which the Rebalancer corrects.
    if (fills.empty() || get_fill_spread(plan.pool) > kMaxFillSpreadAfterPass) return;
    uint64_t relocated_bytes = 0;
    const auto release_segment = [&](const SegmentUsage& segment) {
        relocated_bytes += segment.live_bytes;
        for (const size_t index : shard.get_drive_groups(segment.id)) {
            if (fills.contains(index))
                fills[index] -= 1.0 * get_bytes_per_drive_group(segment) / drive_groups[index].capacity_bytes;
        }
    };
    std::vector<bool> is_victim(segments.size());
    for (const uint32_t index : victims) is_victim[index] = true;
    for (size_t index = 0; index < segments.size(); ++index) {
        if (is_victim[index] || segments[index].live_block_count == 0) release_segment(segments[index]);
    }
    const double max_fill = std::ranges::min(fills | std::views::values) + kMaxFillSpreadAfterPass;
    for (const uint32_t index : candidates) {
        const SegmentUsage& segment = segments[index];
        if (is_victim[index] || segment.get_live_fraction() > kMaxBalancingVictimLiveFraction ||
            std::ranges::any_of(shard.get_drive_groups(segment.id),
                                [&](size_t group) { return fills[group] <= max_fill; }))
            continue;
        if (relocated_bytes + segment.live_bytes > plan.max_relocated_bytes) return;
        victims.push_back(index);
        release_segment(segment);
    }
}

}  // namespace

std::vector<uint32_t> rank_segments(std::span<const SegmentUsage> segments,
                                    const std::set<SegmentId>& unreadable_segments) {
    std::vector<uint32_t> indexes;
    for (uint32_t index = 0; index < segments.size(); ++index) {
        if (segments[index].live_block_count > 0 && !unreadable_segments.contains(segments[index].id)) {
            indexes.push_back(index);
        }
    }
    std::ranges::sort(indexes, std::greater(), [&](uint32_t index) { return segments[index].id; });
    std::vector<double> scores(segments.size());
    for (size_t age = 0; age < indexes.size(); ++age) scores[indexes[age]] = score_victim(segments[indexes[age]], age);
    std::ranges::sort(indexes, std::greater(), [&](uint32_t index) { return std::pair(scores[index], index); });
    return indexes;
}

std::vector<uint32_t> select_victims(const ShardAddress& shard, const CollectionPlan& plan,
                                     std::span<const SegmentUsage> segments, std::vector<uint32_t> candidates) {
    const auto get_id = [&](uint32_t index) { return segments[index].id; };
    // Moving young segments has no lasting effect, because their blocks are soon overwritten. Narrow segments go first,
    // because only they can make one drive group of a pair fuller than the other.
    if (plan.is_rebalancing())
        std::ranges::sort(candidates, {},
                          [&](uint32_t index) { return std::pair(get_id(index).is_wide(), get_id(index)); });
    int64_t bytes_to_reclaim = get_bytes_to_reclaim(plan, segments);
    DriveGroupBytes moved_bytes;
    uint64_t relocated_bytes = 0;
    uint64_t encrypted_bytes = 0;
    uint64_t widened_bytes = 0;
    std::vector<uint32_t> victims;
    for (const uint32_t index : candidates) {
        const SegmentUsage& segment = segments[index];
        const SegmentDriveGroups drive_groups = shard.get_drive_groups(segment.id);
        const auto has_bytes_to_move = [&](size_t drive_group) {
            return moved_bytes.get_bytes(drive_group) + get_bytes_per_drive_group(segment) / 2 <
                   plan.bytes_to_move.get_bytes(drive_group);
        };
        const bool needs_widening = !segment.id.is_wide() && needs_wide_segments(plan.pool, drive_groups.front());
        const bool is_victim =
            plan.is_rebalancing()
                ? std::ranges::any_of(drive_groups, has_bytes_to_move)
                : segment.stored_bytes < plan.min_segment_size ||
                      (segment.has_plaintext && encrypted_bytes < plan.bytes_to_encrypt) ||
                      (needs_widening && widened_bytes < plan.bytes_to_widen) ||
                      (bytes_to_reclaim > 0 && segment.get_live_fraction() <= plan.max_victim_live_fraction);
        if (!is_victim) continue;
        // The first victim is always taken, so that collection continues without free space.
        if (!victims.empty() && relocated_bytes + segment.live_bytes > plan.max_relocated_bytes) break;
        victims.push_back(index);
        bytes_to_reclaim -= segment.get_garbage_bytes();
        relocated_bytes += segment.live_bytes;
        if (segment.has_plaintext) encrypted_bytes += segment.live_bytes;
        if (needs_widening) widened_bytes += segment.live_bytes;
        moved_bytes.add_segment_bytes(drive_groups, segment.stored_bytes);
    }
    if (!plan.is_rebalancing()) add_balancing_victims(shard, plan, segments, candidates, victims);
    // Blocks of similar age tend to be overwritten at a similar rate, so they are kept together.
    std::ranges::sort(victims, {}, get_id);
    return victims;
}

}  // namespace vdarray
