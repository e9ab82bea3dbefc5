// The resources that the array consumes during a phase.
#pragma once

#include <map>

#include "admin/admin_client.h"
#include "bench/write_stages.h"
#include "local/cluster_file.h"

namespace vdarray {

struct ProcessUsage {
    NodeRole role = NodeRole::kController;
    double cpu_seconds = 0;
};

// The CPU time that a hypervisor has withheld from this machine.
struct StealSample {
    double cpu_seconds = 0;
    Instant time;
};

using ThreadSeconds = std::map<std::string, double>;  // By ROLE/NODE/THREAD. Includes the threads of this process.

// Nodes that are down are omitted.
struct ServerSample {
    std::map<int, ProcessUsage> processes;                       // By pid. Empty for a remote array.
    std::map<std::string, std::map<std::string, double>> nodes;  // Metrics by node and name, summed over labels.
    ThreadSeconds busy_seconds;
    ThreadSeconds stall_seconds;
    StageSample write_stages;
    StealSample steal;
};

StealSample sample_steal_time();
// Returns the mean number of CPUs that were withheld between the samples.
double compute_stolen_cpus(const StealSample& before, const StealSample& after);

// `directory` is that of a local array, or empty.
ServerSample sample_servers(const AdminClient& admin, const std::string& directory);
// A figure that the samples do not determine is null.
Json describe_server_usage(const ServerSample& before, const ServerSample& after, uint64_t request_count);
// Returns the increase of each thread of both samples, as a share of `duration`.
Json describe_thread_shares(const ThreadSeconds& before, const ThreadSeconds& after, Duration duration);

}  // namespace vdarray
