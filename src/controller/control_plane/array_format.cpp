#include "controller/control_plane/array_format.h"

#include <fmt/format.h>

#include "controller/catalog.h"
#include "controller/control_plane/bucket_discovery.h"
#include "format/object_keys.h"
#include "io/retry.h"
#include "log/drive_group.h"

namespace vdarray {
namespace {

constexpr Duration kDriveTimeout = 30s;
constexpr Epoch kCreationEpoch = Epoch::make(1, 0, 0);
// The copies in the bucket can be older than the last epoch and the last volume id that the lost array used.
constexpr uint32_t kRestoredEpochGap = 1U << 16;
constexpr VolumeId kRestoredVolumeIdGap = 1U << 16;

// Writes first roots. They have no view, and a controller's first fence gives a drive one, which ends the formatting.
class ArrayFormatter {
public:
    ArrayFormatter(const Runtime& runtime, const Config& config) : runtime_(runtime) {
        for (size_t index = 0; index < config.get_group_count(); ++index) {
            groups_.push_back(std::make_unique<DriveGroup>(runtime, config, index, [] { return DriveHeartbeat{}; }));
        }
    }

    // Returns the id of an array whose formatting has begun, or 0 if every drive is blank.
    Task<Result<ArrayId>> inspect_drives() {
        ArrayId array_id = 0;
        for (size_t index = 0; index < groups_.size(); ++index) {
            DriveGroup& group = *groups_[index];
            CO_RETURN_IF_ERROR(co_await wait_for_drives(group));
            for (size_t slot = 0; slot < kGroupSize; ++slot) {
                const ArrayId drive_array_id = group.get_report(slot).array_id;
                if (drive_array_id == 0) continue;
                const Result<bool> is_used = co_await has_been_in_service(index, slot);
                CO_RETURN_IF_ERROR(is_used.status());
                if (*is_used || (array_id != 0 && array_id != drive_array_id)) {
                    co_return make_error(StatusCode::kAlreadyExists,
                                         "{} belongs to array {:016x}; every drive must be blank",
                                         group.get_drive_names(get_slot_bit(slot)), drive_array_id);
                }
                array_id = drive_array_id;
            }
        }
        co_return array_id;
    }

    bool has_restored_roots() const { return has_restored_roots_; }

    // The catalog goes last, because controllers start as soon as it exists. The marker directly precedes it, when
    // the drives already have the array id, so that a repeated attempt leaves no marker of another id.
    Task<Status> store_roots(std::map<ShardId, Root> roots) {
        for (auto& [shard, root] : roots) {
            if (shard == kCatalogShard) CO_RETURN_IF_ERROR(co_await write_marker(get_marker_key(root.array_id)));
            DriveGroup& group = *groups_[get_shard_group(shard, groups_.size())];
            root.view = {};
            root.revision = highest_revision_ + 1;
            root.commit_sequence = root.checkpoint.flushed_sequence;
            root.ranges.clear();
            root.applied_pieces = {};
            std::vector<Task<Result<Response<StoreRoot::Reply>>>> calls;
            for (size_t slot = 0; slot < kGroupSize; ++slot) root.members[slot] = group.get_report(slot).member;
            calls.reserve(kGroupSize);
            for (size_t slot = 0; slot < kGroupSize; ++slot) calls.push_back(group.call(slot, StoreRoot{root}));
            for (const auto& response : co_await await_all(std::move(calls))) {
                CO_RETURN_IF_ERROR(response.status());
                if (!response->body.rejection || shard == kCatalogShard) continue;
                co_return make_error(StatusCode::kAlreadyExists, "a controller has started to use shard {}", shard);
            }
        }
        co_return Status();
    }

private:
    // An existing marker is kept, so that it stays the first object that an expiry rule removes.
    Task<Status> write_marker(std::string key) {
        ObjectStore& object_store = runtime_.object_store;
        const Result<Buffer> marker =
            co_await retry_request(runtime_.random, [&] { return object_store.get_object(key, std::nullopt); });
        if (!absl::IsNotFound(marker.status())) co_return marker.status();
        co_return co_await retry_request(runtime_.random, [&] { return object_store.put_object(key, Buffer()); });
    }

    static Task<Status> wait_for_drives(DriveGroup& group) {
        const Executor& executor = co_await GetExecutor{};
        const Instant deadline = executor.get_time() + kDriveTimeout;
        while (group.get_responding_slots() != kAllSlots && executor.get_time() < deadline) {
            co_await group.get_changed().wait_for(deadline - executor.get_time());
        }
        const SlotMask silent_slots = kAllSlots & ~group.get_responding_slots();
        if (silent_slots == 0) co_return Status();
        co_return make_error(StatusCode::kUnavailable, "every drive must be running, and {} did not respond: {}",
                             group.get_drive_names(silent_slots),
                             get_message(group.get_last_error(std::countr_zero(silent_slots))));
    }

    Task<Result<bool>> has_been_in_service(size_t group_index, size_t slot) {
        for (size_t index = 0; index <= kMaxShardCount; ++index) {
            const ShardId shard = index == kMaxShardCount ? kCatalogShard : index;
            if (get_shard_group(shard, groups_.size()) != group_index) continue;
            const auto response = co_await groups_[group_index]->call(slot, QueryShard{shard});
            CO_RETURN_IF_ERROR(response.status());
            if (response->body.promise.view != Epoch{}) co_return true;
            if (!response->body.root) continue;
            highest_revision_ = std::max(highest_revision_, response->body.root->revision);
            has_restored_roots_ |= response->body.root->epoch != kCreationEpoch;
        }
        co_return false;
    }

    Runtime runtime_;
    std::vector<std::unique_ptr<DriveGroup>> groups_;
    uint64_t highest_revision_ = 0;
    bool has_restored_roots_ = false;
};

// Adds the catalog's root, and an empty root for each data shard that has none.
void complete_roots(const Catalog& catalog, Epoch epoch, std::map<ShardId, Root>& roots) {
    roots[kCatalogShard].checkpoint.state = encode_catalog(catalog);
    for (size_t shard = 0; shard < catalog.shard_count; ++shard) roots.try_emplace(shard);
    for (auto& [shard, root] : roots) {
        root.array_id = catalog.array_id;
        root.shard = shard;
        root.epoch = epoch;
    }
}

// A shard without a root copy would be restored empty, and its owner would then delete its strips as orphans.
Task<Status> check_root_copies(Runtime runtime, const Config& config, const Catalog& catalog,
                               const std::map<ShardId, Root>& roots) {
    std::vector<ShardId> shards;
    for (size_t shard = 0; shard < catalog.shard_count; ++shard) {
        if (roots.contains(shard)) continue;
        const Result<bool> has_strips =
            co_await has_shard_strips(runtime, catalog.array_id, shard, config.get_group_count());
        CO_RETURN_IF_ERROR(has_strips.status());
        if (*has_strips) shards.push_back(shard);
    }
    if (shards.empty()) co_return Status();
    co_return make_error(StatusCode::kFailedPrecondition,
                         "these shards have strips but no root copy under {}: {}; recover the copies, or add "
                         "--discard-shards-without-root to restore these shards empty and delete their strips",
                         get_roots_prefix(catalog.array_id), fmt::join(shards, ", "));
}

// The logs of a restored array are empty, so they start where those of a new array do.
Status replace_topology(const Config& config, Catalog& catalog) {
    const Topology source =
        std::exchange(catalog.topology, make_initial_topology(config, catalog.shard_count, config.get_group_count()));
    if (source.drives.empty()) return {};
    catalog.topology.original_drive_group_count = source.original_drive_group_count;
    if (source.drives.size() == config.drives.size()) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "array {:016x} has {} drives, and the configuration file lists {}", catalog.array_id,
                      source.drives.size(), config.drives.size());
}

}  // namespace

Task<Result<ArrayId>> create_array(Runtime runtime, const Config& config) {
    ArrayFormatter formatter(runtime, config);
    const Result<ArrayId> started_id = co_await formatter.inspect_drives();
    CO_RETURN_IF_ERROR(started_id.status());
    if (formatter.has_restored_roots()) {
        co_return make_error(StatusCode::kAlreadyExists, "the drives hold a restore of array {:016x}", *started_id);
    }
    Catalog catalog{*started_id != 0 ? *started_id : runtime.random.generate_id(), 1, config.array.shard_count};
    catalog.topology = make_initial_topology(config, catalog.shard_count, config.get_group_count());
    catalog.bucket_locations.fill(get_bucket_location(config));
    std::map<ShardId, Root> roots;
    complete_roots(catalog, kCreationEpoch, roots);
    CO_RETURN_IF_ERROR(co_await formatter.store_roots(std::move(roots)));
    co_return catalog.array_id;
}

Task<Result<RestoredArray>> restore_array(Runtime runtime, const Config& config, RestoreOptions options) {
    ArrayFormatter formatter(runtime, config);
    const Result<ArrayId> started_id = co_await formatter.inspect_drives();
    CO_RETURN_IF_ERROR(started_id.status());
    std::optional<ArrayId> array_id = options.array_id;
    if (!array_id) {
        const Result<ArrayId> only_id = co_await find_only_array(runtime);
        CO_RETURN_IF_ERROR(only_id.status());
        array_id = *only_id;
    }
    if (*started_id != 0 && *started_id != *array_id) {
        co_return make_error(StatusCode::kAlreadyExists,
                             "the drives belong to array {:016x}; every drive must be blank", *started_id);
    }
    Result<std::map<ShardId, Root>> roots = co_await read_root_copies(runtime, *array_id);
    CO_RETURN_IF_ERROR(roots.status());
    if (!roots->contains(kCatalogShard)) {
        co_return make_error(StatusCode::kNotFound, "the bucket holds no catalog of array {:016x}", *array_id);
    }
    CO_RETURN_IF_ERROR(co_await check_strip_placement(runtime, *array_id, config.get_group_count()));
    Result<Catalog> catalog = decode_catalog(roots->at(kCatalogShard).checkpoint.state);
    CO_RETURN_IF_ERROR(catalog.status());
    if (!options.discard_shards_without_root) {
        CO_RETURN_IF_ERROR(co_await check_root_copies(runtime, config, *catalog, *roots));
    }
    CO_RETURN_IF_ERROR(replace_topology(config, *catalog));
    catalog->bucket_locations.fill(get_bucket_location(config));
    catalog->next_volume_id += kRestoredVolumeIdGap;
    catalog->must_repeat_deletions = !catalog->recent_deletions.empty();
    ++catalog->version;

    uint32_t highest_counter = 0;
    for (const auto& [shard, root] : *roots) highest_counter = std::max(highest_counter, root.epoch.get_counter());
    complete_roots(*catalog, Epoch::make(highest_counter + kRestoredEpochGap, 0, 0), *roots);
    RestoredArray restored{*array_id};
    for (const auto& [shard, root] : *roots) {
        if (shard != kCatalogShard) restored.shards.push_back({shard, root.checkpoint.flushed_sequence});
    }
    CO_RETURN_IF_ERROR(co_await formatter.store_roots(*std::move(roots)));
    co_return restored;
}

}  // namespace vdarray
