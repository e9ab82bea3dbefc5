// Finds out whether one node can use the bucket, from probes and from the node's other requests. See
// journal/bucket-access.md.
#pragma once

#include <map>

#include "format/object_store_status.h"
#include "io/async.h"
#include "io/bucket_setting_gauges.h"
#include "io/runtime.h"

namespace vdarray {

// Runs on the thread of its runtime. Durations are counted in ticks of that thread, so that its pause is no failure.
class AccessMonitor {
public:
    static constexpr Duration kTickInterval = 100ms;
    static constexpr Duration kProbeInterval = 1s;
    // A fault of the bucket itself is seen by all nodes, and its end too, within less than this of each other.
    static constexpr Duration kMaxDetectionSkew = 2s;

    // PUT, DELETE and LIST are probed after each `idle_probe_interval` while the node does not use them.
    AccessMonitor(const Runtime& runtime, size_t node_index, Duration idle_probe_interval);
    ~AccessMonitor();

    // Returns `runtime` with an object store whose requests are observed. Call it before the node's threads run.
    Runtime observe_requests(const Runtime& runtime);
    // Probes start once `array_id` is not 0.
    void set_array_id(ArrayId array_id) { array_id_ = array_id; }
    // While enabled, the observed requests of this thread fail at once, even in flight, if their probe is failing.
    void set_fail_fast(bool is_enabled) { is_fail_fast_enabled_ = is_enabled; }
    const ObjectStoreStatus& get_status() const { return status_; }

private:
    class ObservedStore;

    // A request's operation, and the first two components of its key.
    using RequestClass = std::pair<ObjectOperation, std::string>;

    struct Probe {
        Duration next_attempt_time{};
        std::optional<Duration> pending_since;            // The first attempt after the last success.
        std::optional<Duration> request_success_time;     // Of an observed request with the same operation.
        std::optional<Duration> conclusive_success_time;  // The same, without uploads below the probe's payload size.
        std::optional<Duration> request_start_time;       // Of the first observed request since that success.
        bool has_succeeded = false;
        bool is_failing = false;
        std::string denied_directory;  // Where other requests were denied. Probes go there until one succeeds.
        Status error;
    };

    struct FailureStreak {
        Duration start_time{};
        Duration length{};
        Duration expiry_time{};
        int failure_count = 0;
        Status error;
    };

    Probe& get_probe(ObjectOperation operation) { return probes_[static_cast<size_t>(operation)]; }
    Task<> run_ticks();
    bool is_overdue(const Probe& probe) const;
    Task<> attempt_probe(ObjectOperation operation);
    Task<Status> send_probe(ObjectOperation operation, bool has_payload);
    void count_key_change();
    void delete_outdated_probes(const ObjectListing& listing);
    void record_start(ObjectOperation operation);
    void record_result(const RequestClass& request_class, const Status& status, Duration latency, bool is_small_upload);
    // Returns the error with which `operation` must fail at once, or OK.
    Status get_fail_fast_error(ObjectOperation operation);
    std::string describe_probe_failure(ObjectOperation operation);
    void update_status();

    Runtime runtime_;
    const size_t node_index_;
    const Duration idle_probe_interval_;
    ArrayId array_id_ = 0;
    std::string key_suffix_;
    uint64_t key_change_count_ = 0;
    Duration tick_time_{};
    Duration last_probe_failure_time_ = Duration::min();
    std::optional<Duration> probe_success_time_;  // Of any operation.
    std::array<Probe, kObjectOperations.size()> probes_;
    std::map<RequestClass, FailureStreak> streaks_;
    bool is_fail_fast_enabled_ = false;
    Condition ticked_;
    ObjectStoreStatus status_;
    std::vector<BucketSettingGauges> setting_gauges_;  // Those of the probes first.
    std::vector<std::unique_ptr<ObservedStore>> stores_;
    TaskScope tasks_;
};

}  // namespace vdarray
