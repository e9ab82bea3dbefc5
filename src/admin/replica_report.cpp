#include "admin/replica_report.h"

#include "common/unix_time.h"
#include "encryption/key_file.h"

namespace vdarray {
namespace {

Json describe_time(uint64_t time_ms) { return time_ms == 0 ? Json() : Json(format_unix_time(time_ms)); }

}  // namespace

Json describe_replica(const Config& config, const ArrayStatus& status, const HealthReport& report) {
    const std::optional<ReplicaStatus>& known = status.catalog_shard.replica;
    if (!known && !config.replica.is_enabled()) return nullptr;
    const ReplicaStatus replica = known.value_or(ReplicaStatus());
    return {
        {"lag_seconds", known ? Json(std::chrono::duration<double>(report.replica_lag).count()) : Json()},
        {"is_stale", report.is_replica_stale},
        {"restore_point", describe_time(replica.point_time_ms)},
        {"oldest_restore_point", describe_time(replica.oldest_point_time_ms)},
        {"key_id", replica.key_id == 0 ? Json() : Json(format_key_id(replica.key_id))},
        {"remaining_bytes", replica.remaining_bytes},
        {"pinned_bytes", replica.pinned_bytes},
        {"is_failing", !replica.copy_error.empty() || !replica.drive_error.empty() || !replica.retention_error.empty()},
        {"error", replica.copy_error.empty() ? Json() : Json(replica.copy_error)}};
}

}  // namespace vdarray
