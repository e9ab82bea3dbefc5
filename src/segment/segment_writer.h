#pragma once

#include <set>

#include "common/throttle.h"
#include "format/strip.h"
#include "io/async.h"
#include "segment/local_segments.h"

namespace vdarray {

// Writes and deletes segments. Each drive is asked to change its own object. If it fails, or takes much longer than
// the rest of its drive group, this thread changes the object, and the drive catches up from the live set.
class SegmentWriter {
public:
    // The limits and the result of SegmentStorage::delete_segments.
    struct Deletion {
        int max_attempt_count = 0;
        uint64_t bucket_generation = 0;
        std::set<SegmentId> remaining_segments;
    };

    SegmentWriter(const Runtime& runtime, const Config& config);

    // Adds the next drive. `link` carries no reads, whose much shorter deadline would make the drive look slow.
    void add_link(std::unique_ptr<DriveLink> link) { links_.push_back(std::move(link)); }

    Task<> write_segment(SegmentKeys keys, SegmentData data);
    Task<bool> write_or_store_segment(SegmentKeys keys, SegmentData data);
    LocalSegments& get_local_segments() { return local_segments_; }
    // `keys` are all the strips that up to kDeletionBatchSize segments have on one drive group.
    Task<> delete_drive_group_strips(std::vector<StripKey> keys, Deletion& deletion);
    const DriveLinks& get_links() const { return links_; }

private:
    SegmentData::Strips finish_strips(const SegmentKeys& keys, SegmentData data);
    Task<> write_strips(SegmentKeys keys, SegmentData::Strips strips);
    Task<> store_strips_after_stall(const SegmentKeys& keys, const SegmentData::Strips& strips);
    Task<> write_strip(StripKey key, Buffer strip, DriveGroupDeadline& deadline);
    Task<> delete_strips(DeleteStrips request, DriveGroupDeadline& deadline, Deletion& deletion);
    // Sets `outcome` to true if one of the repetitions deletes every object.
    Task<> repeat_deletion(const DeleteStrips& request, const Deletion& deletion, Promise<bool> outcome);
    template <typename Request>
    Task<bool> delegate_request(size_t drive, Request request, Buffer attachment, DriveGroupDeadline& deadline);
    // Uploads `strip` and retries until it succeeds or, with `deletion`, deletes the object.
    Task<> change_object(StripKey key, Buffer strip, Deletion* deletion);

    Runtime runtime_;
    DriveLinks links_;
    PeakLatencies peak_latencies_;
    UploadProgress upload_progress_;
    LocalSegments local_segments_;
    size_t outage_upload_count_ = 0;
    Condition outage_upload_finished_;
    Condition outage_ended_;
    Throttle warning_throttle_;
    prometheus::Counter& written_bytes_;
    prometheus::Counter& direct_upload_count_;
    prometheus::Counter& retry_count_;
};

}  // namespace vdarray
