#include "store/segment_uploader.h"

#include "segment/local_segments.h"
#include "store/segment_packer.h"

namespace vdarray {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kMinUnreachableTimeout = 2s;
constexpr Duration kUnreachableTimeoutPerSegment = 5ms;
constexpr Duration kRepairRetryDelay = 1s;

}  // namespace

SegmentUploader::SegmentUploader(const StoreOptions& options, JobRunner& jobs, Condition& uploaded,
                                 Callback<std::string> on_loss)
    : jobs_(jobs),
      backlog_(*jobs.get_upload_backlog()),
      uploaded_(uploaded),
      on_loss_(std::move(on_loss)),
      max_upload_count_(get_segment_pipeline_depth(kWideDataStripCount * options.config.store.strip_size)),
      uploads_(options.runtime.executor),
      repairs_(options.runtime.executor),
      checks_(options.runtime.executor) {}

void SegmentUploader::start_uploads() {
    for (const SegmentId id : backlog_.list_segments(upload_count_limit_)) {
        if (uploading_segments_.size() < upload_count_limit_ && uploading_segments_.insert(id).second)
            uploads_.spawn(upload_segment(id));
    }
    if (uploading_segments_.empty()) {
        upload_count_limit_ = 1;
    } else if (checks_.get_task_count() == 0) {
        checks_.spawn(check_segments());
    }
}

Duration SegmentUploader::get_unreachable_timeout() const {
    return kMinUnreachableTimeout + kUnreachableTimeoutPerSegment * backlog_.get_segment_count();
}

Task<> SegmentUploader::upload_segment(SegmentId id) {
    while (!co_await jobs_.run_job([id, timeout = get_unreachable_timeout()](const JobContext& context) {
        return context.reader.storage.get_local_segments().upload_segment(context.reader.shard.get_strip_keys(id),
                                                                          timeout);
    })) {
        on_loss_("the drives cannot deliver a segment for its upload");
    }
    backlog_.remove_segment(id);
    uploading_segments_.erase(id);
    upload_count_limit_ = std::min(upload_count_limit_ + 1, max_upload_count_);
    uploaded_.notify_all();
    start_uploads();
}

// Reads of such a segment would otherwise wait for a bucket that does not have it.
Task<> SegmentUploader::check_segments() {
    SegmentId previous_id;
    // Counts intervals, so that a pause of this process adds only one.
    Duration unreachable_duration{};
    while (backlog_.get_segment_count() > 0) {
        if (backlog_.has_unreadable_segment()) on_loss_("a segment is unreadable");
        const std::vector<SegmentId> ids = backlog_.list_segments(QueryStrips::kMaxKeyCount, previous_id);
        const auto presences = co_await jobs_.run_job([ids](const JobContext& context) {
            std::vector<SegmentKeys> segments;
            segments.reserve(ids.size());
            for (const SegmentId id : ids) segments.push_back(context.reader.shard.get_strip_keys(id));
            return context.reader.storage.get_local_segments().query_strips(std::move(segments));
        });
        bool is_lost = false;
        bool is_unreachable = false;
        std::vector<SegmentId> repairable_ids;
        for (size_t index = 0; index < ids.size(); ++index) {
            const LocalSegments::StripPresence& presence = presences[index];
            if (presence.stored_strips.count() >= ids[index].get_data_strip_count()) {
                if (presence.get_absent_count() > 0) repairable_ids.push_back(ids[index]);
            } else if (backlog_.contains_segment(ids[index])) {
                is_lost |= presence.get_absent_count() > kParityStripCount;
                is_unreachable = true;
            }
        }
        unreachable_duration = is_unreachable ? unreachable_duration + kCheckInterval : 0ns;
        if (is_lost || unreachable_duration > get_unreachable_timeout()) {
            on_loss_(is_lost ? "the local disks have lost a segment" : "too few drives of a segment answer");
        }
        if (!is_unreachable) previous_id = ids.size() == QueryStrips::kMaxKeyCount ? ids.back() : SegmentId();
        if (repairs_.get_task_count() == 0) repairs_.spawn(repair_segments(std::move(repairable_ids)));
        co_await sleep_for(kCheckInterval);
    }
}

// The newest segments remain in the backlog for longest.
Task<> SegmentUploader::repair_segments(std::vector<SegmentId> ids) {
    for (; !ids.empty() && backlog_.contains_segment(ids.back()); ids.pop_back()) {
        const bool is_stored = co_await jobs_.run_job([id = ids.back()](const JobContext& context) {
            return context.reader.storage.get_local_segments().repair_segment(context.reader.shard.get_strip_keys(id));
        });
        if (!is_stored) co_await sleep_for(kRepairRetryDelay);
    }
}

}  // namespace vdarray
