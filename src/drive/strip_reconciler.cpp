#include "drive/strip_reconciler.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"

namespace vdarray {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kMinScanInterval = 9s;
constexpr Duration kScanIntervalPerStrip = 5ms;  // The rate at which BucketAuditor lists objects.
constexpr size_t kMaxReportedSuspectCount = 256;
constexpr size_t kStripsPerYield = 4096;
// Files are not synced, so a crash damages the newest ones. This covers about 30 s of peak writes of 8 MiB strips.
constexpr size_t kRestartVerificationsPerShard = 64;

}  // namespace

Task<> StripReconciler::start(ArrayId array_id, uint16_t drive) {
    array_id_ = array_id;
    drive_ = drive;
    co_await scan_local_disk();
    index_.add_newest_suspects(kRestartVerificationsPerShard);
    // Refill and repair also write old segments.
    for (const StripKey& key : local_strips_.list_recent_strips()) {
        if (index_.get_stored_size(key)) index_.add_suspect(key, StripIndex::Verification::kLocalCopy);
    }
    tasks_.spawn(run_scans());
    tasks_.spawn(remove_dead_strips());
    tasks_.spawn(run_periodic_checks());
}

void StripReconciler::request_scan() {
    ++requested_scan_number_;
    scan_requested_.notify_all();
    index_.get_change_condition().notify_all();
}

void StripReconciler::handle_report(const StripKey& key) {
    const bool has_copy = index_.get_stored_size(key) || local_strips_.get_overflow().find_strip(key);
    if (!has_copy || index_.is_lost(key)) return;
    if (reported_keys_.size() >= kMaxReportedSuspectCount)
        absl::erase_if(reported_keys_, [this](const StripKey& reported) { return !index_.is_suspect(reported); });
    if (reported_keys_.size() >= kMaxReportedSuspectCount) return;
    reported_keys_.insert(key);
    index_.add_suspect(key, StripIndex::Verification::kBothCopies);
}

Task<> StripReconciler::run_scans() {
    while (true) {
        const Duration interval = kScanIntervalPerStrip * index_.get_stored_count();
        if (is_current()) co_await scan_requested_.wait_for(std::max(kMinScanInterval, interval));
        co_await scan_local_disk();
        co_await sleep_for(kCheckInterval);
    }
}

Task<> StripReconciler::scan_local_disk() {
    const uint64_t scan_number = requested_scan_number_;
    index_.begin_comparison();
    const Result<std::vector<StripEntry>> strips = co_await local_strips_.list_strips();
    if (!std::exchange(has_scan_failed_, !strips.ok()) && !strips.ok()) {
        spdlog::error("cannot list the local disk, so its strips count as missing: {}", get_message(strips.status()));
    }
    uint64_t foreign_strip_count = 0;
    for (size_t position = 0; strips.ok() && position < strips->size(); ++position) {
        const auto& [key, size] = (*strips)[position];
        if ((key.array_id != array_id_ || key.drive != drive_) && is_rule_enabled(Rule::kKeepForeignStrips)) {
            ++foreign_strip_count;
        } else if (!index_.is_locked(key) && !index_.is_confirmed(key)) {  // Otherwise `size` can be stale.
            index_.set_stored(key, size);
        }
        if ((position + 1) % kStripsPerYield == 0) co_await sleep_for(0ns);
    }
    for (const StripEntry& strip : index_.get_unconfirmed_strips()) index_.set_missing(strip.key, strip.size);
    foreign_strip_count_ = foreign_strip_count;
    completed_scan_number_ = scan_number;
    index_.get_change_condition().notify_all();
}

Task<> StripReconciler::remove_dead_strips() {
    while (true) {
        const std::optional<StripKey> key = index_.take_dead_strip();
        if (!key) {
            co_await index_.get_change_condition().wait();
            continue;
        }
        const StripIndex::Lock lock(index_, *key);
        if (index_.get_stored_size(*key)) metrics_.dropped_count.Increment();
        co_await local_strips_.remove_strip(*key);
        co_await sleep_for(0ns);
    }
}

Task<> StripReconciler::erase_dead_strips() {
    while (!index_.get_live_sets().is_complete() || !is_current() || has_scan_failed_)
        co_await sleep_for(kCheckInterval);
    for (const StripEntry& strip : index_.list_strips(/*includes_stored=*/true)) {
        while (index_.is_dead(strip.key) && index_.get_stored_size(strip.key)) {
            co_await index_.get_change_condition().wait();
        }
    }
    while (local_strips_.has_failed_removals()) co_await sleep_for(kCheckInterval);
    for (bool is_first_attempt = true;; is_first_attempt = false) {
        const Status status = co_await local_strips_.erase_free_space();
        if (status.ok()) co_return;
        if (is_first_attempt)
            spdlog::warn("cannot erase the free space of the local disk, retrying: {}", get_message(status));
        co_await sleep_for(kCheckInterval);
    }
}

Task<> StripReconciler::run_periodic_checks() {
    StripKey probe_cursor;
    while (true) {
        co_await sleep_for(kCheckInterval);
        // Notices a wiped disk on a drive that serves no reads.
        if (const std::optional<StripKey> key = index_.find_next_stored(probe_cursor)) {
            probe_cursor = *key;
            if (!co_await local_strips_.is_readable(*key)) handle_report(*key);
        }
        // After a failed scan, the disk can hold strips that the index lacks.
        if (has_scan_failed_) request_scan();
        local_strips_.remove_dead_overflow_strips();
        co_await local_strips_.retry_failed_removals();
    }
}

}  // namespace vdarray
