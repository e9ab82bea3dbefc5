#include <gtest/gtest.h>

#include "simulation/script.h"

namespace vdarray {
namespace {

// Each controller reaches 5 drives, but for shard 1 one of those of controller 0 is not a member.
TEST(PartialPartitionTest, ShardsLeaveTheControllerThatReachesTooFewMembers) {
    const auto steps = [](Script& script) {
        script.scenario.start_load();
        script.wait_for(500ms);
        script.partition(1, {0, 1});
        script.restart_drives({1});
        script.wait_for(1s);
        script.partition(0, {4, 5});
        for (int count = 0; count < 20; ++count) {
            script.wait_for(1s);
            script.scenario.expect_progress();
        }
    };
    const RunOptions options =
        make_run_options({.steps = steps, .shard_count = 2, .log_size = 512 * kKiB, .has_hosts = true});
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
}

// The hosts cancel their writes before array.failure_timeout has passed, which must not count as progress.
TEST(PartialPartitionTest, ShardsMoveAlthoughTheHostsKeepReconnecting) {
    const auto steps = [](Script& script) {
        script.scenario.start_load();
        script.wait_for(500ms);
        script.partition(1, {0, 1});
        script.partition(0, {4, 5});
        for (int count = 0; count < 20; ++count) {
            script.wait_for(1s);
            script.scenario.expect_progress();
        }
    };
    RunOptions options =
        make_run_options({.steps = steps, .shard_count = 2, .log_size = 512 * kKiB, .has_hosts = true});
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.workload.host_count = 1;
        tunables.workload.request_timeout = 300ms;
    };
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
}

}  // namespace
}  // namespace vdarray
