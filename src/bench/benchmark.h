// A whole benchmark: create volumes, prefill them, run the phases, and read everything back.
#pragma once

#include <atomic>

#include "bench/array_description.h"
#include "bench/workload.h"

namespace vdarray {

struct BenchmarkOptions {
    VolumeSet volume_set;
    std::optional<ControllerIndex> owner;  // Leaves out the volumes that this controller does not own at the start.
    Workload workload;
    ConnectionOptions connection;
    std::vector<LoadPhase> phases;
    bool should_check_history = false;
    Duration timeout = 30s;
    size_t thread_count = 1;  // An upper limit: each thread needs a volume and, in a closed loop, a request.
    std::vector<int> cpus;    // Threads are pinned to these and poll. Empty: they are not pinned, and sleep.
    std::string directory;    // Of a local array. Empty otherwise.
};

// Prints progress to stderr, and returns the report. Gives an error at the first I/O error, timeout or wrong data.
// Once `is_interrupted`, it ends the running phase, skips the others, and still verifies the data.
Result<Json> run_benchmark(const AdminClient& admin, const BenchmarkOptions& options,
                           const std::atomic<bool>& is_interrupted);

}  // namespace vdarray
