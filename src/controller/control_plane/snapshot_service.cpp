#include "controller/control_plane/snapshot_service.h"

#include <spdlog/spdlog.h>

#include <bitset>

#include "catalog/catalog_size.h"
#include "catalog/event_log_edits.h"
#include "catalog/snapshot_edits.h"
#include "catalog/snapshot_schedules.h"
#include "controller/control_plane/snapshot_name_reuse.h"

namespace vdarray {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kPauseTimeout = 10ms;
constexpr Duration kEnforcementTimeout = 2s;  // The snapshots of other shards wait meanwhile.
// After this many failures the pause timeout doubles with each one, so that an overloaded array gets its snapshot too.
constexpr int kShortPauseAttemptCount = 4;
constexpr int kMaxPauseDoublingCount = 4;
constexpr uint64_t kScheduleCheckIntervalMs = 1000;

// The shard of a purged member needs no marker, as that member never becomes visible.
std::vector<ShardId> list_member_shards(const Catalog& catalog, const Snapshot& snapshot) {
    std::set<ShardId> shards;
    for (const SnapshotMember& member : snapshot.members) {
        if (const Volume* volume = catalog.find_volume(member.volume)) shards.insert(volume->shard);
    }
    for (const RecoverableVolume& deleted : catalog.recoverable_volumes) {
        if (snapshot.find_member(deleted.volume.id) != nullptr) shards.insert(deleted.volume.shard);
    }
    return {shards.begin(), shards.end()};
}

enum class BarrierOutcome { kActivate, kRetry, kAbandon };

struct BarrierResult {
    BarrierOutcome outcome = BarrierOutcome::kRetry;
    uint64_t time_ms = 0;  // Unix time. The snapshot has every write that was acknowledged before it.
};

// A volume can have grown between the request and the barrier.
void activate_snapshot(const Catalog& catalog, Snapshot& snapshot, uint64_t time_ms) {
    if (std::exchange(snapshot.state, SnapshotState::kActive) == SnapshotState::kPendingUndo) return;
    // The lock keeps its duration, which identifies a repeated request.
    if (snapshot.lock_end_time_ms != 0) snapshot.lock_end_time_ms += time_ms - snapshot.creation_time_ms;
    snapshot.creation_time_ms = time_ms;
    for (SnapshotMember& member : snapshot.members) {
        if (const Volume* volume = catalog.find_volume(member.volume)) member.size_bytes = volume->size_bytes;
    }
}

void apply_barrier_results(Catalog& catalog, const std::map<Generation, BarrierResult>& results) {
    edit_snapshots(catalog, [&](Snapshot& snapshot) {
        const auto result = snapshot.is_pending() ? results.find(snapshot.generation) : results.end();
        if (result == results.end()) return;
        switch (result->second.outcome) {
            case BarrierOutcome::kActivate:
                return activate_snapshot(catalog, snapshot, result->second.time_ms);
            case BarrierOutcome::kRetry:
                snapshot.generation = catalog.branches.next_generation++;
                return;
            case BarrierOutcome::kAbandon:
                return snapshot.members.clear();
        }
    });
}

class BarrierRunner {
public:
    BarrierRunner(const Executor& executor, CatalogService& catalog, const WorkerPool& workers,
                  const StatusCollector& collector)
        : executor_(executor),
          catalog_(catalog),
          workers_(workers),
          collector_(collector),
          first_unused_generation_(catalog.get_snapshot()->branches.next_generation) {}

    Task<> run_rounds() {
        while (true) {
            const CatalogSnapshot catalog = catalog_.get_snapshot();
            std::map<Generation, BarrierResult> results;
            const std::map<Generation, const Snapshot*> snapshots = track_pending_snapshots(*catalog);
            has_round_failed_ = false;
            for (const auto& [generation, snapshot] : snapshots) {
                if (const auto result = co_await advance_snapshot(*catalog, *snapshot)) results[generation] = *result;
            }
            if (snapshots.empty()) {
                co_await catalog_.get_changed().wait();
            } else if (results.empty() || !co_await try_commit_results(std::move(results))) {
                co_await sleep_for(kRetryDelay);
            }
        }
    }

private:
    // Identifies a pending snapshot across its generations.
    using RequestKey = std::tuple<std::string, VolumeId, uint64_t>;
    struct Progress {
        Instant deadline;
        uint64_t min_copied_revision = 0;  // Of the catalog's root. See can_name_be_ambiguous.
        int failure_count = 0;
        Status last_error;
    };

    static RequestKey make_key(const Snapshot& snapshot) {
        return {snapshot.name, snapshot.members.front().volume, snapshot.creation_time_ms};
    }

    std::map<Generation, const Snapshot*> track_pending_snapshots(const Catalog& catalog) {
        std::map<Generation, const Snapshot*> snapshots;
        std::map<RequestKey, Progress> previous = std::exchange(progress_, {});
        for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
            if (!snapshot.is_pending()) continue;
            snapshots[snapshot.generation] = &snapshot;
            progress_.insert(previous.extract(make_key(snapshot)));
            if (progress_.contains(make_key(snapshot))) continue;
            progress_[make_key(snapshot)] = {executor_.get_time() + kSnapshotTimeout,
                                             catalog_.get_log()->get_root().revision};
        }
        return snapshots;
    }

    // Returns nullopt if the snapshot has to wait.
    Task<std::optional<BarrierResult>> advance_snapshot(const Catalog& catalog, const Snapshot& snapshot) {
        Progress& progress = progress_.at(make_key(snapshot));
        const bool can_abandon = snapshot.state == SnapshotState::kPending && !snapshot.is_scheduled;
        if (can_abandon && executor_.get_time() >= progress.deadline) {
            spdlog::warn("abandoning snapshot {}: {}", snapshot.name, get_message(progress.last_error));
            co_return BarrierResult{BarrierOutcome::kAbandon};
        }
        std::vector<ShardId> shards = list_member_shards(catalog, snapshot);
        // A barrier would delay the snapshots of other shards until its timeout.
        if (const Status status = check_shards_are_serving(shards); !status.ok()) {
            progress.last_error = status;
            co_return std::nullopt;
        }
        if (snapshot.generation < first_unused_generation_) co_return BarrierResult{BarrierOutcome::kRetry};
        if (has_round_failed_) co_return std::nullopt;
        if (catalog_.get_log()->get_backup().get_copied_revision() < progress.min_copied_revision &&
            can_name_be_ambiguous(catalog, snapshot)) {
            progress.last_error = absl::UnavailableError("its name is reused, and the bucket lacks the catalog");
            co_return std::nullopt;
        }
        // After its marker, an owner that lacks the rollback would admit writes that neither branch keeps.
        if (snapshot.state == SnapshotState::kPendingUndo) {
            Task<> enforcement = workers_.enforce_catalog({shards.begin(), shards.end()}, catalog.version);
            if (!co_await await_with_timeout(std::move(enforcement), kEnforcementTimeout)) co_return std::nullopt;
        }
        first_unused_generation_ = snapshot.generation + 1;
        const uint64_t time_ms = executor_.get_unix_time_ms();
        const int doubling_count =
            std::clamp(progress.failure_count + 1 - kShortPauseAttemptCount, 0, kMaxPauseDoublingCount);
        progress.last_error = co_await workers_.run_snapshot_barrier(
            {std::move(shards), snapshot.generation, kPauseTimeout * (1 << doubling_count)});
        if (progress.last_error.ok()) co_return BarrierResult{BarrierOutcome::kActivate, time_ms};
        has_round_failed_ = true;
        ++progress.failure_count;
        spdlog::info("attempt {} at snapshot {} has failed: {}", progress.failure_count, snapshot.name,
                     get_message(progress.last_error));
        co_return BarrierResult{BarrierOutcome::kRetry};
    }

    Status check_shards_are_serving(const std::vector<ShardId>& shards) const {
        std::bitset<kMaxShardCount> serving_shards;
        for (const ControllerReport* report : collector_.list_reports()) {
            for (const ShardStatus& status : report->shards) {
                if (status.shard < kMaxShardCount && status.owner && status.problem.empty())
                    serving_shards.set(status.shard);
            }
        }
        for (const ShardId shard : shards) {
            if (!serving_shards[shard]) return make_error(StatusCode::kUnavailable, "shard {} is stalled", shard);
        }
        return {};
    }

    Task<bool> try_commit_results(std::map<Generation, BarrierResult> results) {
        const CatalogUpdate update = [results = std::move(results)](Catalog& catalog) {
            apply_barrier_results(catalog, results);
            return Status();
        };
        co_return (co_await catalog_.update(update)).ok();
    }

    const Executor& executor_;
    CatalogService& catalog_;
    const WorkerPool& workers_;
    const StatusCollector& collector_;
    Generation first_unused_generation_;  // An earlier leader may have used any that it allocated.
    std::map<RequestKey, Progress> progress_;
    bool has_round_failed_ =
        false;  // A failure can take seconds, so the results are committed before the next barrier.
};

std::set<VolumeId> collect_attachment_ids(const StatusCollector& collector) {
    std::set<VolumeId> ids;
    for (const ControllerReport* report : collector.list_reports()) {
        ids.insert(report->controller.attached_volumes.begin(), report->controller.attached_volumes.end());
    }
    return ids;
}

std::string describe_expiry(const Catalog& catalog, const std::set<VolumeDataset>& members) {
    constexpr size_t kMaxDescriptionSize = 4 * kKiB;
    std::set<Generation> generations;
    for (const VolumeDataset& member : members) generations.insert(member.generation);
    std::string description = "schedules have deleted these snapshots:";
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (!snapshot.is_active() || !generations.contains(snapshot.generation)) continue;
        if (description.size() > kMaxDescriptionSize) return description + " ...";
        description += ' ' + snapshot.name;
    }
    return description;
}

// While the event log waits for the bucket, so does the expiry, which could free no space then.
void expire_snapshots(Catalog& catalog, const StatusCollector& collector, ControllerIndex controller,
                      uint64_t time_ms) {
    const std::set<VolumeDataset> members = find_expired_snapshots(catalog, collect_attachment_ids(collector), time_ms);
    if (members.empty()) return;
    const auto [branch, generation] = *members.begin();
    const ArrayEvent event{.id = uint64_t{generation} << 32 | to_number(branch),  // Each member expires once.
                           .time_ms = time_ms,
                           .last_time_ms = time_ms,
                           .kind = EventKind::kExpiry,
                           .controller = controller,
                           .description = describe_expiry(catalog, members)};
    EventLog& log = catalog.event_log;
    if (try_to_store_event(log, event, compute_event_log_limit(catalog)) || log.sealed_batches.empty())
        delete_snapshot_members(catalog, members);
}

uint64_t get_schedule_delay_ms(const Catalog& catalog, uint64_t time_ms) {
    uint64_t delay_ms = kScheduleCheckIntervalMs;
    for (const auto& [name, schedule] : catalog.schedules) {
        delay_ms = std::min(delay_ms, get_next_request_time_ms(schedule, time_ms) - time_ms);
    }
    return delay_ms;
}

}  // namespace

Task<> run_snapshot_barriers(CatalogService& catalog, const WorkerPool& workers, const StatusCollector& collector) {
    BarrierRunner runner(co_await GetExecutor{}, catalog, workers, collector);
    co_await runner.run_rounds();
}

Task<> run_snapshot_schedules(CatalogService& catalog, const StatusCollector& collector) {
    const Executor& executor = co_await GetExecutor{};
    const ControllerIndex controller = catalog.get_log()->get_root().epoch.get_controller();
    const auto update = [&executor, &collector, controller](bool is_catalog_full, Catalog& updated) {
        expire_snapshots(updated, collector, controller, executor.get_unix_time_ms());
        request_scheduled_snapshots(updated, executor.get_unix_time_ms(), is_catalog_full);
        return is_catalog_full ? Status() : check_provisioned_size(updated, kSnapshotCatalogMargin);
    };
    while (true) {
        while (catalog.get_snapshot()->schedules.empty()) co_await catalog.get_changed().wait();
        if (get_schedule_delay_ms(*catalog.get_snapshot(), executor.get_unix_time_ms()) == 0 ||
            !find_expired_snapshots(*catalog.get_snapshot(), collect_attachment_ids(collector),
                                    executor.get_unix_time_ms())
                 .empty()) {
            for (const bool is_catalog_full : {false, true}) {
                const Result<CatalogSnapshot> result =
                    co_await catalog.update(std::bind_front(update, is_catalog_full));
                if (!absl::IsResourceExhausted(result.status())) break;
            }
        }
        // A schedule that is still due is waiting for a volume, a shard or room in the table.
        const uint64_t delay_ms = get_schedule_delay_ms(*catalog.get_snapshot(), executor.get_unix_time_ms());
        co_await catalog.get_changed().wait_for(
            std::chrono::milliseconds(delay_ms == 0 ? kScheduleCheckIntervalMs : delay_ms));
    }
}

}  // namespace vdarray
