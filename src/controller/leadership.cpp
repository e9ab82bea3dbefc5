#include "controller/leadership.h"

namespace vdarray {

Leadership::Leadership(Executor& executor, ControllerIndex controller, Epoch view, CatalogService& catalog,
                       PeerLink& peer, const WorkerPool& workers)
    : controller_(controller),
      view_(view),
      catalog_(catalog),
      peer_(peer),
      workers_(workers),
      placements_(catalog.get_snapshot()->shard_count, {controller}),
      tasks_(executor) {
    for (size_t shard = 0; shard < placements_.size(); ++shard) tasks_.spawn(run_placement(shard));
    tasks_.spawn(run_deletions());
}

void Leadership::set_controller_states(bool is_draining, std::optional<PeerState> follower) {
    if (is_draining == is_draining_ && follower == follower_) return;
    is_draining_ = is_draining;
    follower_ = follower;
    states_changed_.notify_all();
}

ControllerIndex Leadership::choose_owner(ShardId shard) const {
    if (!follower_ || follower_->is_draining) return controller_;
    if (!follower_->is_eligible) return placements_[shard].owner;
    return is_draining_ ? 1 - controller_ : shard % kControllerCount;
}

bool Leadership::is_balanced() const {
    if (follower_ && !follower_->is_eligible) return false;
    for (size_t shard = 0; shard < placements_.size(); ++shard) {
        if (placements_[shard].is_moving || placements_[shard].owner != choose_owner(shard)) return false;
    }
    return true;
}

// A request to the follower fails only when the session ends, and the next view starts from scratch.
Task<> Leadership::run_placement(ShardId shard) {
    Placement& placement = placements_[shard];
    while (true) {
        if (placement.owner == controller_) {
            workers_.acquire_shard(shard, view_);
        } else if (!(co_await peer_.call(AcquireShard{view_, shard})).ok()) {
            co_return;
        }
        placement.is_moving = false;
        while (choose_owner(shard) == placement.owner) co_await states_changed_.wait();
        placement.is_moving = true;
        if (placement.owner == controller_) {
            co_await workers_.release_shard(shard);
        } else if (!(co_await peer_.call(ReleaseShard{view_, shard})).ok()) {
            co_return;
        }
        placement.owner = choose_owner(shard);
    }
}

Task<> Leadership::run_deletions() {
    while (true) {
        const CatalogSnapshot catalog = catalog_.get_snapshot();
        if (std::ranges::any_of(catalog->volumes, [](const auto& entry) { return entry.second.is_deleting; })) {
            co_await delete_volumes(catalog);
        } else {
            co_await catalog_.get_changed().wait();
        }
    }
}

Task<> Leadership::delete_volumes(CatalogSnapshot catalog) {
    // Every owner must refuse writes to a volume before it is dropped, or they would occupy space for ever.
    while (follower_ && follower_->catalog_version < catalog->version) co_await states_changed_.wait();
    std::vector<VolumeId> ids;
    std::vector<Task<IoResult>> drops;
    for (const auto& [id, volume] : catalog->volumes) {
        if (!volume.is_deleting) continue;
        ids.push_back(id);
        drops.push_back(workers_.submit({.operation = IoOperation::kDropVolume, .shard = volume.shard, .volume = id}));
    }
    co_await await_all(std::move(drops));
    const CatalogUpdate remove_entries = [ids](Catalog& updated) {
        for (const VolumeId id : ids) {
            updated.volumes.erase(id);
            for (auto& [name, host] : updated.hosts) std::erase(host.granted_volumes, id);
        }
        return Status();
    };
    while (!(co_await catalog_.update(remove_entries)).ok()) co_await sleep_for(100ms);
}

}  // namespace vdarray
