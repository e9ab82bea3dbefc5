#include "restore/restore_point.h"

#include <fmt/format.h>

#include <ranges>

#include "catalog/catalog_edits.h"
#include "io/async.h"
#include "log/restore_point_manifests.h"
#include "restore/catalog_reconciliation.h"
#include "restore/replacement_keys.h"
#include "restore/shard_inspection.h"
#include "restore/shard_root_reader.h"
#include "restore/timeline_graph.h"
#include "segment/strip_placement.h"

namespace vdarray {
namespace {

constexpr size_t kConcurrentShardCount = 4;
constexpr int kMaxManifestChangeCount = 8;
constexpr const char* kDeletedSuffix = " (deleted)";

// Returns a restore point without shards.
Task<Result<RestorePoint>> load_catalog(Runtime bucket, const Config& config, const SelectedState& selected) {
    const StoredState& state = *selected.catalog_state;
    const ArrayId array_id = state.catalog_root.array_id;
    Result<Catalog> catalog = decode_catalog(state.catalog_root.checkpoint.state);
    CO_RETURN_IF_ERROR(catalog.status());
    // Every release reads the stored formats of all earlier ones.
    catalog->feature_version = std::max(catalog->feature_version, bucket.release->min_feature_version);
    CO_RETURN_IF_ERROR(check_feature_version("this command", *bucket.release, catalog->feature_version));
    if (selected.hold) {
        revive_kept_volumes(*catalog, state.hold_id);
        undelete_kept_snapshots(*catalog, state.hold_id);
    }
    if (catalog->topology.drives.empty()) {
        if (config.drives.empty()) {
            co_return make_error(StatusCode::kFailedPrecondition,
                                 "array {:016x} is of release 0.1, so the configuration file must list its nodes",
                                 array_id);
        }
        CO_RETURN_IF_ERROR(co_await check_strip_placement(bucket, array_id, config.get_drive_group_count()));
        catalog->topology =
            make_initial_topology(config, catalog->shard_count, config.get_drive_group_count(), get_shard_drive_group);
    }
    // A shard's root copy can refer to added drive groups that the catalog's copy does not have yet.
    if (config.drives.size() > catalog->topology.drives.size()) catalog->topology.drives = config.drives;
    catalog->version_tree = make_version_tree(*catalog);
    RestorePoint point{.catalog = *std::move(catalog),
                       .catalog_root = state.catalog_root,
                       .hold = selected.hold,
                       .timeline_id = state.get_timeline_id(),
                       .has_later_shards = selected.has_later_shards};
    if (state.point_id && !selected.accepts_view) point.instant_ms = state.time_ms;
    point.omission =
        co_await check_original_drive_group_count(bucket, array_id, point.catalog.topology.original_drive_group_count);
    if (!absl::IsDataLoss(point.omission)) CO_RETURN_IF_ERROR(point.omission);
    if (!selected.corrupt_keys.empty()) {
        point.omission = make_error(StatusCode::kDataLoss,
                                    "the newest restore point of array {:016x} is unusable, because {} is corrupt",
                                    array_id, fmt::join(selected.corrupt_keys, ", "));
    }
    co_return point;
}

// Searches the other arrays and buckets only if the catalogs at hand need a key that `file_keys` lack.
Task<Status> find_data_keys(Runtime runtime, const ArraySummary& array, const SelectedState& selected,
                            const KeyList& file_keys, RestorePoint& point) {
    const EncryptionState original_state = point.catalog.encryption;
    const Status status = load_data_keys(point, array, file_keys);
    if (!absl::IsFailedPrecondition(status) || file_keys.empty()) co_return status;
    const ArraySummary searched = co_await search_conflicting_arrays(runtime, array);
    point.catalog.encryption = original_state;
    if (load_data_keys(point, searched, file_keys).ok()) co_return Status();
    // The keys that the source added after the restore point need not match.
    point.catalog.encryption.active_data_key = original_state.active_data_key;
    const Result<bool> is_loaded = co_await load_replacement_keys(runtime, searched, selected, file_keys, point);
    CO_RETURN_IF_ERROR(is_loaded.status());
    co_return *is_loaded ? Status() : status;
}

Task<Result<InspectedShard>> read_root_only(const InspectionContext& context, ShardId shard) {
    Result<SelectedRoot> selected = co_await read_selected_root(context.bucket, context.selected, shard);
    if (absl::IsNotFound(selected.status()) || absl::IsDataLoss(selected.status()))
        co_return InspectedShard{.is_root_lost = true};
    CO_RETURN_IF_ERROR(selected.status());
    co_return InspectedShard{.root = std::move(selected->root)};
}

Task<Result<std::vector<InspectedShard>>> inspect_shards(InspectionContext context) {
    const std::set<ShardId> volume_shards = list_volume_shards(context.point.catalog, {context.options.volume_name});
    const size_t shard_count = context.point.catalog.shard_count;
    std::vector<InspectedShard> shards;
    for (size_t shard = 0; shard < shard_count;) {
        std::vector<Task<Result<InspectedShard>>> inspections;
        for (; shard < shard_count && inspections.size() < kConcurrentShardCount; ++shard) {
            const bool is_needed = context.options.volume_name.empty() || volume_shards.contains(shard);
            inspections.push_back(is_needed ? inspect_shard(context, shard) : read_root_only(context, shard));
        }
        for (Result<InspectedShard>& result : co_await await_all(std::move(inspections))) {
            CO_RETURN_IF_ERROR(result.status());
            shards.push_back(*std::move(result));
        }
    }
    co_return shards;
}

// Returns true if one of the earlier manifests is readable. The newest of those then replaces the selected one.
Task<Result<bool>> select_predecessor(Runtime bucket, SelectedState& selected) {
    while (!selected.earlier_manifests.empty()) {
        const Result<StoredState> state = co_await read_stored_state(bucket, selected.earlier_manifests.back());
        selected.earlier_manifests.pop_back();
        if (absl::IsNotFound(state.status()) || absl::IsDataLoss(state.status())) continue;
        CO_RETURN_IF_ERROR(state.status());
        selected.catalog_state = selected.base_state = *state;
        co_return true;
    }
    co_return false;
}

// Returns true if the array has uploaded a descendant of the selected manifest, which then replaces it.
Task<Result<bool>> select_successor(Runtime bucket, SelectedState& selected) {
    if (!selected.follows_new_points) co_return false;
    const StoredState& current = *selected.catalog_state;
    const std::string prefix = get_restore_points_prefix(current.catalog_root.array_id);
    for (int change_count = 0; change_count < kMaxManifestChangeCount; ++change_count) {
        const auto keys = co_await list_restore_point_manifests(bucket, prefix);
        CO_RETURN_IF_ERROR(keys.status());
        if (keys->empty() || keys->back().id <= current.point_id) co_return false;
        const Result<StoredState> state = co_await read_stored_state(bucket, keys->back());
        if (absl::IsNotFound(state.status())) continue;
        if (absl::IsDataLoss(state.status())) co_return false;
        CO_RETURN_IF_ERROR(state.status());
        if (!TimelineGraph({&*state}).is_ancestor(current, *state)) co_return false;
        selected.catalog_state = selected.base_state = *state;
        co_return true;
    }
    co_return make_error(StatusCode::kUnavailable, "objects that the bucket lists under {} are not found", prefix);
}

}  // namespace

std::vector<InspectedVolume> RestorePoint::list_volumes() const {
    std::vector<InspectedVolume> volumes;
    const auto make_entry = [this](const Volume& volume, std::string name) {
        const InspectedShard& shard = shards.at(volume.shard);
        return InspectedVolume{std::move(name), instant_ms.value_or(shard.root.checkpoint.restore_point_ms),
                               shard.unreadable_volumes.contains(volume.id),
                               shard.degraded_volumes.contains(volume.id)};
    };
    std::map<VolumeId, std::pair<const Volume*, std::string_view>> sources;  // With the suffix of the name.
    for (const auto& [id, volume] : catalog.volumes) {
        if (volume.is_deleting) continue;
        sources[id] = {&volume, ""};
        volumes.push_back(make_entry(volume, volume.name));
    }
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) {
        sources[deleted.volume.id] = {&deleted.volume, kDeletedSuffix};
        InspectedVolume entry = make_entry(deleted.volume, deleted.volume.name + kDeletedSuffix);
        if (entry.is_unreadable || entry.is_degraded) volumes.push_back(std::move(entry));
    }
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        for (const SnapshotMember& member : snapshot.members) {
            if (!sources.contains(member.volume)) continue;
            const auto& [source, suffix] = sources.at(member.volume);
            if (shards.at(source->shard).unreadable_snapshots.contains({member.branch, snapshot.generation})) {
                volumes.push_back({fmt::format("{}@{}{}", source->name, snapshot.name, suffix),
                                   snapshot.creation_time_ms, /*is_unreadable=*/true});
            }
        }
    }
    return volumes;
}

std::vector<std::string> RestorePoint::list_volume_names(bool InspectedVolume::* filter) const {
    std::vector<std::string> names;
    for (const InspectedVolume& volume : list_volumes()) {
        if (volume.*filter) names.push_back(volume.name);
    }
    return names;
}

std::set<ArrayId> RestorePoint::list_array_ids() const {
    std::set<ArrayId> array_ids;
    for (const InspectedShard& shard : shards) array_ids.insert(shard.array_ids.begin(), shard.array_ids.end());
    return array_ids;
}

uint64_t RestorePoint::count_missing_strips() const {
    uint64_t strip_count = 0;
    for (const InspectedShard& shard : shards) strip_count += shard.missing_strip_count;
    return strip_count;
}

Task<Result<RestorePoint>> inspect_restore_point(Runtime runtime, const Config& config, const ArraySummary& array,
                                                 InspectionOptions options) {
    const Runtime bucket = runtime.replace_object_store(*array.object_store);
    SelectedState selected = array.selected;
    if (!selected.catalog_state) {
        co_return make_error(StatusCode::kNotFound,
                             "the bucket of [{}] lacks hold {}; --hold NAME@TIME selects an earlier one:\n{}",
                             array.bucket, selected.hold->get_qualified_name(), describe_arrays({&array, 1}));
    }
    CO_RETURN_IF_ERROR((co_await select_successor(bucket, selected)).status());
    std::set<std::pair<ShardId, SegmentId>> verified_segments;
    std::optional<RestorePoint> newest_incomplete_point;
    uint64_t previous_missing_count = UINT64_MAX;
    std::optional<SegmentDamage> previous_damage;
    // A running array deletes the objects of a manifest only after it has uploaded a later one.
    for (int change_count = 0; change_count < kMaxManifestChangeCount;) {
        Result<RestorePoint> point = co_await load_catalog(bucket, config, selected);
        CO_RETURN_IF_ERROR(point.status());
        point->bucket = array.bucket;
        CO_RETURN_IF_ERROR(co_await find_data_keys(runtime, array, selected, config.encryption.keys, *point));
        SegmentDamage damage;
        // A replica and a hold have every strip under the array's own id.
        const bool needs_sources = !array.is_replica() && !point->catalog.restore.needed_source_ids.empty();
        const bool uses_sources =
            options.uses_both_buckets || (!selected.hold && (needs_sources || !options.ignores_unneeded_sources));
        auto shards = co_await inspect_shards(
            {runtime, bucket, selected, options, *point, verified_segments, damage, uses_sources});
        CO_RETURN_IF_ERROR(shards.status());
        point->shards = *std::move(shards);
        if (!point->instant_ms) reconcile_with_catalog(*point);
        reconcile_encryption(*point);
        omit_unrestorable_datasets(*point);
        find_damaged_volumes(*point, array);
        const bool lacks_data = !point->list_volume_names(&InspectedVolume::is_unreadable).empty();
        if (!lacks_data && point->count_missing_strips() == 0) co_return point;
        if (lacks_data && !selected.earlier_manifests.empty()) {
            if (!newest_incomplete_point) newest_incomplete_point = *point;
            const Result<bool> has_predecessor = co_await select_predecessor(bucket, selected);
            CO_RETURN_IF_ERROR(has_predecessor.status());
            if (*has_predecessor && selected.base_state->point_id < array.replica_point_id) {
                co_return make_error(StatusCode::kFailedPrecondition,
                                     "the newest restore point in the bucket of [{0}] lacks data, and the replica has "
                                     "later ones than the next there; add --bucket replica, or else --bucket {0}",
                                     array.bucket);
            }
            if (*has_predecessor) continue;
        }
        if (lacks_data && newest_incomplete_point) co_return *std::move(newest_incomplete_point);
        // These strips were missing before this manifest was read, so no deletion of garbage explains them.
        if (previous_damage && std::ranges::includes(*previous_damage, damage)) co_return point;
        previous_damage = std::move(damage);
        const Result<bool> has_successor = co_await select_successor(bucket, selected);
        CO_RETURN_IF_ERROR(has_successor.status());
        if (!*has_successor) co_return point;
        // A busy array replaces its segments faster than their data is read.
        if (options.reads_data && point->count_missing_strips() > previous_missing_count / 2) break;
        previous_missing_count = point->count_missing_strips();
        ++change_count;
    }
    co_return make_error(StatusCode::kAborted,
                         "array {:016x} is running, and replaced its restore point while it was read; use --hold",
                         array.array_id);
}

}  // namespace vdarray
