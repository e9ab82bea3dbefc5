#include "controller/control_plane/load_balancer.h"

#include <gmock/gmock.h>

#include <cmath>

namespace vdarray {
namespace {

using Shards = std::vector<LoadBalancer::Shard>;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr auto kAllowAll = [](const LoadBalancer::Shard&, size_t, auto) { return true; };

TEST(LoadBalancerTest, HotShardEndsUpAlone) {
    const Shards shards = {{0, 0, 100}, {1, 0, 27}, {2, 0, 23}, {3, 1, 36}, {4, 1, 25}, {5, 2, 30}};
    EXPECT_THAT(LoadBalancer(3, 10).plan_moves(shards, kAllowAll, {}),
                ElementsAre(FieldsAre(1, 2, 27), FieldsAre(2, 2, 23)));
}

TEST(LoadBalancerTest, NothingMovesForASmallGainOrALightLoad) {
    EXPECT_THAT(LoadBalancer(2, 10).plan_moves({{0, 0, 100}, {1, 0, 5}, {2, 1, 20}}, kAllowAll, {}), IsEmpty());
    const Shards shards = {{0, 0, 50}, {1, 0, 50}};
    EXPECT_THAT(LoadBalancer(2, 101).plan_moves(shards, kAllowAll, {}), IsEmpty());
    EXPECT_THAT(LoadBalancer(2, 0).plan_moves(shards, kAllowAll, {}), IsEmpty());
}

TEST(LoadBalancerTest, OnePlanEvensOutZipfLoadsAndIsStable) {
    constexpr size_t kOwnerCount = 4;
    constexpr ShardId kShardCount = 16;
    for (const double exponent : {0.3, 0.5, 0.6, 0.8, 1.0, 1.2}) {
        Shards shards;
        for (ShardId id = 0; id < kShardCount; ++id) shards.push_back({id, id % kOwnerCount});
        uint64_t total_load = 0;
        for (size_t volume = 0; volume < 200; ++volume) {
            const auto load = static_cast<uint64_t>(20'000 * std::pow(volume + 1, -exponent));
            shards[volume % kShardCount].load += load;
            total_load += load;
        }
        LoadBalancer balancer(kOwnerCount, 10);
        for (const auto& move : balancer.plan_moves(shards, kAllowAll, {})) shards[move.id] = move;
        std::array<uint64_t, kOwnerCount> loads{};
        for (const auto& shard : shards) loads[shard.owner] += shard.load;
        EXPECT_LE(std::ranges::max(loads), 1.06 * std::max(total_load / kOwnerCount, shards[0].load)) << exponent;
        EXPECT_THAT(balancer.plan_moves(shards, kAllowAll, {}), IsEmpty()) << exponent;
    }
}

TEST(LoadBalancerTest, FilterRestrictsShardsAndTargets) {
    const auto filter = [](const LoadBalancer::Shard& shard, size_t target, auto) {
        return shard.id == 1 && target == 2;
    };
    EXPECT_THAT(LoadBalancer(3, 10).plan_moves({{0, 0, 50}, {1, 0, 30}}, filter, {}), ElementsAre(FieldsAre(1, 2, 30)));
}

TEST(LoadBalancerTest, ShiftingLoadCausesMovesAtABoundedRate) {
    LoadBalancer balancer(2, 10);
    size_t move_count = 0;
    for (int second = 0; second <= 600; ++second) {
        move_count += balancer.plan_moves({{0, 0, 50}, {1, 0, 50}}, kAllowAll, Instant(second * 1s)).size();
    }
    EXPECT_EQ(move_count, LoadBalancer::kBurstMoveCount + 600s / LoadBalancer::kMoveInterval);
}

}  // namespace
}  // namespace vdarray
