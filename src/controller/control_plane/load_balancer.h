// Chooses the shards to move so that the busiest owners get less load. An owner is a worker or a controller.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "common/types.h"

namespace vdarray {

class LoadBalancer {
public:
    struct Shard {
        ShardId id = 0;
        size_t owner = 0;
        uint64_t load = 0;
    };
    // `shards` is the placement after the moves that are already planned.
    using MoveFilter = absl::FunctionRef<bool(const Shard& shard, size_t target, std::span<const Shard> shards)>;

    // A move stalls its shard for a few milliseconds, so after `kBurstMoveCount` moves, one is allowed per interval.
    static constexpr Duration kMoveInterval = 10s;
    static constexpr Duration kWorkerMoveInterval = 1s;  // No host has to change its path.
    static constexpr int kBurstMoveCount = 32;

    // Owners with a load below `min_load` are left alone. A `min_load` of 0 disables balancing.
    LoadBalancer(size_t owner_count, uint64_t min_load, Duration move_interval = kMoveInterval)
        : owner_count_(owner_count), min_load_(min_load), move_interval_(move_interval) {}

    // Returns the shards that should move, with their new owners.
    std::vector<Shard> plan_moves(std::vector<Shard> shards, MoveFilter can_move, Instant now);

private:
    size_t owner_count_;
    uint64_t min_load_;
    Duration move_interval_;
    std::optional<Instant> budget_time_;  // The budget is what has accrued since this time. Absent: full.
};

}  // namespace vdarray
