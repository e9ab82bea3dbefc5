#include "io/node_defaults.h"

#include <gmock/gmock.h>

#include <numeric>

#include "common/config_file.h"

namespace vdarray {
namespace {

class NodeDefaultsTest : public testing::Test {
protected:
    NodeDefaultsTest() {
        config.controllers.resize(kControllerCount);
        config.drives.resize(kDriveGroupSize);
        size_t node_count = 0;
        visit_nodes(config, [&](NodeConfig& node) { node.host = "node-" + std::to_string(node_count++); });
    }

    Config resolve_controller(size_t cpu_count) {
        resources.cpus.resize(cpu_count);
        std::iota(resources.cpus.begin(), resources.cpus.end(), 0);
        Config resolved = config;
        apply_controller_defaults(resolved, 1, resources);
        return resolved;
    }

    void expect_no_polling() {
        const Config resolved = resolve_controller(32);
        EXPECT_EQ(resolved.io.poll_duration, 0ns);
        EXPECT_EQ(resolved.controller.append_thread_count, 0U);
        EXPECT_TRUE(resolved.controllers[1].foreground_cpus.empty());
    }

    Config config;
    NodeResources resources{.memory_bytes = 32 * kGiB};
};

TEST_F(NodeDefaultsTest, ControllerThreadsFollowTheCpuCount) {
    for (const auto& [cpu_count, append_count, foreground_count, background_count] :
         {std::array{6U, 0U, 4U, 2U}, {8, 0, 4, 4}, {12, 2, 8, 4}, {16, 2, 12, 4}, {64, 2, 12, 8}}) {
        const Config resolved = resolve_controller(cpu_count);
        EXPECT_EQ(resolved.controller.append_thread_count, append_count);
        EXPECT_EQ(resolved.controller.background_thread_count, background_count);
        EXPECT_EQ(resolved.io.poll_duration, 1ms);
        std::vector<int> cpus = resolved.controllers[1].foreground_cpus;
        EXPECT_EQ(cpus.size(), foreground_count);
        std::ranges::copy(resolved.controllers[1].background_cpus, std::back_inserter(cpus));
        EXPECT_THAT(cpus, testing::UnorderedElementsAreArray(resources.cpus));
    }
    EXPECT_EQ(resolve_controller(4).io.poll_duration, 0ns);
}

TEST_F(NodeDefaultsTest, BackgroundThreadsShareNoCoreWithForegroundThreads) {
    for (int cpu = 0; cpu < 16; ++cpu) resources.topology[cpu] = {.core = cpu % 8};
    const NodeConfig node = resolve_controller(16).controllers[1];
    ASSERT_EQ(node.background_cpus.size(), 4);
    for (const int cpu : node.background_cpus) EXPECT_THAT(node.background_cpus, testing::Contains(cpu ^ 8));
    // While both controllers are up, each busy thread's sibling belongs to the half that sleeps.
    for (size_t index = 0; index < 6; ++index)
        EXPECT_EQ(node.foreground_cpus.at(index + 6), node.foreground_cpus[index] ^ 8);
}

TEST_F(NodeDefaultsTest, OnlyReservedThreadsWithoutADedicatedCpuCountAsSharing) {
    constexpr size_t kLastReservedPosition = 5;  // Of controller 1.
    EXPECT_TRUE(is_reserved_on_shared_cpu(resolve_controller(12), 1, kLastReservedPosition));
    EXPECT_FALSE(is_reserved_on_shared_cpu(resolve_controller(12), 1, kLastReservedPosition + 1));
    Config resolved = resolve_controller(16);
    resolved.controllers[0].foreground_cpus = resolved.controllers[1].foreground_cpus;
    EXPECT_FALSE(is_reserved_on_shared_cpu(resolved, 1, kLastReservedPosition));
    resolved.controllers[0].host = resolved.controllers[1].host;
    EXPECT_TRUE(is_reserved_on_shared_cpu(resolved, 1, kLastReservedPosition));
}

TEST_F(NodeDefaultsTest, HeapCoversAFailoverWithinAQuarterOfTheMemory) {
    EXPECT_EQ(resolve_controller(16).preallocation.controller_memory, 7 * kGiB);
    resources.memory_bytes = 4 * kGiB;
    EXPECT_EQ(resolve_controller(16).preallocation.controller_memory, kGiB);
    EXPECT_EQ(resolve_controller(16).controller.memory_bytes, 4 * kGiB);
}

TEST_F(NodeDefaultsTest, ClaimsNothingOnAMachineWithAnotherNode) {
    resources.local_hosts = {config.drives[3].host};
    expect_no_polling();
    EXPECT_EQ(resolve_controller(32).preallocation.controller_memory, 0U);
}

TEST_F(NodeDefaultsTest, DoesNotPollUnderACpuQuota) {
    resources.has_cpu_quota = true;
    expect_no_polling();
}

TEST_F(NodeDefaultsTest, ExplicitSettingsWin) {
    ASSERT_TRUE(apply_setting(config, "io.poll_duration=0").ok());
    expect_no_polling();
    ASSERT_TRUE(apply_setting(config, "io.poll_duration=auto").ok());
    config.controllers[1].foreground_cpus = {8, 9, 10, 11, 12, 13, 14, 15};
    const Config resolved = resolve_controller(32);
    EXPECT_EQ(resolved.io.poll_duration, 1ms);
    EXPECT_EQ(resolved.controller.append_thread_count, 2U);
    EXPECT_EQ(resolved.controllers[1].foreground_cpus, config.controllers[1].foreground_cpus);
}

TEST_F(NodeDefaultsTest, DrivesPinTheirLogThreadsToDifferentCpus) {
    resources.cpus = {0, 1, 2, 3};
    for (const size_t index : {0, 1, 2}) {
        apply_drive_defaults(config, index, resources);
        EXPECT_THAT(config.drives[index].foreground_cpus, testing::ElementsAre(3 - index));
        EXPECT_EQ(config.drives[index].background_cpus.size(), 3);
    }
}

}  // namespace
}  // namespace vdarray
