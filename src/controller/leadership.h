// What the leader does during one view: it decides which controller owns each shard, and completes volume deletions.
#pragma once

#include "controller/catalog_service.h"

namespace vdarray {

class Leadership {
public:
    // Starts by acquiring every shard.
    Leadership(Executor& executor, ControllerIndex controller, Epoch view, CatalogService& catalog, PeerLink& peer,
               const WorkerPool& workers);

    // `follower` is absent until the session has started.
    void set_controller_states(bool is_draining, std::optional<PeerState> follower);
    bool is_balanced() const;

private:
    struct Placement {
        ControllerIndex owner = 0;
        bool is_moving = false;
    };

    ControllerIndex choose_owner(ShardId shard) const;
    Task<> run_placement(ShardId shard);
    Task<> run_deletions();
    Task<> delete_volumes(CatalogSnapshot catalog);

    ControllerIndex controller_;
    Epoch view_;
    CatalogService& catalog_;
    PeerLink& peer_;
    const WorkerPool& workers_;
    bool is_draining_ = false;
    std::optional<PeerState> follower_;
    std::vector<Placement> placements_;
    Condition states_changed_;
    TaskScope tasks_;
};

}  // namespace vdarray
