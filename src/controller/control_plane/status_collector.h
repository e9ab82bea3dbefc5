// Gathers the reports of this controller's workers and of the other controller.
#pragma once

#include "controller/control_plane/drive_watcher.h"
#include "controller/control_plane/worker_pool.h"

namespace vdarray {

class StatusCollector {
public:
    StatusCollector(const Runtime& runtime, const Config& config, PeerLink& peer, const WorkerPool& workers,
                    const DriveWatcher& drives, const CatalogSnapshot& catalog);

    // These ask again, and fall back on the last answer if that takes long.
    Task<ControllerReport> collect_local_report();
    // Absent while there is no connection to the other controller.
    Task<std::optional<ControllerReport>> collect_peer_report();
    // True if the other controller left a request for its report unanswered, and has sent none since. One that exits
    // closes the connection at once.
    bool is_peer_silent() const { return is_peer_silent_; }
    // From its last report, also while it is down.
    std::optional<bool> does_peer_have_replica() const { return does_peer_have_replica_; }

    // False once a worker has not answered for array.failure_timeout, or a background thread for 4 s more.
    bool are_workers_running() const;
    // For a shard without an owner: the slots whose process was a member when an owner last reported.
    SlotMask find_last_members(ShardId shard, size_t drive_group) const;
    // See ControllerStatus::reachable_slots.
    std::vector<SlotMask> get_reachable_slots() const;
    const ControllerStatus& get_local_controller() const { return local_report_.controller; }
    const std::vector<ShardStatus>& get_local_shards() const { return local_report_.shards; }
    const std::optional<ControllerReport>& get_peer_report() const { return peer_report_; }
    // For a shard that is between owners, from the report of the last one.
    Duration estimate_restore_point_age(ShardId shard) const;
    // These two refer to the last report of an owner that had counted the volumes.
    VolumeUsage get_volume_usage(ShardId shard, VolumeId volume) const;
    bool has_volume_usages(ShardId shard) const { return volume_usages_.contains(shard); }
    PoolSpace get_pool_space() const;
    // False until the result of get_pool_space() includes every shard.
    bool has_usage_of_all_shards() const;
    // From the last reports of both controllers. Valid until the caller suspends.
    std::vector<const ControllerReport*> list_reports() const;
    bool are_workers_linked_to_peer() const { return are_workers_linked_to_peer_; }

private:
    Task<> run_local_collection();
    Task<> run_peer_collection();
    Task<> run_log_reader_collection(size_t thread_index);
    Task<> refresh_pool_space();
    Task<> refresh_local_report();
    Task<> refresh_peer_report();
    void record_usage(const std::vector<ShardStatus>& shards);
    void record_restore_points(const std::vector<ShardStatus>& shards);
    bool have_workers_reported() const;
    void record_members(const std::vector<ShardStatus>& shards);
    std::vector<VolumeId> list_full_volumes(uint64_t capacity_bytes) const;
    void distribute_pool_space() const;

    Runtime runtime_;
    const Config& config_;
    PeerLink& peer_;
    const WorkerPool& workers_;
    const DriveWatcher& drives_;
    const CatalogSnapshot& catalog_;
    std::map<ShardId, std::array<Member, kDriveGroupSize>> last_members_;
    ControllerReport local_report_;
    std::vector<std::vector<SlotMask>> unreachable_slots_;                  // By worker and drive group.
    std::map<size_t, std::vector<SlotMask>> log_reader_unreachable_slots_;  // By background thread and drive group.
    std::optional<ControllerReport> peer_report_;
    std::map<ShardId, SpaceUsage> shard_usages_;  // The last known, also of shards that are between owners.
    std::map<ShardId, std::vector<VolumeUsage>> volume_usages_;  // Likewise.
    std::map<ShardId, Instant> oldest_uncopied_change_times_;
    bool is_peer_silent_ = false;
    std::optional<bool> does_peer_have_replica_;
    int missed_report_count_ = 0;
    std::vector<int> missed_background_report_counts_;  // By thread.
    bool are_workers_linked_to_peer_ = false;
    TaskScope refreshes_;
    TaskScope tasks_;
};

}  // namespace vdarray
