#include "restore/restore_point.h"

#include <ranges>

#include "catalog/lost_map.h"
#include "catalog/volume_deletion.h"
#include "catalog/volume_edits.h"
#include "common/names.h"
#include "encryption/block_cipher.h"
#include "log/restore_point_manifests.h"
#include "restore/bucket_segments.h"
#include "restore/shard_root_reader.h"
#include "restore/strip_placement.h"
#include "restore/timeline_graph.h"
#include "segment/restore_source.h"
#include "store/block_codec.h"
#include "store/manifest.h"
#include "store/volume_damage.h"

namespace vdarray {
namespace {

constexpr size_t kConcurrentShardCount = 4;
// Small segments are read concurrently, because the bucket's latency limits their rate.
constexpr size_t kMaxBatchSegmentCount = 4;
constexpr uint64_t kBatchSize = 8 * kMiB;
constexpr int kMaxRootChangeCount = 20;
constexpr int kMaxManifestChangeCount = 8;

// Returns the length of the block of `entry` up to the end of its last sector that is not known to be zero.
Task<Result<size_t>> read_nonzero_length(const ChunkReader& reader, const RunMerger& merger, BlockCipher& cipher,
                                         MapEntry entry) {
    std::vector<ChunkLocation> locations{entry.location};
    if (entry.is_incomplete())
        std::ranges::copy(merger.get_incomplete_block(entry).older_chunks, std::back_inserter(locations));
    BlockImage image;
    for (const auto& [segment_index, offset, length, strip_index] : locations) {
        const ChunkAddress address{merger.get_segments()[segment_index].id, strip_index, offset, length};
        const Status status = co_await fill_from_chunk(reader, {address, entry.keys.begin}, cipher, image);
        if (absl::IsDataLoss(status)) co_return kBlockSize;  // The missing objects can be put back.
        CO_RETURN_IF_ERROR(status);
    }
    size_t length = image.data.size();
    while (length > 0 && image.data.data()[length - 1] == 0) --length;
    co_return round_up(length, kSectorSize);
}

// The last element is the number of missing strips, or the segment's width for a run that could not be read.
using SegmentDamage = std::set<std::tuple<ShardId, SegmentId, size_t>>;

struct InspectionContext {
    Runtime runtime;
    Runtime bucket;  // Has the object store that holds the roots.
    const SelectedState& selected;
    const InspectionOptions& options;
    const RestorePoint& point;
    // Those whose strips have all been read and are valid, also for an earlier manifest.
    std::set<std::pair<ShardId, SegmentId>>& verified_segments;
    SegmentDamage& damage;
};

// A running array deletes a segment only after it has copied a root that omits it. An absent strip therefore counts
// only if a root that was read afterwards needs it.
class ShardInspection {
public:
    ShardInspection(const InspectionContext& context, ShardId shard)
        : context_(context),
          catalog_(context.point.catalog),
          address_{catalog_.array_id, shard, catalog_.topology.original_drive_group_count,
                   context.point.catalog_root.lineage},
          segments_(context.bucket, address_, catalog_.topology.drives.size()),
          reader_{segments_, address_} {}

    Task<Result<InspectedShard>> inspect_shard() {
        CO_RETURN_IF_ERROR(co_await add_other_locations());
        CO_RETURN_IF_ERROR(co_await load_newest_root());
        CO_RETURN_IF_ERROR(co_await check_segments());
        CO_RETURN_IF_ERROR(co_await assess_segments());
        if (context_.options.extends_volumes && !context_.point.instant_ms)
            CO_RETURN_IF_ERROR(co_await find_extended_sizes());
        add_volumes_below(result_.root.lineage.lost_map_volume_limit, result_.unreadable_volumes);
        for (const RunPointer& run : runs_) {
            result_.has_plaintext |= run->plaintext_segment_count > 0;
            for (const VolumeUsage& usage : run->footer.volumes) {
                if (usage.volume >= catalog_.next_volume_id) result_.unknown_volumes.insert(usage.volume);
            }
        }
        co_return std::move(result_);
    }

private:
    // Access to a source may have been revoked. Any strip that is needed from it then counts as missing.
    Task<Status> add_other_locations() {
        // A whole hold needs no source.
        if (context_.selected.hold && !context_.options.uses_both_buckets) co_return Status();
        std::vector<ArrayId> array_ids(address_.lineage.source_ids.rbegin(), address_.lineage.source_ids.rend());
        std::erase(array_ids, 0);
        if (context_.options.uses_both_buckets) array_ids.push_back(address_.array_id);
        for (const ArrayId array_id : array_ids) {
            for (ObjectStore* object_store : get_object_stores(context_.runtime)) {
                if (array_id == address_.array_id && object_store == &context_.bucket.object_store) continue;
                Status status = co_await segments_.add_location({object_store, array_id});
                if (absl::IsUnavailable(status)) co_return status;
            }
        }
        co_return Status();
    }

    // A shard whose root copy is missing, corrupt or from an interrupted restore has lost its whole block map.
    Task<Result<Root>> read_root() {
        Result<SelectedRoot> selected = co_await read_selected_root(context_.bucket, context_.selected, address_.shard);
        result_.is_root_copy_absent = selected.ok() && selected->is_root_copy_absent;
        Result<Root> root = selected.ok() ? Result<Root>(std::move(selected->root)) : selected.status();
        result_.is_root_lost = root.ok() ? root->lineage.first_epoch != address_.lineage.first_epoch
                                         : absl::IsNotFound(root.status()) || absl::IsDataLoss(root.status());
        if (!result_.is_root_lost) co_return root;
        root = Root{.array_id = address_.array_id, .shard = address_.shard, .lineage = address_.lineage};
        root->lineage.lost_map_volume_limit = catalog_.next_volume_id;
        co_return root;
    }

    Task<Status> load_newest_root() {
        for (int change_count = 0; change_count < kMaxRootChangeCount; ++change_count) {
            Result<Root> root = co_await read_root();
            CO_RETURN_IF_ERROR(root.status());
            const Result<ManifestState> state = decode_manifest_state(root->checkpoint.state);
            CO_RETURN_IF_ERROR(state.status());
            const Result<bool> has_new_loss = co_await load_new_runs(*state);
            CO_RETURN_IF_ERROR(has_new_loss.status());
            if (*has_new_loss) continue;
            set_root(*std::move(root), *state);
            co_return Status();
        }
        co_return make_changed_map_error();
    }

    Status make_changed_map_error() const {
        return make_error(
            StatusCode::kAborted,
            "array {:016x} is running, and replaced the block map of shard {} while it was read; use --hold",
            address_.array_id, address_.shard);
    }

    // The catalog's copy can predate an expansion. The strips of the added drives would be neither listed nor copied.
    Status check_drive_group(SegmentId segment) const {
        const size_t min_drive_count = (address_.get_drive_groups(segment).back() + 1) * kDriveGroupSize;
        if (min_drive_count <= catalog_.topology.drives.size()) return {};
        return make_error(StatusCode::kFailedPrecondition,
                          "array {:016x} was expanded after the last copy of its catalog, and shard {} has data on "
                          "the added drives; list at least {} drives in the configuration file",
                          address_.array_id, address_.shard, min_drive_count);
    }

    void record_unreadable_run(const RunReference& run) {
        context_.damage.emplace(address_.shard, run.address.segment, run.address.segment.get_width());
    }

    // Returns true if one of them is lost.
    Task<Result<bool>> load_new_runs(ManifestState state) {
        std::erase_if(state.runs, [this](const RunReference& run) { return loaded_runs_.contains(encode(run)); });
        std::vector<Task<Result<RunPointer>>> loads;
        loads.reserve(state.runs.size());
        for (const RunReference& reference : state.runs)
            CO_RETURN_IF_ERROR(check_drive_group(reference.address.segment));
        for (const RunReference& reference : state.runs) loads.push_back(load_run(reader_, reference));
        bool has_loss = false;
        for (size_t index = 0; const Result<RunPointer>& run : co_await await_all(std::move(loads))) {
            if (!run.ok() && !absl::IsDataLoss(run.status())) co_return run.status();
            has_loss |= !run.ok();
            if (!run.ok()) record_unreadable_run(state.runs[index]);
            loaded_runs_[encode(state.runs[index++])] = run.value_or(nullptr);
        }
        co_return has_loss;
    }

    void set_root(Root root, const ManifestState& state) {
        runs_.clear();
        for (const RunReference& reference : state.runs) runs_.push_back(loaded_runs_.at(encode(reference)));
        if (const auto lost_run = std::ranges::find(runs_, nullptr); lost_run != runs_.end()) {
            runs_.erase(lost_run, runs_.end());
            // A collection pass cannot continue without all of its inputs.
            std::erase_if(runs_, [](const RunPointer& run) { return run->is_partial(); });
            if (!runs_.empty() && runs_.back()->footer.has_superseded_versions) runs_.pop_back();
            ManifestState readable_state{.generation = state.generation};
            for (const RunPointer& run : runs_) readable_state.runs.push_back(run->reference);
            root.checkpoint.state = encode_manifest_state(readable_state);
            root.lineage.lost_map_volume_limit = catalog_.next_volume_id;
        }
        result_.root = std::move(root);
    }

    // A later root can omit the segments that lack strips, and add others. A busy array replaces its segments faster
    // than their data is read, so a third or later pass must have at most half as many as the pass before it.
    Task<Status> check_segments() {
        size_t previous_count = 0;
        for (int change_count = 0; change_count < kMaxRootChangeCount; ++change_count) {
            const RunMerger merger(reader_, runs_);
            const auto is_unchecked = [this](const SegmentUsage& segment) {
                return !checked_segments_.contains(segment.id);
            };
            const size_t unchecked_count = std::ranges::count_if(merger.get_segments(), is_unchecked);
            if (unchecked_count == 0) co_return Status();
            if (context_.options.reads_data && change_count >= 2 && unchecked_count > previous_count / 2) break;
            previous_count = unchecked_count;
            const size_t incomplete_count = missing_strip_counts_.size();
            CO_RETURN_IF_ERROR(co_await segments_.add_location({&context_.bucket.object_store, address_.array_id}));
            CO_RETURN_IF_ERROR(co_await count_missing_strips());
            if (missing_strip_counts_.size() == incomplete_count) co_return Status();
            CO_RETURN_IF_ERROR(co_await load_newest_root());
        }
        co_return make_changed_map_error();
    }

    Task<Status> count_missing_strips() {
        const RunMerger merger(reader_, runs_);
        for (std::span<const SegmentUsage> remaining = merger.get_segments(); !remaining.empty();) {
            std::vector<Task<Status>> checks;
            for (uint64_t batch_size = 0;
                 !remaining.empty() && checks.size() < kMaxBatchSegmentCount && batch_size < kBatchSize;
                 remaining = remaining.subspan(1)) {
                if (!checked_segments_.insert(remaining.front().id).second) continue;
                batch_size += remaining.front().stored_bytes;
                checks.push_back(check_segment(remaining.front()));
            }
            for (const Status& status : co_await await_all(std::move(checks))) CO_RETURN_IF_ERROR(status);
        }
        co_return Status();
    }

    Task<Status> check_segment(SegmentUsage segment) {
        CO_RETURN_IF_ERROR(check_drive_group(segment.id));
        const std::pair key(address_.shard, segment.id);
        const bool reads_data = context_.options.reads_data && !context_.verified_segments.contains(key);
        const Result<std::vector<ArrayId>> array_ids =
            co_await segments_.find_strips(segment.id, segment.get_strip_payload_size(), reads_data);
        CO_RETURN_IF_ERROR(array_ids.status());
        result_.array_ids.insert(array_ids->begin(), array_ids->end());
        if (array_ids->size() < segment.id.get_width()) {
            missing_strip_counts_[segment.id] = segment.id.get_width() - array_ids->size();
        } else if (reads_data) {
            context_.verified_segments.insert(key);
        }
        co_return Status();
    }

    Task<Status> assess_segments() {
        std::set<SegmentId> lost_segments;
        std::set<SegmentId> degraded_segments;
        for (const RunMerger merger(reader_, runs_); const SegmentUsage& segment : merger.get_segments()) {
            ++result_.segment_count;
            const auto missing = missing_strip_counts_.find(segment.id);
            if (missing == missing_strip_counts_.end()) continue;
            result_.missing_strip_count += missing->second;
            context_.damage.emplace(address_.shard, segment.id, missing->second);
            (missing->second > kParityStripCount ? lost_segments : degraded_segments).insert(segment.id);
        }
        if (context_.options.finds_degraded_volumes && !degraded_segments.empty()) {
            const Result<AffectedDatasets> degraded = co_await find_datasets(degraded_segments);
            CO_RETURN_IF_ERROR(degraded.status());
            result_.degraded_volumes = degraded->volumes;
        }
        const Result<AffectedDatasets> unreadable = co_await find_datasets(lost_segments);
        CO_RETURN_IF_ERROR(unreadable.status());
        result_.unreadable_volumes = unreadable->volumes;
        result_.unreadable_snapshots = unreadable->snapshots;
        co_return Status();
    }

    Task<Result<AffectedDatasets>> find_datasets(const std::set<SegmentId>& segments) {
        if (segments.empty() && !may_have_lost_sectors(runs_)) co_return AffectedDatasets();
        Result<AffectedDatasets> found =
            co_await find_datasets_in_segments(reader_, runs_, *catalog_.version_tree, segments);
        if (!absl::IsDataLoss(found.status())) co_return found;
        const RunList scanned_runs = runs_;
        for (const RunPointer& run : runs_) record_unreadable_run(run->reference);
        CO_RETURN_IF_ERROR(co_await load_newest_root());
        if (std::ranges::search(runs_, scanned_runs).empty()) co_return make_changed_map_error();
        add_volumes_below(catalog_.next_volume_id, found.emplace().volumes);
        co_return found;
    }

    // A volume can have grown after the catalog's copy. A later resize must not expose those blocks in place of zeros.
    Task<Status> find_extended_sizes() {
        const uint64_t catalog_version = result_.root.checkpoint.catalog_version;
        if (catalog_version != 0 && catalog_version <= catalog_.version) co_return Status();
        KeyRing keys;
        keys.set_keys(context_.point.data_keys, /*active_number=*/0);
        BlockCipher cipher(keys, context_.runtime.random);
        for (const Volume* catalog_entry : list_volume_entries(catalog_)) {
            const Volume& volume = *catalog_entry;
            if (volume.shard != address_.shard || volume.is_deleting || volume.is_snapshot()) continue;
            const VersionFilter filter = *catalog_.version_tree->make_filter(volume.get_dataset());
            const FamilyId family = filter.get_family();
            RunMerger merger(reader_, runs_);  // The families of clones are not in ascending order.
            merger.set_key_range({make_block_key(family, volume.size_bytes), make_end_key(family)});
            while (!merger.is_finished()) {
                const Result<EntryList> entries = co_await merger.read_next_entries();
                // assess_segments reports the volumes of a lost map.
                if (!entries.ok()) co_return absl::IsDataLoss(entries.status()) ? Status() : entries.status();
                for (const MapEntry& entry : *entries) {
                    if (entry.is_tombstone() || !filter.is_visible(entry.version)) continue;
                    const uint64_t offset = get_block_offset(entry.keys.begin);
                    Result<size_t> length = kBlockSize;
                    if (offset < volume.size_bytes)
                        length = co_await read_nonzero_length(reader_, merger, cipher, entry);
                    CO_RETURN_IF_ERROR(length.status());
                    if (offset + *length > volume.size_bytes) result_.extended_sizes[volume.id] = offset + *length;
                }
            }
        }
        co_return Status();
    }

    void add_volumes_below(VolumeId limit, std::set<VolumeId>& volumes) const {
        for (const auto& [id, volume] : catalog_.volumes) {
            if (volume.shard == address_.shard && has_lost_map(*catalog_.version_tree, volume, limit))
                volumes.insert(id);
        }
    }

    const InspectionContext& context_;
    const Catalog& catalog_;
    ShardAddress address_;
    BucketSegments segments_;
    ChunkReader reader_;
    std::map<Bytes, RunPointer> loaded_runs_;  // By encoded reference. Null if the footer is lost.
    std::set<SegmentId> checked_segments_;
    std::map<SegmentId, size_t> missing_strip_counts_;
    RunList runs_;
    InspectedShard result_;
};

Task<Result<InspectedShard>> inspect_shard(const InspectionContext& context, ShardId shard) {
    ShardInspection inspection(context, shard);
    co_return co_await inspection.inspect_shard();
}

// Undoes the deletions that followed the creation of hold `id`. A later volume of the same name gets its id as a
// suffix.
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
    for (const bool is_revived : {true, false}) {
        for (auto& [volume_id, volume] : catalog.volumes) {
            if ((std::ranges::count(volume.pending_hold_ids, id) > 0) != is_revived) continue;
            if (is_revived) volume.is_deleting = false;
            if (!volume.is_deleting && !names.insert(volume.name).second) duplicates.push_back(&volume);
        }
    }
    for (auto& [volume_id, volume] : catalog.volumes) volume.pending_hold_ids.clear();
    for (Volume* volume : duplicates) {
        const std::string name = volume->name;
        for (uint64_t number = volume->id; !names.insert(volume->name).second; ++number) {
            const std::string suffix = "-" + std::to_string(number);
            volume->name = name.substr(0, kMaxNameLength - suffix.size()) + suffix;
        }
    }
}

// A catalog that is older than a shard can lack a volume or a size, so only the writes before its commit are certain to
// be restored. It can also list volumes whose data the shard has dropped.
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

// The shards can be earlier or later than the catalog.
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

void remove_revoked_tokens(Catalog& catalog, const Catalog& newest_catalog) {
    if (newest_catalog.version <= catalog.version) return;
    std::erase_if(catalog.tokens, [&](const auto& entry) {
        const auto newest = newest_catalog.tokens.find(entry.first);
        return newest == newest_catalog.tokens.end() || newest->second.digest != entry.second.digest;
    });
}

// A later catalog has every earlier data key, so the current key restores a state from before a rotation.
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

Task<Result<std::vector<InspectedShard>>> inspect_shards(InspectionContext context) {
    const size_t shard_count = context.point.catalog.shard_count;
    std::vector<InspectedShard> shards;
    for (size_t shard = 0; shard < shard_count;) {
        std::vector<Task<Result<InspectedShard>>> inspections;
        for (; shard < shard_count && inspections.size() < kConcurrentShardCount; ++shard) {
            inspections.push_back(inspect_shard(context, shard));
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
    for (const auto& [id, volume] : catalog.volumes) {
        if (volume.is_deleting) continue;
        const InspectedShard& shard = shards.at(volume.shard);
        volumes.push_back({volume.name, instant_ms.value_or(shard.root.checkpoint.restore_point_ms),
                           shard.unreadable_volumes.contains(id), shard.degraded_volumes.contains(id)});
    }
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        for (const SnapshotMember& member : snapshot.members) {
            const Volume* source = catalog.find_volume(member.volume);
            if (source != nullptr &&
                shards.at(source->shard).unreadable_snapshots.contains({member.branch, snapshot.generation})) {
                volumes.push_back(
                    {source->name + '@' + snapshot.name, snapshot.creation_time_ms, /*is_unreadable=*/true});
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
        CO_RETURN_IF_ERROR(load_data_keys(*point, array, config.encryption.keys));
        for (const Catalog& later : array.selected.later_catalogs) remove_revoked_tokens(point->catalog, later);
        SegmentDamage damage;
        auto shards = co_await inspect_shards({runtime, bucket, selected, options, *point, verified_segments, damage});
        CO_RETURN_IF_ERROR(shards.status());
        point->shards = *std::move(shards);
        if (!point->instant_ms) reconcile_with_catalog(*point);
        reconcile_encryption(*point);
        omit_unrestorable_datasets(*point);
        const bool lacks_data = !point->list_volume_names(&InspectedVolume::is_unreadable).empty();
        if (!lacks_data && point->count_missing_strips() == 0) co_return point;
        if (lacks_data && !selected.earlier_manifests.empty()) {
            if (!newest_incomplete_point) newest_incomplete_point = *point;
            const Result<bool> has_predecessor = co_await select_predecessor(bucket, selected);
            CO_RETURN_IF_ERROR(has_predecessor.status());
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
