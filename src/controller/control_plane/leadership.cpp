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
      placements_(catalog_.get_snapshot()->shard_count),
      tasks_(options.executor) {
    for (size_t shard = 0; shard < placements_.size(); ++shard) {
        placements_[shard] = {controller_, static_cast<ControllerIndex>(shard % kControllerCount)};
        tasks_.spawn(run_placement(shard));
    }
    tasks_.spawn(run_log_moves(options.config.array.heartbeat_interval));
    tasks_.spawn(log_mover_.run_retirements());
}

void Leadership::set_failover_input(FailoverInput input, size_t follower_drive_group_count) {
    follower_drive_group_count_ = follower_drive_group_count;
    if (input == input_) return;
    input_ = std::move(input);
    states_changed_.notify_all();
}

// A leader without a follower keeps its shards until it stands by.
FailoverDecision::Shard Leadership::get_decision(ShardId shard) const {
    if (!has_follower()) return {controller_};
    FailoverInput input = input_;
    input.shards = {{shard, catalog_.get_snapshot()->topology.get_log_drive_group(shard), placements_[shard].owner,
                     placements_[shard].preferred_owner}};
    return decide_failover(input).shards.front();
}

bool Leadership::is_balanced() const {
    if (std::ranges::any_of(input_.pinned_owners, &std::optional<ControllerIndex>::has_value)) return false;
    const Fitness follower_fitness = get_fitness(1 - controller_);
    if (has_follower() && (!is_eligible(follower_fitness) || follower_fitness == Fitness::kUntested)) return false;
    for (size_t shard = 0; shard < placements_.size(); ++shard) {
        if (placements_[shard].is_moving || placements_[shard].owner != get_decision(shard).owner) return false;
    }
    return true;
}

void Leadership::balance_controllers(const std::vector<ShardStatus>& statuses) {
    if (!has_follower() || std::ranges::any_of(input_.controllers, &FailoverInput::Controller::is_draining)) return;
    if (get_fitness(0) != Fitness::kFit || get_fitness(1) != Fitness::kFit || !is_balanced()) return;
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
        while (get_decision(shard).owner == placement.owner && moving_log_ != shard) co_await states_changed_.wait();
        const bool is_log_moving = moving_log_ == shard;
        placement.is_moving = true;
        Status status = absl::CancelledError();
        if (!get_decision(shard).must_skip_flush) {
            co_await await_either(
                release_shard(shard, is_log_moving ? ReleaseMode::kEmptyLog : ReleaseMode::kFlush, status),
                wait_for_hand_over(shard));
        }
        if (!status.ok()) co_await release_shard(shard, ReleaseMode::kImmediate, status);
        if (!status.ok()) co_return;
        if (is_log_moving) co_await move_log(shard);
        placement.owner = get_decision(shard).owner;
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

Task<> Leadership::wait_for_hand_over(ShardId shard) {
    while (!get_decision(shard).must_skip_flush) co_await states_changed_.wait();
}

// One log moves at a time, and only once the follower knows the target's drives.
bool Leadership::can_move_log(ShardId shard) const {
    const size_t drive_group_count = catalog_.get_snapshot()->topology.get_drive_group_count();
    if (moving_log_ || !log_mover_.should_move(shard) || !is_balanced()) return false;
    if (has_follower() && follower_drive_group_count_ != drive_group_count) return false;
    const bool can_flush = get_fitness(placements_[shard].owner) == Fitness::kFit;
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
