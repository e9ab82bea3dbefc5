#include "admin/status_report.h"

#include <numeric>

#include "admin/encryption_report.h"
#include "admin/endpoints.h"
#include "admin/health.h"
#include "admin/holds.h"
#include "admin/redundancy.h"
#include "admin/replica_report.h"
#include "admin/stall_estimate.h"
#include "admin/traffic_report.h"
#include "admin/upgrade.h"
#include "catalog/namespace_ids.h"
#include "common/units.h"
#include "controller/pool_status.h"
#include "controller/spare_plan.h"
#include "frontend/nvme/host_setup.h"

namespace vdarray {
namespace {

Json get_owner_name(const Config& config, const ShardStatus& shard) {
    return shard.owner ? Json(config.controllers.at(*shard.owner).name) : Json();
}

uint64_t sum_unflushed_bytes(const ArrayStatus& status, ControllerIndex owner) {
    uint64_t total = 0;
    for (const ShardStatus& shard : status.shards) {
        if (shard.owner == owner) total += shard.usage.unflushed_bytes + shard.unuploaded_bytes;
    }
    return total;
}

Json describe_bucket_access(const ObjectStoreStatus& status) {
    return {{"is_failing", !status.error.empty()}, {"error", status.error}, {"error_count", status.error_count}};
}

Json describe_controller(const Config& config, const ArrayStatus& status, ControllerIndex index) {
    const ControllerNodeConfig& node = config.controllers[index];
    uint64_t replay_remaining_bytes = 0;
    uint64_t unuploaded_bytes = 0;
    for (const ShardStatus& shard : status.shards) {
        if (shard.owner != index) continue;
        replay_remaining_bytes += shard.replay_remaining_bytes;
        unuploaded_bytes += shard.unuploaded_bytes;
    }
    return {{"name", node.name},
            {"state", get_name(status.controllers[index].state)},
            {"version", describe_release(status.controllers[index].release)},
            {"is_key_missing", is_key_missing(status, index)},
            {"is_leader", status.controllers[index].is_leader},
            {"shard_count", std::ranges::count(status.shards, index, &ShardStatus::owner)},
            {"unflushed_bytes", sum_unflushed_bytes(status, index)},
            {"unuploaded_bytes", unuploaded_bytes},
            {"replay_remaining_bytes", replay_remaining_bytes},
            {"object_store", describe_bucket_access(status.controllers[index].object_store)},
            {"late_percentage", status.controllers[index].late_percentage},
            {"host", node.host},
            {"nbd_port", node.nbd_port},
            {"nvme_port", node.nvme_port},
            {"admin_url", get_admin_url(config, node)}};
}

std::string_view get_activity(const DriveStatus& drive, const DriveHealth& health) {
    if (!drive.is_responding) return "none";
    if (drive.report.local_disk.refill_remaining_bytes > 0) return "refilling";
    if (!health.is_member) return "joining";
    return drive.report.local_disk.is_reconciled ? "none" : "reconciling";
}

uint64_t get_device_id(const ArrayStatus& status, size_t index) {
    const DriveStatus& drive = status.drives[index];
    return drive.is_responding || !status.catalog ? drive.report.device_id
                                                  : status.catalog->topology.get_device_id(index);
}

Json describe_drive(const Config& config, size_t index, const ArrayStatus& status, const DriveHealth& health) {
    const DriveStatus& drive = status.drives[index];
    const LocalDiskStatus& disk = drive.report.local_disk;
    const bool has_estimate =
        drive.is_responding && disk.refill_remaining_bytes > 0 && disk.refill_bytes_per_second > 0;
    return {
        {"name", config.drives[index].name},
        {"state", drive.is_responding ? "up" : "down"},
        {"activity", get_activity(drive, health)},
        {"group", index / kDriveGroupSize},
        {"slot_generation", status.catalog ? status.catalog->topology.get_slot_generation(index) : 0},
        {"is_member", health.is_member},
        {"can_stop", health.can_stop},
        {"replacement_obstacle", health.replacement_obstacle},
        {"log_id", fmt::format("{:016x}", drive.report.member.log_id)},
        {"device_id", fmt::format("{:016x}", get_device_id(status, index))},
        {"version", describe_release(drive.release)},
        {"uptime_seconds", convert_to_seconds(drive.report.uptime)},
        {"log_used_bytes", drive.report.log_used_bytes},
        {"log_capacity_bytes", drive.report.log_capacity_bytes},
        {"disk_used_bytes", disk.used_bytes},
        {"disk_capacity_bytes", disk.capacity_bytes},
        {"refill_remaining_bytes", disk.refill_remaining_bytes},
        {"refill_remaining_seconds",
         has_estimate ? Json(divide_rounding_up(disk.refill_remaining_bytes, disk.refill_bytes_per_second)) : Json()},
        {"object_store", describe_bucket_access(drive.is_responding ? drive.report.object_store : ObjectStoreStatus{})},
        {"repaired_strip_count", disk.repaired_strip_count},
        {"admin_url", get_admin_url(config, config.drives[index])}};
}

Json describe_spares(const Config& config, const ArrayStatus& status) {
    constexpr std::array kStateNames = {"available", "replaced", "faulty", "down"};  // By SpareState.
    Json spares = Json::array();
    for (const SpareStatus& spare : status.spares) {
        spares.push_back({{"name", spare.node.name},
                          {"state", kStateNames.at(static_cast<size_t>(spare.state))},
                          {"version", describe_release(spare.release)},
                          {"problem", spare.problem},
                          {"admin_url", get_admin_url(config, spare.node)}});
    }
    return spares;
}

Epoch get_latest_view(const ArrayStatus& status) {
    Epoch view;
    for (const DriveStatus& drive : status.drives) {
        for (const std::optional<ObservedPresence>& observed : drive.report.controllers) {
            if (observed && drive.is_responding) view = std::max(view, observed->presence.last_view);
        }
    }
    return view;
}

Json describe_shard(const Config& config, const ShardStatus& shard) {
    return {{"shard", shard.shard},
            {"owner", get_owner_name(config, shard)},
            {"worker", shard.worker},
            {"load", shard.load.value_or(ShardLoad{}).total},
            {"epoch", shard.epoch.get_counter()},
            {"log_drive_group", shard.log_drive_group},
            {"live_member_count", std::popcount(shard.live_member_mask)},
            {"unflushed_bytes", shard.usage.unflushed_bytes + shard.unuploaded_bytes},
            {"live_bytes", shard.usage.live_bytes},
            {"stored_bytes", shard.usage.stored_bytes},
            {"backpressure", shard.backpressure},
            {"is_full", shard.is_full}};
}

Json describe_capacity(const Config& config, const ArrayStatus& status, const Catalog& catalog) {
    const PoolSpace pool = make_pool_space(config, status);
    const SpaceUsage& usage = pool.usage;
    Json drive_groups = Json::array();
    for (size_t index = 0; index < pool.drive_groups.size(); ++index) {
        drive_groups.push_back({{"total_bytes", pool.drive_groups[index].capacity_bytes},
                                {"used_bytes", usage.drive_group_bytes.get_bytes(index)}});
    }
    size_t volume_count = 0;
    uint64_t provisioned_bytes = 0;
    for (const auto& [id, volume] : catalog.volumes) {
        if (volume.is_deleting) continue;
        ++volume_count;
        provisioned_bytes += volume.size_bytes;
    }
    uint64_t snapshot_bytes = 0;
    for (const ShardStatus& shard : status.shards) snapshot_bytes += shard.snapshot_bytes;
    uint64_t deleted_volume_bytes = 0;
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) {
        deleted_volume_bytes += get_volume_usage(status, deleted.volume).stored_bytes;
    }
    const auto has_owner = [](const ShardStatus& shard) { return shard.owner.has_value(); };
    return {{"total_bytes", pool.capacity_bytes},
            {"used_bytes", usage.stored_bytes},
            {"live_bytes", usage.live_bytes},
            {"is_usage_known", !status.shards.empty() && std::ranges::all_of(status.shards, has_owner)},
            {"is_low", is_pool_nearly_full(pool)},
            {"drive_groups", drive_groups},
            {"rebalance_remaining_bytes", usage.rebalance_remaining_bytes},
            {"provisioned_bytes", provisioned_bytes},
            {"volume_count", volume_count},
            {"snapshot_count", catalog.snapshots.get_member_count()},
            {"snapshot_bytes", snapshot_bytes},
            {"deleted_volume_count", catalog.recoverable_volumes.size()},
            {"deleted_volume_bytes", deleted_volume_bytes}};
}

Json describe_object_store(const Config& config, const ArrayStatus& status, const HealthReport& report) {
    const std::optional<uint64_t> seconds = estimate_seconds_until_stall(config, status);
    return {{"lag_seconds", convert_to_seconds(report.restore_point_age)},
            {"is_restore_point_known", report.is_restore_point_known},
            {"is_restore_point_stale", report.is_restore_point_stale},
            {"is_unavailable", report.is_object_store_unavailable},
            {"seconds_until_stall", seconds ? Json(*seconds) : Json()}};
}

Json describe_restore(const RestoreRecord& restore, ArrayId origin_id) {
    if (restore.source_id == 0) return nullptr;
    return {{"source_array_id", fmt::format("{:016x}", restore.source_id)},
            {"origin_array_id", origin_id != 0 ? Json(fmt::format("{:016x}", origin_id)) : Json()},
            {"is_drill", restore.is_drill},
            {"is_source_needed", !restore.needed_source_ids.empty()}};
}

Json describe_problems(const HealthReport& report) {
    Json problems = Json::array();
    for (const Problem& problem : report.problems) {
        problems.push_back({{"severity", problem.health == Health::kHealthy ? "warning" : get_name(problem.health)},
                            {"description", problem.description},
                            {"action", problem.action}});
    }
    return problems;
}

}  // namespace

Json describe_status(const Config& config, ControllerIndex reporter, const ArrayStatus& status,
                     const Catalog& catalog) {
    const HealthReport report = assess_health(config, status);
    Json result = {
        {"health", get_name(report.health)},
        {"array_name", config.array.name},
        {"array_id", fmt::format("{:016x}", catalog.array_id)},
        {"version", get_program_release().version},
        {"upgrade", describe_upgrade(config, status)},
        {"has_catalog", catalog.array_id != 0},
        {"catalog_version", status.catalog ? status.catalog->version : 0},
        {"reported_by", config.controllers[reporter].name},
        {"is_serving", is_serving(status.controllers[reporter].state)},
        {"slow_failover_hosts", report.slow_failover_hosts},
        {"is_redundant", report.is_redundant},
        {"view", get_latest_view(status).get_counter()},
        {"can_force_takeover", report.can_force_takeover},
        {"has_copied_logs", report.needs_copied_logs},
        {"has_damaged_logs", report.forceable_causes.contains(OutageCause::kDamagedLogs)},
        {"must_drop_later_writes", report.forceable_causes.contains(OutageCause::kLaterWrites)},
        {"problems", describe_problems(report)},
        {"stalled_volumes", report.stalled_volumes},
        {"tolerable_failures",
         {{"controllers", report.tolerable_controller_failures}, {"drives", report.tolerable_drive_failures}}},
        {"capacity", describe_capacity(config, status, catalog)},
        {"object_store", describe_object_store(config, status, report)},
        {"replica", describe_replica(config, status, report)},
        {"redundancy", describe_redundancy(config, status)},
        {"traffic", describe_array_traffic(status, catalog)},
        {"controllers", {describe_controller(config, status, 0), describe_controller(config, status, 1)}},
        {"logs_to_move", count_logs_to_move(status)},
        {"connect_commands", make_connect_commands(config, "")},
        {"restore", describe_restore(catalog.restore, status.catalog_shard.origin_id)},
        {"encryption", describe_encryption(config, status, catalog)},
        {"holds", describe_holds(catalog)},
        {"drives", Json::array()},
        {"spares", describe_spares(config, status)},
        {"available_spare_count", count_available_spares(status)},
        {"maintenance_remaining_seconds",
         std::chrono::ceil<std::chrono::seconds>(status.remaining_maintenance_duration).count()},
        {"shards", Json::array()}};
    for (size_t index = 0; index < kControllerCount; ++index) {
        result["controllers"][index]["single_path_hosts"] = report.single_path_hosts[index];
    }
    for (size_t index = 0; index < status.drives.size(); ++index) {
        result["drives"].push_back(describe_drive(config, index, status, report.drives[index]));
    }
    for (const ShardStatus& shard : status.shards) result["shards"].push_back(describe_shard(config, shard));
    return result;
}

std::string format_wwid(const Catalog& catalog, VolumeId id) {
    return fmt::format("eui.{:016x}{:016x}", catalog.get_volume_creator_id(id), id);
}

Json describe_volume(const Config& config, const ArrayStatus& status, const Catalog& catalog, const Volume& volume) {
    const VolumeUsage usage = get_volume_usage(status, volume);
    return {
        {"name", volume.name},
        {"size_bytes", volume.size_bytes},
        {"allocated_bytes", usage.block_count * kBlockSize},
        {"stored_bytes", usage.stored_bytes},
        {"used_bytes", usage.used_bytes},
        {"owner", volume.shard < status.shards.size() ? get_owner_name(config, status.shards[volume.shard]) : Json()},
        {"id", volume.id},
        {"wwid", format_wwid(catalog, volume.id)},
        {"labels", volume.labels},
        {"shard", volume.shard},
        {"group", volume.volume_group},
        {"iops_limit", volume.iops_limit},
        {"bandwidth_limit", volume.bandwidth_limit},
        {"quota_bytes", volume.space_limits.quota_bytes},
        {"reserved_bytes", volume.space_limits.reserved_bytes},
        {"origin", volume.origin_name.empty() ? Json() : Json(volume.origin_name)},
        {"is_attached", is_volume_attached(status, volume.id)}};
}

Json describe_host(const Config& config, const Catalog& catalog, const std::string& name) {
    const Host& host = catalog.hosts.at(name);
    Json volume_names = Json::array();
    Json deleted_names = Json::array();
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) {
        if (std::ranges::binary_search(host.granted_volumes, deleted.volume.id))
            deleted_names.push_back(deleted.volume.name);
    }
    std::map<std::string, NamespaceId> namespace_ids;
    for (const VolumeId id : host.granted_volumes) {
        const Volume* volume = catalog.find_namespace(id);
        if (volume == nullptr) continue;
        volume_names.push_back(volume->name);
        namespace_ids[volume->name] = get_namespace_id(&host, id);
    }
    Json unconfirmed_wwids = Json::array();
    for (const VolumeId id : host.revoked_volumes) unconfirmed_wwids.push_back(format_wwid(catalog, id));
    Json secret_ids = Json::array();
    for (const auto& [id, secret] : host.secrets) secret_ids.push_back(id);
    return {{"name", name},
            {"nqn", host.nqn},
            {"addresses", host.addresses},
            {"multi_conn", host.allows_multi_conn},
            {"secret_ids", secret_ids},
            {"labels", host.labels},
            {"volumes", volume_names},
            {"namespace_ids", Json::object_t(namespace_ids.begin(), namespace_ids.end())},
            {"deleted_volumes", deleted_names},
            {"unconfirmed_revocations", unconfirmed_wwids},
            {"connect_commands",
             host.nqn.empty() ? Json::array() : Json(make_connect_commands(config, host.nqn, !host.secrets.empty()))}};
}

bool is_volume_attached(const ArrayStatus& status, VolumeId volume) {
    return std::ranges::any_of(status.controllers, [volume](const ControllerStatus& controller) {
        return std::ranges::count(controller.attached_volumes, volume) > 0;
    });
}

}  // namespace vdarray
