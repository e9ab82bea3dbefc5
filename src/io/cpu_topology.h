// Chooses CPUs by their physical cores and NUMA nodes.
#pragma once

#include <cstddef>
#include <map>
#include <vector>

namespace vdarray {

struct CpuLocation {
    int numa_node = 0;
    int core = 0;  // The lowest of the CPU's SMT siblings.

    auto operator<=>(const CpuLocation&) const = default;
};

// By CPU. One that is absent counts as a core of its own on NUMA node 0.
using CpuTopology = std::map<int, CpuLocation>;

struct CpuDemand {
    size_t foreground_count = 0;
    size_t background_count = 0;  // Foreground threads share cores to leave this many CPUs.
    size_t core_offset = 0;       // Differs between nodes, so that containers on one machine choose different cores.
};

struct CpuDivision {
    std::vector<int> foreground_cpus;  // One of each of its cores, and then their siblings in the same order.
    std::vector<int> background_cpus;
};

CpuTopology detect_cpu_topology();

// Makes SMT siblings adjacent, and the CPUs of each NUMA node.
std::vector<int> sort_cpus_by_core(std::vector<int> cpus, const CpuTopology& topology);

// Gives the foreground whole cores on as few NUMA nodes as possible, and leaves their other siblings idle. The
// background stays on those nodes if they have enough CPUs left. Requires more `cpus` than demand.foreground_count.
CpuDivision divide_cpus(const std::vector<int>& cpus, const CpuTopology& topology, const CpuDemand& demand);

}  // namespace vdarray
