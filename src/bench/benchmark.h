// A whole benchmark: create volumes, prefill them, run phases, and read everything back.
#pragma once

#include <atomic>
#include <deque>

#include "bench/array_description.h"
#include "bench/load_thread.h"
#include "bench/progress_line.h"
#include "bench/report.h"

namespace vdarray {

struct BenchmarkOptions {
    VolumeSet volume_set;
    std::optional<ControllerIndex> owner;  // Leaves out the volumes that this controller does not own at the start.
    Workload workload;
    bool should_check_history = false;
    Duration timeout = 30s;
    size_t thread_count = 1;       // An upper limit: each thread needs a volume.
    size_t bulk_thread_count = 0;  // Further threads, for the checkpoints and backups of a database mix.
    std::vector<int> cpus;         // Threads are pinned to these and poll. Empty: they are not pinned, and sleep.
    std::string directory;         // Of a local array. Empty otherwise.
};

// Selects the volumes that get requests in a phase.
struct VolumeFilter {
    size_t count = SIZE_MAX;  // Only the first volumes.
    std::optional<ControllerIndex> owner;
};

// Call prefill_volumes, then run_phase any number of times, then verify_volumes. Each prints progress to stderr, and
// returns its part of the report or the first I/O error, timeout or wrong data, after which no call may follow.
class Benchmark {
public:
    Benchmark(const AdminClient& admin, BenchmarkOptions options) : admin_(admin), options_(std::move(options)) {}

    Result<Json> prefill_volumes(const ConnectionOptions& connection);
    // Ends the phase within a second of `is_interrupted` becoming true.
    Result<Json> run_phase(LoadPhase phase, const VolumeFilter& active_volumes, const ConnectionOptions& connection,
                           const std::atomic<bool>& is_interrupted);
    Result<Json> verify_volumes(const ConnectionOptions& connection);

private:
    using PhaseFutures = std::vector<std::future<Result<PhaseStatistics>>>;

    Status select_volumes();
    Status start_threads();
    size_t get_foreground_thread_count() const { return std::min(options_.thread_count, volumes_.size()); }
    Status connect_volumes(const ConnectionOptions& connection);
    // Returns the seconds that the sweep took.
    Result<double> sweep_slots(std::string_view name, Task<Status> (LoadGenerator::*sweep)());
    Result<PhaseFutures> start_phase(const LoadPhase& phase, Instant start);
    void monitor_phase(size_t second_index, PhaseResult& result);
    // Makes multipath clients follow ownership. Returns the array's unflushed bytes.
    std::optional<uint64_t> poll_array();

    const AdminClient& admin_;
    const BenchmarkOptions options_;
    ProgressLine progress_;
    std::vector<VolumeDescription> volumes_;
    uint64_t slot_count_ = 0;
    bool is_multipath_ = false;
    std::deque<LoadThread>
        threads_;  // The foreground threads, and then the bulk threads, each of which has all volumes.
};

}  // namespace vdarray
