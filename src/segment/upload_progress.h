#pragma once

#include "io/async.h"

namespace vdarray {

// Tells an object store that completes none of a thread's strip uploads from one that is merely slow or overloaded.
// See journal/local-checkpoints.md.
class UploadProgress {
public:
    // Exists while one strip is being uploaded, including its retries.
    class Upload {
    public:
        explicit Upload(UploadProgress& progress) : progress_(progress) {
            ++progress.upload_count_;
            if (!progress.gap_start_time_) progress.gap_start_time_ = progress.clock_.get_time();
        }
        Upload(const Upload&) = delete;
        ~Upload() { --progress_.upload_count_; }

        void record_success() const { progress_.record_success(); }

    private:
        UploadProgress& progress_;
    };

    explicit UploadProgress(const Clock& clock) : clock_(clock) {}

    // Only a successful upload ends a stall.
    bool is_stalled() const { return get_time_until_stall() <= 0ns; }
    Task<> wait_until_stalled() const {
        while (!is_stalled()) co_await sleep_for(get_time_until_stall());
    }
    // Returns after `timeout`, or when a stall ends.
    Task<> wait_for_recovery(Duration timeout) { return recovered_.wait_for(timeout); }

private:
    // Below WriteCache::kFlushStallTimeout, so that an outage evicts no records.
    static constexpr Duration kMinStallTimeout = 300ms;
    static constexpr Duration kMaxStallTimeout = 4s;
    // A saturated bucket serves its clients in bursts, so a stall must exceed the recent gaps by this factor.
    static constexpr int kStallTimeoutToGapRatio = 3;
    static constexpr Duration kPeakGapLifetime = 10s;

    Duration get_time_until_stall() const {
        const Instant now = clock_.get_time();
        const Instant start_time = gap_start_time_.value_or(now);
        const Duration peak_gap = start_time < peak_expiry_time_ ? peak_gap_ : 0ns;
        return start_time + std::clamp(kStallTimeoutToGapRatio * peak_gap, kMinStallTimeout, kMaxStallTimeout) - now;
    }

    void record_success() {
        if (is_stalled()) recovered_.notify_all();
        const Instant now = clock_.get_time();
        if (const Duration gap = now - gap_start_time_.value_or(now); gap >= peak_gap_ || now >= peak_expiry_time_) {
            peak_gap_ = gap;
            peak_expiry_time_ = now + kPeakGapLifetime;
        }
        gap_start_time_ = upload_count_ > 1 ? std::optional(now) : std::nullopt;
    }

    const Clock& clock_;
    size_t upload_count_ = 0;
    std::optional<Instant> gap_start_time_;  // Since then an upload has been due, and none has succeeded.
    Duration peak_gap_{};
    Instant peak_expiry_time_ = Instant::min();
    Condition recovered_;
};

}  // namespace vdarray
