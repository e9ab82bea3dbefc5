#include "restore/shard_inspection.h"

#include "catalog/lost_map.h"
#include "catalog/volume_edits.h"
#include "encryption/block_cipher.h"
#include "restore/shard_root_reader.h"
#include "segment/bucket_segments.h"
#include "segment/restore_source.h"
#include "store/block_codec.h"
#include "store/manifest.h"
#include "store/volume_damage.h"

namespace vdarray {
namespace {

// Small segments are read concurrently, because the bucket's latency limits their rate.
constexpr size_t kMaxBatchSegmentCount = 4;
constexpr uint64_t kBatchSize = 8 * kMiB;
constexpr int kMaxRootChangeCount = 20;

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
        CO_RETURN_IF_ERROR(co_await find_strips());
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
        context_.damage.merge(damage_);
        co_return std::move(result_);
    }

private:
    // Where the restored array's nodes would look for a strip besides the selected bucket. The replica is last.
    std::vector<std::vector<StripLocation>> list_other_locations() const {
        if (!context_.uses_sources) return {};
        std::vector<ArrayId> array_ids(address_.lineage.source_ids.rbegin(), address_.lineage.source_ids.rend());
        std::erase(array_ids, 0);
        std::vector<StripLocation> replica_locations;
        if (ObjectStore* replica = context_.runtime.replica_object_store;
            replica != nullptr && !catalog_.restore.needed_source_ids.empty()) {
            for (const ArrayId array_id : array_ids) replica_locations.push_back({replica, array_id});
        }
        if (context_.options.uses_both_buckets) array_ids.push_back(address_.array_id);
        std::vector<StripLocation> locations;
        for (const ArrayId array_id : array_ids) {
            for (ObjectStore* object_store : get_object_stores(context_.runtime)) {
                if (array_id != address_.array_id || object_store != &context_.bucket.object_store)
                    locations.push_back({object_store, array_id});
            }
        }
        return {locations, replica_locations};
    }

    // Other buckets can be unreachable, so they are listed only if strips are missing, and matter only if data is.
    // Access to a source may have been revoked. Any strip that is needed from it then counts as missing.
    Task<Status> find_strips() {
        CO_RETURN_IF_ERROR(co_await load_newest_root());
        CO_RETURN_IF_ERROR(co_await check_segments());
        Status listing_status;
        for (const std::vector<StripLocation>& locations : list_other_locations()) {
            if (locations.empty() || !lacks_strips(/*tolerated_count=*/0)) continue;
            for (const StripLocation& location : locations) {
                const Status status = co_await segments_.add_location(location);
                if (absl::IsUnavailable(status)) {
                    listing_status.Update(status);
                } else {
                    result_.other_locations.push_back(location);
                }
            }
            std::erase_if(loaded_runs_, [](const auto& entry) { return entry.second == nullptr; });
            for (const auto& [segment, count] : std::exchange(missing_strip_counts_, {}))
                checked_segments_.erase(segment);
            damage_.clear();
            CO_RETURN_IF_ERROR(co_await load_newest_root());
            CO_RETURN_IF_ERROR(co_await check_segments());
        }
        co_return lacks_strips(kParityStripCount) ? listing_status : Status();
    }

    // True if a run is lost, or a live segment lacks more than `tolerated_count` strips.
    bool lacks_strips(size_t tolerated_count) const {
        const RunMerger merger(reader_, runs_);
        return has_lost_run_ || std::ranges::any_of(merger.get_segments(), [&](const SegmentUsage& segment) {
                   const auto missing = missing_strip_counts_.find(segment.id);
                   return missing != missing_strip_counts_.end() && missing->second > tolerated_count;
               });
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
        damage_.emplace(address_.shard, run.address.segment, run.address.segment.get_width());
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
        const auto lost_run = std::ranges::find(runs_, nullptr);
        has_lost_run_ = lost_run != runs_.end();
        if (has_lost_run_) {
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
            damage_.emplace(address_.shard, segment.id, missing->second);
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
                // assess_segments reports the volumes of a lost map, and check_added_range_is_blank guards their
                // growth.
                if (absl::IsDataLoss(entries.status())) break;
                CO_RETURN_IF_ERROR(entries.status());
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
        for (const Volume* volume : list_volume_entries(catalog_)) {
            if (volume->shard == address_.shard && !volume->is_snapshot() &&
                has_lost_map(*catalog_.version_tree, *volume, limit))
                volumes.insert(volume->id);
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
    bool has_lost_run_ = false;
    SegmentDamage damage_;
    InspectedShard result_;
};

}  // namespace

Task<Result<InspectedShard>> inspect_shard(const InspectionContext& context, ShardId shard) {
    ShardInspection inspection(context, shard);
    co_return co_await inspection.inspect_shard();
}

}  // namespace vdarray
