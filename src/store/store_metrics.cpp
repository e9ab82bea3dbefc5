#include "store/store_metrics.h"

namespace vdarray {

SegmentCounters::SegmentCounters(Metrics& metrics, const std::string& cause)
    : segments(metrics.get_counter("store_segments_total", "Segments written.", {{"cause", cause}})),
      bytes(metrics.get_counter("store_segment_bytes_total", "Bytes of data strips written, with padding.",
                                {{"cause", cause}})) {}

StoreMetrics::StoreMetrics(Metrics& metrics)
    : flush(metrics, "flush"),
      collection(metrics, "collection"),
      map(metrics, "map"),
      user_bytes(metrics.get_counter("store_user_bytes_total", "Payload bytes of the write records flushed.")),
      absorbed_bytes(metrics.get_counter("store_absorbed_bytes_total",
                                         "Payload bytes that were overwritten in the write buffer.")),
      evicted_bytes(metrics.get_counter("store_evicted_bytes_total", "Unflushed payload bytes dropped from memory.")),
      loaded_bytes(metrics.get_counter("store_loaded_bytes_total",
                                       "Evicted or recovered payload bytes read from the logs for flush.")),
      compression_input_bytes(
          metrics.get_counter("store_compression_input_bytes_total", "Bytes of flushed blocks before compression.")),
      compression_output_bytes(
          metrics.get_counter("store_compression_output_bytes_total", "Bytes of flushed blocks after compression.")),
      collection_passes(metrics.get_counter("store_collection_passes_total", "Garbage collection passes completed.")),
      deleted_segments(metrics.get_counter("store_deleted_segments_total", "Segments deleted, including orphans.")),
      deferred_segments(metrics.get_counter("store_deferred_segments_total",
                                            "Segments that were stored on the drives while uploads were stalled.")),
      map_reads(metrics.get_counter("store_map_reads_total", "Block map pages and partitions read on cache misses.")),
      read_errors(metrics.get_counter("store_read_errors_total", "Reads of flushed data that no source could serve.")) {
}

}  // namespace vdarray
