#include "controller/control_plane/log_mover.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"

namespace vdarray {

// The workers count their boot ids upward from the controller's, so none of them uses this one's epochs.
LogMover::LogMover(const Config& config, ControllerIdentity controller, DriveWatcher& drives, CatalogService& catalog)
    : config_(config), controller_{controller.index, controller.boot_id - 1}, drives_(drives), catalog_(catalog) {}

bool LogMover::should_move(ShardId shard) const {
    const Catalog& catalog = *catalog_.get_snapshot();
    const size_t source = catalog.topology.get_log_drive_group(shard);
    const size_t target = catalog.topology.get_target_drive_group(shard);
    return source != target && drives_.get_drive_group(target).get_slots_of_array(catalog.array_id) == kAllSlots &&
           count_slots(drives_.get_drive_group(source).get_responding_slots()) >= kFenceQuorum &&
           catalog_.get_log()->describe_stall().empty();
}

Task<Status> LogMover::move_log(ShardId shard, Epoch view) {
    const size_t target = catalog_.get_snapshot()->topology.get_target_drive_group(shard);
    const Result<RecoveredShard> fenced = co_await fence_source(shard, view);
    CO_RETURN_IF_ERROR(fenced.status());
    if (!fenced->holders.slots.empty() && is_rule_enabled(Rule::kFlushBeforeLogMove)) {
        co_return make_error(StatusCode::kAborted, "{} records were not flushed in time", fenced->holders.slots.size());
    }
    const Status stored = co_await store_root_on_target(fenced->root, drives_.get_drive_group(target));
    if (!stored.ok() && is_rule_enabled(Rule::kStoreRootBeforeLogMove)) co_return stored;

    const LogLocation location{static_cast<uint8_t>(target), fenced->root.epoch};
    const CatalogUpdate set_location = [shard, location](Catalog& catalog) {
        catalog.topology.logs[shard] = location;
        return Status();
    };
    // A failed update may still commit, so in this view the shard can never again be served on the source.
    while (!(co_await catalog_.update(set_location)).ok()) co_await sleep_for(config_.array.heartbeat_interval);
    spdlog::info("shard {}: moved its log to drive group {}", shard, target);
    co_return Status();
}

// The first attempt usually only learns the last owner's epoch.
Task<Result<RecoveredShard>> LogMover::fence_source(ShardId shard, Epoch view) {
    constexpr int kMaxAttemptCount = 3;
    const CatalogSnapshot catalog = catalog_.get_snapshot();
    DriveGroup& source = drives_.get_drive_group(catalog->topology.get_log_drive_group(shard));
    Takeover& takeover = takeovers_.try_emplace(shard, config_, controller_, shard).first->second;
    for (int attempt_count = 1;; ++attempt_count) {
        Result<RecoveredShard> fenced = co_await takeover.try_to_acquire(source, catalog->array_id, view);
        if (!absl::IsAborted(fenced.status()) || attempt_count == kMaxAttemptCount) co_return fenced;
    }
}

// All 7 drives store the root, so that it also supersedes the root of any abandoned move. The shard is closed
// meanwhile, so the timeout is short at first, and grows until a slow drive meets it.
Task<Status> LogMover::store_root_on_target(Root root, DriveGroup& target) {
    ++root.revision;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) root.members[slot] = target.get_report(slot).member;
    std::vector<Task<Result<Response<StoreRoot::Reply>>>> calls;
    calls.reserve(kDriveGroupSize);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) calls.push_back(target.call(slot, StoreRoot{root}));
    const Duration timeout = config_.array.failure_timeout * store_timeout_factor_ / 4;
    const auto responses = co_await await_with_timeout(await_all(std::move(calls)), timeout);
    if (!responses) {
        constexpr int kMaxStoreTimeoutFactor = 8;
        store_timeout_factor_ = std::min(2 * store_timeout_factor_, kMaxStoreTimeoutFactor);
        co_return make_error(StatusCode::kUnavailable, "a drive did not store the root within {} ms", timeout / 1ms);
    }
    for (const auto& response : *responses) {
        CO_RETURN_IF_ERROR(response.status());
        if (response->body.rejection) co_return absl::AbortedError("a drive has promised a higher epoch");
    }
    co_return Status();
}

Task<> LogMover::run_retirements() {
    while (true) {
        co_await sleep_for(config_.array.heartbeat_interval);
        std::vector<Task<>> retirements;
        for (size_t index = 0; index < catalog_.get_snapshot()->topology.drives.size(); ++index) {
            for (const ShardId shard : list_shards_to_retire(index / kDriveGroupSize, index % kDriveGroupSize)) {
                retirements.push_back(
                    retire_shard(shard, drives_.get_drive_group(index / kDriveGroupSize), index % kDriveGroupSize));
            }
        }
        if (retirements.empty()) continue;
        co_await await_with_timeout(await_all(std::move(retirements)), config_.array.failure_timeout);
    }
}

std::vector<ShardId> LogMover::list_shards_to_retire(size_t drive_group, size_t slot) const {
    const DriveGroup& drives = drives_.get_drive_group(drive_group);
    if (!has_slot(drives.get_responding_slots(), slot)) return {};
    const std::vector<LogLocation>& logs = catalog_.get_snapshot()->topology.logs;
    const DriveHeartbeat::Reply& report = drives.get_report(slot);
    if (report.array_id == 0 && drive_group != kCatalogDriveGroup &&
        std::ranges::count(logs, drive_group, &LogLocation::drive_group) == 0) {
        return {kCatalogShard};
    }
    std::vector<ShardId> shards = report.shards_to_flush;
    std::erase_if(shards,
                  [&](ShardId shard) { return shard >= logs.size() || logs[shard].drive_group == drive_group; });
    return shards;
}

// The root has the epoch of a committed move, so it cannot supersede that of a later move to this drive group.
Task<> LogMover::retire_shard(ShardId shard, DriveGroup& drives, size_t slot) const {
    const Root& catalog_root = catalog_.get_log()->get_root();
    const Root root{
        .array_id = catalog_root.array_id,
        .shard = shard,
        .epoch = shard == kCatalogShard ? Epoch{} : catalog_.get_snapshot()->topology.logs[shard].move_epoch,
        .revision = Root::kRetiredRevision,
        .view = shard == kCatalogShard ? catalog_root.view : Epoch{},
        .lineage = catalog_root.lineage};
    const auto response = co_await drives.call(slot, StoreRoot{root});
    Channel* channel = drives.get_channel(slot);
    if (response.ok() && channel != nullptr) channel->send(RootCommitted{shard, root.epoch, root.revision});
}

}  // namespace vdarray
