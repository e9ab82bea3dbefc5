#include "simulation/stall_monitor.h"

namespace vdarray {

// Covers a heartbeat interval and the largest injected link delay.
constexpr Duration kDetectionMargin = 700ms;

void StallMonitor::begin_drive_outage(size_t drive, bool had_full_log) {
    outages_[drive].had_full_log |= had_full_log;
    if (outages_[drive].count++ == 0) outages_[drive].start_time = context_.get_time();
}

void StallMonitor::end_duplicate_drive(size_t drive) {
    --outages_[drive].duplicate_count;
    outages_[drive].start_time = context_.get_time();
}

void StallMonitor::end_controller_pause() {
    --controller_pause_count_;
    for (size_t drive = 0; drive < outages_.size(); ++drive) restart_detection(drive);
}

void StallMonitor::check_acknowledgment(ShardId shard, Duration write_start_time) {
    const Duration detection_time = context_.config.array.failure_timeout + kDetectionMargin;
    size_t down_count = 0;
    size_t detected_count = 0;
    for (const Outage& outage : std::span(outages_).subspan(context_.get_group(shard) * kGroupSize, kGroupSize)) {
        if (outage.count == 0 || outage.duplicate_count > 0) continue;
        if (outage.start_time >= write_start_time) continue;
        ++down_count;
        const Duration silence_start_time = std::max(outage.start_time, outage.detection_start_time);
        const bool is_detected = controller_pause_count_ == 0 && silence_start_time + detection_time < write_start_time;
        if (is_detected || !outage.had_full_log) ++detected_count;
    }
    if (kGroupSize - down_count < kWriteQuorum || kGroupSize - detected_count < kFenceQuorum) {
        context_.report_violation("stall beyond the budget",
                                  fmt::format("shard {} acknowledged a write sent at {} ms with {} drives down", shard,
                                              write_start_time / 1ms, down_count));
    }
}

}  // namespace vdarray
