// Measures whether this controller's network or CPUs delay it. See journal/controller-fitness.md.
#pragma once

#include "controller/control_plane/status_collector.h"

namespace vdarray {

class SpeedMonitor {
public:
    // The references outlive the monitor.
    struct Options {
        Executor& executor;
        const WorkerContext& context;
        const WorkerPool& workers;
        const DriveWatcher& drives;
        const StatusCollector& collector;
    };

    explicit SpeedMonitor(const Options& options);

    Lateness get_lateness() const { return lateness_; }
    // In one of the last two heartbeat intervals.
    bool was_recently_late() const { return was_recently_late_; }
    // True if a large backlog has begun to shrink. Concurrent flushes finish together, so its rate shows only later.
    bool may_be_catching_up() const;

    // An idle controller is not late even with little bandwidth or CPU time, so one that has yielded tests both.
    void set_load_test_enabled(bool is_enabled);
    bool has_passed_load_test() const { return load_test_failure_count_ < kMaxLoadTestFailureCount; }
    void record_peer_lateness(const Lateness& lateness);

private:
    static constexpr int kMaxLoadTestFailureCount = 2;  // In a row.

    struct Sample {
        void clear_lateness() {
            late_drives.clear();
            is_thread_late = is_worker_late = false;
        }

        std::set<size_t> late_drives;
        bool is_thread_late = false;
        bool is_worker_late = false;
        uint64_t unflushed_bytes = 0;
        uint64_t log_read_bytes = 0;  // Since the start of the process.
        Duration cpu_wait_time{};
    };

    Task<> run_sampling();
    Task<> sample_workers();
    void record_worker_cpu_times(std::vector<Duration> cpu_times);
    bool has_high_load() const;
    bool is_backlog_shrinking() const;
    bool is_reading_logs() const;
    void update_flush_allowance();
    uint64_t sum_log_read_bytes() const;
    size_t limit_sample_count(size_t interval_count);
    void add_sample(Sample sample);
    std::set<size_t> find_worst_drives() const;
    Task<> expose_slow_links();
    Task<> run_load_tests();
    Task<bool> test_bandwidth();
    Task<bool> test_cpu();

    Options options_;
    const Config::Array& timing_;
    Sample current_sample_;
    std::deque<Sample> samples_;
    Lateness lateness_;
    bool was_recently_late_ = false;
    Instant worker_deadline_ = Instant::max();  // For the answers to the last request for a sample.
    std::vector<Duration> worker_cpu_times_;
    Instant cpu_sample_time_;
    Duration own_cpu_time_{};     // Of the control thread, at the end of the last sample.
    Duration flush_allowance_{};  // The remaining time for the flush of replayed records.
    Instant busy_expiry_time_ = Instant::min();
    Instant pause_expiry_time_ = Instant::min();
    int load_test_failure_count_ = kMaxLoadTestFailureCount;
    TaskScope worker_samples_;
    TaskScope load_tests_;
    TaskScope comparisons_;
    TaskScope tasks_;
};

}  // namespace vdarray
