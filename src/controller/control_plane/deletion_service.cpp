#include "controller/control_plane/deletion_service.h"

#include <spdlog/spdlog.h>

#include "catalog/catalog_size.h"
#include "catalog/event_log_edits.h"
#include "catalog/snapshot_locks.h"
#include "catalog/volume_deletion.h"
#include "catalog/volume_edits.h"
#include "controller/pool_status.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 100ms;
// The time until the owners' reports include the space of a removed volume. They may have to scan its block map.
constexpr Duration kMinReportDelay = 3s;
constexpr uint64_t kScannedBytesPerSecond = 20 * kGiB;
// Writes to a full array fail again after this, in case collection cannot run.
constexpr Duration kReclamationTimeout = 30min;
constexpr size_t kMaxEventNamesSize = 4 * kKiB;

// Returns the verifying holds that keep a purged volume or a deleted snapshot. Returns none while another purge is
// about to free space.
std::set<HoldId> list_holds_blocking_reclamation(const Catalog& catalog) {
    std::set<HoldId> ids;
    if (catalog.feature_version < kSecondFeatureVersion || !list_removable_volumes(catalog).empty()) return ids;
    for (const auto& [volume_id, volume] : catalog.volumes) {
        if (volume.is_deleting) ids.insert(volume.pending_hold_ids.begin(), volume.pending_hold_ids.end());
    }
    for (const Snapshot& snapshot : catalog.snapshots.get_entries())
        ids.insert(snapshot.pending_hold_ids.begin(), snapshot.pending_hold_ids.end());
    std::erase_if(
        ids, [&](HoldId id) { return !catalog.is_hold_pending(id) || catalog.holds.at(id).is_verification_cancelled; });
    return ids;
}

bool needs_reclamation(const Catalog& catalog) {
    return catalog.can_reclaim_space() || !list_holds_blocking_reclamation(catalog).empty();
}

class DeletionService {
public:
    DeletionService(const Executor& executor, CatalogService& catalog, const WorkerPool& workers,
                    const StatusCollector& collector, const DriveWatcher& drives)
        : executor_(executor),
          catalog_(catalog),
          workers_(workers),
          collector_(collector),
          drives_(drives),
          last_change_time_(executor.get_time()) {}

    // The checkpoints of a restored array can precede the drops that its catalog records.
    Task<> repeat_deletions() {
        if (!catalog_.get_snapshot()->must_repeat_deletions) co_return;
        co_await drop_families(catalog_.get_snapshot()->recent_deletions);
        while (!co_await try_update([](Catalog& catalog) { catalog.must_repeat_deletions = false; }))
            co_await sleep_for(kPollInterval);
    }

    // Each shard has its own task, so that a stalled one delays no other. It takes further volumes only once the
    // earlier ones have left the catalog, because those decide which families become empty.
    Task<> run_volume_drops() {
        TaskScope drops(co_await GetExecutor{});
        for (std::map<VolumeId, ShardId> started_volumes;; co_await catalog_.get_changed().wait()) {
            const CatalogSnapshot catalog = catalog_.get_snapshot();
            std::set<VolumeId> ids = list_removable_volumes(*catalog);
            std::erase_if(started_volumes, [&](const auto& entry) { return !ids.contains(entry.first); });
            std::set<ShardId> busy_shards;
            for (const auto& [id, shard] : started_volumes) busy_shards.insert(shard);
            std::erase_if(ids,
                          [&](VolumeId id) { return busy_shards.contains(find_volume_entry(*catalog, id)->shard); });
            if (ids.empty()) continue;
            std::map<ShardId, ShardDrop> shard_drops;
            for (const VolumeId id : ids) {
                const ShardId shard = started_volumes[id] = find_volume_entry(*catalog, id)->shard;
                shard_drops[shard].ids.insert(id);
            }
            for (const DeletedVolume& family : list_emptied_families(*catalog, ids))
                shard_drops[family.shard].families.push_back(family);
            for (auto& [shard, drop] : shard_drops) drops.spawn(drop_volumes(shard, std::move(drop), catalog->version));
        }
    }

    Task<> run_volume_removals() {
        while (true) {
            while (dropped_ids_.empty()) co_await volumes_dropped_.wait();
            const std::set<VolumeId> ids = std::exchange(dropped_ids_, {});
            while (!co_await try_update([ids](Catalog& updated) { remove_volumes(updated, ids); }))
                co_await sleep_for(kPollInterval);
            last_change_time_ = executor_.get_time();
        }
    }

    Task<> run_snapshot_removals() {
        while (true) {
            const std::set<VolumeDataset> members = list_deleted_snapshot_members(*catalog_.get_snapshot());
            if (members.empty()) {
                co_await catalog_.get_changed().wait();
                continue;
            }
            snapshot_report_time_ = Instant::max();
            co_await catalog_.wait_until_copied();
            if (!co_await try_update([members](Catalog& catalog) { remove_snapshot_members(catalog, members); }))
                co_await sleep_for(kPollInterval);
            snapshot_report_time_ = executor_.get_time() + kMinReportDelay;
        }
    }

    Task<> run_expiry() {
        while (true) {
            while (catalog_.get_snapshot()->recoverable_volumes.empty()) co_await catalog_.get_changed().wait();
            co_await sleep_for(1min);
            co_await try_update([this](Catalog& catalog) {
                purge_and_record(catalog, age_recoverable_volumes(catalog), "24 hours have passed");
            });
        }
    }

    Task<> run_reclamation() {
        // The sizes of volumes include the blocks that they share, so this doubles with each purge while writes wait.
        size_t min_purge_count = 1;
        for (bool has_just_waited = false;;) {
            // A stream of snapshot deletions must not postpone a purge that writes wait for.
            const bool has_waited_for_snapshots = std::exchange(has_just_waited, false);
            while (!needs_reclamation(*catalog_.get_snapshot())) co_await catalog_.get_changed().wait();
            co_await sleep_for(kPollInterval);
            co_await record_drive_capacity();
            const CatalogSnapshot catalog = catalog_.get_snapshot();
            const Duration elapsed = executor_.get_time() - last_change_time_;
            if (elapsed < report_delay_) continue;

            const PoolSpace pool = collector_.get_pool_space();
            const uint64_t needed_bytes = get_bytes_to_purge(pool);
            if (needed_bytes > 0 && are_sizes_known(*catalog) &&
                !is_capacity_lowered(*catalog, drives_.get_statuses(), pool)) {
                const std::vector<VolumeId> ids = select_volumes_to_purge(
                    *catalog, needed_bytes, min_purge_count, std::bind_front(&DeletionService::get_used_bytes, this),
                    executor_.get_unix_time_ms());
                if (!ids.empty()) {
                    if (has_unreported_snapshot_deletions() && !(has_waited_for_snapshots && is_pool_full(pool))) {
                        co_await wait_until_snapshot_deletions_are_reported();
                        has_just_waited = true;
                        continue;
                    }
                    if (!co_await try_purge_early(*catalog, ids)) continue;
                    min_purge_count =
                        is_pool_full(pool) ? std::min(2 * min_purge_count, kMaxRecoverableVolumeCount) : 1;
                    continue;
                }
                if (is_pool_full(pool)) co_await cancel_blocking_verifications();
            }
            const auto is_purged = [](const auto& entry) { return entry.second.is_deleting; };
            if (std::ranges::any_of(catalog->volumes, is_purged)) continue;
            min_purge_count = 1;
            report_delay_ = kMinReportDelay;
            if (catalog->is_reclaiming_space && (pool.usage.released_bytes == 0 || elapsed > kReclamationTimeout)) {
                // A later catalog can have another purge.
                co_await try_update([version = catalog->version, is_purged](Catalog& updated) {
                    updated.is_reclaiming_space =
                        updated.version != version || std::ranges::any_of(updated.volumes, is_purged);
                });
            }
        }
    }

private:
    struct ShardDrop {
        std::set<VolumeId> ids;
        std::vector<DeletedVolume> families;  // Those that have no other volume.
    };

    Task<> drop_volumes(ShardId shard, ShardDrop drop, uint64_t catalog_version) {
        co_await catalog_.wait_until_copied();
        // The owner must refuse writes to a volume before it is dropped, or they would occupy space for ever.
        const std::set<ShardId> shards{shard};
        co_await workers_.enforce_catalog(shards, catalog_version);
        co_await drop_families(std::move(drop.families));
        dropped_ids_.merge(drop.ids);
        volumes_dropped_.notify_all();
    }

    // The owners count a deleted snapshot as released only after it has left the catalog.
    bool has_unreported_snapshot_deletions() const {
        return executor_.get_time() < snapshot_report_time_ ||
               !list_deleted_snapshot_members(*catalog_.get_snapshot()).empty();
    }

    // Does not wait for the snapshots that are deleted meanwhile.
    Task<> wait_until_snapshot_deletions_are_reported() {
        const std::set<VolumeDataset> members = list_deleted_snapshot_members(*catalog_.get_snapshot());
        const auto is_awaited = [&members](VolumeDataset member) { return members.contains(member); };
        while (std::ranges::any_of(list_deleted_snapshot_members(*catalog_.get_snapshot()), is_awaited))
            co_await catalog_.get_changed().wait();
        co_await sleep_for(kMinReportDelay);
    }

    // An owner that is loading its map reports released bytes, and no unmerged ones.
    bool is_certainly_below_threshold() const {
        const PoolSpace pool = collector_.get_pool_space();
        return collector_.has_usage_of_all_shards() && pool.usage.released_bytes == 0 &&
               get_max_live_fraction(pool) * pool.capacity_bytes <= get_purge_threshold_bytes(pool);
    }

    // Accepts a lower capacity only if it requires no purge.
    Task<> record_drive_capacity() {
        const CatalogSnapshot catalog = catalog_.get_snapshot();
        if (catalog->feature_version < kSecondFeatureVersion || catalog->recoverable_volumes.empty()) co_return;
        const DriveCapacity capacity = get_drive_capacity(drives_.get_statuses());
        if (!capacity.is_complete || capacity.size_bytes == catalog->drive_capacity_bytes) co_return;
        if (capacity.size_bytes < catalog->drive_capacity_bytes && !is_certainly_below_threshold()) co_return;
        co_await try_update([capacity](Catalog& updated) { updated.drive_capacity_bytes = capacity.size_bytes; });
    }

    // The downloads of a hold take hours, and every write would wait for them.
    Task<> cancel_blocking_verifications() {
        const std::set<HoldId> ids = list_holds_blocking_reclamation(*catalog_.get_snapshot());
        if (ids.empty()) co_return;
        spdlog::warn(
            "the array is full and needs the space of a volume or snapshot that a pending hold keeps; cancelling "
            "the hold's verification");
        co_await try_update([ids](Catalog& updated) {
            for (const HoldId id : ids) {
                if (updated.is_hold_pending(id)) updated.holds.at(id).is_verification_cancelled = true;
            }
        });
    }

    // An unknown size would count as 0, and so add the next volume to a purge.
    bool are_sizes_known(const Catalog& catalog) const {
        return std::ranges::all_of(catalog.recoverable_volumes, [this](const RecoverableVolume& deleted) {
            return collector_.has_volume_usages(deleted.volume.shard);
        });
    }

    uint64_t get_used_bytes(const Volume& volume) const {
        return collector_.get_volume_usage(volume.shard, volume.id).used_bytes;
    }

    Task<> drop_families(std::vector<DeletedVolume> families) const {
        std::vector<Task<IoResult>> drops;
        drops.reserve(families.size());
        for (const auto& [id, shard] : families)
            drops.push_back(workers_.submit({.operation = IoOperation::kDropVolume, .shard = shard, .volume = id}));
        co_await await_all(std::move(drops));
    }

    Task<bool> try_update(std::function<void(Catalog&)> edit) {
        const CatalogUpdate update = [edit = std::move(edit)](Catalog& catalog) {
            edit(catalog);
            return Status();
        };
        co_return (co_await catalog_.update(update)).ok();
    }

    Task<bool> try_purge_early(const Catalog& catalog, std::vector<VolumeId> ids) {
        uint64_t purged_bytes = 0;
        for (const VolumeId id : ids) {
            const Volume& volume = *find_volume_entry(catalog, id);
            spdlog::warn("purging the deleted volume {} with id {}, because the array is nearly full", volume.name, id);
            purged_bytes += get_used_bytes(volume);
        }
        report_delay_ = kMinReportDelay + std::chrono::seconds(purged_bytes / kScannedBytesPerSecond);
        const bool is_stored = co_await try_update(
            [this, ids](Catalog& updated) { purge_and_record(updated, ids, "the array is nearly full"); });
        last_change_time_ = executor_.get_time();
        co_return is_stored;
    }

    // Skips a volume that has a lock, or has been undeleted meanwhile.
    void purge_and_record(Catalog& catalog, const std::vector<VolumeId>& ids, std::string_view reason) const {
        ArrayEvent event{.time_ms = executor_.get_unix_time_ms(),
                         .last_time_ms = executor_.get_unix_time_ms(),
                         .controller = catalog_.get_log()->get_root().epoch.get_controller(),
                         .user = "(array)",
                         .result = "ok"};
        const std::set<VolumeId> locked_ids = list_locked_deleted_volumes(catalog, event.time_ms);
        std::string names;
        for (const VolumeId id : ids) {
            if (catalog.volumes.contains(id) || locked_ids.contains(id)) continue;
            purge_volume(catalog, id);
            if (!catalog.volumes.contains(id)) continue;
            event.id = id;  // Each volume is purged once.
            if (names.size() < kMaxEventNamesSize) names += ' ' + catalog.volumes.at(id).name;
        }
        event.description = fmt::format("purge deleted volumes, because {}:{}{}", reason, names,
                                        names.size() < kMaxEventNamesSize ? "" : " ...");
        if (!names.empty()) try_to_store_event(catalog.event_log, event, compute_event_log_limit(catalog));
    }

    const Executor& executor_;
    CatalogService& catalog_;
    const WorkerPool& workers_;
    const StatusCollector& collector_;
    const DriveWatcher& drives_;
    std::set<VolumeId> dropped_ids_;  // Their shards are done, and the catalog still has them.
    Condition volumes_dropped_;
    Instant last_change_time_;      // Of the last early purge or removal. An earlier leader can have just made one.
    Instant snapshot_report_time_;  // From then on, the owners' reports include the removed snapshots.
    Duration report_delay_ = kMinReportDelay;
};

}  // namespace

Task<> run_deletion_service(CatalogService& catalog, const WorkerPool& workers, const StatusCollector& collector,
                            const DriveWatcher& drives) {
    Executor& executor = co_await GetExecutor{};
    DeletionService service(executor, catalog, workers, collector, drives);
    TaskScope tasks(executor);
    tasks.spawn(service.run_expiry());
    tasks.spawn(service.run_reclamation());
    tasks.spawn(service.run_snapshot_removals());
    tasks.spawn(service.repeat_deletions());
    tasks.spawn(service.run_volume_removals());
    co_await service.run_volume_drops();
}

}  // namespace vdarray
