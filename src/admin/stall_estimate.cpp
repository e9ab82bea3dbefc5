#include "admin/stall_estimate.h"

#include <numeric>

namespace vdarray {
namespace {

uint64_t subtract_saturating(uint64_t value, uint64_t amount) { return value - std::min(value, amount); }

double get_write_rate(const ShardStatus& shard) { return shard.load.value_or(ShardLoad{}).write_bytes; }

// True if one of the shards of `owner` would reach its write buffer limit within `seconds` without flush.
bool is_write_buffer_full_after(const Config& config, const ArrayStatus& status, ControllerIndex owner,
                                uint64_t seconds) {
    const uint64_t share_size =
        config.controller.write_buffer_size / divide_rounding_up(status.shards.size(), kControllerCount);
    std::vector<double> fills;
    double highest_growing_fill = 0;
    for (const ShardStatus& shard : status.shards) {
        if (shard.owner != owner) continue;
        fills.push_back(shard.write_buffer_fill + get_write_rate(shard) * seconds / share_size);
        if (get_write_rate(shard) > 0) highest_growing_fill = std::max(highest_growing_fill, fills.back());
    }
    return highest_growing_fill >= compute_write_buffer_scale(fills);
}

// Absent if the group receives no writes.
std::optional<uint64_t> estimate_seconds_until_logs_fill(const Config& config, const ArrayStatus& status,
                                                         size_t group) {
    constexpr double kLogBytesPerWrittenByte = (kWriteQuorum + 1.0) / kDataFragmentCount;
    double write_rate = 0;
    for (const ShardStatus& shard : status.shards) {
        if (get_shard_group(shard.shard, config.get_group_count()) == group) write_rate += get_write_rate(shard);
    }
    if (write_rate == 0) return std::nullopt;
    uint64_t free_bytes = 0;
    for (const DriveStatus& drive : std::span(status.drives).subspan(group * kGroupSize, kGroupSize)) {
        if (!drive.is_responding) continue;
        free_bytes += subtract_saturating(drive.report.log_capacity_bytes, drive.report.log_used_bytes);
    }
    return static_cast<uint64_t>(free_bytes / (kLogBytesPerWrittenByte * write_rate));
}

}  // namespace

std::optional<uint64_t> estimate_seconds_until_stall(const Config& config, const ArrayStatus& status) {
    if (std::ranges::any_of(status.shards, [](const ShardStatus& shard) { return shard.backpressure >= 1; })) return 0;
    std::optional<uint64_t> limit;
    for (size_t group = 0; group < config.get_group_count(); ++group) {
        const std::optional<uint64_t> seconds = estimate_seconds_until_logs_fill(config, status, group);
        if (seconds && (!limit || seconds < limit)) limit = seconds;
    }
    if (!limit) return std::nullopt;
    // A binary search, because a shard's limit depends on the fills of the others.
    uint64_t low = 0;
    for (uint64_t high = *limit; low < high;) {
        const uint64_t middle = std::midpoint(low, high);
        if (is_write_buffer_full_after(config, status, 0, middle) ||
            is_write_buffer_full_after(config, status, 1, middle)) {
            high = middle;
        } else {
            low = middle + 1;
        }
    }
    return low;
}

}  // namespace vdarray
