#include "controller/control_plane/shard_placement.h"

#include <spdlog/spdlog.h>

#include <bitset>

namespace vdarray {
namespace {

constexpr Duration kMarkerPollInterval = 10ms;  // Consecutive restore points are at least 100 ms apart.
constexpr Duration kMarkerTimeout = 10s;
constexpr int kMaxFlushCount = 2;

bool has_pending_marker(Worker& worker, ShardId shard) {
    const ShardOwner* owner = worker.get_shards().find_owner(shard);
    return owner != nullptr && owner->has_pending_marker();
}

Task<> wait_until_no_marker(Worker& worker, ShardId shard) {
    while (has_pending_marker(worker, shard)) co_await sleep_for(kMarkerPollInterval);
}

// A change of owner would abandon the shard's marker, and so restart the restore point of the whole array. If possible,
// a flush follows the last wait, so that the next owner has little to replay, and inherits the current age of the
// restore point. Gives false after a timeout.
Task<bool> prepare_move(Worker& worker, ShardId shard, Duration flush_timeout) {
    for (int flush_count = 0; flush_count == 0 || has_pending_marker(worker, shard); ++flush_count) {
        if (!co_await await_with_timeout(wait_until_no_marker(worker, shard), kMarkerTimeout)) co_return false;
        if (flush_count == kMaxFlushCount) break;
        if (!co_await await_with_timeout(worker.get_shards().flush(shard), flush_timeout)) co_return false;
    }
    co_return true;
}

}  // namespace

ShardPlacement::ShardPlacement(Executor& executor, const WorkerContext& context, const WorkerPool& workers)
    : context_(context),
      workers_(workers),
      balancer_(context.config.controller.worker_count, context.config.controller.balance_threshold,
                LoadBalancer::kWorkerMoveInterval),
      moves_(executor) {
    for (size_t shard = 0; shard < shards_.size(); ++shard) {
        shards_[shard] = {.home = context.get_initial_home(shard),
                          .drive_group_count = context.config.get_drive_group_count()};
    }
}

void ShardPlacement::acquire_shard(ShardId shard, Epoch view, const Topology& topology) {
    shards_[shard].log_drive_group = topology.get_log_drive_group(shard);
    shards_[shard].view = view;
    if (!shards_[shard].is_in_transit) post_acquisition(shard);
}

void ShardPlacement::post_acquisition(ShardId shard) const {
    Worker& worker = *context_.workers[shards_[shard].home];
    worker.get_tasks().get_executor().post([&worker, shard, state = shards_[shard]] {
        worker.get_shards().acquire(shard, *state.view, state.log_drive_group);
    });
}

Task<> ShardPlacement::release_shard(ShardId shard, ReleaseMode mode) {
    while (shards_[shard].is_in_transit) co_await arrived_.wait();
    shards_[shard].view.reset();
    Worker& worker = *context_.workers[shards_[shard].home];
    co_await run_task_on(worker.get_tasks(),
                         [&worker, shard, mode] { return worker.get_shards().release(shard, mode); });
}

void ShardPlacement::clear_assignments() {
    for (Shard& shard : shards_) shard.view.reset();
}

void ShardPlacement::balance_workers(const std::vector<ShardStatus>& statuses, const Catalog& catalog) {
    if (moves_.get_task_count() > 0 || !std::ranges::all_of(statuses, &ShardStatus::is_settled)) return;
    std::vector<LoadBalancer::Shard> loads;
    loads.reserve(statuses.size());
    std::bitset<kMaxShardCount> movable_shards;
    for (const ShardStatus& status : statuses) {
        if (status.worker != shards_[status.shard].home) return;  // The report predates a move.
        if (follow_moved_log(status.shard, catalog.topology)) return;
        loads.push_back({status.shard, status.worker, status.load->total});
        movable_shards[status.shard] = !catalog.has_pending_hold();
    }
    const auto filter = [&](const LoadBalancer::Shard& shard, size_t target, auto placement) {
        return movable_shards[shard.id] && can_move(shard.id, target, placement);
    };
    for (const auto& move : balancer_.plan_moves(std::move(loads), filter, moves_.get_executor().get_time())) {
        moves_.spawn(move_shard(move.id, move.owner, shards_[move.id].drive_group_count));
    }
}

void ShardPlacement::follow_peer_homes(const std::vector<ShardStatus>& peer_statuses) {
    if (moves_.get_task_count() > 0) return;
    for (const ShardStatus& status : peer_statuses) {
        if (status.shard >= shards_.size() || status.worker >= context_.workers.size()) continue;
        Shard& state = shards_[status.shard];
        const Instant now = moves_.get_executor().get_time();
        if (!status.is_settled() || state.home == status.worker || now < state.next_follow_time) continue;
        state.next_follow_time = now + LoadBalancer::kWorkerMoveInterval;
        moves_.spawn(move_remote_shard(status.shard, status.worker));
    }
}

bool ShardPlacement::follow_moved_log(ShardId shard, const Topology& topology) {
    Shard& state = shards_[shard];
    const size_t count = topology.get_drive_group_count();
    if (state.drive_group_count == count || state.log_drive_group != topology.get_target_drive_group(shard))
        return false;
    const size_t home = context_.get_default_home(shard, count);
    if (home == state.home) {
        state.drive_group_count = count;
        return false;
    }
    moves_.spawn(move_shard(shard, home, count));
    return true;
}

// A worker sends a batch to each drive group in which it has a shard, so a second drive group would double its
// messages, unless they are merged with those of other workers.
bool ShardPlacement::can_move(ShardId shard, size_t target, std::span<const LoadBalancer::Shard> placement) const {
    if (context_.get_worker_set(target) != context_.get_worker_set(shards_[shard].home)) return false;
    if (!context_.log_streams.empty()) return true;
    bool is_target_empty = true;
    for (const LoadBalancer::Shard& other : placement) {
        if (other.owner != target) continue;
        if (shards_[other.id].log_drive_group == shards_[shard].log_drive_group) return true;
        is_target_empty = false;
    }
    return is_target_empty;
}

// The other workers learn of the new home last. Until then they pass requests to the old one, which passes them on.
Task<> ShardPlacement::move_shard(ShardId shard, size_t target_index, size_t drive_group_count) {
    Shard& state = shards_[shard];
    Worker& source = *context_.workers[state.home];
    Worker& target = *context_.workers[target_index];
    target.get_tasks().get_executor().post(
        [&target, drive_group = state.log_drive_group] { target.get_shards().connect_drives(drive_group); });
    const auto prepare = [&source, shard, flush_timeout = context_.config.array.failure_timeout] {
        return prepare_move(source, shard, flush_timeout);
    };
    const bool is_prepared = co_await run_task_on(source.get_tasks(), prepare);
    if (!is_prepared || !state.view) co_return;

    spdlog::info("shard {}: moving from worker {} to worker {} for balance", shard, state.home, target_index);
    state.is_in_transit = true;
    co_await run_on(source.get_tasks().get_executor(), [&source, &target, shard] {
        source.transfer_shard(shard, target);
        return Unit{};
    });
    state.drive_group_count = drive_group_count;
    finish_move(shard, target_index);
}

Task<> ShardPlacement::move_remote_shard(ShardId shard, size_t target_index) {
    Shard& state = shards_[shard];
    if (state.view) co_return;
    Worker& source = *context_.workers[state.home];
    Worker& target = *context_.workers[target_index];
    state.is_in_transit = true;
    const bool has_moved = co_await run_task_on(
        source.get_tasks(), [&source, &target, shard] { return source.transfer_remote_shard(shard, target); });
    if (!has_moved) state.next_follow_time += LoadBalancer::kMoveInterval;
    finish_move(shard, has_moved ? target_index : state.home);
}

void ShardPlacement::finish_move(ShardId shard, size_t home) {
    Shard& state = shards_[shard];
    state.is_in_transit = false;
    state.home = home;
    workers_.post_to_all([shard, home](Worker& worker) { worker.set_home(shard, home); });
    if (state.view) post_acquisition(shard);
    arrived_.notify_all();
}

}  // namespace vdarray
