#include "controller/data_path/shard_host.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "io/retry.h"

namespace vdarray {
namespace {

DriveLinks make_shared_links(Executor& executor, size_t drive_count) {
    DriveLinks links(drive_count);
    for (std::unique_ptr<DriveLink>& link : links) link = std::make_unique<DriveLink>(executor);
    return links;
}

}  // namespace

ShardHost::DriveGroupLinks::DriveGroupLinks(const Options& options, size_t index, const DriveLinks& shared_links)
    : drives(
          options.runtime, options.config, index,
          [controller = options.controller.index] { return DriveHeartbeat{controller}; }, &shared_links),
      batcher(options.runtime.executor, drives, options.config.log.batch_interval, options.log_stream) {}

ShardHost::Shard::Shard(const Options& options, ShardId id)
    : id(id),
      takeover(options.config, options.controller, id, options.check_restart),
      flushes(options.runtime.executor),
      ownership(options.runtime.executor) {}

ShardHost::ShardHost(const Options& options)
    : options_(options),
      shared_links_(make_shared_links(options.runtime.executor, kMaxDriveCount)),
      storage_(make_segment_storage(options.runtime, options.config, TrafficClass::kLowLatency, &shared_links_)),
      cipher_(options.data_keys, options.runtime.random),
      write_cache_(options.runtime.executor),
      drive_groups_(kMaxDriveCount / kDriveGroupSize) {}

ShardHost::DriveGroupLinks& ShardHost::get_drive_group(size_t index) {
    if (!drive_groups_[index]) drive_groups_[index] = std::make_unique<DriveGroupLinks>(options_, index, shared_links_);
    return *drive_groups_[index];
}

ShardHost::Shard& ShardHost::get_shard(ShardId id) {
    shards_.resize(std::max<size_t>(shards_.size(), id + 1));
    if (!shards_[id]) shards_[id] = std::make_unique<Shard>(options_, id);
    return *shards_[id];
}

void ShardHost::acquire(ShardId id, Epoch view, size_t log_drive_group) {
    Shard& shard = get_shard(id);
    if (DriveGroupLinks& drive_group = get_drive_group(log_drive_group); shard.drive_group != &drive_group) {
        release_without_flush(id);
        shard.drive_group = &drive_group;
    }
    shard.view = view;
    shard.takeover.force_attempts(force_);
    if (shard.ownership.get_task_count() == 0) shard.ownership.spawn(run_ownership(shard));
}

Task<> ShardHost::run_ownership(Shard& shard) {
    Backoff backoff(options_.runtime.random, 1ms, options_.config.array.heartbeat_interval);
    shard.problem.clear();
    while (shard.takeover.get_highest_view() <= shard.view) {
        Result<RecoveredShard> recovered =
            co_await shard.takeover.try_to_acquire(shard.drive_group->drives, options_.catalog->array_id, shard.view);
        if (recovered.ok()) {
            // Nobody renews the promises on a drive group that a log has left, so in time all its drives can forget
            // them.
            if (recovered->may_have_missed_fence && is_rule_enabled(Rule::kConfirmViewWithRestartedMembers)) {
                while (!co_await options_.listener.confirm_view()) shard.problem = "waiting for the catalog";
            }
            shard.problem.clear();
            co_await serve_until_lost(shard, *std::move(recovered));
            backoff.reset();
            continue;
        }
        if (!absl::IsAborted(recovered.status()) && shard.problem != get_message(recovered.status())) {
            shard.problem = get_message(recovered.status());
            spdlog::warn("shard {} is offline: {}", shard.id, shard.problem);
        }
        co_await backoff.wait();
    }
    options_.listener.on_view_superseded(shard.view);
}

Task<> ShardHost::serve_until_lost(Shard& shard, RecoveredShard recovered) {
    shard.owner = std::make_unique<ShardOwner>(
        ShardOwner::Options{options_.runtime, options_.config, shard.drive_group->batcher, shard.takeover, *storage_,
                            cipher_, write_cache_, options_.background_threads, options_.bulk_read_threads,
                            options_.collection_budget, options_.catalog, options_.listener},
        std::move(recovered));
    options_.listener.on_shard_open({shard.id, shard.owner->get_epoch()});
    shard.opened.notify_all();
    co_await shard.owner->wait_until_lost();
    spdlog::warn("shard {}: lost epoch {}", shard.id, shard.owner->get_epoch().get_counter());
    close(shard);
}

void ShardHost::close(Shard& shard) {
    if (!shard.owner) return;
    shard.flushes.cancel_all();
    shard.last_progress = shard.owner->get_log_progress();
    shard.owner.reset();
    shard.closed.notify_all();
    options_.listener.on_shard_close(shard.id);
}

Task<> ShardHost::flush(ShardId id) {
    Shard& shard = get_shard(id);
    // The second flush covers what arrived during the first, which may have had a long backlog.
    for (int round = 0; round < 2 && shard.owner; ++round) {
        co_await await_either(shard.closed.wait(), start_task(shard.flushes, shard.owner->flush()));
    }
}

Task<> ShardHost::release(ShardId id, ReleaseMode mode) {
    Shard& shard = get_shard(id);
    const Epoch view = shard.view;
    if (mode == ReleaseMode::kEmptyLog) connect_drives(options_.catalog->topology.get_target_drive_group(id));
    // After a power loss, the first takeover needs every drive, and the next owner may reach only a fence quorum.
    const bool is_acquiring = !shard.owner && shard.ownership.get_task_count() > 0 && shard.problem.empty();
    if (mode == ReleaseMode::kFlush && is_acquiring)
        co_await shard.opened.wait_for(2 * options_.config.array.heartbeat_interval);
    if (mode != ReleaseMode::kImmediate) co_await flush(id);
    if (mode == ReleaseMode::kEmptyLog && shard.owner) {
        co_await await_either(shard.closed.wait(), start_task(shard.flushes, shard.owner->empty_log()));
    }
    if (shard.view == view) release_without_flush(id);
}

void ShardHost::release_without_flush(ShardId id) {
    Shard& shard = get_shard(id);
    shard.ownership.cancel_all();
    close(shard);
}

void ShardHost::release_all_without_flush() {
    for (const auto& shard : shards_) {
        if (shard) release_without_flush(shard->id);
    }
}

void ShardHost::force_takeovers(const ForcedTakeover& command) {
    force_ = command;
    for (const auto& shard : shards_) {
        if (shard) shard->takeover.force_attempts(command);
    }
}

void ShardHost::visit_owners(const std::function<void(ShardId, ShardOwner&)>& visitor) const {
    for (const auto& shard : shards_) {
        if (shard && shard->owner) visitor(shard->id, *shard->owner);
    }
}

std::vector<LogChange> ShardHost::list_log_progress() const {
    std::vector<LogChange> progress;
    for (const auto& shard : shards_) {
        if (!shard || (!shard->owner && !shard->last_progress)) continue;
        progress.push_back(shard->owner ? shard->owner->get_log_progress() : *shard->last_progress);
    }
    return progress;
}

std::set<size_t> ShardHost::take_late_drives() {
    std::set<size_t> drives;
    for (const auto& drive_group : drive_groups_) {
        if (drive_group) drive_group->drives.collect_late_drives(drives);
    }
    return drives;
}

std::vector<SlotMask> ShardHost::get_unreachable_slots() const {
    std::vector<SlotMask> slots(drive_groups_.size());
    for (const auto& drive_group : drive_groups_) {
        if (drive_group) slots[drive_group->drives.get_index()] = drive_group->drives.get_unreachable_slots();
    }
    return slots;
}

std::vector<ShardStatus> ShardHost::get_statuses() const {
    std::vector<ShardStatus> statuses;
    for (const auto& shard : shards_) {
        if (!shard || shard->ownership.get_task_count() == 0) continue;
        const ShardOutage outage = shard->takeover.get_outage();
        statuses.push_back(shard->owner ? shard->owner->get_status()
                                        : ShardStatus{.shard = shard->id, .problem = shard->problem, .outage = outage});
    }
    return statuses;
}

}  // namespace vdarray
