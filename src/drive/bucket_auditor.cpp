#include "drive/bucket_auditor.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"

namespace vdarray {
namespace {

// One LIST request per interval: 83 minutes for a million strips.
constexpr Duration kStepInterval = 5s;
constexpr size_t kObjectsPerStep = 1000;
// A million strips take 2 s at 60 ms per page. Each drive has its own prefix, for which S3 allows 5,500 requests/s.
constexpr size_t kMaxConcurrentListingCount = 32;
constexpr size_t kPagesPerRange = 8;  // The last page of a range overlaps the next range.
constexpr Duration kMinAuditInterval = 200ms;
constexpr Duration kLiveSetDelay = 1500ms;  // For a drive that was paused or cut off to get current live sets.
constexpr int kFailureCountForError = 5;    // Single failures are normal for an object store.

}  // namespace

void BucketAuditor::request_audit() {
    ++request_number_;
    error_ = {};
    requested_.notify_all();
    index_.get_change_condition().notify_all();
}

Task<> BucketAuditor::audit_if_live(StripKey key) {
    const uint64_t request_number = request_number_;
    ++unexplained_absence_count_;
    co_await sleep_for(kLiveSetDelay);
    if (index_.is_live(key) && request_number_ == request_number) request_audit();
    --unexplained_absence_count_;
    index_.get_change_condition().notify_all();
}

Task<> BucketAuditor::run(ArrayId array_id, uint16_t drive) {
    while (true) {
        if (is_current()) co_await requested_.wait_for(kStepInterval);
        const uint64_t request_number = request_number_;
        const bool is_requested = !is_current();
        // The loss can include uploads whose segments no live set holds yet.
        if (is_requested) index_.add_uncommitted_suspects(array_id, drive);
        const StripRange range{{array_id, drive}, {array_id, drive, kCatalogShard}};
        if (!is_requested) {
            co_await compare_until_request(range);
        } else if (index_.get_live_sets().is_complete()) {
            co_await compare_concurrently(range);
        } else {
            // Without live sets there are no range boundaries. The last set to arrive requests another audit.
            co_await await_either(compare_concurrently(range), wait_for_live_sets());
        }
        completed_request_number_ = request_number;
        index_.get_change_condition().notify_all();
        co_await sleep_for(kMinAuditInterval);
    }
}

Task<std::vector<FileEntry>> BucketAuditor::read_page(ObjectPager& pager) {
    Backoff backoff(runtime_.random, 100ms, kStepInterval);
    for (int failure_count = 1;; ++failure_count) {
        Result<std::vector<FileEntry>> page = co_await pager.read_next_page();
        if (page.ok()) {
            error_ = {};
            co_return *std::move(page);
        }
        if (failure_count >= kFailureCountForError) {
            error_ = page.status();
            index_.get_change_condition().notify_all();
            if (warning_throttle_.try_acquire(runtime_.executor.get_time())) {
                spdlog::warn("retrying the listing of the drive's prefix: {}", get_message(error_));
            }
        }
        co_await requested_.wait_for(backoff.get_next_delay());
    }
}

Task<> BucketAuditor::wait_for_live_sets() {
    while (!index_.get_live_sets().is_complete()) co_await requested_.wait();
}

ObjectPager BucketAuditor::make_pager(const StripRange& range) const {
    return {runtime_.object_store, get_drive_prefix(range.last.array_id, range.last.drive),
            format_object_key(range.previous)};
}

Task<> BucketAuditor::compare_until_request(StripRange range) {
    ObjectPager pager = make_pager(range);
    for (size_t step_object_count = 0; !range.is_empty() && is_current();) {
        if (step_object_count < kObjectsPerStep) {
            step_object_count += co_await compare_next_page(pager, range, /*is_requested=*/false);
        } else {
            step_object_count = 0;
            co_await requested_.wait_for(kStepInterval);
        }
    }
}

Task<> BucketAuditor::compare_concurrently(StripRange range) {
    // The first page gives the bucket's page size, and keeps the retries to one at a time if the bucket is unavailable.
    ObjectPager pager = make_pager(range);
    const size_t page_size = co_await compare_next_page(pager, range, /*is_requested=*/true);
    if (!range.is_empty()) {
        std::deque<StripRange> ranges;
        for (const StripKey& key :
             index_.get_live_sets().sample_keys(range.last.array_id, range.last.drive, kPagesPerRange * page_size)) {
            if (key > range.previous) ranges.push_back({std::exchange(range.previous, key), key});
        }
        ranges.push_back(range);
        std::vector<Task<>> listings;
        while (listings.size() < std::min(ranges.size(), kMaxConcurrentListingCount))
            listings.push_back(compare_ranges(ranges));
        co_await await_all(std::move(listings));
    }
    metrics_.listing_count.Increment();
}

// Concurrent calls share the queue `ranges`.
Task<> BucketAuditor::compare_ranges(std::deque<StripRange>& ranges) {
    while (!ranges.empty()) {
        StripRange range = ranges.front();
        ranges.pop_front();
        ObjectPager pager = make_pager(range);
        while (!range.is_empty()) co_await compare_next_page(pager, range, /*is_requested=*/true);
    }
}

// Removes the compared keys from `range`, and returns the number of objects in the page.
Task<size_t> BucketAuditor::compare_next_page(ObjectPager& pager, StripRange& range, bool is_requested) {
    // A strip that becomes live after the request can have been uploaded after the page was made.
    const uint32_t generation = index_.get_live_sets().close_generation();
    const std::vector<FileEntry> page = co_await read_page(pager);
    std::vector<StripEntry> objects;
    for (const FileEntry& object : page) {
        const std::optional<StripKey> key = parse_object_key(object.name);
        if (key) objects.push_back({*key, static_cast<uint32_t>(object.size)});
    }
    if (objects.empty() && !pager.is_finished()) co_return page.size();
    const StripKey last = pager.is_finished() ? range.last : std::min(range.last, objects.back().key);
    compare_page(index_.get_live_sets().list_strips(range.previous, last, generation), objects, is_requested);
    range.previous = last;
    co_return page.size();
}

void BucketAuditor::compare_page(std::span<const StripEntry> live_strips, std::span<const StripEntry> objects,
                                 bool is_requested) {
    if (!is_rule_enabled(Rule::kAuditBucket)) return;
    for (const StripEntry& strip : live_strips) {
        const auto object = std::ranges::lower_bound(objects, strip.key, {}, &StripEntry::key);
        if (object != objects.end() && object->key == strip.key && object->size == strip.size) continue;
        if (!index_.is_live(strip.key) || index_.is_lost(strip.key)) continue;
        index_.add_suspect(strip.key, StripIndex::Verification::kBothCopies);
        if (index_.mark_object_absent(strip.key) && !is_requested) report_absent_object(strip.key);
    }
}

}  // namespace vdarray
