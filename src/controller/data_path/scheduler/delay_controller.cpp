#include "controller/data_path/scheduler/delay_controller.h"

#include <algorithm>

namespace vdarray {
namespace {

// A sample is late if it exceeds the baseline's mean by this percentage plus this many mean deviations.
constexpr int kTargetDelayPercent = 25;
constexpr int kTargetDeviationCount = 2;
constexpr double kTimelySamplesPerLateSample = 19;  // At which a limit is constant.
constexpr double kDecreasePerLateSample = 1.0 / 16;
// The samples of one update are correlated, so together they weigh at most as much as this many.
constexpr double kMaxUpdateWeight = 4;
constexpr Duration kDurationPerSampleWeight = 2ms;  // Rarer samples weigh more, so that a limit adapts in seconds.
constexpr int64_t kMaxBaselineSampleCount = 128;
// Without a sparse piece for this long, a worker has no latency to protect.
constexpr Duration kSparseIdleTimeout = 100ms;
constexpr Duration kOpenSizeTimeout = 8ms;  // Of a report.
// Under a lasting backlog, all workers use the minimum limits at the start of each interval, to measure the baseline.
constexpr Duration kProbeInterval = 256ms;
constexpr Duration kProbeDuration = 8ms;

constexpr auto kRelaxed = std::memory_order_relaxed;

}  // namespace

void DelayController::record_latency(Instant start_time, Instant now) {
    const Duration latency = now - start_time;
    ++sample_count_;
    late_sample_count_ +=
        latency > baseline_mean_ * (100 + kTargetDelayPercent) / 100 + kTargetDeviationCount * baseline_deviation_;
    if (start_time >= baseline_start_time_) update_baseline(latency);
}

// A sample counts as at most twice the mean, so that a stall or a read from the bucket has little effect.
void DelayController::update_baseline(Duration latency) {
    baseline_sample_count_ = std::min(baseline_sample_count_ + 1, kMaxBaselineSampleCount);
    const Duration error = std::min(latency - baseline_mean_, baseline_mean_ + 1us);
    baseline_mean_ += error / baseline_sample_count_;
    baseline_deviation_ += (std::chrono::abs(error) - baseline_deviation_) / baseline_sample_count_;
}

double DelayController::compute_limit_factor(Instant now) const {
    if (sample_count_ == 0) return 1;
    const Duration duration = now - std::max(sparse_completion_time_, now - kSparseIdleTimeout);
    const double weight =
        std::min(std::max<double>(sample_count_, 1.0 * duration / kDurationPerSampleWeight), kMaxUpdateWeight);
    const double balance = (sample_count_ - late_sample_count_) / kTimelySamplesPerLateSample - late_sample_count_;
    return 1 + kDecreasePerLateSample * weight * balance / sample_count_;
}

BacklogSizes DelayController::update_limits(const BacklogSizes& open_sizes, Instant now) {
    const double factor = compute_limit_factor(now);
    if (sample_count_ > 0) sparse_completion_time_ = now;
    update_time_ = now;
    sample_count_ = late_sample_count_ = 0;
    DelayReport& own_report = (*reports_)[worker_index_];
    own_report.time.store(now, kRelaxed);
    own_report.sparse_completion_time.store(sparse_completion_time_, kRelaxed);

    const bool is_probing = now.time_since_epoch() % kProbeInterval < kProbeDuration;
    bool is_baseline = true;
    BacklogSizes lowest_limits{kMaxBacklogLimit, kMaxBacklogLimit};
    for (size_t direction = 0; direction < limits_.size(); ++direction) {
        const uint64_t min_limit = kMinBacklogLimits[direction];
        own_report.open_sizes[direction].store(open_sizes[direction], kRelaxed);
        uint64_t open_size = 0;
        for (const DelayReport& report : *reports_) {
            if (report.time.load(kRelaxed) > now - kOpenSizeTimeout)
                open_size = std::max(open_size, report.open_sizes[direction].load(kRelaxed));
        }
        is_baseline &= open_size <= (is_probing ? 2 * min_limit : 0);

        // The samples say nothing about a limit that is not in use.
        uint64_t& limit = limits_[direction];
        if (!is_probing && open_size > (factor > 1 ? limit / 2 : 0))
            limit = std::clamp(static_cast<uint64_t>(factor * limit), min_limit, kMaxBacklogLimit);
        own_report.limits[direction].store(limit, kRelaxed);
        for (const DelayReport& report : *reports_) {
            if (report.sparse_completion_time.load(kRelaxed) <= now - kSparseIdleTimeout) continue;
            lowest_limits[direction] =
                is_probing ? min_limit : std::min(lowest_limits[direction], report.limits[direction].load(kRelaxed));
        }
    }
    baseline_start_time_ = is_baseline ? std::min(baseline_start_time_, now) : Instant::max();
    return lowest_limits;
}

}  // namespace vdarray
