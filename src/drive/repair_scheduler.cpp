#include "drive/repair_scheduler.h"

#include <spdlog/spdlog.h>

namespace vdarray {
namespace {

// At 30 ms per request and 100 MB/s per connection, these allow 1.6 GB/s with strips of 1 MiB, and 1.8 GB/s with 8 MiB.
constexpr size_t kMaxConcurrency = 64;
constexpr uint64_t kMaxActiveBytes = 192 * kMiB;
constexpr Duration kMinLostRetryInterval = 500ms;
constexpr Duration kMaxLostRetryInterval = 10min;

}  // namespace

RepairScheduler::RepairScheduler(const Runtime& runtime, StripIndex& index, const LocalStrips& local_strips,
                                 StripRepair& repair, TransferPacer& pacer, StripMetrics& metrics)
    : clock_(runtime.executor),
      index_(index),
      local_strips_(local_strips),
      repair_(repair),
      pacer_(pacer),
      metrics_(metrics),
      concurrency_limit_(kMaxConcurrency),
      backoff_(runtime.random),
      repairs_(runtime.executor) {}

Task<> RepairScheduler::run() {
    while (true) {
        if (const Instant now = clock_.get_time(); now < resume_time_) {
            co_await sleep_for(resume_time_ - now);
        } else if (const std::optional<StripEntry> strip = select_strip()) {
            repairs_.spawn(repair_strip(*strip));
            // A memory-backed disk verifies a strip without suspending, and must not starve the thread's other work.
            if (!index_.is_locked(strip->key)) co_await sleep_for(0ns);
            co_await pacer_.wait_after_transfer(strip->size);
        } else {
            co_await index_.get_change_condition().wait();
        }
    }
}

Task<> RepairScheduler::retry_lost_strips() {
    while (true) {
        while (index_.get_lost_count() == 0) co_await index_.get_change_condition().wait();
        // The interval is a quarter of the time for which the number of lost strips has not changed.
        const size_t lost_count = index_.get_lost_count();
        const Instant start_time = clock_.get_time();
        for (Instant retry_time = start_time; index_.get_lost_count() == lost_count;) {
            co_await sleep_for(kMinLostRetryInterval);
            const Instant now = clock_.get_time();
            // These retries take turns from refill.
            const bool is_idle = repairs_.get_task_count() == 0;
            if (now < retry_time + (is_idle ? 0ns : kMaxLostRetryInterval)) continue;
            index_.add_lost_suspects();
            retry_time = now + std::min((now - start_time) / 4, kMaxLostRetryInterval);
        }
    }
}

std::optional<StripEntry> RepairScheduler::select_strip() {
    if (repairs_.get_task_count() >= concurrency_limit_ || active_bytes_ >= kMaxActiveBytes) return std::nullopt;
    std::optional<StripEntry> strip = index_.find_next_missing(pass_cursor_);
    if (strip && !local_strips_.has_space_for(active_bytes_ + strip->size)) strip.reset();
    const bool is_refill_due = std::exchange(has_selected_suspect_, false) && strip;
    if (const std::optional<StripEntry> suspect = index_.find_next_suspect(suspect_cursor_);
        suspect && !is_refill_due) {
        suspect_cursor_ = suspect->key;
        has_selected_suspect_ = true;
        return suspect;
    }
    const std::optional<StripEntry> deferred = index_.find_next_deferred(pass_cursor_);
    const auto get_pass_order = [this](const StripKey& key) { return std::pair(key <= pass_cursor_, key); };
    if (deferred && (!strip || get_pass_order(deferred->key) < get_pass_order(strip->key))) strip = deferred;
    if (strip) pass_cursor_ = strip->key;
    return strip;
}

Task<> RepairScheduler::repair_strip(StripEntry strip) {
    const StripIndex::Lock lock(index_, strip.key);
    const StripIndex::Verification verification = index_.get_verification(strip.key);
    active_bytes_ += strip.size;
    const Status status = co_await repair_.repair_strip(strip.key, verification);
    active_bytes_ -= strip.size;
    const bool is_verified = status.ok() && index_.get_verification(strip.key) == verification;
    if (is_verified || index_.is_missing(strip.key)) index_.remove_suspect(strip.key);
    // A listing that predates the upload can mark the object absent again, and only a repair clears that mark.
    if (index_.is_upload_due(strip.key)) index_.add_suspect(strip.key, StripIndex::Verification::kBothCopies);
    if (!status.ok()) co_return handle_failure(strip.key, status);
    concurrency_limit_ = std::min(concurrency_limit_ + 1, kMaxConcurrency);
    backoff_.reset();
}

void RepairScheduler::handle_failure(const StripKey& key, const Status& error) {
    metrics_.failed_repair_count.Increment();
    index_.defer_suspect(key);
    concurrency_limit_ = std::max<size_t>(concurrency_limit_ / 2, 1);
    const Instant now = clock_.get_time();
    if (now >= resume_time_) resume_time_ = now + backoff_.get_next_delay();
    // Single failures are normal for an object store.
    if (concurrency_limit_ > 1 || !warning_throttle_.try_acquire(now)) return;
    spdlog::warn("retrying refill or verification of strip {}: {}", format_object_key(key), get_message(error));
}

}  // namespace vdarray
