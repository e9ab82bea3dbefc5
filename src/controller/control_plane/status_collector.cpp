#include "controller/control_plane/status_collector.h"

#include <map>
#include <set>

#include "catalog/snapshot_locks.h"
#include "catalog/space_limits.h"
#include "catalog/volume_deletion.h"
#include "catalog/volume_edits.h"
#include "controller/pool_status.h"

namespace vdarray {
namespace {

bool has_local_checkpoint(const ControllerReport* report) {
    return std::ranges::any_of(report->shards, &ShardStatus::has_local_checkpoint);
}

// Returns the live bytes that running purges free, and those that early purges can free.
uint64_t estimate_purgeable_bytes(const StatusCollector& collector, const Catalog& catalog, const PoolSpace& pool,
                                  const std::set<VolumeId>& locked_ids) {
    const auto get_family = [&](const Volume& volume) {
        return catalog.version_tree->get_family(volume.get_dataset().branch);
    };
    std::map<FamilyId, VolumeId> max_remaining_ids;
    for (const Volume* volume : list_volume_entries(catalog)) {
        if (volume->is_snapshot() || (!catalog.find_volume(volume->id) && !locked_ids.contains(volume->id))) continue;
        VolumeId& max_id = max_remaining_ids[get_family(*volume)];
        max_id = std::max(max_id, volume->id);
    }
    // A shared block counts for the volume with the lowest id, so a remaining volume with a higher id can keep it.
    const auto get_freed_bytes = [&](const Volume& volume) -> uint64_t {
        if (max_remaining_ids[get_family(volume)] > volume.id) return 0;
        return collector.get_volume_usage(volume.shard, volume.id).used_bytes;
    };
    uint64_t size = 0;
    for (const auto& [id, volume] : catalog.volumes) {
        if (volume.is_deleting && !volume.is_snapshot()) size += get_freed_bytes(volume);
    }
    // A dropped volume has no usage, and its blocks count as released.
    if (catalog.is_reclaiming_space) size = std::max(size, pool.usage.released_bytes);
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) {
        if (!locked_ids.contains(deleted.volume.id)) size += get_freed_bytes(deleted.volume);
    }
    return size;
}

}  // namespace

StatusCollector::StatusCollector(const Runtime& runtime, const Config& config, PeerLink& peer,
                                 const WorkerPool& workers, const DriveWatcher& drives, const CatalogSnapshot& catalog)
    : runtime_(runtime),
      config_(config),
      peer_(peer),
      workers_(workers),
      drives_(drives),
      catalog_(catalog),
      missed_background_report_counts_(workers.get_background_threads().size()),
      refreshes_(runtime.executor),
      tasks_(runtime.executor) {
    local_report_.controller.release = *runtime.release;
    local_report_.controller.has_replica = config.replica.is_enabled();
    tasks_.spawn(run_local_collection());
    tasks_.spawn(run_peer_collection());
    for (size_t index = 0; index < workers_.get_background_threads().size(); ++index) {
        tasks_.spawn(run_log_reader_collection(index));
    }
}

Task<> StatusCollector::run_log_reader_collection(size_t thread_index) {
    while (true) {
        co_await sleep_for(config_.array.heartbeat_interval);
        const BackgroundThread thread = workers_.get_background_threads()[thread_index];
        std::vector<SlotMask> slots = co_await run_on(thread.tasks->get_executor(),
                                                      [thread] { return thread.log_reader->get_unreachable_slots(); });
        log_reader_unreachable_slots_[thread_index] = std::move(slots);
        missed_background_report_counts_[thread_index] = 0;
    }
}

bool StatusCollector::have_workers_reported() const {
    return missed_report_count_ * config_.array.heartbeat_interval < config_.array.failure_timeout;
}

bool StatusCollector::are_workers_running() const {
    // A step of a background thread can process a whole segment.
    constexpr Duration kExtraBackgroundTimeout = 4s;
    const Config::Array& array = config_.array;
    const auto is_background_thread_running = [&](int missed_count) {
        return missed_count * array.heartbeat_interval < array.failure_timeout + kExtraBackgroundTimeout;
    };
    return have_workers_reported() &&
           std::ranges::all_of(missed_background_report_counts_, is_background_thread_running);
}

Task<> StatusCollector::run_local_collection() {
    while (true) {
        co_await sleep_for(config_.array.heartbeat_interval);
        ++missed_report_count_;
        for (int& count : missed_background_report_counts_) ++count;
        if (refreshes_.get_task_count() == 0) {
            refreshes_.spawn(refresh_pool_space());
        } else {
            distribute_pool_space();
        }
    }
}

Task<> StatusCollector::run_peer_collection() {
    while (true) {
        co_await sleep_for(config_.array.heartbeat_interval);
        co_await refresh_peer_report();
    }
}

Task<ControllerReport> StatusCollector::collect_local_report() {
    if (missed_report_count_ <= 1) {
        co_await await_with_timeout(start_task(refreshes_, refresh_local_report()),
                                    2 * config_.array.heartbeat_interval);
    }
    co_return local_report_;
}

Task<std::optional<ControllerReport>> StatusCollector::collect_peer_report() {
    co_await await_with_timeout(refresh_peer_report(), 3 * config_.array.heartbeat_interval);
    co_return peer_report_;
}

Task<> StatusCollector::refresh_pool_space() {
    co_await refresh_local_report();
    distribute_pool_space();
}

Task<> StatusCollector::refresh_local_report() {
    const std::vector<WorkerReport> reports =
        co_await workers_.run_on_all([](Worker& worker) { return worker.take_report(); });
    missed_report_count_ = 0;
    are_workers_linked_to_peer_ = std::ranges::all_of(reports, &WorkerReport::is_linked_to_peer);
    local_report_.shards.clear();
    unreachable_slots_.clear();
    local_report_.controller.host_paths.clear();
    std::set<VolumeId> attached_volumes;
    for (const WorkerReport& report : reports) {
        local_report_.shards.insert(local_report_.shards.end(), report.shards.begin(), report.shards.end());
        for (const auto& [volume, attachment] : *report.attachments) {
            if (!attachment.expired()) attached_volumes.insert(volume);
        }
        for (const HostPathList& paths : report.host_path_lists) {
            std::ranges::copy(*paths, std::back_inserter(local_report_.controller.host_paths));
        }
        unreachable_slots_.push_back(report.unreachable_slots);
    }
    local_report_.controller.attached_volumes.assign(attached_volumes.begin(), attached_volumes.end());
    record_usage(local_report_.shards);
    record_members(local_report_.shards);
    record_restore_points(local_report_.shards);
}

std::vector<SlotMask> StatusCollector::get_reachable_slots() const {
    std::vector<SlotMask> slots(drives_.get_drive_group_count());
    for (size_t group = 0; group < slots.size(); ++group) {
        slots[group] = drives_.get_drive_group(group).get_responding_slots();
        for (const std::vector<SlotMask>& unreachable : unreachable_slots_) slots[group] &= ~unreachable[group];
        for (const auto& [index, unreachable] : log_reader_unreachable_slots_) slots[group] &= ~unreachable[group];
    }
    return slots;
}

Task<> StatusCollector::refresh_peer_report() {
    Timer silence_timer(runtime_.executor);
    silence_timer.start(2 * config_.array.heartbeat_interval, [this] { is_peer_silent_ = true; });
    Result<ControllerReport> report = co_await peer_.call(GetReport{});
    peer_report_.reset();
    if (!report.ok()) co_return;
    is_peer_silent_ = false;
    peer_report_ = *std::move(report);
    does_peer_have_replica_ = peer_report_->controller.has_replica;
    record_usage(peer_report_->shards);
    record_members(peer_report_->shards);
    record_restore_points(peer_report_->shards);
}

void StatusCollector::record_members(const std::vector<ShardStatus>& shards) {
    for (const ShardStatus& shard : shards) {
        if (!shard.owner || !catalog_ || shard.shard >= catalog_->shard_count) continue;
        const DriveGroup& group = drives_.get_drive_group(catalog_->topology.get_log_drive_group(shard.shard));
        std::array<Member, kDriveGroupSize>& members = last_members_[shard.shard];
        const SlotMask slots = shard.live_member_mask & ~shard.lagging_member_mask;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            members[slot] = has_slot(slots, slot) ? group.get_report(slot).member : Member{};
        }
    }
}

SlotMask StatusCollector::find_last_members(ShardId shard, size_t drive_group) const {
    const auto entry = last_members_.find(shard);
    return entry == last_members_.end() ? 0 : drives_.get_drive_group(drive_group).get_live_members(entry->second);
}

void StatusCollector::record_restore_points(const std::vector<ShardStatus>& shards) {
    for (const ShardStatus& shard : shards) {
        if (shard.restore_point_age > 0s) {
            oldest_uncopied_change_times_[shard.shard] = runtime_.executor.get_time() - shard.restore_point_age;
        } else if (shard.owner) {
            oldest_uncopied_change_times_.erase(shard.shard);
        }
    }
}

Duration StatusCollector::estimate_restore_point_age(ShardId shard) const {
    const auto entry = oldest_uncopied_change_times_.find(shard);
    return entry == oldest_uncopied_change_times_.end() ? 0s : runtime_.executor.get_time() - entry->second;
}

VolumeUsage StatusCollector::get_volume_usage(ShardId shard, VolumeId volume) const {
    const auto usages = volume_usages_.find(shard);
    return usages != volume_usages_.end() ? find_volume_usage(usages->second, volume) : VolumeUsage{volume};
}

void StatusCollector::record_usage(const std::vector<ShardStatus>& shards) {
    for (const ShardStatus& shard : shards) {
        if (!shard.owner) continue;
        shard_usages_[shard.shard] = shard.usage;
        if (!shard.are_volumes_uncounted) volume_usages_[shard.shard] = shard.volumes;
    }
}

std::vector<const ControllerReport*> StatusCollector::list_reports() const {
    if (peer_report_) return {&local_report_, &*peer_report_};
    return {&local_report_};
}

PoolSpace StatusCollector::get_pool_space() const {
    SpaceUsage total;
    for (const auto& [shard, usage] : shard_usages_) total.add_usage(usage);
    return make_pool_space(config_, drives_.get_statuses(), std::move(total));
}

bool StatusCollector::has_usage_of_all_shards() const {
    return catalog_ && volume_usages_.size() - volume_usages_.count(kCatalogShard) >= catalog_->shard_count;
}

std::vector<VolumeId> StatusCollector::list_full_volumes(uint64_t capacity_bytes) const {
    if (!catalog_) return {};
    const uint64_t time_ms = runtime_.executor.get_unix_time_ms();
    const FullVolumes full_volumes = find_full_volumes(
        *catalog_, capacity_bytes, time_ms,
        [this](const Volume& volume) { return get_volume_usage(volume.shard, volume.id).used_bytes; });
    std::vector<VolumeId> ids;
    std::ranges::merge(full_volumes.at_quota, full_volumes.without_reservation, std::back_inserter(ids));
    return ids;
}

void StatusCollector::distribute_pool_space() const {
    if (!have_workers_reported()) return;
    PoolSpace pool = get_pool_space();
    pool.full_volumes = list_full_volumes(pool.capacity_bytes);
    if (catalog_) {
        const std::set<VolumeId> locked_ids =
            list_locked_deleted_volumes(*catalog_, runtime_.executor.get_unix_time_ms());
        pool.locked_deleted_volume_count = locked_ids.size();
        if (catalog_->can_reclaim_space(locked_ids.size())) {
            pool.purge_threshold_bytes = get_purge_threshold_bytes(pool);
            // A purge needs the bucket. Without it, the stores get the live bytes that the purge will leave, so writes
            // continue in the logs, and flush stops when the local disks are full.
            if (is_pool_full(pool) &&
                (pool.is_bucket_lost || std::ranges::any_of(list_reports(), has_local_checkpoint)) &&
                !is_capacity_lowered(*catalog_, drives_.get_statuses(), pool)) {
                pool.usage.live_bytes -= std::min(pool.usage.live_bytes - pool.purge_threshold_bytes,
                                                  estimate_purgeable_bytes(*this, *catalog_, pool, locked_ids));
            }
        }
    }
    std::vector<double> write_buffer_fills;
    for (const ShardStatus& shard : local_report_.shards) {
        write_buffer_fills.push_back(shard.write_buffer_fill);
        pool.controller_stored_bytes += shard.usage.stored_bytes;
        ControllerBacklog& backlog = pool.controller_backlog;
        ++backlog.shard_count;
        backlog.flushable_bytes += shard.usage.unflushed_bytes - shard.usage.deferred_bytes;
        backlog.replay_remaining_bytes += shard.replay_remaining_bytes;
        if (shard.replay_remaining_bytes > 0)
            backlog.replay_age = std::max(backlog.replay_age, shard.oldest_unflushed_age);
    }
    pool.write_buffer_scale = compute_write_buffer_scale(write_buffer_fills);
    workers_.post_to_all([pool](Worker& worker) { worker.set_pool_space(pool); });
}

}  // namespace vdarray
