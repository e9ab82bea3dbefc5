#pragma once

#include <deque>
#include <set>

#include "format/live_set_messages.h"
#include "io/async.h"
#include "segment/segment_storage.h"

namespace vdarray {

// What the drives last reported about the live segments of one shard.
struct LiveSetReport {
    std::vector<uint16_t> unsynchronized_drives;  // They have not confirmed the set, and the other members omit them.
    bool has_missing_copies = false;
    uint64_t lost_strip_count = 0;
    std::vector<SegmentId> incomplete_segments;  // Ascending: those with a lost strip.
    bool is_truncated = false;                   // A drive has more lost strips than a reply holds.
    std::set<SegmentId> unreadable_segments;     // More than kParityStripCount strips are unavailable.
};

// Keeps every drive's copy of one shard's live set current. A drive gets its whole part once, and then increments.
class LiveSetSender {
public:
    struct Options {
        Executor& executor;
        SegmentStorage& storage;
        ShardAddress shard;
        uint32_t shard_count = 0;
        Epoch epoch;  // No other sender of the shard has used it.
    };

    explicit LiveSetSender(const Options& options)
        : options_(options), repairs_(options.executor), tasks_(options.executor) {}

    // With `changes` applied in order, the set must be that of a committed manifest with `segment_floor`. See
    // UpdateLiveSet for `is_partial`.
    void update_set(std::span<const LiveSetChange> changes, SegmentId segment_floor, bool is_partial = false);
    // Requires a call of update_set.
    LiveSetReport get_report() const;
    // Rises when the bucket can have gained orphans: a drive that was bypassed can complete an upload after the
    // segment's deletion, and a bucket that is audited again can have been rolled back.
    uint64_t get_disturbance_count() const { return disturbance_count_; }

private:
    using SegmentSizes = absl::btree_map<SegmentId, uint32_t>;

    struct Stream {
        uint64_t id = 0;
        uint64_t next_message_index = 0;
        bool is_open = false;
        SegmentSizes unsent_changes;  // Empty unless `is_open`.
        std::optional<UpdateLiveSet::Reply> reply;
    };

    Task<> run_stream(size_t drive);
    void report_siblings(size_t drive, const UpdateLiveSet::Reply& reply);
    Task<> repair_segments(std::vector<SegmentId> segments);
    std::vector<LiveSetChange> take_changes(size_t drive);
    Task<std::optional<UpdateLiveSet::Reply>> send_changes(size_t drive);
    Task<std::optional<UpdateLiveSet::Reply>> call_drive(size_t drive, const UpdateLiveSet& request);
    DriveLink& get_link(size_t drive) const { return *options_.storage.get_write_links()[drive]; }

    const Options options_;
    SegmentSizes segments_;
    SegmentId segment_floor_;
    bool is_partial_ = false;
    std::deque<Stream> streams_;  // By drive.
    uint64_t disturbance_count_ = 0;
    Condition changed_;
    TaskScope repairs_;  // At most one task.
    TaskScope tasks_;
};

}  // namespace vdarray
