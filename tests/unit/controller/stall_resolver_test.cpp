#include "controller/control_plane/stall_resolver.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

constexpr StallResolver::Observation kWorking{kAllSlots};
constexpr StallResolver::Observation kHanging{kAllSlots, /*is_stalled=*/true, /*is_cause_unknown=*/true};

std::optional<ControllerIndex> observe_for(StallResolver& resolver, const StallResolver::Observations& observations,
                                           Duration duration) {
    for (Duration time{}; time < duration; time += 200ms) resolver.add_observations(observations, 200ms);
    return resolver.get_owner();
}

TEST(StallResolverTest, StallThatFollowsTheShardsMovesThemOnce) {
    StallResolver resolver(1s);
    EXPECT_EQ(observe_for(resolver, {kHanging, kWorking}, 4s), 1);
    EXPECT_EQ(observe_for(resolver, {kWorking, kHanging}, 10min), 1);
    EXPECT_EQ(observe_for(resolver, {kWorking, kWorking}, 4s), std::nullopt);
    EXPECT_EQ(observe_for(resolver, {kHanging, kWorking}, 4s), 1);
    EXPECT_EQ(observe_for(resolver, {kWorking, kWorking}, 4s), 1) << "the failback delay has doubled";
}

TEST(StallResolverTest, OwnerIsReleasedOnceItsPeerReachesMoreDrives) {
    StallResolver resolver(1s);
    constexpr StallResolver::Observation kCutOff{0b1111100};
    EXPECT_EQ(observe_for(resolver, {kCutOff, {0b1110011, /*is_stalled=*/true}}, 1min), 0);
    EXPECT_EQ(observe_for(resolver, {kCutOff, {0b1110011}}, 1min), 0);
    EXPECT_EQ(observe_for(resolver, {kCutOff, kWorking}, 4s), std::nullopt);
}

TEST(StallResolverTest, OverloadAndSharedStallsMoveNothing) {
    StallResolver resolver(1s);
    EXPECT_EQ(observe_for(resolver, {kWorking, {kAllSlots, /*is_stalled=*/true}}, 1min), std::nullopt);
    EXPECT_EQ(observe_for(resolver, {kHanging, kHanging}, 1min), std::nullopt);
}

}  // namespace
}  // namespace vdarray
