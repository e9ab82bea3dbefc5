#include "controller/control_plane/load_balancer.h"

#include <algorithm>
#include <array>

namespace vdarray {
namespace {

// A move must leave both of its owners with at most this share of the load that its source had.
constexpr double kMaxRemainingShare = 0.9;

struct Move {
    size_t shard_index = 0;
    size_t target = 0;
};

// Returns the move that helps the busiest owner that can be helped, and among those, the one that helps it most.
std::optional<Move> find_best_move(std::span<const LoadBalancer::Shard> shards, const std::vector<bool>& has_moved,
                                   size_t owner_count, uint64_t min_load, LoadBalancer::MoveFilter can_move) {
    std::vector<uint64_t> loads(owner_count);
    for (const LoadBalancer::Shard& shard : shards) loads[shard.owner] += shard.load;
    std::optional<Move> best_move;
    std::array<uint64_t, 3> best_rank{};  // The load of the source, the gain, and how much lighter the target is.
    for (size_t index = 0; index < shards.size(); ++index) {
        const LoadBalancer::Shard& shard = shards[index];
        const uint64_t source_load = loads[shard.owner];
        if (has_moved[index] || source_load < min_load) continue;
        for (size_t target = 0; target < owner_count; ++target) {
            const uint64_t peak_load = std::max(source_load - shard.load, loads[target] + shard.load);
            if (peak_load > kMaxRemainingShare * source_load) continue;
            const std::array rank{source_load, source_load - peak_load, source_load - loads[target]};
            if (rank <= best_rank || !can_move(shard, target, shards)) continue;
            best_rank = rank;
            best_move = {index, target};
        }
    }
    return best_move;
}

}  // namespace

std::vector<LoadBalancer::Shard> LoadBalancer::plan_moves(std::vector<Shard> shards, MoveFilter can_move, Instant now) {
    const Instant full_budget_time = now - kBurstMoveCount * kMoveInterval;
    budget_time_ = std::max(budget_time_.value_or(full_budget_time), full_budget_time);
    std::vector<Shard> moves;
    std::vector<bool> has_moved(shards.size());
    for (; min_load_ > 0 && *budget_time_ + kMoveInterval <= now; *budget_time_ += kMoveInterval) {
        const std::optional<Move> move = find_best_move(shards, has_moved, owner_count_, min_load_, can_move);
        if (!move) break;
        has_moved[move->shard_index] = true;
        shards[move->shard_index].owner = move->target;
        moves.push_back(shards[move->shard_index]);
    }
    return moves;
}

}  // namespace vdarray
