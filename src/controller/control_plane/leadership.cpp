#include "controller/control_plane/leadership.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"

namespace vdarray {

namespace {

// A shard moves to the other controller only if this much of its load follows. The rest would be forwarded.
constexpr double kMinMultipathShare = 0.9;
// Each attempt stalls the shard.
constexpr Duration kLogMoveRetryDelay = 5s;

// Reserved workers serve a fixed half of the shards, so a move would wake them. 0 disables balancing.
uint64_t get_min_controller_load(const Config::Controller& settings) {
    return settings.reserve_failover_workers ? 0 : uint64_t{settings.balance_threshold} * settings.worker_count;
}

}  // namespace

Leadership::Leadership(const Options& options)
    : controller_(options.controller),
      view_(options.view),
      catalog_(options.catalog),
      peer_(options.peer),
      local_shards_(options.local_shards),
      log_mover_(options.log_mover),
      get_status_(options.get_status),
      balancer_(kControllerCount, get_min_controller_load(options.config.controller)),
      failure_timeout_(options.config.array.failure_timeout),
      stall_resolvers_(kMaxDriveCount / kDriveGroupSize, StallResolver(failure_timeout_)),
      placements_(catalog_.get_snapshot()->shard_count),
      tasks_(options.executor) {
    for (size_t shard = 0; shard < placements_.size(); ++shard) {
        placements_[shard] = {controller_, static_cast<ControllerIndex>(shard % kControllerCount)};
        tasks_.spawn(run_placement(shard));
    }
    tasks_.spawn(run_log_moves(options.config.array.heartbeat_interval));
    tasks_.spawn(log_mover_.run_retirements());
}

void Leadership::set_controller_states(const PeerState& leader, std::optional<PeerState> follower) {
    if (leader == leader_ && follower == follower_) return;
    leader_ = leader;
    follower_ = follower;
    states_changed_.notify_all();
}

ControllerIndex Leadership::choose_owner(ShardId shard) const {
    if (!follower_) return controller_;
    if (const std::optional<ControllerIndex> owner = find_required_owner(shard)) return *owner;
    const Placement& placement = placements_[shard];
    const ControllerIndex other = 1 - placement.owner;
    const PeerState& source = get_state(placement.owner);
    const PeerState& target = get_state(other);
    if (target.is_handing_over) return placement.owner;
    // Even to a drained controller, or to one that lacks another drive group, because the shard would stall here.
    const size_t group = catalog_.get_snapshot()->topology.get_log_drive_group(shard);
    if (source.is_handing_over && (is_eligible(target.fitness) || reachable_drive_groups_[other][group])) return other;
    if (!is_eligible(target.fitness)) return placement.owner;
    if (source.is_draining && target.is_draining) return controller_;
    if (source.is_draining || target.is_draining) return source.is_draining ? other : placement.owner;
    const bool can_move = target.fitness == Fitness::kFit && source.fitness >= Fitness::kUntested;
    return can_move ? placement.preferred_owner : placement.owner;
}

std::optional<ControllerIndex> Leadership::find_required_owner(ShardId shard) const {
    const StallResolver& resolver = stall_resolvers_[catalog_.get_snapshot()->topology.get_log_drive_group(shard)];
    const std::optional<ControllerIndex> owner = resolver.get_owner();
    return owner && (!get_state(*owner).is_handing_over || resolver.is_owner_irreplaceable()) ? owner : std::nullopt;
}

void Leadership::resolve_stalls(const std::array<ControllerReport, kControllerCount>& reports, Duration interval) {
    if (!follower_) return;
    const Topology& topology = catalog_.get_snapshot()->topology;
    std::vector<StallResolver::Observations> observations(stall_resolvers_.size());
    for (size_t index = 0; index < kControllerCount; ++index) {
        const std::vector<SlotMask>& reachable_slots = reports[index].controller.reachable_slots;
        for (size_t group = 0; group < std::min(reachable_slots.size(), observations.size()); ++group) {
            observations[group][index].reachable_slots = reachable_slots[group];
            const bool is_reachable = count_slots(reachable_slots[group]) >= kFenceQuorum;
            if (reachable_drive_groups_[index][group] != is_reachable) states_changed_.notify_all();
            reachable_drive_groups_[index][group] = is_reachable;
        }
    }
    for (size_t index = 0; index < kControllerCount; ++index) {
        for (const ShardStatus& shard : reports[index].shards) {
            if (shard.shard >= placements_.size()) continue;
            StallResolver::Observations& group_observations = observations[topology.get_log_drive_group(shard.shard)];
            for (StallResolver::Observation& observation : group_observations) {
                observation.reaches_members &=
                    count_slots(shard.live_member_mask & observation.reachable_slots) >= kFenceQuorum;
            }
            if (!shard.is_stalled(failure_timeout_)) continue;
            StallResolver::Observation& observation = group_observations[index];
            observation.is_stalled = true;
            observation.needs_other_drives |= !shard.problem.empty() &&
                                              shard.outage.cause == OutageCause::kSilentDrives &&
                                              (shard.outage.silent_slots & observation.reachable_slots) == 0;
            observation.is_cause_unknown |= shard.problem.empty() && shard.wait.cause == WaitCause::kLogWrites;
        }
    }
    for (size_t group = 0; group < topology.get_drive_group_count(); ++group) {
        const std::optional<ControllerIndex> previous_owner = stall_resolvers_[group].get_owner();
        const bool was_irreplaceable = stall_resolvers_[group].is_owner_irreplaceable();
        stall_resolvers_[group].add_observations(observations[group], interval);
        if (was_irreplaceable != stall_resolvers_[group].is_owner_irreplaceable()) states_changed_.notify_all();
        const std::optional<ControllerIndex> owner = stall_resolvers_[group].get_owner();
        if (owner == previous_owner) continue;
        if (owner) spdlog::warn("drive group {} is stalled: moving its shards to controller index {}", group, *owner);
        states_changed_.notify_all();
    }
}

bool Leadership::is_balanced() const {
    const auto has_owner = [](const StallResolver& resolver) { return resolver.get_owner().has_value(); };
    if (std::ranges::any_of(stall_resolvers_, has_owner)) return false;
    if (follower_ && (!is_eligible(follower_->fitness) || follower_->fitness == Fitness::kUntested)) return false;
    for (size_t shard = 0; shard < placements_.size(); ++shard) {
        if (placements_[shard].is_moving || placements_[shard].owner != choose_owner(shard)) return false;
    }
    return true;
}

void Leadership::balance_controllers(const std::vector<ShardStatus>& statuses) {
    if (!follower_ || follower_->is_draining || leader_.is_draining || !is_balanced()) return;
    if (leader_.fitness != Fitness::kFit || follower_->fitness != Fitness::kFit) return;
    std::vector<LoadBalancer::Shard> loads;
    std::bitset<kMaxShardCount> movable_shards;
    for (const ShardStatus& status : statuses) {
        // A report can predate a move.
        if (status.shard >= placements_.size() || !status.is_settled() ||
            status.owner != placements_[status.shard].owner)
            return;
        loads.push_back({status.shard, placements_[status.shard].owner, status.load->total});
        movable_shards[status.shard] = status.load->multipath >= kMinMultipathShare * status.load->total &&
                                       !catalog_.get_snapshot()->has_pending_hold();
    }
    if (loads.size() != placements_.size()) return;
    const auto filter = [&](const LoadBalancer::Shard& shard, size_t, auto) -> bool {
        return movable_shards[shard.id];
    };
    for (const auto& move : balancer_.plan_moves(std::move(loads), filter, tasks_.get_executor().get_time())) {
        spdlog::info("shard {}: moving to controller index {} for balance", move.id, move.owner);
        placements_[move.id].preferred_owner = move.owner;
        states_changed_.notify_all();
    }
}

// A request to the follower fails only when the session ends, and the next view starts from scratch.
Task<> Leadership::run_placement(ShardId shard) {
    Placement& placement = placements_[shard];
    while (true) {
        if (placement.owner == controller_) {
            local_shards_.acquire_shard(shard, view_, catalog_.get_snapshot()->topology);
        } else if (!(co_await peer_.call(AcquireShard{view_, shard, catalog_.get_snapshot()->version})).ok()) {
            co_return;
        }
        placement.is_moving = false;
        while (choose_owner(shard) == placement.owner && moving_log_ != shard) co_await states_changed_.wait();
        const bool is_log_moving = moving_log_ == shard;
        placement.is_moving = true;
        Status status = absl::CancelledError();
        if (!must_skip_flush(shard)) {
            co_await await_either(
                release_shard(shard, is_log_moving ? ReleaseMode::kEmptyLog : ReleaseMode::kFlush, status),
                wait_for_hand_over(shard));
        }
        if (!status.ok()) co_await release_shard(shard, ReleaseMode::kImmediate, status);
        if (!status.ok()) co_return;
        if (is_log_moving) co_await move_log(shard);
        placement.owner = choose_owner(shard);
    }
}

Task<> Leadership::release_shard(ShardId shard, ReleaseMode mode, Status& status) {
    if (placements_[shard].owner == controller_) {
        co_await local_shards_.release_shard(shard, mode);
        status = {};
    } else {
        status = (co_await peer_.call(ReleaseShard{view_, shard, mode})).status();
    }
}

bool Leadership::must_skip_flush(ShardId shard) const {
    if (!follower_) return false;
    const ControllerIndex owner = placements_[shard].owner;
    return find_required_owner(shard).value_or(owner) != owner ||
           (get_state(owner).is_handing_over && is_rule_enabled(Rule::kHandOverNeedsNoFlush));
}

Task<> Leadership::wait_for_hand_over(ShardId shard) {
    while (!must_skip_flush(shard)) co_await states_changed_.wait();
}

// One log moves at a time, and only once the follower knows the target's drives.
bool Leadership::can_move_log(ShardId shard) const {
    const size_t drive_group_count = catalog_.get_snapshot()->topology.get_drive_group_count();
    if (moving_log_ || !log_mover_.should_move(shard) || !is_balanced()) return false;
    if (follower_ && follower_->drive_group_count != drive_group_count) return false;
    const bool can_flush = get_state(placements_[shard].owner).fitness == Fitness::kFit;
    return can_flush && tasks_.get_executor().get_time() >= placements_[shard].next_log_move_time;
}

Task<> Leadership::run_log_moves(Duration interval) {
    while (true) {
        co_await sleep_for(interval);
        std::optional<ArrayStatus> status;
        for (size_t shard = 0; shard < placements_.size(); ++shard) {
            if (!status && can_move_log(shard)) status = co_await get_status_();
            // A move would cancel the takeover of a shard without an owner.
            if (!status || !status->shards[shard].owner || !can_move_log(shard)) continue;
            moving_log_ = shard;
            states_changed_.notify_all();
        }
    }
}

Task<> Leadership::move_log(ShardId shard) {
    if (const Status status = co_await log_mover_.move_log(shard, view_); !status.ok()) {
        spdlog::warn("shard {}: the move of its log is postponed: {}", shard, get_message(status));
        placements_[shard].next_log_move_time = tasks_.get_executor().get_time() + kLogMoveRetryDelay;
    }
    moving_log_.reset();
}

}  // namespace vdarray
