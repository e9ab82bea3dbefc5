#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "local/ports.h"
#include "local/process.h"
#include "local/profiles.h"

namespace vdarray {
namespace {

std::vector<int> make_cpu_range(int first, int count) {
    std::vector<int> cpus(count);
    std::iota(cpus.begin(), cpus.end(), first);
    return cpus;
}

TEST(CpuLayoutTest, PartitionsTheAllowedCpus) {
    Config config = make_local_config(*find_profile("saltmarsh"));
    const std::vector<int> allowed_cpus = make_cpu_range(8, 32);
    std::vector<int> used_cpus = assign_cpus(config, allowed_cpus);
    std::set<std::vector<int>> cpu_sets{config.controllers[0].background_cpus};
    visit_nodes(config, [&](const NodeConfig& node) {
        EXPECT_FALSE(node.foreground_cpus.empty());
        EXPECT_GE(node.background_cpus.size(), 2);
        EXPECT_THAT(node.background_cpus, testing::IsSubsetOf(config.controllers[0].background_cpus));
        cpu_sets.insert(node.foreground_cpus);
    });
    for (const std::vector<int>& cpus : cpu_sets) used_cpus.insert(used_cpus.end(), cpus.begin(), cpus.end());
    EXPECT_THAT(used_cpus, testing::UnorderedElementsAreArray(allowed_cpus));
    EXPECT_GT(*config.io.poll_duration, 0s);
}

TEST(CpuLayoutTest, GivesUpAppendThreadsBeforeClientCpus) {
    Config config = make_local_config(*find_profile("saltmarsh"));
    for (const auto& [cpu_count, controller_count, client_count, background_count] :
         {std::array{32, 12, 5, 8}, {28, 8, 5, 8}, {24, 8, 5, 5}, {20, 8, 4, 4}}) {
        EXPECT_EQ(assign_cpus(config, make_cpu_range(0, cpu_count)).size(), client_count);
        EXPECT_EQ(config.controllers[0].foreground_cpus.size(), controller_count);
        EXPECT_EQ(config.controllers[0].background_cpus.size(), background_count);
    }
}

TEST(CpuLayoutTest, ReferenceProfileHasTenWorkersFrom32Cpus) {
    EXPECT_EQ(make_local_config(*find_profile("saltmarsh", 31)).controller.worker_count, 8);
    Config config = make_local_config(*find_profile("saltmarsh", 32));
    EXPECT_EQ(config.controller.worker_count, 10);
    EXPECT_EQ(assign_cpus(config, make_cpu_range(0, 32)).size(), 5);
    EXPECT_EQ(config.controllers[0].foreground_cpus.size(), 14);
    EXPECT_EQ(config.controllers[0].background_cpus.size(), 6);
}

TEST(CpuLayoutTest, NeitherPinsNorPollsOnFewCpus) {
    Config config = make_local_config(*find_profile("saltmarsh"));
    assign_cpus(config, make_cpu_range(0, 32));
    EXPECT_TRUE(assign_cpus(config, make_cpu_range(0, 8)).empty());
    visit_nodes(config, [](const NodeConfig& node) {
        EXPECT_TRUE(node.foreground_cpus.empty() && node.background_cpus.empty());
    });
    EXPECT_EQ(*config.io.poll_duration, 0s);
}

TEST(PortLayoutTest, PortsAreDistinctAndInsideTheBlock) {
    constexpr uint16_t kBasePort = 20000;
    Config config = make_local_config(*find_profile("dev"));
    config.controller.worker_count = 24;
    std::set<uint16_t> ports = {assign_ports(config, kBasePort)};
    visit_nodes(config, [&](const auto& node) {
        for (const NodePort& port : list_ports(config, node)) EXPECT_TRUE(ports.insert(port.address.port).second);
    });
    EXPECT_EQ(*ports.begin(), kBasePort);
    EXPECT_LT(*ports.rbegin(), kBasePort + kPortBlockSize);
}

TEST(ProcessTest, IgnoresAProcessThatReusesThePid) {
    const ProcessId earlier_process{.pid = getpid(), .start_time = "another start time"};
    EXPECT_FALSE(is_process_running(earlier_process));
    EXPECT_TRUE(kill_processes({earlier_process, ProcessId{}}).ok());
}

}  // namespace
}  // namespace vdarray
