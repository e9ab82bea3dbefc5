#pragma once

#include "common/throttle.h"
#include "drive/strip_index.h"
#include "drive/strip_metrics.h"
#include "io/object_listing.h"
#include "io/runtime.h"

namespace vdarray {

// Compares listings of the drive's prefix with the live sets, and queues the repair of each absent object. It lists
// continuously at a low rate, and in concurrent key ranges after any sign that the bucket has lost objects.
class BucketAuditor {
public:
    BucketAuditor(const Runtime& runtime, StripIndex& index, StripMetrics& metrics)
        : runtime_(runtime), index_(index), metrics_(metrics), absence_checks_(runtime.executor) {}

    // Never returns. Start it once the index includes the local files.
    Task<> run(ArrayId array_id, uint16_t drive);
    void request_audit();
    // Requests an audit, unless the next live sets show that the strip's owner has deleted it.
    void report_absent_object(const StripKey& key) { absence_checks_.spawn(audit_if_live(key)); }
    bool has_unexplained_absence() const { return unexplained_absence_count_ > 0; }
    // True if a whole listing has been compared since the last request.
    bool is_current() const { return completed_request_number_ == request_number_; }
    uint64_t get_request_number() const { return request_number_; }
    // Why the listing keeps failing, or OK.
    const Status& get_error() const { return error_; }

private:
    // The keys above `previous`, up to and including `last`.
    struct StripRange {
        bool is_empty() const { return previous >= last; }

        StripKey previous;
        StripKey last;
    };

    Task<> audit_if_live(StripKey key);
    Task<std::vector<FileEntry>> read_page(ObjectPager& pager);
    Task<> wait_for_live_sets();
    Task<> compare_until_request(StripRange range);
    Task<> compare_concurrently(StripRange range);
    Task<> compare_ranges(std::deque<StripRange>& ranges);
    Task<size_t> compare_next_page(ObjectPager& pager, StripRange& range, bool is_requested);
    ObjectPager make_pager(const StripRange& range) const;
    void compare_page(std::span<const StripEntry> live_strips, std::span<const StripEntry> objects, bool is_requested);

    Runtime runtime_;
    StripIndex& index_;
    StripMetrics& metrics_;
    uint64_t request_number_ = 0;
    uint64_t completed_request_number_ = 0;
    Condition requested_;
    Status error_;
    Throttle warning_throttle_;
    size_t unexplained_absence_count_ = 0;
    TaskScope absence_checks_;
};

}  // namespace vdarray
