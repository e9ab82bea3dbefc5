#include "controller/control_plane/load_balancer.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace vdarray {
namespace {

using Shard = LoadBalancer::Shard;

// A step must lower the higher load of its two owners by a share of the source's load. That share is 6 standard
// deviations of the load's measurement, within these limits.
constexpr double kMinRequiredGain = 0.04;
constexpr double kMaxRequiredGain = 0.1;
constexpr double kRequiredDeviationCount = 6;

struct BalancingStep {
    size_t shard_index = 0;
    size_t target = 0;
    std::optional<size_t> exchanged_index;  // A shard of `target`, which goes to the source.
};

// Returns the step that helps the busiest owner that can be helped, and among those, the one that helps it most per
// move. Shards are exchanged only where the load is high enough to be measured accurately.
std::optional<BalancingStep> find_best_step(std::span<const Shard> shards, size_t owner_count, uint64_t min_load,
                                            LoadBalancer::MoveFilter can_move) {
    std::vector<uint64_t> loads(owner_count);
    for (const Shard& shard : shards) loads[shard.owner] += shard.load;
    std::optional<BalancingStep> best_step;
    std::array<uint64_t, 3> best_rank{};  // The load of the source, the gain, and how much lighter the target is.
    for (size_t index = 0; index < shards.size(); ++index) {
        const Shard& shard = shards[index];
        const uint64_t source_load = loads[shard.owner];
        if (source_load < min_load) continue;
        const double noise = kRequiredDeviationCount / std::sqrt(source_load);
        const double max_peak_load = (1 - std::clamp(noise, kMinRequiredGain, kMaxRequiredGain)) * source_load;
        const auto consider_step = [&](size_t target, std::optional<size_t> exchanged_index) {
            const uint64_t moved_load = shard.load - (exchanged_index ? shards[*exchanged_index].load : 0);
            const uint64_t peak_load = std::max(source_load - moved_load, loads[target] + moved_load);
            if (peak_load > max_peak_load) return;
            const std::array rank{source_load, (source_load - peak_load) / (exchanged_index ? 2 : 1),
                                  source_load - loads[target]};
            if (rank <= best_rank || !can_move(shard, target, shards)) return;
            if (exchanged_index && !can_move(shards[*exchanged_index], shard.owner, shards)) return;
            best_rank = rank;
            best_step = {index, target, exchanged_index};
        };
        for (size_t target = 0; target < owner_count; ++target) consider_step(target, std::nullopt);
        for (size_t other = 0; other < shards.size() && noise < kMaxRequiredGain; ++other) {
            if (shards[other].load < shard.load) consider_step(shards[other].owner, other);
        }
    }
    return best_step;
}

std::vector<Shard> list_moved_shards(std::span<const Shard> initial, std::span<const Shard> planned) {
    std::vector<Shard> moves;
    for (size_t index = 0; index < initial.size(); ++index) {
        if (planned[index].owner != initial[index].owner) moves.push_back(planned[index]);
    }
    return moves;
}

}  // namespace

std::vector<Shard> LoadBalancer::plan_moves(std::vector<Shard> shards, MoveFilter can_move, Instant now) {
    const Instant full_budget_time = now - kBurstMoveCount * move_interval_;
    budget_time_ = std::max(budget_time_.value_or(full_budget_time), full_budget_time);
    const int64_t max_move_count = min_load_ == 0 ? 0 : (now - *budget_time_) / move_interval_;
    const std::vector<Shard> initial = shards;
    std::vector<Shard> moves;
    while (max_move_count > 0) {
        const std::optional<BalancingStep> step = find_best_step(shards, owner_count_, min_load_, can_move);
        if (!step) break;
        if (step->exchanged_index) shards[*step->exchanged_index].owner = shards[step->shard_index].owner;
        shards[step->shard_index].owner = step->target;
        std::vector<Shard> next_moves = list_moved_shards(initial, shards);
        if (std::ssize(next_moves) > max_move_count) break;
        moves = std::move(next_moves);
    }
    *budget_time_ += std::ssize(moves) * move_interval_;
    return moves;
}

}  // namespace vdarray
