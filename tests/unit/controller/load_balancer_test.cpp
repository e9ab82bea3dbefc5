#include "controller/control_plane/load_balancer.h"

#include <gmock/gmock.h>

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
