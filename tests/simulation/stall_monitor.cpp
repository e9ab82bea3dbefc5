#include "simulation/stall_monitor.h"

namespace vdarray {

// Covers a heartbeat interval and the largest injected link delay.
constexpr Duration kDetectionMargin = 700ms;

void StallMonitor::begin_drive_outage(size_t drive) {
    if (outages_[drive].count++ == 0) outages_[drive].start_time = context_.get_time();
}

void StallMonitor::end_controller_pause() {
    --controller_pause_count_;
    restart_detection();
}

void StallMonitor::check_acknowledgment(ShardId shard, Duration write_start_time) {
    const Duration detection_time = context_.config.array.failure_timeout + kDetectionMargin;
    const bool can_detect = controller_pause_count_ == 0 && detection_start_time_ + detection_time < write_start_time;
    size_t down_count = 0;
    size_t detected_count = 0;
    for (const Outage& outage :
         std::span(outages_).subspan(context_.get_drive_group(shard) * kDriveGroupSize, kDriveGroupSize)) {
        if (outage.count == 0 || outage.is_ignored) continue;
        if (outage.start_time < write_start_time) ++down_count;
        if (can_detect && outage.start_time + detection_time < write_start_time) ++detected_count;
    }
    // Three silent drives leave a write quorum, so the owner first has to detect them.
    if (kDriveGroupSize - down_count < kWriteQuorum || kDriveGroupSize - detected_count < kFenceQuorum) {
        context_.report_violation("stall beyond the budget",
                                  fmt::format("shard {} acknowledged a write sent at {} ms with {} drives down", shard,
                                              write_start_time / 1ms, down_count));
    }
}

}  // namespace vdarray
