#include "controller/control_plane/array_format.h"

#include "common/error_code.h"
#include "controller/control_plane/slot_holder.h"
#include "encryption/data_keys.h"
#include "io/retry.h"
#include "log/restore_point_manifests.h"
#include "log/root_copies.h"
#include "rpc/node_channels.h"
#include "segment/restore_source.h"

namespace vdarray {
namespace {

constexpr Duration kDriveTimeout = 30s;
constexpr Epoch kCreationEpoch = Epoch::make(1, 0, 0);

Task<Status> wait_for_drives(DriveGroup& drive_group) {
    const Executor& executor = co_await GetExecutor{};
    const Instant deadline = executor.get_time() + kDriveTimeout;
    while (drive_group.get_responding_slots() != kAllSlots && executor.get_time() < deadline) {
        co_await drive_group.get_changed().wait_for(deadline - executor.get_time());
    }
    const SlotMask silent_slots = kAllSlots & ~drive_group.get_responding_slots();
    if (silent_slots == 0) co_return Status();
    co_return make_error(StatusCode::kUnavailable, "every drive must be running, and {} did not respond: {}",
                         drive_group.get_drive_names(silent_slots),
                         get_message(drive_group.get_last_error(std::countr_zero(silent_slots))));
}

// Controllers start as soon as a drive has the catalog, so their fence of that root is no error.
Task<Status> store_root(DriveGroup& drive_group, Root root) {
    std::vector<Task<Result<Response<StoreRoot::Reply>>>> calls;
    calls.reserve(kDriveGroupSize);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) calls.push_back(drive_group.call(slot, StoreRoot{root}));
    const bool is_final_root = root.shard == kCatalogShard && root.revision != Root::kRetiredRevision;
    for (const auto& response : co_await await_all(std::move(calls))) {
        CO_RETURN_IF_ERROR(response.status());
        const std::optional<ShardPromise>& rejection = response->body.rejection;
        if (!rejection || (is_final_root && rejection->view == rejection->epoch)) continue;
        co_return make_error(StatusCode::kAlreadyExists, "a controller or another restore has started to use shard {}",
                             root.shard);
    }
    co_return Status();
}

Status check_drive_releases(DriveGroup& drive_group, FeatureVersion version) {
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const Channel* channel = drive_group.get_channel(slot);
        if (channel == nullptr || check_feature_version("", channel->get_peer().release, version).ok()) continue;
        return make_error(StatusCode::kFailedPrecondition,
                          "{} runs vdarray {}, which does not support feature version {} of the new array; run this "
                          "command and every node with the same release",
                          channel->get_peer().name, channel->get_peer().release.version, version);
    }
    return {};
}

Status check_plaintext_data_is_allowed(const Config& config) {
    if (is_local_array(config) || !config.encryption.keys.empty() || config.encryption.allow_plaintext) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "no array was created, because it would store volume data in plaintext; set "
                      "encryption.key_file to a file with the output of `openssl rand -hex 32`, or set "
                      "encryption.allow_plaintext = true");
}

Status check_admin_tls(const Config& config) {
    if (is_local_array(config) || !config.admin.tls_certificate_file.empty() || config.admin.allow_plaintext) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "no array was created, because it would accept admin tokens over plain HTTP; set "
                      "admin.tls_certificate_file and admin.tls_key_file on every node and restart the drives, or set "
                      "admin.allow_plaintext = true");
}

}  // namespace

ArrayFormatter::ArrayFormatter(const Runtime& runtime, const Config& config) : runtime_(runtime), config_(config) {
    for (size_t index = 0; index < config.get_drive_group_count(); ++index) {
        drive_groups_.push_back(std::make_unique<DriveGroup>(runtime, config, index, [] { return DriveHeartbeat{}; }));
    }
}

Task<Result<Root>> ArrayFormatter::inspect_drives() {
    ArrayId array_id = 0;
    for (size_t index = 0; index < drive_groups_.size(); ++index) {
        DriveGroup& drive_group = *drive_groups_[index];
        CO_RETURN_IF_ERROR(co_await wait_for_drives(drive_group));
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            const ArrayId drive_array_id = drive_group.get_report(slot).array_id;
            if (drive_array_id == 0) continue;
            Result<bool> is_used = co_await has_been_in_service(index, slot);
            if (is_used.ok() && !*is_used && array_id == 0) is_used = co_await has_served_elsewhere(drive_array_id);
            CO_RETURN_IF_ERROR(is_used.status());
            if (*is_used || (array_id != 0 && array_id != drive_array_id)) {
                co_return make_error(StatusCode::kAlreadyExists,
                                     "{} belongs to array {:016x}; every drive must be blank",
                                     drive_group.get_drive_names(get_slot_bit(slot)), drive_array_id);
            }
            array_id = drive_array_id;
        }
    }
    CO_RETURN_IF_ERROR(co_await check_spares_are_blank());
    co_return newest_root_;
}

// Spares that hold slots would lead a starting controller to their array. A spare need not be running.
Task<Status> ArrayFormatter::check_spares_are_blank() {
    for (const DriveNodeConfig& spare : config_.spares) {
        const auto client = co_await connect_channel(runtime_, make_spare_channel_options(runtime_, config_, spare));
        if (!absl::IsFailedPrecondition(client.status())) continue;
        co_return make_error(
            StatusCode::kAlreadyExists,
            "{} is in use as a drive, or has other settings; wipe it, or remove it from the configuration file: {}",
            spare.name, get_message(client.status()));
    }
    co_return Status();
}

Task<Result<bool>> ArrayFormatter::has_been_in_service(size_t drive_group_index, size_t slot) {
    Epoch highest_view;
    Epoch first_epoch;
    for (size_t index = 0; index <= kMaxShardCount; ++index) {
        const ShardId shard = index == kMaxShardCount ? kCatalogShard : index;
        const auto response = co_await drive_groups_[drive_group_index]->call(slot, QueryShard{shard});
        CO_RETURN_IF_ERROR(response.status());
        highest_view = std::max(highest_view, response->body.promise.view);
        const std::optional<Root>& root = response->body.root;
        if (!root) continue;
        first_epoch = std::max(first_epoch, root->lineage.first_epoch);
        if (root->get_version() > newest_root_.get_version()) newest_root_ = *root;
    }
    // A lower view is from a controller of the source, which fenced the drive while it was blank.
    co_return highest_view > first_epoch;
}

// A drive that left its array before the first start has no view, so only the bucket shows that the id is in use.
Task<Result<bool>> ArrayFormatter::has_served_elsewhere(ArrayId array_id) {
    for (ObjectStore* object_store : get_object_stores(runtime_)) {
        const auto roots =
            co_await read_newest_root_copies(runtime_.replace_object_store(*object_store), array_id, kNoHold);
        if (absl::IsPermissionDenied(roots.status()) && object_store != &runtime_.object_store) continue;
        CO_RETURN_IF_ERROR(roots.status());
        if (std::ranges::any_of(*roots, [](const auto& entry) { return entry.second.view != Epoch{}; })) co_return true;
    }
    const Result<ObjectListing> strips = co_await retry_request(
        runtime_.random, [&] { return runtime_.object_store.list_objects(get_strips_prefix(array_id), ""); });
    CO_RETURN_IF_ERROR(strips.status());
    co_return !strips->objects.empty();
}

Task<bool> ArrayFormatter::is_array_complete() {
    std::set<ArrayId> array_ids;
    for (const std::unique_ptr<DriveGroup>& drive_group : drive_groups_) {
        if (!(co_await wait_for_drives(*drive_group)).ok()) co_return false;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) array_ids.insert(drive_group->get_report(slot).array_id);
    }
    if (array_ids.size() != 1 || array_ids.contains(0)) co_return false;
    co_return (co_await has_served_elsewhere(*array_ids.begin())).value_or(false);
}

bool ArrayFormatter::is_first_group_formatted() const {
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (drive_groups_.front()->get_report(slot).array_id == 0) return false;
    }
    return true;
}

// The counter does not rise with each attempt, because a controller that starts meanwhile uses the next one. The random
// step orders concurrent attempts, and leaves each one the preceding epoch for retire_catalog.
Epoch ArrayFormatter::choose_restore_epoch(uint32_t min_counter) const {
    constexpr uint64_t kMaxStep = 1U << 20;
    const Epoch base = std::max(newest_root_.epoch, Epoch::make(min_counter, 0, 0));
    return {(base.value | 1) + 3 + 2 * runtime_.random.generate_below(kMaxStep)};
}

// Invalidates an earlier restore before its shards are replaced. The first root is rejected if a controller has started
// since inspect_drives. The second fences concurrent attempts with a lower epoch.
Task<Status> ArrayFormatter::retire_catalog(Epoch epoch) {
    for (const Epoch retired_epoch : {newest_root_.epoch, Epoch{epoch.value - 1}}) {
        const Root root{.array_id = newest_root_.array_id,
                        .shard = kCatalogShard,
                        .epoch = retired_epoch,
                        .revision = Root::kRetiredRevision,
                        .lineage = newest_root_.lineage};
        CO_RETURN_IF_ERROR(co_await store_root(*drive_groups_.front(), root));
    }
    co_return Status();
}

// The catalog goes last, because controllers start as soon as it exists. The objects directly precede it, when the
// drives already have the array id, so that a repeated attempt leaves no object of another id.
Task<Status> ArrayFormatter::store_roots(Catalog catalog, Epoch epoch, std::map<ShardId, Root> roots) {
    CO_RETURN_IF_ERROR(check_admin_tls(config_));
    for (const auto& drive_group : drive_groups_)
        CO_RETURN_IF_ERROR(check_drive_releases(*drive_group, catalog.feature_version));
    const bool is_restore = epoch != kCreationEpoch;
    if (is_restore && newest_root_.array_id != 0) CO_RETURN_IF_ERROR(co_await retire_catalog(epoch));
    for (size_t index = 0; index < catalog.topology.drives.size(); ++index) {
        if (catalog.topology.get_slot_generation(index) > 0)
            set_slot_holder(catalog.topology, index, {config_.drives[index]});
    }
    catalog.topology.evicted_drives.clear();
    catalog.topology.maintenance_end_time_ms = 0;
    catalog.topology.device_ids.clear();
    for (const auto& drive_group : drive_groups_) {
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
            catalog.topology.device_ids.push_back(drive_group->get_report(slot).device_id);
    }
    roots[kCatalogShard].checkpoint.restore_point_ms = catalog.creation_time_ms;
    roots[kCatalogShard].checkpoint.state = encode_catalog(catalog);
    roots[kCatalogShard].history.start_timeline(runtime_.random.generate_id(), epoch,
                                                roots[kCatalogShard].get_version());
    for (auto& [shard, root] : roots) {
        DriveGroup& drive_group = *drive_groups_[catalog.topology.get_log_drive_group(shard)];
        root.array_id = catalog.array_id;
        root.shard = shard;
        root.epoch = epoch;
        root.revision = is_restore ? 1 : newest_root_.revision + 1;
        root.commit_sequence = root.checkpoint.flushed_sequence;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) root.members[slot] = drive_group.get_report(slot).member;
        if (shard == kCatalogShard) CO_RETURN_IF_ERROR(co_await write_objects(roots));
        CO_RETURN_IF_ERROR(co_await store_root(drive_group, root));
    }
    co_return Status();
}

// The array has root copies and a manifest from the start, so a restore knows that an absent one has been lost.
Task<Status> ArrayFormatter::write_objects(const std::map<ShardId, Root>& roots) {
    const Root& catalog_root = roots.at(kCatalogShard);
    CO_RETURN_IF_ERROR(co_await retry_request(runtime_.random, [&] {
        return runtime_.object_store.put_object(get_marker_key(catalog_root.array_id), Buffer());
    }));
    RestorePointManifest manifest{
        {catalog_root.array_id, kNoHold, {catalog_root.epoch, 0}, catalog_root.history.get_current_id()},
        catalog_root.checkpoint.restore_point_ms,
        catalog_root};
    std::vector<Task<Status>> writes;
    for (const auto& [shard, root] : roots) {
        if (shard == kCatalogShard) continue;
        writes.push_back(write_root_copy(runtime_, root, kNoHold));
        manifest.shard_roots.push_back(root);
    }
    for (const Status& status : co_await await_all(std::move(writes))) CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(co_await write_root_copy(runtime_, catalog_root, kNoHold));
    co_return co_await write_restore_point_manifest(runtime_, std::move(manifest));
}

Task<Result<ArrayId>> create_array(Runtime runtime, const Config& config) {
    ArrayFormatter formatter(runtime, config);
    const Result<Root> started_root = co_await formatter.inspect_drives();
    if (absl::IsAlreadyExists(started_root.status()) && co_await formatter.is_array_complete())
        co_return mark_already_applied(started_root.status());
    CO_RETURN_IF_ERROR(started_root.status());
    const ArrayId started_id = started_root->array_id;
    if (started_root->epoch > kCreationEpoch) {
        co_return make_error(StatusCode::kAlreadyExists, "the drives hold the restored array {:016x}", started_id);
    }
    CO_RETURN_IF_ERROR(check_plaintext_data_is_allowed(config));
    Catalog catalog{.array_id = started_id != 0 ? started_id : runtime.random.generate_id(),
                    .version = 1,
                    .feature_version = runtime.release->max_feature_version,
                    .shard_count = config.array.shard_count};
    catalog.has_access_rules = catalog.feature_version >= kSecondFeatureVersion && !is_local_array(config);
    catalog.topology = make_initial_topology(config, catalog.shard_count, config.get_drive_group_count());
    catalog.bucket_locations.fill(get_bucket_location(config));
    catalog.creation_time_ms = runtime.executor.get_unix_time_ms();
    if (const KeyList& keys = config.encryption.keys; !keys.empty()) {
        EncryptionState& encryption = catalog.encryption;
        CO_RETURN_IF_ERROR(add_data_key(encryption, keys, keys.back(), runtime.random, catalog.creation_time_ms));
        encryption.active_data_key = encryption.data_key_count;
        encryption.plaintext_stage = PlaintextStage::kNone;
    }
    std::map<ShardId, Root> roots;
    for (size_t shard = 0; shard < catalog.shard_count; ++shard)
        roots[shard].checkpoint.restore_point_ms = catalog.creation_time_ms;
    CO_RETURN_IF_ERROR(co_await formatter.store_roots(catalog, kCreationEpoch, std::move(roots)));
    co_return catalog.array_id;
}

}  // namespace vdarray
