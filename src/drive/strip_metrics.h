#pragma once

#include "common/metrics.h"

namespace vdarray {

struct StripMetrics {
    Metrics& registry;

    prometheus::Gauge& stored_bytes = registry.get_gauge("strip_stored_bytes", "Bytes of strips on the local disk");
    prometheus::Gauge& missing_bytes =
        registry.get_gauge("strip_refill_remaining_bytes", "Bytes of strips that the local disk lacks");
    prometheus::Counter& uploaded_bytes =
        registry.get_counter("strip_uploaded_bytes_total", "Bytes of new strips uploaded");
    prometheus::Counter& refilled_bytes =
        registry.get_counter("strip_refilled_bytes_total", "Bytes of missing strips downloaded and stored");
    prometheus::Counter& verified_bytes =
        registry.get_counter("strip_verified_bytes_total", "Bytes of local strips verified by scrub or after a report");
    prometheus::Counter& local_repair_count =
        registry.get_counter("strip_repairs_total", "Damaged copies that were replaced", {{"copy", "local"}});
    prometheus::Counter& object_repair_count =
        registry.get_counter("strip_repairs_total", "Damaged copies that were replaced", {{"copy", "object"}});
    prometheus::Counter& unrecoverable_count =
        registry.get_counter("strip_unrecoverable_total", "Live strips found without a valid copy or enough parity");
    prometheus::Counter& dropped_count =
        registry.get_counter("strip_dropped_total", "Local strips removed because their shard's live set omits them");
    prometheus::Counter& listing_count =
        registry.get_counter("strip_listings_total", "Full-speed listings of the drive's prefix");
    prometheus::Counter& local_error_count =
        registry.get_counter("strip_local_write_errors_total", "Strips that a full or broken local disk did not store");
    prometheus::Counter& failed_repair_count =
        registry.get_counter("strip_repair_retries_total", "Downloads and verifications that failed and were requeued");

    uint64_t get_repair_count() const {
        return static_cast<uint64_t>(local_repair_count.Value() + object_repair_count.Value());
    }
};

}  // namespace vdarray
