#include "drive/log_metrics.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/units.h"

namespace vdarray {
namespace {

constexpr std::array kLatencyBoundaries{50e-6,   100e-6, 200e-6, 250e-6, 300e-6, 400e-6, 500e-6, 600e-6, 750e-6, 1e-3,
                                        1.25e-3, 1.5e-3, 2e-3,   2.5e-3, 3.5e-3, 5e-3,   10e-3,  100e-3, 1.0};

}  // namespace

LogMetrics::LogMetrics(Metrics& metrics)
    : full_refusals(metrics.get_counter("drive_log_full_refusals_total", "Appends refused because the log was full")),
      corruptions(metrics.get_counter("drive_log_corruptions_total", "Times that durable log data was found damaged")),
      repaired_metadata_copies(metrics.get_counter("drive_log_repaired_metadata_copies_total",
                                                   "Damaged or unfinished superblock and root copies rewritten")),
      reformats(metrics.get_counter("drive_log_reformats_total", "Times that a corrupt log device was reformatted")),
      append_latency_(metrics.get_histogram("drive_append_latency_seconds", "From an append's arrival to its reply",
                                            {kLatencyBoundaries.begin(), kLatencyBoundaries.end()})),
      writes_(metrics.get_counter("drive_log_writes_total", "Writes to the log ring")),
      device_bytes_(metrics.get_counter("drive_log_written_bytes_total", "Bytes written to the ring, with padding")),
      fragment_bytes_(metrics.get_counter("drive_log_fragment_bytes_total", "Bytes of fragments written to the ring")),
      reads_(metrics.get_counter("drive_log_reads_total", "Reads of the log ring for controllers")),
      read_bytes_(metrics.get_counter("drive_log_read_bytes_total", "Bytes read from the ring for controllers")),
      used_bytes_(metrics.get_gauge("drive_log_used_bytes", "Ring space that cannot be reused yet")),
      capacity_bytes_(metrics.get_gauge("drive_log_capacity_bytes", "Ring space, less the reserve for takeover")) {}

LogMetrics::Totals LogMetrics::make_empty_totals() { return {std::vector<double>(kLatencyBoundaries.size() + 1)}; }

void LogMetrics::record_append(Duration latency) {
    const auto* boundary = std::ranges::lower_bound(kLatencyBoundaries, convert_to_seconds(latency));
    ++unpublished_.append_counts[boundary - kLatencyBoundaries.begin()];
    unpublished_.append_latency += latency;
}

void LogMetrics::record_write(size_t device_bytes, size_t fragment_bytes) {
    ++unpublished_.write_count;
    unpublished_.device_bytes += device_bytes;
    unpublished_.fragment_bytes += fragment_bytes;
}

void LogMetrics::publish_totals(uint64_t used_bytes, uint64_t capacity_bytes) {
    const Totals totals = std::exchange(unpublished_, make_empty_totals());
    append_latency_.ObserveMultiple(totals.append_counts, convert_to_seconds(totals.append_latency));
    writes_.Increment(totals.write_count);
    device_bytes_.Increment(totals.device_bytes);
    fragment_bytes_.Increment(totals.fragment_bytes);
    reads_.Increment(totals.read_count);
    read_bytes_.Increment(totals.read_bytes);
    used_bytes_.Set(used_bytes);
    capacity_bytes_.Set(capacity_bytes);
}

}  // namespace vdarray
