#pragma once

#include "common/metrics.h"

namespace vdarray {

// The segments that one kind of job has written.
struct SegmentCounters {
    SegmentCounters(Metrics& metrics, const std::string& cause);

    prometheus::Counter& segments;
    prometheus::Counter& bytes;
};

// The counters that all the stores of a node share.
struct StoreMetrics {
    explicit StoreMetrics(Metrics& metrics);

    SegmentCounters flush;
    SegmentCounters collection;
    SegmentCounters map;
    prometheus::Counter& user_bytes;
    prometheus::Counter& absorbed_bytes;
    prometheus::Counter& evicted_bytes;
    prometheus::Counter& loaded_bytes;
    prometheus::Counter& compression_input_bytes;
    prometheus::Counter& compression_output_bytes;
    prometheus::Counter& collection_passes;
    prometheus::Counter& deleted_segments;
    prometheus::Counter& deferred_segments;
    prometheus::Counter& map_reads;
    prometheus::Counter& read_errors;
};

}  // namespace vdarray
