#include "segment/drive_group_deadline.h"

#include <algorithm>
#include <array>

namespace vdarray {
namespace {

constexpr Duration kPeakLifetime = 4s;
constexpr Duration kMaxPeak = 1s;  // Otherwise three paused drives would extend their own deadline without limit.
// The latency of the majority can include an outage of the object store.
constexpr Duration kMaxWaitAfterMajority = 3s;
constexpr Duration kSlack = 100ms;
// A slow majority means a slow object store, which more uploads would not help. Silent drives fail their calls much
// sooner, because the heartbeats of DriveBacklog close their links.
constexpr Duration kTimeoutWithoutMajority = 30s;

}  // namespace

void PeakLatencies::record_latency(size_t drive, Duration latency) {
    const Instant now = clock_.get_time();
    Peak& peak = peaks_[drive];
    if (latency >= peak.latency || now >= peak.expiry_time) peak = {latency, now + kPeakLifetime};
}

Duration PeakLatencies::get_drive_group_peak(size_t drive_group) const {
    const Instant now = clock_.get_time();
    std::array<Duration, kDriveGroupSize> latencies{};
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const Peak& peak = peaks_[drive_group * kDriveGroupSize + slot];
        if (now < peak.expiry_time) latencies[slot] = peak.latency;
    }
    std::ranges::sort(latencies, std::greater());
    return latencies[kParityStripCount];
}

DriveGroupDeadline::DriveGroupDeadline(Executor& executor, const PeakLatencies& peaks, size_t drive, size_t width)
    : clock_(executor),
      peaks_(peaks),
      drive_group_(drive / kDriveGroupSize),
      width_(width),
      start_time_(executor.get_time()),
      timer_(executor) {
    timer_.start(kTimeoutWithoutMajority, [this] { fail_outcomes(); });
}

// Half of a pair suffices, so that the failure of one drive group does not delay the flush of every shard.
void DriveGroupDeadline::record_completion() {
    if (++completed_count_ != divide_rounding_up(width_, 2) || !timer_.is_pending()) return;
    majority_latency_ = get_elapsed_time();
    check_deadline();
}

// The peak is read again when the timer fires, because an overload may have begun meanwhile.
void DriveGroupDeadline::check_deadline() {
    Duration peak = peaks_.get_drive_group_peak(drive_group_);
    if (width_ == kWideSegmentWidth)
        peak = std::max(peak, peaks_.get_drive_group_peak(get_paired_drive_group(drive_group_)));
    const Duration latency = std::max(majority_latency_, std::min(peak, kMaxPeak));
    const Duration timeout = latency + std::min(latency, kMaxWaitAfterMajority) + kSlack;
    if (get_elapsed_time() >= timeout) return fail_outcomes();
    timer_.start(start_time_ + timeout, [this] { check_deadline(); });
}

void DriveGroupDeadline::fail_outcomes() {
    for (const Promise<bool>& outcome : outcomes_) outcome.set_value(false);
}

}  // namespace vdarray
