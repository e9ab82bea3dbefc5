#include "controller/control_plane/log_progress_tracker.h"

namespace vdarray {
namespace {

constexpr Duration kPublicationInterval = 1s;

}  // namespace

LogProgressTracker::LogProgressTracker(Executor& executor, const Config& config, DriveWatcher& drives,
                                       const WorkerPool& workers, const CatalogService& catalog, PeerLink& peer)
    : config_(config), drives_(drives), workers_(workers), catalog_(catalog), tasks_(executor) {
    tasks_.spawn(run_publications());
    tasks_.spawn(run_peer_collection(peer));
}

void LogProgressTracker::record_progress(const LogChange& change) {
    const LogProgress& progress = change.progress;
    if (progress.epoch == Epoch{}) return;
    LogProgress& known = shards_[progress.shard];
    if (progress <= known) return;
    known = progress;
    LogChange& latest = latest_changes_[catalog_.get_snapshot()->topology.get_log_drive_group(progress.shard)];
    if (change.time >= latest.time) latest = change;
}

void LogProgressTracker::record_catalog_progress() {
    if (const ShardLog* log = catalog_.get_log()) record_progress(log->get_last_change());
}

// A worker that does not run within array.failure_timeout has failed. Its last report still counts.
Task<> LogProgressTracker::collect_progress() {
    record_catalog_progress();
    const auto reports = co_await await_with_timeout(
        workers_.run_on_all([](Worker& worker) { return worker.get_shards().list_log_progress(); }),
        config_.array.failure_timeout);
    if (!reports) co_return;
    for (const std::vector<LogChange>& report : *reports) {
        for (const LogChange& change : report) record_progress(change);
    }
}

Task<Result<GetLogProgress::Reply>> LogProgressTracker::serve(GetLogProgress request) {
    GetLogProgress::Reply reply;
    if (!catalog_.get_snapshot() || catalog_.get_snapshot()->array_id != request.array_id) co_return reply;
    co_await collect_progress();
    for (const auto& [shard, progress] : shards_) reply.shards.push_back(progress);
    for (const auto& [shard, progress] : peer_shards_) reply.shards.push_back(progress);
    co_return reply;
}

Task<StoredLogProgress> LogProgressTracker::exchange_with_drives(ExchangeLogProgress request,
                                                                 std::set<size_t> excluded_drives) const {
    StoredLogProgress stored;
    std::vector<Task<>> calls;
    calls.reserve(drives_.get_drive_group_count() * kDriveGroupSize);
    for (size_t drive = 0; drive < drives_.get_drive_group_count() * kDriveGroupSize; ++drive) {
        if (excluded_drives.contains(drive)) continue;
        const auto add_reply = [&stored, drive](const auto& response) {
            if (response.ok()) stored[drive] = response->body;
        };
        DriveGroup& group = drives_.get_drive_group(drive / kDriveGroupSize);
        request.watermarks = get_watermarks(group);
        calls.push_back(forward_result(group.call(drive % kDriveGroupSize, request), add_reply));
    }
    co_await await_with_timeout(await_all(std::move(calls)), config_.array.failure_timeout);
    co_return stored;
}

// The peer can be paused or restarted together with the drives, which may then have lost its samples.
Task<> LogProgressTracker::run_peer_collection(PeerLink& peer) {
    while (true) {
        co_await sleep_for(config_.array.heartbeat_interval);
        if (!catalog_.get_snapshot()) continue;
        const Result<GetLogProgress::Reply> reply =
            co_await peer.call(GetLogProgress{catalog_.get_snapshot()->array_id});
        if (!reply.ok()) continue;
        for (const LogProgress& progress : reply->shards)
            peer_shards_[progress.shard] = std::max(peer_shards_[progress.shard], progress);
    }
}

// Unchanged entries are sent again for the drives that missed them. They cause no write on the others.
Task<> LogProgressTracker::run_publications() {
    while (true) {
        co_await sleep_for(kPublicationInterval);
        if (!catalog_.get_snapshot()) continue;
        co_await collect_progress();
        ExchangeLogProgress request{catalog_.get_snapshot()->array_id};
        for (const auto& [drive_group, change] : latest_changes_) {
            request.entries.push_back({drive_group, change.progress.epoch.get_controller(), change.progress});
        }
        co_await exchange_with_drives(std::move(request));
    }
}

}  // namespace vdarray
