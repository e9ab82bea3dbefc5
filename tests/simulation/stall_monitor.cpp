#include "simulation/stall_monitor.h"

namespace vdarray {

void StallMonitor::begin_drive_outage(size_t drive) {
    if (outages_[drive].count++ == 0) outages_[drive].start_time = context_.get_time();
}

void StallMonitor::end_duplicate_drive(size_t drive) {
    --outages_[drive].duplicate_count;
    outages_[drive].start_time = context_.get_time();
}

void StallMonitor::check_acknowledgment(ShardId shard, Duration write_start_time) {
    size_t down_count = 0;
    for (const Outage& outage :
         std::span(outages_).subspan(context_.get_drive_group(shard) * kDriveGroupSize, kDriveGroupSize)) {
        if (outage.count == 0 || outage.duplicate_count > 0) continue;
        if (outage.start_time >= write_start_time) continue;
        ++down_count;
    }
    if (kDriveGroupSize - down_count < kFenceQuorum) {
        context_.report_violation("stall beyond the budget",
                                  fmt::format("shard {} acknowledged a write sent at {} ms with {} drives down", shard,
                                              write_start_time / 1ms, down_count));
    }
}

}  // namespace vdarray
