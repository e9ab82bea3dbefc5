#include "controller/control_plane/deletion_service.h"

#include <spdlog/spdlog.h>

#include "catalog/catalog_size.h"
#include "catalog/event_log_edits.h"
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

class DeletionService {
public:
    DeletionService(const Executor& executor, CatalogService& catalog, const WorkerPool& workers,
                    const StatusCollector& collector, const DriveWatcher& drives)
        : executor_(executor),
          catalog_(catalog),
          workers_(workers),
          collector_(collector),
          drives_(drives),
          last_removal_time_(executor.get_time()) {}

    // The checkpoints of a restored array can precede the drops that its catalog records.
    Task<> repeat_deletions() {
        if (!catalog_.get_snapshot()->must_repeat_deletions) co_return;
        co_await drop_families(catalog_.get_snapshot()->recent_deletions);
        while (!co_await try_update([](Catalog& catalog) { catalog.must_repeat_deletions = false; }))
            co_await sleep_for(kPollInterval);
    }

    Task<> run_volume_removals() {
        while (true) {
            const CatalogSnapshot catalog = catalog_.get_snapshot();
            const std::set<VolumeId> ids = list_removable_volumes(*catalog);
            if (ids.empty()) {
                co_await catalog_.get_changed().wait();
                continue;
            }
            co_await catalog_.wait_until_copied();
            co_await enforce_deletions(*catalog, ids);
            co_await drop_families(list_emptied_families(*catalog, ids));
            while (!co_await try_update([ids](Catalog& updated) { remove_volumes(updated, ids); }))
                co_await sleep_for(kPollInterval);
            last_removal_time_ = executor_.get_time();
        }
    }

    Task<> run_snapshot_removals() {
        while (true) {
            const std::set<VolumeDataset> members = list_deleted_snapshot_members(*catalog_.get_snapshot());
            if (members.empty()) {
                co_await catalog_.get_changed().wait();
                continue;
            }
            co_await catalog_.wait_until_copied();
            if (!co_await try_update([members](Catalog& catalog) { remove_snapshot_members(catalog, members); }))
                co_await sleep_for(kPollInterval);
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
        while (true) {
            while (!catalog_.get_snapshot()->can_reclaim_space()) co_await catalog_.get_changed().wait();
            co_await sleep_for(kPollInterval);
            const CatalogSnapshot catalog = catalog_.get_snapshot();
            const Duration elapsed = executor_.get_time() - last_removal_time_;
            const auto is_purged = [](const auto& entry) { return entry.second.is_deleting; };
            if (elapsed < report_delay_ || std::ranges::any_of(catalog->volumes, is_purged)) continue;

            const PoolSpace pool = collector_.get_pool_space();
            const uint64_t needed_bytes =
                has_undersized_drive(drives_.get_statuses(), pool) ? 0 : get_bytes_to_purge(pool);
            if (needed_bytes > 0 && !catalog->recoverable_volumes.empty()) {
                if (!co_await try_purge_oldest_volumes(*catalog, needed_bytes, min_purge_count)) continue;
                min_purge_count = is_pool_full(pool) ? std::min(2 * min_purge_count, kMaxRecoverableVolumeCount) : 1;
                continue;
            }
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
    // Every owner must refuse writes to a volume before it is dropped, or they would occupy space for ever.
    Task<> enforce_deletions(const Catalog& catalog, const std::set<VolumeId>& ids) const {
        std::set<ShardId> shards;
        for (const VolumeId id : ids) shards.insert(find_volume_entry(catalog, id)->shard);
        co_await workers_.enforce_catalog(shards, catalog.version);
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

    Task<bool> try_purge_oldest_volumes(const Catalog& catalog, uint64_t needed_bytes, size_t min_count) {
        std::vector<VolumeId> ids;
        uint64_t purged_bytes = 0;
        for (const RecoverableVolume& deleted : catalog.recoverable_volumes) {
            if (purged_bytes >= needed_bytes && ids.size() >= min_count) break;
            const Volume& volume = deleted.volume;
            spdlog::warn("purging the deleted volume {} with id {}, because the array is nearly full", volume.name,
                         volume.id);
            purged_bytes += collector_.get_volume_usage(volume.shard, volume.id).stored_bytes;
            ids.push_back(volume.id);
        }
        report_delay_ = kMinReportDelay + std::chrono::seconds(purged_bytes / kScannedBytesPerSecond);
        co_return co_await try_update(
            [this, ids](Catalog& updated) { purge_and_record(updated, ids, "the array is nearly full"); });
    }

    // Skips a volume that has been undeleted meanwhile.
    void purge_and_record(Catalog& catalog, const std::vector<VolumeId>& ids, std::string_view reason) const {
        ArrayEvent event{.time_ms = executor_.get_unix_time_ms(),
                         .last_time_ms = executor_.get_unix_time_ms(),
                         .controller = catalog_.get_log()->get_root().epoch.get_controller(),
                         .user = "(array)",
                         .result = "ok"};
        std::string names;
        for (const VolumeId id : ids) {
            if (catalog.volumes.contains(id)) continue;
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
    Instant last_removal_time_;  // Of a volume. An earlier leader can have just removed one.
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
    co_await service.repeat_deletions();
    co_await service.run_volume_removals();
}

}  // namespace vdarray
