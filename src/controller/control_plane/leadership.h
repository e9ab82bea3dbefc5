// What the leader does during one view: it moves each shard to the owner that the failover policy chooses, and moves
// logs after an expansion.
#pragma once

#include "controller/control_plane/failover/policy.h"
#include "controller/control_plane/log_mover.h"
#include "controller/control_plane/shard_placement.h"

namespace vdarray {

class Leadership {
public:
    // The references outlive the leadership.
    struct Options {
        Executor& executor;
        const Config& config;
        ControllerIndex controller = 0;
        Epoch view;
        CatalogService& catalog;
        PeerLink& peer;
        ShardPlacement& local_shards;
        LogMover& log_mover;
        std::function<Task<ArrayStatus>()> get_status;
    };

    // Starts by acquiring every shard.
    explicit Leadership(const Options& options);

    // `input` lists no shards. `follower_drive_group_count` is meaningful in a session.
    void set_failover_input(FailoverInput input, size_t follower_drive_group_count);
    bool is_balanced() const;
    // Starts moves that even out the load of the controllers. `statuses` come from the reports of both.
    void balance_controllers(const std::vector<ShardStatus>& statuses);

private:
    struct Placement {
        ControllerIndex owner = 0;
        ControllerIndex preferred_owner = 0;  // While both controllers are up.
        bool is_moving = false;
        Instant next_log_move_time;
    };

    FailoverDecision::Shard get_decision(ShardId shard) const;
    bool has_follower() const { return input_.connectivity == PeerConnectivity::kSession; }
    Fitness get_fitness(ControllerIndex controller) const {
        return classify_fitness(input_.controllers[controller].capabilities);
    }
    Task<> release_shard(ShardId shard, ReleaseMode mode, Status& status);
    Task<> wait_for_hand_over(ShardId shard);
    Task<> run_placement(ShardId shard);
    bool can_move_log(ShardId shard) const;
    Task<> run_log_moves(Duration interval);
    Task<> move_log(ShardId shard);

    ControllerIndex controller_;
    Epoch view_;
    CatalogService& catalog_;
    PeerLink& peer_;
    ShardPlacement& local_shards_;
    LogMover& log_mover_;
    std::function<Task<ArrayStatus>()> get_status_;
    std::optional<ShardId> moving_log_;
    LoadBalancer balancer_;
    FailoverInput input_;
    size_t follower_drive_group_count_ = 0;
    std::vector<Placement> placements_;
    Condition states_changed_;
    TaskScope tasks_;
};

}  // namespace vdarray
