// Sends one thread's requests, verifies the replies and measures their latency.
#pragma once

#include "bench/data_verifier.h"
#include "bench/pending_table.h"
#include "bench/phase_statistics.h"
#include "bench/workload.h"
#include "io/async.h"
#include "io/random.h"

namespace vdarray {

// The state that the threads of a database mix share for one volume.
struct DatabaseVolumeState {
    std::atomic<BulkJob> bulk_job = BulkJob::kNone;
    std::atomic<uint64_t> log_end = 0;  // The offset after the latest commit.
};

// Copies refer to the same volume, and may be used on different threads.
struct LoadVolume {
    size_t index = 0;  // Into the benchmark's list of volumes.
    std::string name;
    VolumeLayout layout;
    std::shared_ptr<DataVerifier> verifier;
    std::shared_ptr<DatabaseVolumeState> database = std::make_shared<DatabaseVolumeState>();
};

struct PlannedRequest {
    size_t volume_index = 0;  // Into the dispatcher's volumes.
    uint64_t slot = 0;
    uint32_t length = 0;
    BlockOperation operation = BlockOperation::kRead;
    std::optional<DatabaseStream> stream;
    uint32_t* pending_count = nullptr;  // If set, it includes this request until the reply.
};

// Tasks return early after the first I/O error, timeout or wrong data.
class RequestDispatcher {
public:
    // A volume that gives no reply for `timeout` is an error.
    RequestDispatcher(Executor& executor, Random& random, std::vector<LoadVolume> volumes, Duration timeout);

    // Takes one element per volume, and must precede the first request. `should_resend` resends after kUnavailable, and
    // needs clients that reconnect.
    void attach_clients(std::vector<VolumeClients> clients, bool should_resend);
    void detach_clients();
    bool is_connected() const;

    size_t get_volume_count() const { return volumes_.size(); }
    const LoadVolume& get_volume(size_t index) const { return volumes_[index]; }
    const Status& get_error() const { return error_; }
    // Runs the final checks of the verifiers.
    Status finish_checks();

    // Returns at `start`.
    Task<> start_phase(Instant start, Duration duration);
    bool is_phase_running() const { return error_.ok() && executor_.get_time() < phase_end_; }
    void end_phase() { phase_end_ = std::min(phase_end_, executor_.get_time()); }
    Task<> wait_for_phase_end();
    // Returns when the phase has ended and no request is pending.
    Task<Result<PhaseStatistics>> finish_phase();
    // For a progress display: the reply count of that second, and the latencies of the replies since the last call.
    SecondStatistics take_progress(size_t second_index) {
        return {statistics_.get_second(second_index).reply_count, std::exchange(recent_latency_, {})};
    }

    void start_request(const PlannedRequest& plan) { start_request(plan, executor_.get_time()); }
    // Calls `plan_request` for each Poisson arrival of the phase from `start` on; nullopt skips the arrival. Sends each
    // as soon as memory allows, and drops those still unsent kSendGrace after the end.
    Task<> run_open_loop(double rate, Instant start, std::function<std::optional<PlannedRequest>()> plan_request);
    uint64_t get_pending_count() const { return pending_.get_size(); }
    Task<> wait_until_pending_below(uint64_t limit);
    // Returns after the next reply, and at least as often as timeouts are checked.
    Future<> wait_for_change() { return changed_.wait(); }

    static constexpr Duration kSendGrace = 1s;
    static constexpr uint64_t kMaxPendingCount = 32768;
    static constexpr uint64_t kMaxPendingBytes = 128 * kMiB;

private:
    struct VolumeState : LoadVolume {
        VolumeClients clients;  // Each request uses a random one.
        uint64_t pending_count = 0;
        Instant last_progress_time;
        LatencyHistogram latency;
    };

    struct Request {
        PlannedRequest plan;
        BulkJob bulk_job = BulkJob::kNone;  // Of the volume, when the request was started.
        BlockClient* client = nullptr;
        Instant scheduled_time;
        Attempt attempt;
        std::vector<Attempt> failed_attempts;
    };

    Task<> detect_timeouts();
    bool can_send() const { return pending_.get_size() < kMaxPendingCount && pending_bytes_ < kMaxPendingBytes; }
    Request make_request(const PlannedRequest& plan, Instant scheduled_time);
    void start_request(const PlannedRequest& plan, Instant scheduled_time);
    void send_attempt(size_t id);
    void handle_reply(size_t id, BlockResult result);
    void record_reply(const Request& request);
    void record_latency(const Request& request, Instant end_time);
    void record_error(const VolumeState& volume, const Status& error);

    Executor& executor_;
    Random& random_;
    const Duration timeout_;
    std::vector<VolumeState> volumes_;
    bool should_resend_ = false;
    PendingTable<Request> pending_;
    uint64_t pending_bytes_ = 0;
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
