// Tells a drive that is slower than its drive group from a drive group that is slow. See journal/slow-drives.md.
#pragma once

#include "io/future.h"

namespace vdarray {

// The longest recent latency of each drive, as one thread sees it.
class PeakLatencies {
public:
    PeakLatencies(const Clock& clock, size_t drive_count) : clock_(clock), peaks_(drive_count) {}

    void record_latency(size_t drive, Duration latency);
    // Returns the third highest peak in `group`. It ignores two faulty drives, and rises when CPUs are short
    // everywhere.
    Duration get_drive_group_peak(size_t drive_group) const;

private:
    struct Peak {
        Duration latency{};
        Instant expiry_time = Instant::min();
    };

    const Clock& clock_;
    std::vector<Peak> peaks_;
};

// The deadline for one request to each drive of a drive group, or of a pair of them. It follows the time that the
// majority takes and the drive group's recent peak, so neither a slow object store nor a shortage of CPU makes a drive
// look slow.
class DriveGroupDeadline {
public:
    // The drives are those of a segment of `width` that has a strip on `drive`.
    DriveGroupDeadline(Executor& executor, const PeakLatencies& peaks, size_t drive, size_t width);

    void record_completion();
    // Sets `outcome` to false at the deadline.
    void add_outcome(Promise<bool> outcome) { outcomes_.push_back(std::move(outcome)); }
    Duration get_elapsed_time() const { return clock_.get_time() - start_time_; }

private:
    void check_deadline();
    void fail_outcomes();

    const Clock& clock_;
    const PeakLatencies& peaks_;
    const size_t drive_group_;
    const size_t width_;
    const Instant start_time_;
    size_t completed_count_ = 0;
    Duration majority_latency_{};
    std::vector<Promise<bool>> outcomes_;
    Timer timer_;
};

}  // namespace vdarray
