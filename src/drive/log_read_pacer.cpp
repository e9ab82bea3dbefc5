#include "drive/log_read_pacer.h"

namespace vdarray {
namespace {

// Rates are in bytes of fragments per second.
constexpr uint64_t kMinRate = 32 * kMiB;
constexpr uint64_t kMaxRate = 640 * kMiB;  // Unless a deadline needs more.
// A load takes 2 of a record's 5 fragments, and no padding.
constexpr double kReadShareOfLog = 0.4;
constexpr Duration kReplayDeadline = 5s;
constexpr Duration kCatchUpDeadline = 30s;
constexpr double kUrgentLogFill =
    0.5;  // Above it, a catch-up has the deadline of a replay, so that the log never fills.
constexpr Duration kSampleInterval = 100ms;

}  // namespace

LogReadPacer::LogReadPacer(const Clock& clock, const Config::Drive& config)
    : clock_(clock), pacer_(clock, config.append_latency_target, {kMinRate, kMaxRate}) {}

Duration LogReadPacer::record_read(uint64_t fragment_bytes, const LogState& log) {
    update_append_rate(log.head_position);
    const bool is_urgent = log.is_replaying || log.used_bytes > kUrgentLogFill * log.capacity_bytes;
    const double drained_bytes_per_second = log.used_bytes / ((is_urgent ? kReplayDeadline : kCatchUpDeadline) / 1.0s);
    // New records are not part of a replay.
    const double added_bytes_per_second = log.is_replaying ? 0 : appended_bytes_per_second_;
    const uint64_t min_rate =
        std::max<uint64_t>(kMinRate, kReadShareOfLog * (added_bytes_per_second + drained_bytes_per_second));
    pacer_.set_rate_limits({min_rate, std::max(min_rate, kMaxRate)});
    return pacer_.record_transfer(fragment_bytes);
}

void LogReadPacer::update_append_rate(uint64_t head_position) {
    const Instant now = clock_.get_time();
    if (sampled_position_) {
        if (now < sample_time_ + kSampleInterval) return;
        appended_bytes_per_second_ = (head_position - *sampled_position_) / ((now - sample_time_) / 1.0s);
    }
    sampled_position_ = head_position;
    sample_time_ = now;
}

}  // namespace vdarray
