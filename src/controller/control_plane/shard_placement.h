// Decides which worker of this controller is the home of each shard, and starts and stops the shard there.
//
// The home holds the shard's router, and its owner while the shard is assigned to this controller. A move transfers the
// router with its open requests, and then runs an ordinary takeover on the new home.
#pragma once

#include "controller/control_plane/load_balancer.h"
#include "controller/control_plane/worker_pool.h"

namespace vdarray {

class ShardPlacement {
public:
    ShardPlacement(Executor& executor, const WorkerContext& context, const WorkerPool& workers);

    void acquire_shard(ShardId shard, Epoch view, const Topology& topology);
    // Returns once the shard is closed.
    Task<> release_shard(ShardId shard, ReleaseMode mode);
    // Call before the workers are told to close all their shards.
    void clear_assignments();

    // Starts moves that follow moved logs, or that even out the load of the workers.
    // `statuses` are those of this controller's shards.
    void balance_workers(const std::vector<ShardStatus>& statuses, const Catalog& catalog);
    // Gives the peer's shards the same homes as there. Forwarded requests then cross no threads, and the load is even
    // at once after a takeover.
    void follow_peer_homes(const std::vector<ShardStatus>& peer_statuses);

private:
    struct Shard {
        size_t home = 0;
        std::optional<Epoch> view;  // Present while the shard is assigned to this controller.
        bool is_in_transit = false;
        size_t log_drive_group = 0;
        size_t drive_group_count = 0;  // The one for which `home` was chosen.
        Instant next_follow_time;
    };

    bool can_move(ShardId shard, size_t target, std::span<const LoadBalancer::Shard> placement) const;
    Task<> move_shard(ShardId shard, size_t target, size_t drive_group_count);
    Task<> move_remote_shard(ShardId shard, size_t target);
    void finish_move(ShardId shard, size_t home);
    // Returns true if it has started a move.
    bool follow_moved_log(ShardId shard, const Topology& topology);
    void post_acquisition(ShardId shard) const;

    const WorkerContext& context_;
    const WorkerPool& workers_;
    LoadBalancer balancer_;
    std::array<Shard, kMaxShardCount> shards_;
    Condition arrived_;
    TaskScope moves_;
};

}  // namespace vdarray
