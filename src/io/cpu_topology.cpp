#include "io/cpu_topology.h"

#include <absl/cleanup/cleanup.h>
#include <hwloc.h>

#include <algorithm>
#include <set>

namespace vdarray {
namespace {

constexpr size_t kSufficientBackgroundCpuCount = 8;

using Core = std::vector<int>;

CpuLocation locate_cpu(const CpuTopology& topology, int cpu) {
    return topology.contains(cpu) ? topology.at(cpu) : CpuLocation{.core = cpu};
}

// Returns the cores in the order in which the foreground takes them.
std::vector<Core> rank_cores(const std::vector<int>& cpus, const CpuTopology& topology, size_t core_offset) {
    std::map<CpuLocation, Core, std::greater<>> cores;
    for (const int cpu : cpus) cores[locate_cpu(topology, cpu)].push_back(cpu);
    // This one comes last, as the kernel's own work tends to run there.
    const Core lowest_core = cores.extract(locate_cpu(topology, std::ranges::min(cpus))).mapped();
    std::map<int, std::vector<Core>, std::greater<>> nodes;
    for (const auto& [location, core] : cores) nodes[location.numa_node].push_back(core);
    std::multimap<size_t, std::vector<Core>, std::greater<>> nodes_by_size;
    for (const auto& [node, node_cores] : nodes) nodes_by_size.emplace(node_cores.size(), node_cores);
    std::vector<Core> ranking;
    for (const auto& [size, node_cores] : nodes_by_size) {
        std::ranges::rotate_copy(node_cores, node_cores.begin() + core_offset % size, std::back_inserter(ranking));
    }
    ranking.push_back(lowest_core);
    return ranking;
}

}  // namespace

CpuTopology detect_cpu_topology() {
    hwloc_topology_t machine = nullptr;
    if (hwloc_topology_init(&machine) != 0) return {};
    const absl::Cleanup cleanup = [machine] { hwloc_topology_destroy(machine); };
    hwloc_topology_set_flags(machine, HWLOC_TOPOLOGY_FLAG_DONT_CHANGE_BINDING);
    if (hwloc_topology_load(machine) != 0) return {};
    CpuTopology topology;
    for (int index = 0; index < hwloc_get_nbobjs_by_type(machine, HWLOC_OBJ_PU); ++index) {
        hwloc_obj* cpu = hwloc_get_obj_by_type(machine, HWLOC_OBJ_PU, index);
        const hwloc_obj* core = hwloc_get_ancestor_obj_by_type(machine, HWLOC_OBJ_CORE, cpu);
        topology[static_cast<int>(cpu->os_index)] = {hwloc_bitmap_first(cpu->nodeset),
                                                     hwloc_bitmap_first((core != nullptr ? core : cpu)->cpuset)};
    }
    return topology;
}

std::vector<int> sort_cpus_by_core(std::vector<int> cpus, const CpuTopology& topology) {
    std::ranges::sort(cpus, {}, [&](int cpu) { return std::pair(locate_cpu(topology, cpu), cpu); });
    return cpus;
}

CpuDivision divide_cpus(const std::vector<int>& cpus, const CpuTopology& topology, const CpuDemand& demand) {
    std::multimap<size_t, int> reserved_cpus;  // By their index within their core.
    std::set<int> foreground_nodes;
    for (const Core& core : rank_cores(cpus, topology, demand.core_offset)) {
        const bool leaves_enough = reserved_cpus.size() + core.size() + demand.background_count <= cpus.size();
        if ((leaves_enough ? reserved_cpus.count(0) : reserved_cpus.size()) >= demand.foreground_count) break;
        for (size_t index = 0; index < core.size(); ++index) reserved_cpus.emplace(index, core[index]);
        foreground_nodes.insert(locate_cpu(topology, core.front()).numa_node);
    }
    CpuDivision division{.background_cpus = cpus};
    for (const auto& [index, cpu] : reserved_cpus) {
        const bool is_needed = division.foreground_cpus.size() < demand.foreground_count;
        if (is_needed) division.foreground_cpus.push_back(cpu);
        if (is_needed || division.background_cpus.size() > demand.background_count)
            std::erase(division.background_cpus, cpu);
    }
    // Background threads preallocate the heap, so this also decides the NUMA node of the memory.
    std::vector<int> local_cpus = division.background_cpus;
    std::erase_if(local_cpus, [&](int cpu) { return !foreground_nodes.contains(locate_cpu(topology, cpu).numa_node); });
    if (local_cpus.size() >= kSufficientBackgroundCpuCount) division.background_cpus = std::move(local_cpus);
    return division;
}

}  // namespace vdarray
