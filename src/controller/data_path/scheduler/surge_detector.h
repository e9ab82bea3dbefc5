// Tells when a worker's sparse flows are behind, as after a stall or on a saturated CPU. Bulk transfers then pause.
#pragma once

#include <algorithm>

#include "common/types.h"

namespace vdarray {

class SurgeDetector {
public:
    // `open_count` is the number of open sparse pieces, in both directions.
    void record_sparse_piece(uint64_t open_count) {
        mean_open_count_ += (static_cast<double>(open_count) - mean_open_count_) / kSampleCount;
    }
    // The mean follows a lasting overload, but reads then wait for their step.
    void record_read_delay(Duration delay, Instant now) {
        if (delay > kMaxReadDelay) saturation_end_time_ = now + kSaturationDuration;
    }
    // Requests wait in their sockets about as long as a timer is late. The latency of a piece does not include that.
    void record_timer_delay(Duration delay, uint64_t open_count, Instant now) {
        if (delay > kMaxTimerDelay && open_count > 0) saturation_end_time_ = now + kSaturationDuration;
    }
    bool is_saturated(Instant now) const { return now < saturation_end_time_; }
    bool has_surge(uint64_t open_count, Instant now) const {
        return is_saturated(now) ||
               static_cast<double>(open_count) > std::max(mean_open_count_ * kSurgePercent / 100, kMinSurgeCount);
    }

private:
    static constexpr int kSurgePercent = 110;
    static constexpr double kMinSurgeCount = 8;
    static constexpr int kSampleCount = 8192;
    static constexpr Duration kMaxReadDelay = 2ms;
    static constexpr Duration kMaxTimerDelay = 200us;  // See journal/bulk-on-saturated-workers.md.
    static constexpr Duration kSaturationDuration = 2ms;

    double mean_open_count_ = 0;
    Instant saturation_end_time_ = Instant::min();
};

}  // namespace vdarray
