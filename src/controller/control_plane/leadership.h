// What the leader does during one view: it decides which controller owns each shard, and moves logs after an
// expansion.
#pragma once

#include "controller/control_plane/log_mover.h"
#include "controller/control_plane/shard_placement.h"
#include "controller/control_plane/stall_resolver.h"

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

    // `follower` is absent until the session has started.
    void set_controller_states(const PeerState& leader, std::optional<PeerState> follower);
    bool is_balanced() const;
    // Starts moves that even out the load of the controllers. `statuses` come from the reports of both.
    void balance_controllers(const std::vector<ShardStatus>& statuses);
    // Moves shards that make no progress. `reports` are by controller. Call once per `interval`.
    void resolve_stalls(const std::array<ControllerReport, kControllerCount>& reports, Duration interval);

private:
    struct Placement {
        ControllerIndex owner = 0;
        ControllerIndex preferred_owner = 0;  // While both controllers are up.
        bool is_moving = false;
        Instant next_log_move_time;
    };

    ControllerIndex choose_owner(ShardId shard) const;
    // Requires a follower unless `controller` is the leader.
    const PeerState& get_state(ControllerIndex controller) const {
        return controller == controller_ ? leader_ : *follower_;
    }
    Task<> release_shard(ShardId shard, ReleaseMode mode, Status& status);
    std::optional<ControllerIndex> find_required_owner(ShardId shard) const;
    bool must_skip_flush(ShardId shard) const;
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
    Duration failure_timeout_;
    std::vector<StallResolver> stall_resolvers_;  // By drive group.
    // By controller: the drive groups in which it reaches a fence quorum.
    std::array<std::bitset<kMaxDriveCount / kDriveGroupSize>, kControllerCount> reachable_drive_groups_;
    PeerState leader_;
    std::optional<PeerState> follower_;
    std::vector<Placement> placements_;
    Condition states_changed_;
    TaskScope tasks_;
};

}  // namespace vdarray
