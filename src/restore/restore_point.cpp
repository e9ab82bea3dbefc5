#include "restore/restore_point.h"

#include "io/retry.h"
#include "log/root_copies.h"
#include "restore/bucket_segments.h"
#include "segment/restore_source.h"
#include "store/manifest.h"
#include "store/volume_damage.h"

namespace vdarray {
namespace {

constexpr size_t kConcurrentShardCount = 4;
constexpr int kMaxRootChangeCount = 5;

// A catalog of format version 1 does not record the number of drive groups, which decides where its strips are.
Task<Status> check_strip_placement(Runtime runtime, ArrayId array_id, size_t drive_group_count) {
    const std::string prefix = get_strips_prefix(array_id);
    std::set<ShardId> checked_shards;
    for (std::string start_after;;) {
        const Result<ObjectListing> page = co_await retry_request(
            runtime.random, [&] { return runtime.object_store.list_objects(prefix, start_after); });
        CO_RETURN_IF_ERROR(page.status());
        if (page->objects.empty()) co_return Status();
        start_after = page->objects.front().name;
        const std::optional<StripKey> key = parse_object_key(start_after);
        if (!key || key->segment.has_drive_group()) continue;
        if (key->drive / kGroupSize != get_segment_drive_group(key->shard, key->segment, drive_group_count)) {
            co_return make_error(StatusCode::kFailedPrecondition,
                                 "array {:016x} did not have {} drives, as the bucket holds shard {} under drive index "
                                 "{}; list as many drives as that array had",
                                 array_id, drive_group_count * kGroupSize, key->shard, key->drive);
        }
        // The drives of a drive group hold the same shards, so one of them is enough.
        const bool is_new_shard = checked_shards.insert(key->shard).second;
        start_after = get_key_after_prefix(is_new_shard ? get_shard_prefix(array_id, key->drive, key->shard)
                                                        : get_drive_prefix(array_id, key->drive));
    }
}

class ShardInspection {
public:
    ShardInspection(const Runtime& runtime, const Catalog& catalog, const InspectionOptions& options, Root root)
        : runtime_(runtime),
          catalog_(catalog),
          options_(options),
          address_{root.array_id, root.shard, catalog.topology.original_drive_group_count, root.lineage},
          segments_(runtime, address_, catalog.topology.drives.size()),
          reader_{segments_, address_},
          result_{.root = std::move(root)} {}

    Task<Result<InspectedShard>> inspect_shard(ObjectStore& object_store) {
        CO_RETURN_IF_ERROR(co_await segments_.add_location({&object_store, address_.array_id}));
        CO_RETURN_IF_ERROR(co_await add_source_locations());
        CO_RETURN_IF_ERROR(co_await load_readable_runs());
        CO_RETURN_IF_ERROR(co_await inspect_segments());
        add_volumes_below(result_.root.lineage.lost_map_volume_limit, result_.unreadable_volumes);
        co_return std::move(result_);
    }

private:
    // Access to a source may have been revoked. Any strip that is needed from it then counts as missing.
    Task<Status> add_source_locations() {
        for (const ArrayId source_id : address_.lineage.source_ids) {
            if (source_id == 0) break;
            for (ObjectStore* object_store : get_object_stores(runtime_)) {
                Status status = co_await segments_.add_location({object_store, source_id});
                if (absl::IsUnavailable(status)) co_return status;
            }
        }
        co_return Status();
    }

    Task<Status> load_readable_runs() {
        Root& root = result_.root;
        const Result<ManifestState> state = decode_manifest_state(root.checkpoint.state);
        CO_RETURN_IF_ERROR(state.status());
        ManifestState readable_state;
        for (const RunReference& reference : state->runs) {
            Result<RunPointer> run = co_await load_run(reader_, reference);
            if (absl::IsDataLoss(run.status())) {
                root.checkpoint.state = encode(readable_state);
                root.lineage.lost_map_volume_limit = catalog_.next_volume_id;
                break;
            }
            CO_RETURN_IF_ERROR(run.status());
            readable_state.runs.push_back(reference);
            runs_.push_back(*std::move(run));
        }
        co_return Status();
    }

    Task<Status> inspect_segments() {
        std::set<SegmentId> lost_segments;
        std::set<SegmentId> degraded_segments;
        for (const RunMerger merger(reader_, runs_); const SegmentUsage& segment : merger.get_segments()) {
            const Result<std::vector<ArrayId>> array_ids =
                co_await segments_.find_strips(segment.id, segment.stored_bytes / kDataStripCount, options_.reads_data);
            CO_RETURN_IF_ERROR(array_ids.status());
            ++result_.segment_count;
            result_.missing_strip_count += kGroupSize - array_ids->size();
            result_.array_ids.insert(array_ids->begin(), array_ids->end());
            if (array_ids->size() == kGroupSize) continue;
            (array_ids->size() < kDataStripCount ? lost_segments : degraded_segments).insert(segment.id);
        }
        if (options_.finds_degraded_volumes && !degraded_segments.empty())
            CO_RETURN_IF_ERROR(co_await find_volumes(degraded_segments, result_.degraded_volumes));
        co_return co_await find_volumes(lost_segments, result_.unreadable_volumes);
    }

    Task<Status> find_volumes(const std::set<SegmentId>& segments, std::set<VolumeId>& volumes) {
        if (segments.empty() && !may_have_lost_sectors(runs_)) co_return Status();
        Result<std::set<VolumeId>> found = co_await find_volumes_in_segments(reader_, runs_, segments);
        if (found.ok()) volumes = *found;
        if (!absl::IsDataLoss(found.status())) co_return found.status();
        add_volumes_below(catalog_.next_volume_id, volumes);
        co_return Status();
    }

    void add_volumes_below(VolumeId limit, std::set<VolumeId>& volumes) const {
        for (const auto& [id, volume] : catalog_.volumes) {
            if (id < limit && volume.shard == address_.shard) volumes.insert(id);
        }
    }

    Runtime runtime_;
    const Catalog& catalog_;
    const InspectionOptions& options_;
    ShardAddress address_;
    BucketSegments segments_;
    ChunkReader reader_;
    RunList runs_;
    InspectedShard result_;
};

struct RestorePointInspection {
    // A shard whose root copy is missing or corrupt has lost its whole block map.
    Task<Result<Root>> read_root(ShardId shard) const {
        Result<Root> root = co_await read_newest_root_copy(bucket, point.catalog.array_id, hold_id, shard);
        if (!absl::IsNotFound(root.status()) && !absl::IsDataLoss(root.status())) co_return root;
        root = Root{.array_id = point.catalog.array_id, .shard = shard, .lineage = point.catalog_root.lineage};
        root->lineage.lost_map_volume_limit = point.catalog.next_volume_id;
        co_return root;
    }

    // A running array deletes a segment only after it has copied a root that omits it.
    Task<Result<InspectedShard>> inspect_newest_root(ShardId shard) const {
        Result<Root> root = co_await read_root(shard);
        for (int change_count = 0;; ++change_count) {
            CO_RETURN_IF_ERROR(root.status());
            ShardInspection inspection(runtime, point.catalog, options, *root);
            Result<InspectedShard> result = co_await inspection.inspect_shard(bucket.object_store);
            if (!result.ok() || change_count == kMaxRootChangeCount) co_return result;
            if (result->missing_strip_count == 0 && result->unreadable_volumes.empty()) co_return result;
            root = co_await read_root(shard);
            if (root.ok() && root->get_version() == result->root.get_version()) co_return result;
        }
    }

    Runtime runtime;
    Runtime bucket;  // Has the object store that holds the roots.
    HoldId hold_id = kNoHold;
    const InspectionOptions& options;
    const RestorePoint& point;
};

}  // namespace

std::vector<InspectedVolume> RestorePoint::list_volumes() const {
    std::vector<InspectedVolume> volumes;
    for (const auto& [id, volume] : catalog.volumes) {
        if (volume.is_deleting) continue;
        const InspectedShard& shard = shards.at(volume.shard);
        volumes.push_back({volume.name, shard.root.checkpoint.restore_point_ms, shard.unreadable_volumes.contains(id),
                           shard.degraded_volumes.contains(id)});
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
    const HoldId hold_id = options.hold_name.empty() ? kNoHold : array.hold_ids.at(options.hold_name);
    Result<Root> catalog_root = co_await read_newest_root_copy(bucket, array.array_id, hold_id, kCatalogShard);
    if (!catalog_root.ok()) {
        co_return make_error(catalog_root.status().code(), "cannot read the catalog: {}\n{}",
                             get_message(catalog_root.status()), describe_arrays({&array, 1}));
    }
    Result<Catalog> catalog = decode_catalog(catalog_root->checkpoint.state);
    CO_RETURN_IF_ERROR(catalog.status());
    if (catalog->topology.drives.empty()) {
        CO_RETURN_IF_ERROR(co_await check_strip_placement(bucket, array.array_id, config.get_group_count()));
        catalog->topology =
            make_initial_topology(config, catalog->shard_count, config.get_group_count(), get_shard_group);
    }
    // A shard's root copy can refer to added drive groups that the catalog's copy does not have yet.
    if (config.drives.size() > catalog->topology.drives.size()) catalog->topology.drives = config.drives;
    RestorePoint point{*std::move(catalog), *std::move(catalog_root)};
    const RestorePointInspection inspection{runtime, bucket, hold_id, options, point};
    for (size_t shard = 0; shard < point.catalog.shard_count;) {
        std::vector<Task<Result<InspectedShard>>> inspections;
        for (; shard < point.catalog.shard_count && inspections.size() < kConcurrentShardCount; ++shard) {
            inspections.push_back(inspection.inspect_newest_root(shard));
        }
        for (Result<InspectedShard>& result : co_await await_all(std::move(inspections))) {
            CO_RETURN_IF_ERROR(result.status());
            point.shards.push_back(*std::move(result));
        }
    }
    co_return point;
}

}  // namespace vdarray
