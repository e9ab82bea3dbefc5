#include "controller/control_plane/marker_service.h"

#include "common/mutation.h"
#include "io/retry.h"

namespace vdarray {
namespace {

constexpr Duration kGateTimeout = 1500us;  // With a late timer, it stays within the documented 2 ms.
// If every shard answers, but so slowly that this many barriers in a row time out, the timeout doubles with each
// further one. Otherwise a slow link between the controllers, or an overload, would prevent every restore point.
constexpr int kTimeoutCountBeforeDoubling = 6;
constexpr Duration kMaxGateTimeout = 400ms;
constexpr Duration kMaxFirstAuditDuration = 1s;

bool is_done(const MarkerReport& report) { return report.outcome == MarkerOutcome::kDone; }

// A restore omits such a snapshot, which alone has the contents that its rollback replaced.
bool has_pending_undo_snapshot(const Catalog& catalog) {
    return std::ranges::count(catalog.snapshots.get_entries(), SnapshotState::kPendingUndo, &Snapshot::state) > 0;
}

// The root can have a catalog that was committed, but published only during the barrier.
bool has_pending_undo_snapshot(const CollectedRestorePoint& point, const CatalogSnapshot& current_catalog) {
    if (point.catalog == current_catalog) return has_pending_undo_snapshot(*current_catalog);
    const Result<Catalog> stored = decode_catalog(point.catalog_root.checkpoint.state);
    return !stored.ok() || has_pending_undo_snapshot(*stored);
}

}  // namespace

Task<MarkerRequest::Reply> serve_marker_request(const WorkerPool& workers, MarkerRequest request) {
    const auto serve_on_worker = [request](Worker& worker) {
        std::vector<MarkerReport> reports;
        worker.get_shards().visit_owners([&](ShardId shard, ShardOwner& owner) {
            worker.get_routers().get_router(shard).record_marker_request();
            reports.push_back(owner.serve_marker_request(request));
        });
        return reports;
    };
    MarkerRequest::Reply reply;
    for (std::vector<MarkerReport>& reports : co_await workers.run_on_all(serve_on_worker))
        std::ranges::move(reports, std::back_inserter(reply.reports));
    co_return reply;
}

MarkerService::MarkerService(const Options& options)
    : options_(options),
      view_(options.catalog.get_log()->get_root().epoch),
      abandoned_count_(options.runtime.metrics.get_counter("restore_point_abandoned_markers_total",
                                                           "Markers that gave no restore point")),
      barriers_(options.runtime.executor) {}

Task<std::vector<MarkerReport>> MarkerService::query_shards(HoldId hold_id) const {
    return send_request({.step = MarkerStep::kPrepare, .id = {view_}, .hold_id = hold_id});
}

Task<std::vector<MarkerReport>> MarkerService::send_request(MarkerRequest request) const {
    request.published_id = published_id_;
    request.pinned_id = pinned_id_;
    request.replica_progress = options_.replica_progress;
    TaskScope scope(options_.runtime.executor);
    Future<Result<MarkerRequest::Reply>> peer_call = start_task(scope, options_.peer.call(request));
    std::vector<MarkerReport> reports = (co_await serve_marker_request(options_.workers, request)).reports;
    std::vector<MarkerReport> reports_by_shard(options_.catalog.get_snapshot()->shard_count);
    if (reports.size() < reports_by_shard.size()) {
        auto reply = co_await await_with_timeout(std::move(peer_call), options_.config.array.failure_timeout);
        if (reply && reply->ok()) std::ranges::move((*reply)->reports, std::back_inserter(reports));
    }
    for (MarkerReport& report : reports) {
        if (report.shard < reports_by_shard.size() &&
            report.position.epoch > reports_by_shard[report.shard].position.epoch)
            reports_by_shard[report.shard] = std::move(report);
    }
    co_return reports_by_shard;
}

Task<CollectedRestorePoint> MarkerService::collect_restore_point(HoldId hold_id) {
    Duration gate_timeout = kGateTimeout;
    int timeout_count = 0;
    for (Backoff backoff(options_.runtime.random, 40ms, 160ms);; co_await backoff.wait()) {
        while (has_pending_undo_snapshot(*options_.catalog.get_snapshot()))
            co_await options_.catalog.get_changed().wait();
        // A shard that is stalled now delays no write.
        for (Backoff query_backoff(options_.runtime.random, 2ms, 100ms);
             !std::ranges::all_of(co_await query_shards(hold_id), is_done);) {
            co_await query_backoff.wait();
        }
        auto [point, has_timed_out] = co_await start_task(barriers_, run_barrier(hold_id, gate_timeout));
        if (has_timed_out && ++timeout_count >= kTimeoutCountBeforeDoubling)
            gate_timeout = std::min(2 * gate_timeout, kMaxGateTimeout);
        if (point && has_pending_undo_snapshot(*point, options_.catalog.get_snapshot())) point.reset();
        if (point && co_await complete_manifest(*point)) co_return *std::move(point);
        abandoned_count_.Increment();
    }
}

Task<bool> MarkerService::complete_manifest(CollectedRestorePoint& point) const {
    RestorePointManifest& manifest = point.manifest;
    // The failed activation of an earlier manifest of this hold takes effect before the read, or never.
    if (manifest.key.hold_id != kNoHold && !(co_await options_.catalog.read()).ok()) co_return false;
    // This shows that no other leader had changed the catalog before the release. It also gives the manifest a revision
    // that no earlier fork of the array descends from.
    ShardLog& log = *options_.catalog.get_log();
    co_await log.commit_unchanged_root();
    manifest.catalog_root = log.get_root();
    manifest.catalog_root.checkpoint = std::exchange(point.catalog_root.checkpoint, {});
    manifest.key.timeline_id = manifest.catalog_root.history.get_current_id();

    const MarkerRequest request{MarkerStep::kCollect, manifest.key.id, manifest.key.hold_id};
    std::optional<std::vector<MarkerReport>> reports = co_await complete_step(request);
    if (!reports) co_return false;
    for (MarkerReport& report : *reports) {
        Root& root = manifest.shard_roots.emplace_back(std::move(report.root).value_or(Root()));
        // The key was rotated between the marker and its flush.
        if (root.checkpoint.highest_data_key > point.catalog->encryption.data_key_count) co_return false;
        root.checkpoint.restore_point_ms = manifest.time_ms;
        point.is_partial |= report.is_partial;
    }
    if (manifest.key.hold_id == kNoHold || log.get_root().unconfirmed_restart)
        co_await log.get_backup().wait_until_copied();
    co_return true;
}

// The bucket can lose strips of the shards that finish first, so an unusually slow audit is repeated.
Task<bool> MarkerService::audit_hold(RestorePointKey key) {
    const Executor& executor = options_.runtime.executor;
    for (Duration max_duration = kMaxFirstAuditDuration;;) {
        const Instant start_time = executor.get_time();
        const MarkerRequest request{
            .step = MarkerStep::kAudit, .id = key.id, .hold_id = key.hold_id, .audit_number = ++last_number_};
        if (!co_await complete_step(request)) co_return false;
        const Duration duration = executor.get_time() - start_time;
        if (duration <= std::exchange(max_duration, 2 * duration)) co_return true;
    }
}

// The catalog is chosen while every gate is closed. A change that it lacks is therefore acknowledged after all the
// writes before the markers were sent, and one that it has was sent before any write behind a marker is acknowledged.
Task<MarkerService::BarrierResult> MarkerService::run_barrier(HoldId hold_id, Duration gate_timeout) {
    while (std::exchange(is_barrier_running_, true)) co_await barrier_finished_.wait();
    MarkerRequest request{
        .step = MarkerStep::kOrder, .id = {view_, ++last_number_}, .hold_id = hold_id, .gate_timeout = gate_timeout};
    CollectedRestorePoint point{.manifest = {.time_ms = options_.runtime.executor.get_unix_time_ms()}};
    const bool is_ordered = std::ranges::all_of(co_await send_request(request), is_done);

    request.step = MarkerStep::kRelease;
    TaskScope scope(options_.runtime.executor);
    Future<std::vector<MarkerReport>> release = start_task(scope, send_request(request));
    point.catalog_root = options_.catalog.get_log()->get_root();
    point.manifest.key = {point.catalog_root.array_id, hold_id, request.id};
    point.catalog = options_.catalog.get_snapshot();
    const bool is_released = std::ranges::all_of(co_await release, is_done);

    is_barrier_running_ = false;
    barrier_finished_.notify_all();
    if (is_ordered && is_released) co_return BarrierResult{std::move(point)};
    co_return BarrierResult{.has_timed_out = is_ordered};
}

Task<std::optional<std::vector<MarkerReport>>> MarkerService::complete_step(MarkerRequest request) const {
    std::vector<MarkerReport> results(options_.catalog.get_snapshot()->shard_count);
    for (Backoff backoff(options_.runtime.random, 5ms, 100ms);; co_await backoff.wait()) {
        std::vector<MarkerReport> reports = co_await send_request(request);
        for (size_t shard = 0; shard < results.size(); ++shard) {
            if (!is_done(results[shard])) results[shard] = std::move(reports[shard]);
            if (results[shard].outcome == MarkerOutcome::kFailed) co_return std::nullopt;
        }
        if (std::ranges::all_of(results, is_done)) co_return results;
        if (request.hold_id != kNoHold && !is_rule_enabled(Rule::kHoldNeedsEveryShard)) co_return results;
    }
}

}  // namespace vdarray
