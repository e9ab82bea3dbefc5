#pragma once

#include <vector>

#include "common/metrics.h"
#include "common/types.h"

namespace vdarray {

// The metrics of a drive's log. The record_ methods accumulate locally until publish_totals().
class LogMetrics {
public:
    explicit LogMetrics(Metrics& metrics);

    void record_append(Duration latency);
    void record_write(size_t device_bytes, size_t fragment_bytes);
    void record_read(size_t device_bytes) {
        ++unpublished_.read_count;
        unpublished_.read_bytes += device_bytes;
    }
    void publish_totals(uint64_t used_bytes, uint64_t capacity_bytes);

    prometheus::Counter& full_refusals;
    prometheus::Counter& corruptions;
    prometheus::Counter& repaired_metadata_copies;
    prometheus::Counter& reformats;

private:
    struct Totals {
        std::vector<double> append_counts;  // One per histogram bucket.
        Duration append_latency{};
        double write_count = 0;
        double device_bytes = 0;
        double fragment_bytes = 0;
        double read_count = 0;
        double read_bytes = 0;
    };
    static Totals make_empty_totals();

    prometheus::Histogram& append_latency_;
    prometheus::Counter& writes_;
    prometheus::Counter& device_bytes_;
    prometheus::Counter& fragment_bytes_;
    prometheus::Counter& reads_;
    prometheus::Counter& read_bytes_;
    prometheus::Gauge& used_bytes_;
    prometheus::Gauge& capacity_bytes_;
    Totals unpublished_ = make_empty_totals();
};

}  // namespace vdarray
