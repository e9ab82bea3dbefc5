#pragma once

#include "common/throttle.h"
#include "format/strip.h"
#include "segment/drive_link.h"
#include "segment/segment_storage.h"

namespace vdarray {

// Implements SegmentStorage::read_strip.
class StripReader {
public:
    StripReader(const Runtime& runtime, const DriveLinks& links, TrafficClass traffic_class);

    Task<Result<Buffer>> read_strip(SegmentKeys keys, Lineage lineage, StripRead read);

private:
    class Attempt;

    // How long a read of `size` bytes waits for its own drive before it asks the others.
    Duration get_hedge_delay(uint64_t size) const;
    void record_latency(Duration latency, uint64_t size);

    Runtime runtime_;
    const DriveLinks& links_;
    const Duration min_hedge_delay_;
    // A running estimate over all drives. Unlike a mean, it ignores a few slow drives, and follows general overload.
    size_t object_hedge_count_ = 0;  // Attempts that read the other objects although their own may be valid.
    Duration median_latency_;
    Throttle warning_throttle_;
    prometheus::Counter& hedge_count_;
    prometheus::Counter& parity_read_count_;
    prometheus::Counter& object_read_count_;
    prometheus::Counter& invalid_read_count_;
};

}  // namespace vdarray
