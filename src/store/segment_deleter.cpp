#include "store/segment_deleter.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"

namespace vdarray {
namespace {

// The previous owner's unfinished jobs and deletions occupy space that no shard counts, so the first sweep is early.
constexpr Duration kFirstSweepDelay = 200ms;
constexpr Duration kMinSweepInterval = 2s;
constexpr Duration kMaxSweepInterval = 1h;
// A batch then continues in the background, so that an undeletable object delays no other batch or sweep.
constexpr Duration kBatchTimeout = 5s;
// Of the shard's stored bytes. The bucket holds this in the capacity above kFlushLimitStoredFraction.
constexpr double kMaxEarlyReleaseFraction = 0.01;

Task<Result<std::vector<SegmentUsage>>> find_orphans(const JobContext& context, const RunList& runs, SegmentId floor) {
    const auto listed = co_await context.reader.storage.list_segments(context.reader.shard, /*min_strip_count=*/1);
    CO_RETURN_IF_ERROR(listed.status());
    std::vector<SegmentId> held;
    for (const RunPointer& run : runs) {
        for (const SegmentUsage& segment : run->footer.segments) {
            if (!segment.is_released()) held.push_back(segment.id);
        }
    }
    std::ranges::sort(held);
    std::vector<SegmentUsage> orphans;
    for (const auto& [id, strip_size] : *listed) {
        const bool is_below_floor = id < floor || !is_rule_enabled(Rule::kDeleteOnlyBelowSegmentFloor);
        if (is_below_floor && !std::ranges::binary_search(held, id)) orphans.push_back({.id = id});
    }
    co_return orphans;
}

}  // namespace

SegmentDeleter::SegmentDeleter(const StoreOptions& options, JobRunner& jobs, Manifest& manifest)
    : log_(options.log),
      jobs_(jobs),
      manifest_(manifest),
      shard_(options.address.shard),
      scope_(options.runtime.executor) {}

void SegmentDeleter::schedule_deletion(std::vector<SegmentUsage> segments, RunList retired_runs) {
    scope_.spawn(delete_segments(std::move(segments), std::move(retired_runs)));
}

Task<> SegmentDeleter::delete_segments(std::vector<SegmentUsage> segments, RunList retired_runs) {
    for (const SegmentUsage& segment : segments) {
        pending_bytes_.add_bytes(jobs_.get_address().get_drive_group(segment.id), segment.stored_bytes);
    }
    co_await manifest_.commit_changes();
    if (!segments.empty()) {
        const SegmentId highest_id = std::ranges::max(segments, {}, &SegmentUsage::id).id;
        while (is_rule_enabled(Rule::kDeleteOnlyBelowSegmentFloor) &&
               manifest_.get_committed_segment_floor() <= highest_id) {
            co_await manifest_.wait_for_commit();
        }
        if (is_rule_enabled(Rule::kCopyRootBeforeDelete)) co_await log_.wait_until_checkpoint_is_copied();
    }
    for (std::span remaining(segments); !remaining.empty();) {
        const std::span batch = remaining.first(std::min(remaining.size(), SegmentStorage::kDeletionBatchSize));
        remaining = remaining.subspan(batch.size());
        co_await await_with_timeout(start_task(scope_, delete_batch({batch.begin(), batch.end()})), kBatchTimeout);
    }
    jobs_.get_metrics().deleted_segments.Increment(segments.size());
    jobs_.dispose_value(std::move(retired_runs));
}

// A drive frees its local copies at once, and answers only when the object store has deleted the objects too.
// Up to kMaxEarlyReleaseFraction of the shard counts as free when the request is sent, and the rest on the response.
Task<> SegmentDeleter::delete_batch(std::vector<SegmentUsage> segments) {
    const auto release_bytes = [this](const SegmentUsage& segment) {
        pending_bytes_.add_bytes(jobs_.get_address().get_drive_group(segment.id), -int64_t{segment.stored_bytes});
    };
    const double max_early_release_bytes = kMaxEarlyReleaseFraction * manifest_.get_usage().stored_bytes;
    uint64_t batch_bytes = 0;
    size_t released_count = 0;
    std::vector<SegmentId> ids;
    for (const SegmentUsage& segment : segments) {
        batch_bytes += segment.stored_bytes;
        if (batch_bytes <= max_early_release_bytes) {
            release_bytes(segment);
            ++released_count;
        }
        if (!log_.is_segment_held(segment.id)) ids.push_back(segment.id);
    }
    if (!ids.empty()) {
        deleting_segments_.insert(ids.begin(), ids.end());
        co_await jobs_.run_job([ids](const JobContext& context) {
            return context.reader.storage.delete_segments(context.reader.shard, ids);
        });
        for (const SegmentId& id : ids) deleting_segments_.erase(id);
    }
    std::ranges::for_each(std::span(segments).subspan(released_count), release_bytes);
}

Task<Status> SegmentDeleter::delete_orphans() {
    Result<std::vector<SegmentUsage>> orphans =
        co_await jobs_.run_job([runs = manifest_.get_runs(), floor = manifest_.get_segment_floor()](
                                   const JobContext& context) { return find_orphans(context, *runs, floor); });
    CO_RETURN_IF_ERROR(orphans.status());
    std::erase_if(*orphans, [this](const SegmentUsage& segment) {
        return log_.is_segment_held(segment.id) || deleting_segments_.contains(segment.id);
    });
    if (!orphans->empty()) co_await delete_segments(*std::move(orphans), {});
    co_return Status();
}

Task<> SegmentDeleter::sweep_orphans() {
    for (Duration interval = kFirstSweepDelay;;) {
        if (co_await await_with_timeout(sweep_request_.get_future(), interval)) interval = kFirstSweepDelay;
        sweep_request_ = {};
        if (const Status status = co_await delete_orphans(); status.ok()) {
            interval = std::clamp(2 * interval, kMinSweepInterval, kMaxSweepInterval);
        } else {
            interval = std::max(interval, kMinSweepInterval);
            spdlog::debug("shard {}: cannot list segments, retrying: {}", shard_, get_message(status));
        }
    }
}

}  // namespace vdarray
