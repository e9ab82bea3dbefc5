#include "admin/stall_estimate.h"

#include <cmath>

#include "controller/data_path/scheduler/rate_limits.h"
#include "log/shard_log.h"

namespace vdarray {
namespace {

uint64_t subtract_saturating(uint64_t value, uint64_t amount) { return value - std::min(value, amount); }

double get_write_rate(const ShardStatus& shard) { return shard.load.value_or(ShardLoad{}).write_bytes; }

// The backpressure from which the volumes of `shard`, which must have writes, cannot keep their rate.
double get_limiting_backpressure(const ShardStatus& shard) {
    return compute_limiting_backpressure(get_write_rate(shard) / std::max(shard.load->written_volume_count, 1U));
}

// Absent if the drive group receives no writes.
std::optional<uint64_t> estimate_seconds_until_logs_fill(const ArrayStatus& status, size_t drive_group) {
    double write_rate = 0;
    double backpressure = 1;
    for (const ShardStatus& shard : status.shards) {
        if (shard.log_drive_group != drive_group || get_write_rate(shard) == 0) continue;
        write_rate += get_write_rate(shard);
        backpressure = std::min(backpressure, get_limiting_backpressure(shard));
    }
    if (write_rate == 0) return std::nullopt;
    const double usable_fraction = std::lerp(kSlowdownLogFill, kStallLogFill, backpressure);
    uint64_t free_bytes = 0;
    double fill_rate = 0;
    for (const DriveStatus& drive : std::span(status.drives).subspan(drive_group * kDriveGroupSize, kDriveGroupSize)) {
        if (!drive.is_responding) continue;
        fill_rate += drive.log_fill_rate;
        free_bytes +=
            subtract_saturating(usable_fraction * drive.report.log_capacity_bytes, drive.report.log_used_bytes);
    }
    return static_cast<uint64_t>(free_bytes / std::max(fill_rate, kLogBytesPerWrittenByte * write_rate));
}

}  // namespace

std::optional<uint64_t> estimate_seconds_until_stall(const Config& config, const ArrayStatus& status) {
    if (std::ranges::any_of(status.shards, [](const ShardStatus& shard) { return shard.backpressure >= 1; })) return 0;
    std::optional<uint64_t> limit;
    for (size_t drive_group = 0; drive_group < config.get_drive_group_count(); ++drive_group) {
        const std::optional<uint64_t> seconds = estimate_seconds_until_logs_fill(status, drive_group);
        if (seconds && (!limit || seconds < limit)) limit = seconds;
    }
    return limit;
}

}  // namespace vdarray
