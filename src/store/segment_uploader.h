#pragma once

#include <set>

#include "store/job_runner.h"

namespace vdarray {

// Has the drives upload the segments of the UploadBacklog, oldest first, and keeps those segments redundant until then.
class SegmentUploader {
public:
    // `uploaded` is notified when a segment has left the backlog. `on_loss` is called repeatedly, with the cause, while
    // a segment is lost or unreachable beyond parity.
    SegmentUploader(const StoreOptions& options, JobRunner& jobs, Condition& uploaded, Callback<std::string> on_loss);

    // Call it after segments were added to the backlog.
    void start_uploads();
    bool is_uploading(SegmentId id) const { return uploading_segments_.contains(id); }

private:
    Task<> upload_segment(SegmentId id);
    Task<> check_segments();
    Task<> repair_segments(std::vector<SegmentId> ids);
    // How long a segment may be unreachable. It grows with the time that a replay of the backlog would take.
    Duration get_unreachable_timeout() const;

    JobRunner& jobs_;
    UploadBacklog& backlog_;
    Condition& uploaded_;
    Callback<std::string> on_loss_;
    const size_t max_upload_count_;
    // Starts at 1, so that few requests hang during an outage, and doubles with each round trip.
    size_t upload_count_limit_ = 1;
    std::set<SegmentId> uploading_segments_;
    TaskScope uploads_;
    TaskScope repairs_;  // At most one task.
    TaskScope checks_;   // At most one task.
};

}  // namespace vdarray
