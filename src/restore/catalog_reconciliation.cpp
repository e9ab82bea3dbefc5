#include "restore/catalog_reconciliation.h"

#include <fmt/format.h>

#include "catalog/grant_edits.h"
#include "catalog/volume_deletion.h"
#include "catalog/volume_edits.h"
#include "common/names.h"
#include "controller/data_path/shard_datasets.h"
#include "encryption/data_keys.h"
#include "store/manifest.h"

namespace vdarray {
namespace {

// A manifest of release 0.6 lacks Checkpoint::retained_heads. Only a forced takeover damages a volume, so unless one
// has followed the manifest, the shard's root copy shows the same damage beside the newest catalog.
std::optional<RetainedHeads> infer_retained_heads(const RestorePoint& point, const ArraySummary& array,
                                                  const Root& root) {
    const Catalog& catalog = point.catalog;
    const std::vector<Catalog>& later_catalogs = array.selected.later_catalogs;
    const auto copy = array.root_copies.find(root.shard);
    if (catalog.branches.skipped_branches.empty() || later_catalogs.empty() || copy == array.root_copies.end() ||
        later_catalogs.back().branches.skipped_branches != catalog.branches.skipped_branches)
        return std::nullopt;
    Catalog newest = later_catalogs.back();
    newest.version_tree = make_version_tree(newest);
    const ShardDatasets datasets(copy->second, newest);
    RetainedHeads heads{.branch_limit = catalog.branches.next_branch_id};
    bool has_damage = false;
    for (const Volume* volume : list_volume_entries(catalog)) {
        if (volume->shard != root.shard || volume->is_snapshot()) continue;
        const BranchId branch = volume->get_dataset().branch;
        const bool is_damaged = datasets.is_dataset_damaged({branch});
        has_damage |= is_damaged;
        if (is_damaged && branch < kFirstDerivedBranchId) heads.omitted_first_branches.push_back(branch);
        if (!is_damaged && branch >= kFirstDerivedBranchId) heads.derived_branches.push_back(branch);
    }
    std::ranges::sort(heads.omitted_first_branches);
    std::ranges::sort(heads.derived_branches);
    if (!has_damage) return std::nullopt;
    // The restored root must fit.
    return copy->second.checkpoint.retained_heads->packed_branches ? heads.pack_branches() : heads;
}

}  // namespace

void revive_kept_volumes(Catalog& catalog, HoldId id) {
    for (RecoverableVolume& deleted : std::exchange(catalog.recoverable_volumes, {})) {
        if (std::ranges::count(deleted.volume.pending_hold_ids, id) > 0) {
            catalog.volumes[deleted.volume.id] = deleted.volume;
        } else {
            catalog.recoverable_volumes.push_back(std::move(deleted));
        }
    }
    std::set<std::string> names;
    std::vector<Volume*> duplicates;
    std::set<VolumeId> revived_ids;
    for (const bool is_revived : {false, true}) {
        for (auto& [volume_id, volume] : catalog.volumes) {
            if ((std::ranges::count(volume.pending_hold_ids, id) > 0) != is_revived) continue;
            if (is_revived) {
                volume.is_deleting = false;
                revived_ids.insert(volume_id);
            }
            if (!volume.is_deleting && !names.insert(volume.name).second) duplicates.push_back(&volume);
        }
    }
    // A deletion without a purge leaves the grants in place.
    for (auto& [name, host] : catalog.hosts)
        revoke_volumes(catalog, host, [&](VolumeId volume_id) { return revived_ids.contains(volume_id); });
    for (auto& [volume_id, volume] : catalog.volumes) volume.pending_hold_ids.clear();
    for (Volume* volume : duplicates) {
        const std::string name = volume->name;
        for (uint64_t number = volume->id; !names.insert(volume->name).second; ++number) {
            const std::string suffix = "-" + std::to_string(number);
            volume->name = name.substr(0, kMaxNameLength - suffix.size()) + suffix;
        }
    }
}

void reconcile_with_catalog(RestorePoint& point) {
    std::map<VolumeId, std::vector<VolumeId>> family_volumes;
    for (const Volume* volume : list_volume_entries(point.catalog)) {
        if (volume->is_deleting || volume->is_snapshot()) continue;
        family_volumes[to_number(point.catalog.version_tree->get_family(volume->get_dataset().branch))].push_back(
            volume->id);
    }
    for (InspectedShard& shard : point.shards) {
        for (const auto& [id, size_bytes] : shard.extended_sizes)
            find_volume_entry(point.catalog, id)->size_bytes = size_bytes;
        Checkpoint& checkpoint = shard.root.checkpoint;
        if (checkpoint.catalog_version <= point.catalog.version) continue;
        bool has_known_deletion = false;
        for (const VolumeId id : checkpoint.deleted_volumes) {
            if (family_volumes.contains(id)) {
                for (const VolumeId volume : family_volumes.at(id)) purge_volume(point.catalog, volume);
            } else {
                has_known_deletion |= id < point.catalog.next_volume_id;
            }
        }
        const bool has_every_deletion =
            has_known_deletion || checkpoint.deleted_volumes.size() < Checkpoint::kMaxDeletedVolumeCount;
        checkpoint.restore_point_ms =
            has_every_deletion ? std::min(checkpoint.restore_point_ms, point.catalog_root.checkpoint.restore_point_ms)
                               : 0;
    }
}

void omit_unrestorable_datasets(RestorePoint& point) {
    std::vector<Checkpoint> checkpoints;
    checkpoints.reserve(point.shards.size());
    for (const InspectedShard& shard : point.shards) {
        checkpoints.push_back(shard.root.checkpoint);
        // Every read of a shard without a root fails, so its snapshots are kept for their members in other shards.
        if (shard.is_root_lost) set_checkpoint_generation(checkpoints.back(), point.catalog.branches.next_generation);
    }
    point.omitted_datasets = remove_unrestorable_datasets(point.catalog, checkpoints);
    if (point.omitted_datasets.freed_volume_names.empty()) return;
    point.omission.Update(make_error(
        StatusCode::kDataLoss,
        "the copy of the catalog predates the deletion or rollback of these volumes, which cannot be restored: {}",
        fmt::join(point.omitted_datasets.freed_volume_names, ", ")));
}

void find_damaged_volumes(RestorePoint& point, const ArraySummary& array) {
    point.catalog.version_tree = make_version_tree(point.catalog);
    const std::vector<const Volume*> volumes = list_volume_entries(point.catalog);
    for (InspectedShard& shard : point.shards) {
        std::optional<RetainedHeads>& heads = shard.root.checkpoint.retained_heads;
        if (!heads && !shard.is_root_lost) heads = infer_retained_heads(point, array, shard.root);
        if (!heads) continue;
        const ShardDatasets datasets(shard.root, point.catalog);
        for (const Volume* volume : volumes) {
            if (volume->shard != shard.root.shard || volume->is_snapshot() ||
                !datasets.is_dataset_damaged(volume->get_dataset()))
                continue;
            shard.damaged_volumes.insert(volume->id);
            shard.unreadable_volumes.insert(volume->id);
        }
    }
}

void reconcile_encryption(RestorePoint& point) {
    EncryptionState& state = point.catalog.encryption;
    for (const InspectedShard& shard : point.shards) {
        if (shard.has_plaintext) state.plaintext_stage = PlaintextStage::kInSegments;
        const DataKeyNumber number = shard.root.checkpoint.highest_data_key;
        if (number <= state.data_key_count) continue;
        state.last_skipped_data_key = std::max(state.last_skipped_data_key, number);
        point.omission.Update(make_error(StatusCode::kDataLoss,
                                         "shard {} uses data key {}, and the copy of the catalog predates that key, so "
                                         "blocks written since then are unreadable",
                                         shard.root.shard, number));
    }
}

void replace_data_keys(RestorePoint& point, EncryptionState state, KeyList data_keys) {
    EncryptionState& previous = point.catalog.encryption;
    state.plaintext_stage = previous.plaintext_stage;
    state.conversion_catalog_version = previous.conversion_catalog_version;
    state.last_skipped_data_key = std::max(state.last_skipped_data_key, previous.last_skipped_data_key);
    previous = std::move(state);
    point.data_keys = std::move(data_keys);
}

Status load_data_keys(RestorePoint& point, const ArraySummary& array, const KeyList& keys) {
    EncryptionState& state = point.catalog.encryption;
    PlaintextStage stage = state.plaintext_stage;
    if (point.hold) {
        stage = state.can_hold_have_plaintext(point.hold->catalog_version) ? PlaintextStage::kInSegments
                                                                           : PlaintextStage::kNone;
    }
    for (const Catalog& later : array.selected.later_catalogs) {
        if (!unwrap_data_keys(state, keys).ok() && later.encryption.data_key_count > state.data_key_count)
            state = later.encryption;
    }
    state.plaintext_stage = stage;
    Result<KeyList> data_keys = unwrap_data_keys(state, keys);
    if (!data_keys.ok()) {
        return make_error(data_keys.status().code(), "array {:016x} cannot be restored: {}", array.array_id,
                          get_message(data_keys.status()));
    }
    point.data_keys = *std::move(data_keys);
    return {};
}

}  // namespace vdarray
