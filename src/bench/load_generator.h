// One thread's share of a benchmark.
#pragma once

#include "bench/data_verifier.h"
#include "bench/pending_table.h"
#include "bench/phase_statistics.h"
#include "bench/workload.h"
#include "io/async.h"
#include "io/random.h"

namespace vdarray {

struct LoadVolume {
    std::string name;
    VolumeLayout layout;
    std::unique_ptr<DataVerifier> verifier;
};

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

    // Takes one element per volume, and must precede the first task. `should_resend` resends after kUnavailable, and
    // needs clients that reconnect.
    void attach_clients(std::vector<VolumeClients> clients, bool should_resend);
    void detach_clients();
    bool is_connected() const;

    Task<Status> prefill_slots();
    // An open loop sends each arrival as soon as memory allows, and drops those still unsent kSendGrace after the end.
    Task<Result<PhaseStatistics>> run_phase(LoadPhase phase, Instant start);
    // Reads every slot, and finishes the checks of the verifiers.
    Task<Status> verify_slots();

    // Makes the running phase end now.
    void end_phase() { phase_end_ = std::min(phase_end_, executor_.get_time()); }
    // For a progress display: the reply count of that second, and the latencies of the replies since the last call.
    SecondStatistics take_progress(size_t second_index) {
        return {statistics_.get_second(second_index).reply_count, std::exchange(recent_latency_, {})};
    }
    uint64_t get_swept_slot_count() const { return swept_slot_count_; }

    static constexpr Duration kSendGrace = 1s;
    static constexpr uint64_t kMaxPendingCount = 32768;
    static constexpr uint64_t kMaxPendingBytes = 128 * kMiB;

private:
    struct VolumeState : LoadVolume {
        VolumeClients clients;   // Each request uses a random one.
        uint64_t next_slot = 0;  // Of a sequential workload.
        uint64_t pending_count = 0;
        Instant last_progress_time;
        LatencyHistogram latency;
    };

    struct Target {
        VolumeState* volume = nullptr;
        uint64_t slot = 0;
    };

    struct Request {
        VolumeState* volume = nullptr;
        BlockClient* client = nullptr;
        Instant scheduled_time;
        Attempt attempt;
        std::vector<Attempt> failed_attempts;
    };

    Task<Status> sweep_slots(BlockOperation operation);
    Task<> run_closed_loop(uint32_t queue_depth);
    Task<> run_open_loop(double rate);
    Task<> wait_until_pending_below(uint64_t limit);
    Task<> detect_timeouts();

    Target locate_slot(uint64_t index);
    Target draw_target();
    Target select_target();
    BlockOperation select_operation();
    uint64_t get_pending_limit(uint64_t max_count, uint64_t max_bytes) const;
    void start_request(Target target, BlockOperation operation, Instant scheduled_time);
    void send_attempt(size_t id);
    void handle_reply(size_t id, BlockResult result);
    void record_reply(const Request& request);
    void record_latency(VolumeState& volume, BlockOperation operation, Instant scheduled_time, Instant end_time);
    void record_error(const VolumeState& volume, const Status& error);

    Executor& executor_;
    const LoadGeneratorOptions options_;
    SeededRandom random_;
    std::vector<VolumeState> volumes_;
    std::vector<uint64_t> cumulative_slot_counts_;
    bool should_resend_ = false;
    RequestMix mix_;
    uint64_t active_slot_count_ = 0;
    Target next_target_;
    PendingTable<Request> pending_;
    uint64_t swept_slot_count_ = 0;
    bool is_measuring_ = false;
    Instant phase_start_;
    Instant phase_end_;
    PhaseStatistics statistics_;
    LatencyHistogram recent_latency_;
    Status error_;
    Condition changed_;
    TaskScope scope_;
};

}  // namespace vdarray
