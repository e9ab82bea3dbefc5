// Remembers how far both controllers' shards have advanced, and has the drives store a sample for this controller's.
#pragma once

#include "controller/control_plane/catalog_service.h"
#include "controller/control_plane/drive_watcher.h"

namespace vdarray {

// By drive index, for the drives that have answered.
using StoredLogProgress = std::map<size_t, ExchangeLogProgress::Reply>;

class LogProgressTracker {
public:
    // The references outlive the tracker.
    LogProgressTracker(Executor& executor, const Config& config, DriveWatcher& drives, const WorkerPool& workers,
                       const CatalogService& catalog, PeerLink& peer);

    // Must precede CatalogService::stop.
    void record_catalog_progress();
    Task<Result<GetLogProgress::Reply>> serve(GetLogProgress request);
    // Sends `request` to every responding drive, and returns the entries of the replies.
    Task<StoredLogProgress> exchange_with_drives(ExchangeLogProgress request,
                                                 std::set<size_t> excluded_drives = {}) const;

private:
    void record_progress(const LogChange& change);
    Task<> collect_progress();
    Task<> run_publications();
    Task<> run_peer_collection(PeerLink& peer);

    const Config& config_;
    DriveWatcher& drives_;
    const WorkerPool& workers_;
    const CatalogService& catalog_;
    std::map<ShardId, LogProgress> shards_;
    std::map<ShardId, LogProgress> peer_shards_;  // From any process of the other controller.
    // By drive group. The shard that advanced last outdates every earlier copy of the group's log devices.
    std::map<uint8_t, LogChange> latest_changes_;
    TaskScope tasks_;
};

}  // namespace vdarray
