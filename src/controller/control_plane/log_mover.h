// The leader's side of moving a shard's log to another drive group.
//
// The catalog alone says where a log is, so its update is the commit point. Before it, the log is fenced and empty on
// the source, and its root is on the target. A root on any other drive group is never served.
#pragma once

#include "controller/control_plane/catalog_service.h"
#include "controller/control_plane/drive_watcher.h"

namespace vdarray {

// The methods are for the leader, which cancels their tasks when its view ends.
class LogMover {
public:
    LogMover(const Config& config, ControllerIdentity controller, DriveWatcher& drives, CatalogService& catalog);

    // True if the log belongs on another drive group, and the drives that a move needs respond.
    bool should_move(ShardId shard) const;
    // The shard must have no owner until this returns. After an error, the log is where it was.
    Task<Status> move_log(ShardId shard, Epoch view);
    // Stores retired roots: they free the records that moved logs have left behind, and give the array id to the blank
    // drives of drive groups that hold no log.
    Task<> run_retirements();

private:
    Task<Result<RecoveredShard>> fence_source(ShardId shard, Epoch view);
    Task<Status> store_root_on_target(Root root, DriveGroup& target);
    std::vector<ShardId> list_shards_to_retire(size_t drive_group, size_t slot) const;
    Task<> retire_shard(ShardId shard, DriveGroup& drives, size_t slot) const;

    const Config& config_;
    ControllerIdentity controller_;
    DriveWatcher& drives_;
    CatalogService& catalog_;
    std::map<ShardId, Takeover> takeovers_;
    int store_timeout_factor_ = 1;
};

}  // namespace vdarray
