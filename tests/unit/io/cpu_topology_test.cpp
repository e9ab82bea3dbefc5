#include "io/cpu_topology.h"

#include <gmock/gmock.h>

#include <fstream>
#include <numeric>

#include "io/cpu_affinity.h"

namespace vdarray {
namespace {

using testing::ElementsAre;

// Two CPUs per core, numbered as Linux does on x86: the first of every core, and then the second.
struct Machine {
    Machine(int node_count, int cores_per_node) : cpus(2UL * node_count * cores_per_node) {
        std::iota(cpus.begin(), cpus.end(), 0);
        for (const int cpu : cpus) {
            const int core = cpu % (node_count * cores_per_node);
            topology[cpu] = {core / cores_per_node, core};
        }
    }

    std::vector<int> cpus;
    CpuTopology topology;
};

TEST(CpuTopologyTest, SiblingsOfForegroundCpusStayIdle) {
    const Machine machine(1, 4);
    const CpuDivision division = divide_cpus(machine.cpus, machine.topology, {2, 4});
    EXPECT_THAT(division.foreground_cpus, ElementsAre(3, 2));
    EXPECT_THAT(division.background_cpus, ElementsAre(0, 1, 4, 5));
}

TEST(CpuTopologyTest, ForegroundThreadsShareCoresBeforeTheBackgroundLacksCpus) {
    const Machine machine(1, 4);
    const CpuDivision division = divide_cpus(machine.cpus, machine.topology, {4, 4});
    EXPECT_THAT(division.foreground_cpus, ElementsAre(3, 2, 7, 6));
    EXPECT_THAT(division.background_cpus, ElementsAre(0, 1, 4, 5));
    EXPECT_THAT(divide_cpus(machine.cpus, machine.topology, {5, 4}).background_cpus, ElementsAre(0, 4, 5));
}

TEST(CpuTopologyTest, AllThreadsUseOneNumaNodeIfItIsLargeEnough) {
    const Machine machine(2, 8);
    const CpuDivision division = divide_cpus(machine.cpus, machine.topology, {4, 4, 6});
    EXPECT_THAT(division.foreground_cpus, ElementsAre(9, 8, 15, 14));
    EXPECT_THAT(division.background_cpus, ElementsAre(10, 11, 12, 13, 26, 27, 28, 29));
    EXPECT_EQ(divide_cpus(machine.cpus, machine.topology, {6, 4}).background_cpus.size(), 20);
}

TEST(CpuTopologyTest, SortingMakesSiblingsAdjacent) {
    const Machine machine(2, 2);
    EXPECT_THAT(sort_cpus_by_core(machine.cpus, machine.topology), ElementsAre(0, 4, 1, 5, 2, 6, 3, 7));
}

TEST(CpuTopologyTest, DetectedCoresMatchSysfs) {
    const CpuTopology topology = detect_cpu_topology();
    for (const int cpu : get_allowed_cpus()) {
        int first_sibling = -1;
        std::ifstream("/sys/devices/system/cpu/cpu" + std::to_string(cpu) + "/topology/thread_siblings_list") >>
            first_sibling;
        EXPECT_EQ(topology.at(cpu).core, first_sibling);
    }
}

}  // namespace
}  // namespace vdarray
