#pragma once

#include "common/throttle.h"
#include "format/strip.h"
#include "segment/drive_link.h"
#include "segment/segment_storage.h"

namespace vdarray {

// Implements SegmentStorage::read_strip.
class StripReader {
public:
    // Uses `shared_links`, if given, for each drive for which can_use_shared_link() is true, and `links` otherwise.
    StripReader(const Runtime& runtime, const DriveLinks& links, TrafficClass traffic_class,
                const DriveLinks* shared_links = nullptr);

    // A worker has log connections only to the drive groups of its own shards.
    bool can_use_shared_link(size_t drive) const;

    Task<Result<Buffer>> read_strip(SegmentKeys keys, Lineage lineage, StripRead read);

private:
    class Attempt;

    // How long a read of `size` bytes waits for its own drive before it asks the others.
    Duration get_hedge_delay(uint64_t size) const;
    void record_latency(Duration latency, uint64_t size);
    void record_overdue_drive(size_t drive);
    void record_read_start();
    bool is_batching_requests() const;

    Runtime runtime_;
    const DriveLinks& links_;
    const DriveLinks* shared_links_;
    const TrafficClass traffic_class_;
    const Duration min_hedge_delay_;
    size_t object_hedge_count_ = 0;  // Attempts that read the other objects although their own may be valid.
    // A running estimate over all drives. Unlike a mean, it ignores a few slow drives, and follows general overload.
    Duration median_latency_;
    // A running estimate of a high quantile, for load that delays all drives in turn and leaves the median low.
    Duration tail_latency_{};
    std::vector<size_t> overdue_drives_;  // The last kParityStripCount distinct ones.
    size_t open_read_count_ = 0;
    Duration mean_read_interval_;
    Instant last_read_time_;
    Throttle warning_throttle_;
    prometheus::Counter& hedge_count_;
    prometheus::Counter& parity_read_count_;
    prometheus::Counter& object_read_count_;
    prometheus::Counter& invalid_read_count_;
};

}  // namespace vdarray
