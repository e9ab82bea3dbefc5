#include "controller/array_format.h"

#include <fmt/format.h>

#include <set>

#include "controller/catalog.h"
#include "format/object_keys.h"
#include "log/drive_group.h"
#include "log/root_backup.h"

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
    ArrayFormatter(const Runtime& runtime, const Config& config) {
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

    // The catalog goes last, because controllers start as soon as it exists.
    Task<Status> store_roots(std::map<ShardId, Root> roots) {
        for (auto& [shard, root] : roots) {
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

    std::vector<std::unique_ptr<DriveGroup>> groups_;
    uint64_t highest_revision_ = 0;
    bool has_restored_roots_ = false;
};

// Adds the catalog's root, and an empty root for each data shard that has none.
void complete_roots(const Catalog& catalog, Epoch epoch, std::map<ShardId, Root>& roots) {
    roots[kCatalogShard].checkpoint.state = encode(catalog);
    for (size_t shard = 0; shard < catalog.shard_count; ++shard) roots.try_emplace(shard);
    for (auto& [shard, root] : roots) {
        root.array_id = catalog.array_id;
        root.shard = shard;
        root.epoch = epoch;
    }
}

Task<Result<ArrayId>> find_only_array(ObjectStore& object_store) {
    const Result<std::vector<ArrayId>> array_ids = co_await list_arrays(object_store);
    CO_RETURN_IF_ERROR(array_ids.status());
    if (array_ids->size() == 1) co_return array_ids->front();
    if (array_ids->empty()) co_return make_error(StatusCode::kNotFound, "the bucket holds no array");
    co_return make_error(StatusCode::kInvalidArgument, "the bucket holds several arrays; choose one of {:016x}",
                         fmt::join(*array_ids, ", "));
}

// The number of groups decides under which drives a shard's strips are expected, and no root records it.
Task<Status> check_strip_placement(ObjectStore& object_store, const Config& config, ArrayId array_id) {
    std::set<ShardId> checked_shards;
    for (std::string start_after;;) {
        const Result<ObjectListing> page = co_await object_store.list_objects(get_strips_prefix(array_id), start_after);
        CO_RETURN_IF_ERROR(page.status());
        if (page->objects.empty()) co_return Status();
        start_after = page->objects.front().name;
        const std::optional<StripKey> key = parse_object_key(start_after);
        if (!key) continue;
        if (key->drive / kGroupSize != get_shard_group(key->shard, config.get_group_count())) {
            co_return make_error(StatusCode::kFailedPrecondition,
                                 "array {:016x} did not have {} drives, as the bucket holds shard {} under drive index "
                                 "{}; list as many drives as that array had",
                                 array_id, config.drives.size(), key->shard, key->drive);
        }
        // The drives of a group hold the same shards, so one of them is enough.
        const bool is_new_shard = checked_shards.insert(key->shard).second;
        start_after = get_key_after_prefix(is_new_shard ? get_shard_prefix(array_id, key->drive, key->shard)
                                                        : get_drive_prefix(array_id, key->drive));
    }
}

}  // namespace

Task<Result<ArrayId>> create_array(Runtime runtime, const Config& config) {
    ArrayFormatter formatter(runtime, config);
    const Result<ArrayId> started_id = co_await formatter.inspect_drives();
    CO_RETURN_IF_ERROR(started_id.status());
    if (formatter.has_restored_roots()) {
        co_return make_error(StatusCode::kAlreadyExists, "the drives hold a restore of array {:016x}", *started_id);
    }
    const Catalog catalog{*started_id != 0 ? *started_id : runtime.random.generate_id(), 1, config.array.shard_count};
    std::map<ShardId, Root> roots;
    complete_roots(catalog, kCreationEpoch, roots);
    CO_RETURN_IF_ERROR(co_await formatter.store_roots(std::move(roots)));
    co_return catalog.array_id;
}

Task<Result<RestoredArray>> restore_array(Runtime runtime, const Config& config, std::optional<ArrayId> array_id) {
    ArrayFormatter formatter(runtime, config);
    const Result<ArrayId> started_id = co_await formatter.inspect_drives();
    CO_RETURN_IF_ERROR(started_id.status());
    if (!array_id) {
        const Result<ArrayId> only_id = co_await find_only_array(runtime.object_store);
        CO_RETURN_IF_ERROR(only_id.status());
        array_id = *only_id;
    }
    if (*started_id != 0 && *started_id != *array_id) {
        co_return make_error(StatusCode::kAlreadyExists,
                             "the drives belong to array {:016x}; every drive must be blank", *started_id);
    }
    Result<std::map<ShardId, Root>> roots = co_await read_root_backups(runtime.object_store, *array_id);
    CO_RETURN_IF_ERROR(roots.status());
    if (!roots->contains(kCatalogShard)) {
        co_return make_error(StatusCode::kNotFound, "the bucket holds no catalog of array {:016x}", *array_id);
    }
    CO_RETURN_IF_ERROR(co_await check_strip_placement(runtime.object_store, config, *array_id));
    Result<Catalog> catalog = decode<Catalog>(roots->at(kCatalogShard).checkpoint.state);
    CO_RETURN_IF_ERROR(catalog.status());
    catalog->next_volume_id += kRestoredVolumeIdGap;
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
