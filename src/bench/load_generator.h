// One thread's share of a benchmark.
#pragma once

#include "bench/request_dispatcher.h"
#include "bench/slot_sampler.h"

namespace vdarray {

struct LoadGeneratorOptions {
    Workload workload;
    Duration timeout = 30s;  // A volume that gives no reply for this long is an error.
};

// Runs one task at a time. Each returns when no request is pending, or with the first I/O error, timeout or wrong data,
// after which the generator must not be used.
class LoadGenerator {
public:
    LoadGenerator(Executor& executor, const LoadGeneratorOptions& options, std::vector<LoadVolume> volumes,
                  uint64_t seed);

    RequestDispatcher& get_dispatcher() { return dispatcher_; }

    Task<Status> prefill_slots();
    Task<Result<PhaseStatistics>> run_phase(LoadPhase phase, Instant start);
    // Reads every slot, and finishes the checks of the verifiers.
    Task<Status> verify_slots();

    uint64_t get_swept_slot_count() const { return swept_slot_count_; }

private:
    SlotSampler make_sampler(const std::set<size_t>& idle_volumes) const;
    Task<Status> sweep_slots(BlockOperation operation);
    Task<> run_uniform_load(const LoadPhase& phase, Instant start);
    VolumeSlot draw_target();
    PlannedRequest plan_request(const RequestMix& mix);

    const Workload workload_;
    SeededRandom random_;
    RequestDispatcher dispatcher_;
    SlotSampler active_slots_;
    std::vector<uint64_t> next_slots_;  // By volume, in a sequential workload.
    VolumeSlot next_target_;
    uint64_t swept_slot_count_ = 0;
};

}  // namespace vdarray
