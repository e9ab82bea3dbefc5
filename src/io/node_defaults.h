// Chooses the settings whose value is "auto" from a node's CPUs and memory. See journal/node-defaults.md.
#pragma once

#include <set>

#include "common/config.h"
#include "io/cpu_topology.h"

namespace vdarray {

struct NodeResources {
    std::vector<int> cpus;
    CpuTopology topology;
    bool has_cpu_quota = false;  // A container may use less time than `cpus` have.
    uint64_t memory_bytes = 0;
    std::set<std::string> local_hosts;  // The addresses of this machine.
};

NodeResources detect_node_resources();

// These give a value to every automatic setting that node `index` uses, and can fill in its CPU lists.
void apply_controller_defaults(Config& config, size_t index, const NodeResources& resources);
void apply_drive_defaults(Config& config, size_t index, const NodeResources& resources);

// True if the thread at `position` of controller `index` sleeps until a failover, and a busy thread has the same CPU.
bool is_reserved_on_shared_cpu(const Config& config, size_t index, size_t position);

}  // namespace vdarray
