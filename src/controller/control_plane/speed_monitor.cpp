#include "controller/control_plane/speed_monitor.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/throttle.h"

namespace vdarray {
namespace {

// A CPU quota with a period of one heartbeat interval would never delay a timer of that same period.
constexpr int kStepsPerInterval = 5;
constexpr size_t kMinPausesPerWindow = 5;
constexpr Duration kPauseLifetime = 30s;
constexpr size_t kIgnoredDriveCount = kDriveGroupSize - kFenceQuorum;
// Above this ShardLoad::total, late workers can be the effect of the load.
constexpr uint64_t kHighLoad = 2000;
constexpr double kBusyCpuShare = 0.3;
constexpr uint64_t kMinBacklogDecrease = 24 * kMiB;  // Over all samples.
// Over all samples. A link of 100 Mbit/s exceeds it beside the clients' traffic, and one of 20 Mbit/s cannot.
constexpr uint64_t kMinLogReadBytes = 6 * kMiB;
// A flush sends the replayed bytes back with up to 40% of parity.
constexpr int kFlushToReplayTimeRatio = 2;
constexpr Duration kMaxFlushAllowance = 30s;
constexpr uint8_t kSuspectPeerPercentage = 25;  // Early enough for a test to end before the peer yields.

// The test needs about 100 Mbit/s in each direction, and a quarter of a CPU.
constexpr Duration kLoadTestInterval = 1s;
constexpr size_t kEchoSize = kMiB;
constexpr Duration kEchoTimeout = 170ms;
constexpr Duration kCpuStepTime = 10ms;
constexpr int kCpuStepCount = 10;
constexpr Duration kCpuTimeout = 4 * kCpuStepCount * kCpuStepTime;

}  // namespace

SpeedMonitor::SpeedMonitor(const Options& options)
    : options_(options),
      timing_(options.context.config.array),
      samples_(2 * timing_.failure_timeout / timing_.heartbeat_interval),
      worker_samples_(options.executor),
      load_tests_(options.executor),
      comparisons_(options.executor),
      tasks_(options.executor) {
    tasks_.spawn(run_sampling());
}

Task<> SpeedMonitor::run_sampling() {
    const Duration step = timing_.heartbeat_interval / kStepsPerInterval;
    for (Instant start_time = options_.executor.get_time();;) {
        const Instant expected_time = options_.executor.get_time() + step;
        co_await sleep_for(step);
        const Instant now = options_.executor.get_time();
        current_sample_.is_thread_late |= now - expected_time > get_lateness_threshold(timing_);
        current_sample_.cpu_wait_time += now - expected_time;
        if (worker_samples_.get_task_count() == 0) worker_samples_.spawn(sample_workers());
        current_sample_.is_worker_late |= now > worker_deadline_ && !has_high_load();
        const size_t interval_count = (now - start_time) / timing_.heartbeat_interval;
        if (interval_count == 0) continue;
        start_time += interval_count * timing_.heartbeat_interval;

        for (size_t index = 0; index < options_.drives.get_drive_group_count(); ++index) {
            options_.drives.get_drive_group(index).collect_late_drives(current_sample_.late_drives);
        }
        for (const ShardStatus& shard : options_.collector.get_local_shards()) {
            current_sample_.unflushed_bytes += shard.usage.unflushed_bytes;
        }
        current_sample_.log_read_bytes = sum_log_read_bytes();
        current_sample_.cpu_wait_time /= interval_count;
        // Work of this thread, such as catalog updates, delays its view of everything, and the peer would inherit it.
        const Duration cpu_time = options_.executor.get_cpu_time();
        if (cpu_time - std::exchange(own_cpu_time_, cpu_time) >=
            kBusyCpuShare * interval_count * timing_.heartbeat_interval)
            current_sample_.clear_lateness();
        const Sample sample = std::exchange(current_sample_, {});
        for (size_t count = limit_sample_count(interval_count); count > 0; --count) add_sample(sample);
    }
}

Task<> SpeedMonitor::sample_workers() {
    worker_deadline_ = options_.executor.get_time() + get_lateness_threshold(timing_);
    const auto answers = co_await options_.workers.run_on_all([](Worker& worker) {
        return std::pair(worker.get_shards().take_late_drives(), worker.get_tasks().get_executor().get_cpu_time());
    });
    const auto cpu_times = std::views::values(answers);
    record_worker_cpu_times({cpu_times.begin(), cpu_times.end()});
    if (has_high_load()) co_return;
    current_sample_.is_worker_late |= options_.executor.get_time() > worker_deadline_;
    for (const auto& [drives, cpu_time] : answers) current_sample_.late_drives.insert(drives.begin(), drives.end());
}

// A worker that gets more CPU time than the load test needs is late because of its own work, whatever that work is.
void SpeedMonitor::record_worker_cpu_times(std::vector<Duration> cpu_times) {
    const Instant now = options_.executor.get_time();
    if (now - cpu_sample_time_ < 2 * timing_.heartbeat_interval) return;
    for (size_t index = 0; index < worker_cpu_times_.size(); ++index) {
        if (cpu_times[index] - worker_cpu_times_[index] < kBusyCpuShare * (now - cpu_sample_time_)) continue;
        busy_expiry_time_ = now + timing_.failure_timeout / 2;
        for (Sample& sample : samples_) sample.is_worker_late = false;
    }
    worker_cpu_times_ = std::move(cpu_times);
    cpu_sample_time_ = now;
}

// Flushing a backlog saturates the network and the CPUs, and shows that both are faster than the load test needs.
bool SpeedMonitor::is_backlog_shrinking() const {
    return samples_.front().unflushed_bytes > samples_.back().unflushed_bytes + kMinBacklogDecrease;
}

// A replay saturates the network before it can flush anything, and the peer would have to start it again.
bool SpeedMonitor::is_reading_logs() const {
    return samples_.back().log_read_bytes > samples_.front().log_read_bytes + kMinLogReadBytes;
}

// That flush saturates the same link, and shows no progress before a whole segment is written.
void SpeedMonitor::update_flush_allowance() {
    const Duration interval = timing_.heartbeat_interval;
    flush_allowance_ += is_reading_logs() ? kFlushToReplayTimeRatio * interval : -interval;
    const bool has_backlog = samples_.back().unflushed_bytes > kMinLogReadBytes;
    flush_allowance_ = has_backlog ? std::clamp<Duration>(flush_allowance_, 0ns, kMaxFlushAllowance) : 0ns;
}

uint64_t SpeedMonitor::sum_log_read_bytes() const {
    uint64_t size = 0;
    for (const BackgroundThread& thread : options_.context.background_threads)
        size += thread.log_reader->get_received_bytes();
    return size;
}

bool SpeedMonitor::may_be_catching_up() const {
    const uint64_t backlog = samples_.back().unflushed_bytes;
    return backlog > kMinBacklogDecrease &&
           std::ranges::any_of(samples_, [&](const Sample& sample) { return sample.unflushed_bytes > backlog; });
}

bool SpeedMonitor::has_high_load() const {
    if (options_.executor.get_time() < busy_expiry_time_) return true;
    uint64_t load = 0;
    for (const ShardStatus& shard : options_.collector.get_local_shards()) {
        if (shard.replay_remaining_bytes > 0) return true;
        load += shard.load.value_or(ShardLoad{}).total;
    }
    return load > kHighLoad;
}

// A single pause is left to array.failure_timeout. Repeated pauses beyond that would each start two views.
size_t SpeedMonitor::limit_sample_count(size_t interval_count) {
    const Instant now = options_.executor.get_time();
    const bool is_repeated_failure =
        interval_count >= samples_.size() / 2 && std::exchange(pause_expiry_time_, now + kPauseLifetime) > now;
    return is_repeated_failure
               ? samples_.size()
               : std::min<size_t>(interval_count, divide_rounding_up(samples_.size(), kMinPausesPerWindow));
}

void SpeedMonitor::add_sample(Sample sample) {
    samples_.pop_front();
    samples_.push_back(std::move(sample));
    update_flush_allowance();
    if (is_backlog_shrinking() || is_reading_logs() || flush_allowance_ > 0ns)
        std::ranges::for_each(samples_, &Sample::clear_lateness);
    const std::set<size_t> ignored_drives = find_worst_drives();
    const auto is_late = [&](const Sample& entry) {
        return entry.is_thread_late || entry.is_worker_late ||
               !std::ranges::includes(ignored_drives, entry.late_drives);
    };
    was_recently_late_ = std::ranges::any_of(samples_ | std::views::reverse | std::views::take(2), is_late);
    const size_t late_count = std::ranges::count_if(samples_, is_late);
    lateness_.late_percentage = 100 * late_count / samples_.size();
    Duration wait_time{};
    for (const Sample& entry : samples_) wait_time += std::min(entry.cpu_wait_time, timing_.heartbeat_interval);
    lateness_.cpu_wait_percentage = 100 * wait_time / timing_.heartbeat_interval / samples_.size();
}

std::set<size_t> SpeedMonitor::find_worst_drives() const {
    std::map<size_t, size_t> late_counts;
    for (const Sample& sample : samples_) {
        for (const size_t drive : sample.late_drives) ++late_counts[drive];
    }
    std::multimap<size_t, size_t, std::greater<>> drives_by_count;
    for (const auto& [drive, count] : late_counts) drives_by_count.emplace(count, drive);
    std::map<size_t, size_t> counts_by_drive_group;
    std::set<size_t> worst_drives;
    for (const auto& [count, drive] : drives_by_count) {
        if (counts_by_drive_group[drive / kDriveGroupSize]++ < kIgnoredDriveCount) worst_drives.insert(drive);
    }
    return worst_drives;
}

void SpeedMonitor::set_load_test_enabled(bool is_enabled) {
    if (is_enabled && load_tests_.get_task_count() == 0) load_tests_.spawn(run_load_tests());
    if (is_enabled) return;
    load_tests_.cancel_all();
    load_test_failure_count_ = kMaxLoadTestFailureCount;
}

void SpeedMonitor::record_peer_lateness(const Lateness& lateness) {
    if (lateness.late_percentage < kSuspectPeerPercentage || comparisons_.get_task_count() > 0) return;
    comparisons_.spawn(expose_slow_links());
}

// Under uneven load, the peer would yield to equally slow links that are merely idle. The test makes such links late.
Task<> SpeedMonitor::expose_slow_links() {
    co_await test_bandwidth();
    co_await sleep_for(kLoadTestInterval);
}

Task<> SpeedMonitor::run_load_tests() {
    Throttle log_throttle(10s);
    while (true) {
        co_await sleep_for(kLoadTestInterval);
        const bool has_bandwidth = co_await test_bandwidth();
        const bool has_passed = has_bandwidth && co_await test_cpu();
        load_test_failure_count_ = has_passed ? 0 : load_test_failure_count_ + 1;
        if (has_passed || !log_throttle.try_acquire(options_.executor.get_time())) continue;
        spdlog::info("the test for {} failed, which delays the return from standby",
                     has_bandwidth ? "a quarter of a CPU" : "100 Mbit/s to the drives");
    }
}

// Waits for every reply, so that tests do not accumulate on a slow link. A silent drive's connection is closed.
Task<bool> SpeedMonitor::test_bandwidth() {
    const size_t drive_group_count = options_.drives.get_drive_group_count();
    const Buffer payload = Buffer::allocate_zeroed(kEchoSize / (drive_group_count * kDriveGroupSize));
    const Instant deadline = options_.executor.get_time() + kEchoTimeout;
    std::vector<size_t> timely_counts(drive_group_count);
    std::vector<Task<>> calls;
    for (size_t index = 0; index < drive_group_count; ++index) {
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            calls.push_back(forward_result(
                options_.drives.get_drive_group(index).call(slot, Echo{}, payload), [&, index](const auto& response) {
                    timely_counts[index] += response.ok() && options_.executor.get_time() <= deadline;
                }));
        }
    }
    co_await await_all(std::move(calls));
    co_return std::ranges::min(timely_counts) >= kFenceQuorum;
}

Task<bool> SpeedMonitor::test_cpu() {
    Executor& background = options_.context.background_threads.front().tasks->get_executor();
    const Instant deadline = options_.executor.get_time() + kCpuTimeout;
    for (int step = 0; step < kCpuStepCount && options_.executor.get_time() <= deadline; ++step) {
        co_await run_on(background, [&background] {
            background.consume_cpu_time(kCpuStepTime);
            return Unit{};
        });
    }
    co_return options_.executor.get_time() <= deadline;
}

}  // namespace vdarray
