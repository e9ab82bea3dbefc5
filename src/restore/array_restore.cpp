#include "restore/array_restore.h"

#include <fmt/format.h>

#include "catalog/catalog_size.h"
#include "catalog/grant_edits.h"
#include "catalog/nbd_sessions.h"
#include "common/mutation.h"
#include "common/unix_time.h"
#include "controller/control_plane/array_format.h"
#include "restore/current_catalog.h"
#include "rpc/channel.h"
#include "segment/restore_source.h"
#include "store/manifest.h"

namespace vdarray {
namespace {

// The copies in the bucket can be older than the last epoch, ids and generation that the source used.
constexpr uint32_t kRestoredEpochGap = 1U << 16;
constexpr VolumeId kRestoredVolumeIdGap = 1U << 16;
constexpr Generation kRestoredGenerationGap = 1U << 16;

constexpr Duration kDriveProbeTimeout = 2s;
constexpr Duration kSourceStopTimeout = 15s;
constexpr Duration kMinRemainingRetention = 12h;  // Three times the copy of the largest array.

// Drives keep the array id of their first root, so an interrupted restore continues under that id and with its source.
Status select_started_source(const Root& started_root, ArraySelection& selection) {
    const ArrayId source_id = started_root.lineage.source_ids.front();
    if (started_root.array_id == 0) return {};
    if (source_id == 0) {
        return make_error(StatusCode::kAlreadyExists, "the drives belong to array {:016x}; every drive must be blank",
                          started_root.array_id);
    }
    if (selection.array_id.value_or(source_id) != source_id) {
        return make_error(
            StatusCode::kAlreadyExists,
            "the drives hold a restore of array {:016x}; to restore another array, every drive must be blank",
            source_id);
    }
    selection.array_id = source_id;
    return {};
}

// Beacons show nothing in a copy of the bucket, or if the source cannot upload. Its drives need no secret to answer.
Task<bool> is_served_by_drives(Runtime runtime, const ArraySummary& source) {
    bool is_served = false;
    ChannelHandler handler;
    std::set<const DriveNodeConfig*> answered_drives;
    std::vector<std::unique_ptr<ChannelClient>> clients;
    for (const DriveNodeConfig& drive : source.drives) {
        const auto record_answer = [&](ArrayId array_id) {
            is_served |= array_id == source.array_id;
            answered_drives.insert(&drive);
        };
        clients.push_back(make_channel_client(
            runtime,
            {.address = {drive.host, drive.log_port}, .server_name = drive.name, .on_served_array_id = record_answer},
            handler));
    }
    const Instant deadline = runtime.executor.get_time() + kDriveProbeTimeout;
    while (!is_served && answered_drives.size() < clients.size() && runtime.executor.get_time() < deadline)
        co_await sleep_for(10ms);
    co_return is_served;
}

// The last beacon uploads of a stopped source can arrive late. Unlike renewals, they end.
Task<ArrayActivity> probe_source(Runtime runtime, const ArraySummary& source, bool waits_for_stop) {
    const Instant deadline = runtime.executor.get_time() + kSourceStopTimeout;
    ArrayActivity activity = co_await probe_array_activity(runtime, source.array_id);
    while (activity == ArrayActivity::kRunning && waits_for_stop && runtime.executor.get_time() < deadline)
        activity = co_await probe_array_activity(runtime, source.array_id);
    // The drives have noticed the stop of their controllers by now.
    if (activity != ArrayActivity::kRunning && co_await is_served_by_drives(runtime, source))
        co_return ArrayActivity::kRunning;
    co_return activity;
}

size_t count_lost_roots(const RestorePoint& point) {
    return std::ranges::count_if(point.shards, &InspectedShard::is_root_lost);
}

std::string describe_holds(const ArraySummary& source) {
    std::string text;
    for (const std::string& name : source.list_hold_names())
        text += fmt::format("--hold {} selects a held restore point.\n", name);
    return text;
}

// A busy source deletes the block map of a restore point within seconds, and copying takes up to hours.
Status check_running_source(const ArraySummary& source, const RestoreOptions& options) {
    if (!is_rule_enabled(Rule::kRunningSourceNeedsHold)) return {};
    if (!options.is_drill) {
        return make_error(StatusCode::kFailedPrecondition,
                          "array {:016x} is running, and hosts could take a replacement for another path to its "
                          "volumes.\nStop its controllers, or use --drill in place of --replace-source.",
                          source.array_id);
    }
    if (!options.source.hold_name.empty() || source.is_replica() || options.accepts_data_loss) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "array {:016x} is running, and can delete objects before the new array has copied them.\n"
                      "Run `vdarray array hold NAME` on it, and repeat this command with --hold NAME.\n"
                      "{}To continue regardless, add --accept-data-loss.",
                      source.array_id, describe_holds(source));
}

// A running array deletes a point of its replica replica.retention after its successor, not after the restore.
Status check_point_expiry(const Config& config, const ArraySummary& source, const RestorePoint& point,
                          const ArraySelection& selection, uint64_t now_ms) {
    const auto is_successor = [&](const StoredState& state) { return state.time_ms > point.instant_ms; };
    if (!source.is_replica() || std::ranges::none_of(source.states.valid, is_successor)) return {};
    // The successor is later than both.
    const uint64_t time_ms = std::max(point.instant_ms.value_or(0), selection.max_time_ms.value_or(0));
    const Duration retention = config.replica.retention;
    const uint64_t expiry_time_ms = time_ms + retention / 1ms;
    if (expiry_time_ms >= now_ms + std::min(retention / 2, kMinRemainingRetention) / 1ms) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "array {:016x} is running, and with the replica.retention of this file it can delete that "
                      "restore point from {}, before the new array has copied it.\nRaise replica.retention on its "
                      "controllers and restart them one at a time, and set the same value in this file.\n"
                      "To continue regardless, add --accept-data-loss.",
                      source.array_id, format_unix_time(expiry_time_ms));
}

Status check_missing_data(const ArraySummary& source, const RestorePoint& point) {
    const std::vector<std::string> names = point.list_volume_names(&InspectedVolume::is_unreadable);
    if (names.empty() || !is_rule_enabled(Rule::kRefuseMissingData)) return {};
    std::string advice;
    if (const std::vector<ArrayId>& source_ids = point.catalog.restore.needed_source_ids; !source_ids.empty()) {
        advice += fmt::format(
            "It had not finished copying from array {:016x}; if that is in another bucket, name it in "
            "[restore_source].\n",
            fmt::join(source_ids, ", "));
    }
    advice += describe_holds(source);
    size_t manifest_count = 0;
    for (const StoredState& state : source.states.valid)
        manifest_count += state.point_id.has_value() + state.earlier_keys.size();
    if (!point.hold && source.selected.earlier_manifests.empty() && manifest_count > 1)
        advice += "--newest-complete selects the newest restore point that lacks no data, however old.\n";
    if (!point.hold && source.replica_point_id) advice += "--bucket replica selects the replica's restore point.\n";
    // The drives repair only live strips, and a restore point can need others.
    if (!point.hold && point.instant_ms && !source.root_copies.empty())
        advice += "--newest-shards selects each shard's newest state, which can be complete but is not one instant.\n";
    return make_error(StatusCode::kDataLoss,
                      "array {:016x} lacks data of these volumes: {}\n{}Put the missing objects back, or add "
                      "--accept-data-loss, after which reads of the lost ranges fail.",
                      source.array_id, fmt::join(names, ", "), advice);
}

Status check_omission(const ArraySummary& source, const RestorePoint& point) {
    const Status& status = point.omission;
    if (status.ok()) return {};
    return make_error(status.code(), "{}\n{}To restore the remaining, older data, add --accept-data-loss.",
                      get_message(status), describe_holds(source));
}

Result<Lineage> make_lineage(const RestorePoint& point, const ArrayFormatter& formatter) {
    const Root& source = point.catalog_root;
    uint32_t highest_counter = source.epoch.get_counter();
    for (const InspectedShard& shard : point.shards)
        highest_counter = std::max(highest_counter, shard.root.epoch.get_counter());
    Lineage lineage{source.lineage.get_origin_id(source.array_id),
                    formatter.choose_restore_epoch(highest_counter + kRestoredEpochGap),
                    {source.array_id}};
    std::copy_n(source.lineage.source_ids.begin(), Lineage::kMaxSourceCount - 1, lineage.source_ids.begin() + 1);
    if (!point.list_array_ids().contains(source.lineage.source_ids.back())) return lineage;
    return make_error(StatusCode::kFailedPrecondition,
                      "array {:016x} is the last of {} restores that have not finished copying, which is the limit; "
                      "restore its source, array {:016x}",
                      source.array_id, Lineage::kMaxSourceCount, source.lineage.source_ids.front());
}

// A host that has survived has later data in its cache. Its NBD sessions become outdated, and its NVMe
// namespaces get ids that the source cannot have used.
Status renew_grants(Catalog& catalog, const Catalog& current) {
    // A loopback client has no grant, and ran on a controller of the source.
    const auto has_grant = [](const NbdSession& session) { return !session.host_name.empty(); };
    for (auto& [key, sessions] : catalog.nbd_sessions) std::erase_if(sessions, has_grant);
    for (const auto& [key, sessions] : current.nbd_sessions)
        std::ranges::copy_if(sessions, std::back_inserter(catalog.nbd_sessions[key]), has_grant);
    std::erase_if(catalog.nbd_sessions, [](const auto& entry) { return entry.second.empty(); });
    // A grant from after the restore point must also begin anew, if it is repeated. `current` can lack it, as after a
    // purge of its volume.
    for (auto& [id, volume] : catalog.volumes) volume.has_revoked_grant = true;
    for (RecoverableVolume& deleted : catalog.recoverable_volumes) deleted.volume.has_revoked_grant = true;
    const std::map<std::string, Host> previous_hosts = catalog.hosts;
    for (auto& [name, host] : catalog.hosts) {
        const std::set<VolumeId> ids(host.granted_volumes.begin(), host.granted_volumes.end());
        RETURN_IF_ERROR(restart_grants(catalog, host, ids));
    }
    // A full catalog must remain restorable.
    if (encode_catalog(catalog).size() > kMaxGrowingCatalogSize) {
        for (auto& [name, host] : catalog.hosts) host.namespace_ids = previous_hosts.at(name).namespace_ids;
    }
    return {};
}

// A client can have connected after the newest copy of the catalog, which can be as old as the restore point.
void add_unknown_sessions(Catalog& catalog) {
    const auto known_sessions = catalog.nbd_sessions;
    for (const auto& [name, host] : catalog.hosts) {
        if (host.addresses.empty()) continue;
        add_session_connection(catalog, kUnknownExportKey, {.address = host.addresses[0], .host_name = name}, 0, {});
    }
    if (encode_catalog(catalog).size() > kMaxGrowingCatalogSize) catalog.nbd_sessions = known_sessions;
}

// The events after the restore point include whatever made the restore necessary. `catalog` has the source's array id.
void adopt_event_log(Catalog& catalog, const EventLog& newest) {
    EventLog earlier = std::exchange(catalog.event_log, newest);
    if (encode_catalog(catalog).size() > kMaxGrowingCatalogSize) {
        const bool has_later_batches = newest.archived_batch_count > earlier.archived_batch_count;
        catalog.event_log = has_later_batches ? EventLog{newest.archived_batch_count} : std::move(earlier);
    }
    if (catalog.event_log.archived_batch_count > 0) catalog.event_log.source_id = catalog.array_id;
    catalog.event_log.states.clear();
}

Catalog make_catalog(const Config& config, const RestorePoint& point, const CurrentCatalog& current, bool is_drill) {
    const Catalog& source = point.catalog;
    std::set<ArrayId> source_ids = point.list_array_ids();
    // The source had not finished copying the audit records of its own sources.
    if (const ArrayId event_source_id = current.source_event_log.source_id; event_source_id != 0) {
        source_ids.insert(event_source_id);
        source_ids.insert(source.restore.needed_source_ids.begin(), source.restore.needed_source_ids.end());
    }
    Catalog catalog = source;
    catalog.version = std::max(catalog.version, current.catalog.version);  // The ids of new secrets follow from it.
    for (const InspectedShard& shard : point.shards)
        catalog.version = std::max(catalog.version, shard.root.checkpoint.catalog_version);
    for (const InspectedShard& shard : point.shards) {
        for (const VolumeId id : shard.unknown_volumes) {
            catalog.recent_deletions.push_back({id, shard.root.shard});
            catalog.next_volume_id =
                std::max<VolumeId>(catalog.next_volume_id, id + 1);  // A forced takeover skips ids.
        }
    }
    catalog.must_repeat_deletions = !catalog.recent_deletions.empty();
    catalog.branches.next_branch_id = BranchId{to_number(catalog.branches.next_branch_id) + kRestoredVolumeIdGap};
    for (const InspectedShard& shard : point.shards) {
        catalog.branches.next_generation =
            std::max(catalog.branches.next_generation, get_checkpoint_generation(shard.root.checkpoint) + 1);
    }
    catalog.branches.next_generation += kRestoredGenerationGap;
    catalog.persistent_reservations.clear();  // Their holders can have been fenced since the restore point.
    catalog.inherited_host_visible_id = is_drill ? 0 : source.get_host_visible_id();
    catalog.restore = {source.array_id, is_drill, {source_ids.begin(), source_ids.end()}};
    if (!is_drill) catalog.restore.conflicting_ids = source.list_conflicting_arrays();
    if (!is_drill && catalog.feature_version >= kSecondFeatureVersion)
        catalog.restore.superseded_versions = current.superseded_versions;
    catalog.holds.clear();
    adopt_event_log(catalog, current.source_event_log);
    catalog.bucket_locations.fill(get_bucket_location(config));
    // The logs are empty, so they start where those of a new array do.
    catalog.topology = make_initial_topology(config, catalog.shard_count, config.get_drive_group_count());
    catalog.topology.original_drive_group_count = source.topology.original_drive_group_count;
    return catalog;
}

std::map<ShardId, Root> make_roots(const RestorePoint& point, const Lineage& lineage, Generation generation) {
    const Root& source = point.catalog_root;
    std::map<ShardId, Root> roots;
    roots[kCatalogShard] = {
        .epoch = source.epoch, .revision = source.revision, .lineage = lineage, .history = source.history};
    for (const InspectedShard& shard : point.shards) {
        Root& root = roots[shard.root.shard] = {.checkpoint = shard.root.checkpoint, .lineage = lineage};
        root.lineage.lost_map_volume_limit = shard.root.lineage.lost_map_volume_limit;
        // The origin of a rollback can be later than the checkpoint, and must not include the new writes.
        set_checkpoint_generation(root.checkpoint, generation);
    }
    return roots;
}

}  // namespace

Task<Result<RestoredArray>> restore_array(Runtime runtime, const Config& config, RestoreOptions options) {
    ArrayFormatter formatter(runtime, config);
    const Result<Root> started_root = co_await formatter.inspect_drives();
    CO_RETURN_IF_ERROR(started_root.status());
    // A few drives from an abandoned restore must not choose the source.
    if (formatter.is_first_group_formatted()) CO_RETURN_IF_ERROR(select_started_source(*started_root, options.source));
    const Result<std::vector<ArraySummary>> arrays = co_await select_one_array(runtime, options.source);
    CO_RETURN_IF_ERROR(arrays.status());
    ArraySummary source = arrays->front();
    if (options.source.array_id || !options.source.bucket.empty())
        source = co_await search_conflicting_arrays(runtime, source);
    options.source.array_id = source.array_id;
    CO_RETURN_IF_ERROR(select_started_source(*started_root, options.source));
    // This can take seconds, so it precedes the inspection, whose result a running source outdates.
    const bool may_source_run = options.is_drill && (!options.source.hold_name.empty() || source.is_replica());
    const bool waits_for_stop = !may_source_run && !(options.is_drill && options.accepts_data_loss);
    const ArrayActivity activity = co_await probe_source(runtime, source, waits_for_stop);
    if (activity == ArrayActivity::kUnknown && !may_source_run) {
        co_return make_error(StatusCode::kUnavailable,
                             "cannot read the objects under {}tokens/, which show whether that array is running; check "
                             "the access to the bucket, and repeat this command",
                             get_array_prefix(source.array_id));
    }
    const bool is_source_running = activity == ArrayActivity::kRunning;
    if (is_source_running) CO_RETURN_IF_ERROR(check_running_source(source, options));
    // A drill's source can delete what it no longer holds, so only a bucket with the hold counts.
    const bool is_drill = options.is_drill;
    const bool uses_both_buckets =
        !is_drill || (source.selected.hold && std::ranges::count_if(*arrays, &ArraySummary::has_selected_state) > 1);
    const InspectionOptions inspection{.uses_both_buckets = uses_both_buckets, .extends_volumes = true};
    Result<RestorePoint> point = co_await inspect_restore_point(runtime, config, source, inspection);
    CO_RETURN_IF_ERROR(point.status());
    // A hold of format version 2 or 3 has an object for each shard, and the other bucket can have more of them.
    if (arrays->back().bucket != source.bucket && arrays->back().has_selected_state() && count_lost_roots(*point) > 0) {
        Result<RestorePoint> other_point = co_await inspect_restore_point(runtime, config, arrays->back(), inspection);
        CO_RETURN_IF_ERROR(other_point.status());
        if (count_lost_roots(*other_point) < count_lost_roots(*point)) point = std::move(other_point);
    }
    if (const size_t drive_count = point->catalog.topology.drives.size(); drive_count > config.drives.size()) {
        co_return make_error(StatusCode::kFailedPrecondition,
                             "array {:016x} did not have {} drives; list {} in the configuration file", source.array_id,
                             config.drives.size(), drive_count);
    }
    if (!options.accepts_data_loss) {
        CO_RETURN_IF_ERROR(check_missing_data(source, *point));
        CO_RETURN_IF_ERROR(check_omission(source, *point));
        const uint64_t now_ms = runtime.executor.get_unix_time_ms();
        if (is_source_running) CO_RETURN_IF_ERROR(check_point_expiry(config, source, *point, options.source, now_ms));
    }
    const Result<Lineage> lineage = make_lineage(*point, formatter);
    CO_RETURN_IF_ERROR(lineage.status());
    const Result<CurrentCatalog> current = select_current_catalog(source, point->catalog, options.credentials_array_id);
    CO_RETURN_IF_ERROR(current.status());
    const KeyList& file_keys = config.encryption.keys;
    CO_RETURN_IF_ERROR(adopt_current_key(runtime, *point, current->catalog, file_keys, options.accepts_retired_key));
    HostChanges host_changes = adopt_current_hosts(*point, current->catalog, file_keys);
    remove_revoked_tokens(point->catalog, current->catalog);

    Catalog catalog = make_catalog(config, *point, *current, is_drill);
    for (const Catalog& conflicting : source.conflicting_catalogs) {
        const ArrayId id = conflicting.array_id;
        if (!is_drill && id != started_root->array_id && std::ranges::count(catalog.restore.conflicting_ids, id) == 0)
            catalog.restore.conflicting_ids.push_back(id);
    }
    if (is_rule_enabled(Rule::kRestoreUnderNewId)) {
        catalog.array_id = started_root->array_id != 0 ? started_root->array_id : runtime.random.generate_id();
    }
    const VolumeId first_unused_id = std::max(catalog.next_volume_id, source.next_volume_id);
    catalog.next_volume_id = first_unused_id + kRestoredVolumeIdGap;
    if (!is_drill) {
        CO_RETURN_IF_ERROR(renew_grants(catalog, current->catalog));
        add_unknown_sessions(catalog);
    }
    ++catalog.version;
    if (is_drill) {
        catalog.volume_creator_ids.clear();
    } else {
        catalog.volume_creator_ids[first_unused_id] = catalog.array_id;
    }
    catalog.creation_time_ms = runtime.executor.get_unix_time_ms();
    CO_RETURN_IF_ERROR(co_await formatter.store_roots(
        catalog, lineage->first_epoch, make_roots(*point, *lineage, catalog.branches.next_generation - 1)));
    co_return RestoredArray{std::move(catalog), *std::move(point), is_source_running, std::move(host_changes)};
}

}  // namespace vdarray
