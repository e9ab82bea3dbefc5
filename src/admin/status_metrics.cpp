#include "admin/status_metrics.h"

namespace vdarray {
namespace {

struct StatusGauge {
    const char* name;
    const char* json_pointer;
    const char* help;
};

constexpr StatusGauge kArrayGauges[] = {
    {"serving", "/is_serving", "1 if this controller serves I/O. Otherwise its other array gauges can be stale."},
    {"tolerable_controller_failures", "/tolerable_failures/controllers", "Further controllers that can fail."},
    {"tolerable_drive_failures", "/tolerable_failures/drives",
     "Further drives that can fail in the weakest drive group."},
    {"available_spares", "/available_spare_count", "Spares that can replace a drive."},
    {"maintenance_remaining_seconds", "/maintenance_remaining_seconds", "Time until announced maintenance expires."},
    {"absent_objects", "/redundancy/absent_object_count", "Live strips that await upload to the bucket."},
    {"lost_strips", "/redundancy/lost_strip_count", "Live strips without a valid copy that could not be rebuilt."},
    {"capacity_bytes", "/capacity/total_bytes", "Capacity for data, without parity."},
    {"used_bytes", "/capacity/used_bytes", "Flushed data after compression, with garbage that awaits collection."},
    {"live_bytes", "/capacity/live_bytes", "The part of the used bytes that garbage collection last found live."},
    {"capacity_low", "/capacity/is_low", "1 if the array is nearly full, or full."},
    {"rebalance_remaining_bytes", "/capacity/rebalance_remaining_bytes",
     "Data that is due to move between drive groups."},
    {"provisioned_bytes", "/capacity/provisioned_bytes", "Sum of the volume sizes."},
    {"snapshots", "/capacity/snapshot_count", "Volume snapshots."},
    {"snapshot_bytes", "/capacity/snapshot_bytes", "Stored bytes that only snapshots use."},
    {"deleted_volume_bytes", "/capacity/deleted_volume_bytes", "Stored bytes of volumes that can be undeleted."},
    {"object_store_lag_seconds", "/object_store/lag_seconds", "Age of the oldest change that a restore would lack."},
    {"restore_point_known", "/object_store/is_restore_point_known", "0 if the lag omits a shard that has no owner."},
    {"restore_point_stale", "/object_store/is_restore_point_stale", "1 if the lag is well above store.flush_age."},
    {"object_store_unavailable", "/object_store/is_unavailable", "1 if no serving controller can use the bucket."},
    {"seconds_until_stall", "/object_store/seconds_until_stall", "How long writes could continue without flush."},
};
constexpr StatusGauge kReplicaGauges[] = {
    {"replica_lag_seconds", "/lag_seconds", "Age of the oldest change that a restore from the replica would lack."},
    {"replica_stale", "/is_stale", "1 if that lag is well above store.flush_age plus replica.interval."},
    {"replica_failing", "/is_failing", "1 while copies to the replica, or deletions from it, fail."},
    {"replica_remaining_bytes", "/remaining_bytes", "Strips that the replica needs for its next restore point."},
    {"replica_pinned_bytes", "/pinned_bytes", "Garbage that the first bucket keeps for that restore point."},
};
constexpr StatusGauge kNodeGauges[] = {
    {"node_object_store_failing", "/object_store/is_failing", "1 while the node's object store requests keep failing."},
};
constexpr StatusGauge kControllerGauges[] = {
    {"controller_late_percentage", "/late_percentage", "How often its network or CPUs delay the controller."},
    {"controller_shards", "/shard_count", "Shards that the controller owns."},
    {"controller_unflushed_bytes", "/unflushed_bytes", "Acknowledged writes that the bucket lacks."},
};
constexpr StatusGauge kDriveGauges[] = {
    {"drive_log_used_bytes", "/log_used_bytes", "Used space on the log device."},
    {"drive_log_capacity_bytes", "/log_capacity_bytes", "Usable space on the log device."},
    {"drive_refill_remaining_bytes", "/refill_remaining_bytes", "Strips that the local disk lacks."},
};

void export_gauges(std::span<const StatusGauge> gauges, const Json& source, const Metrics::Labels& labels,
                   Metrics& metrics) {
    for (const StatusGauge& gauge : gauges) {
        const Json& value = source.at(Json::json_pointer(gauge.json_pointer));
        metrics.get_gauge(std::string("array_") + gauge.name, gauge.help, labels)
            .Set(value.is_null()      ? std::numeric_limits<double>::infinity()
                 : value.is_boolean() ? value.get<bool>()
                                      : value.get<double>());
    }
}

void export_nodes(std::span<const StatusGauge> gauges, const Json& nodes, Metrics& metrics) {
    for (const Json& node : nodes) {
        const Metrics::Labels labels = {{"node", node["name"]}};
        metrics.get_gauge("array_node_up", "1 if the node's state is up.", labels).Set(node["state"] == "up");
        export_gauges(kNodeGauges, node, labels, metrics);
        export_gauges(gauges, node, labels, metrics);
    }
}

void export_redundancy(const Json& redundancy, Metrics& metrics) {
    metrics.get_gauge("array_wrong_bucket_nodes", "Nodes that reach another bucket than the array's.")
        .Set(redundancy.at("wrong_bucket_nodes").size());
    for (const Json& name : redundancy.at("unreadable_volumes")) {
        metrics.get_gauge("volume_unreadable", "1 for a volume with unreadable data.", {{"volume", name}}).Set(1);
    }
    for (const Json& name : redundancy.at("degraded_volumes")) {
        metrics.get_gauge("volume_degraded", "1 for a volume whose shard lacks a copy of a strip.", {{"volume", name}})
            .Set(1);
    }
}

}  // namespace

void export_status_metrics(const Json& status, Metrics& metrics) {
    for (const char* health : {"healthy", "degraded", "stalled"}) {
        metrics.get_gauge("array_health", "1 for the current health.", {{"health", health}})
            .Set(status["health"] == health);
    }
    export_gauges(kArrayGauges, status, {}, metrics);
    metrics.get_gauge("array_spares", "Drive nodes without a slot, in any state.").Set(status.at("spares").size());
    if (const Json& replica = status.at("replica"); !replica.is_null())
        export_gauges(kReplicaGauges, replica, {}, metrics);
    export_redundancy(status.at("redundancy"), metrics);
    if (const Json& encryption = status.at("encryption"); !encryption.is_null()) {
        metrics
            .get_gauge("array_plaintext_bytes", "Stored space that can have volume data in plaintext, without holds.")
            .Set(encryption.at("plaintext_bytes"));
    }
    export_nodes(kControllerGauges, status["controllers"], metrics);
    export_nodes(kDriveGauges, status["drives"], metrics);
}

}  // namespace vdarray
