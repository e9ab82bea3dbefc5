#include "store/segment_deleter.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"

namespace vdarray {
namespace {

// The previous owner's unfinished jobs and deletions occupy space that no shard counts, so the first sweep is early.
constexpr Duration kFirstSweepDelay = 200ms;
constexpr Duration kMinSweepInterval = 2s;
constexpr Duration kMaxSweepInterval = 1h;
// A read that found a segment in the map before a merge has this long to fetch it, and then needs the bucket.
constexpr Duration kReadGracePeriod = 10ms;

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
    for (const SegmentId& id : *listed) {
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
    const Instant start_time = scope_.get_executor().get_time();
    for (const SegmentUsage& segment : segments) {
        local_bytes_.add_bytes(jobs_.get_address().get_drive_group(segment.id), segment.stored_bytes);
    }
    co_await manifest_.commit_changes();
    if (!segments.empty()) {
        const SegmentId highest_id = std::ranges::max(segments, {}, &SegmentUsage::id).id;
        while (is_rule_enabled(Rule::kDeleteOnlyBelowSegmentFloor) &&
               manifest_.get_committed_segment_floor() <= highest_id) {
            co_await manifest_.wait_for_commit();
        }
        std::vector<Task<>> steps;
        steps.push_back(drop_local_copies(segments));
        if (is_rule_enabled(Rule::kCopyRootBeforeDelete)) steps.push_back(log_.wait_until_checkpoint_is_copied());
        co_await await_all(std::move(steps));
    }
    for (std::span remaining(segments); !remaining.empty();) {
        const std::span batch = remaining.first(std::min(remaining.size(), SegmentStorage::kDeletionBatchSize));
        remaining = remaining.subspan(batch.size());
        co_await delete_batch(batch);
    }
    if (!segments.empty()) last_duration_ = scope_.get_executor().get_time() - start_time;
    jobs_.get_metrics().deleted_segments.Increment(segments.size());
    jobs_.dispose_value(std::move(retired_runs));
}

Task<> SegmentDeleter::drop_local_copies(std::span<const SegmentUsage> segments) {
    co_await sleep_for(kReadGracePeriod);
    segments_died_.notify_all();
    for (const SegmentUsage& segment : segments) {
        local_bytes_.add_bytes(jobs_.get_address().get_drive_group(segment.id), -int64_t{segment.stored_bytes});
        dropped_bytes_ += segment.stored_bytes;
    }
}

Task<> SegmentDeleter::delete_batch(std::span<const SegmentUsage> segments) {
    std::vector<SegmentId> ids;
    for (const SegmentUsage& segment : segments) {
        if (!log_.is_segment_held(segment.id)) ids.push_back(segment.id);
    }
    if (!ids.empty()) {
        co_await jobs_.run_job([ids = std::move(ids)](const JobContext& context) {
            return context.reader.storage.delete_segments(context.reader.shard, ids);
        });
    }
    for (const SegmentUsage& segment : segments) dropped_bytes_ -= segment.stored_bytes;
}

SpaceUsage SegmentDeleter::get_usage(uint64_t max_dropped_bytes) const {
    const uint64_t dropped_bytes = std::min(dropped_bytes_, max_dropped_bytes);
    return {.stored_bytes = local_bytes_.get_total() + dropped_bytes_ - dropped_bytes,
            .dropped_bytes = dropped_bytes,
            .drive_group_bytes = local_bytes_};
}

Task<Status> SegmentDeleter::delete_orphans() {
    Result<std::vector<SegmentUsage>> orphans =
        co_await jobs_.run_job([runs = manifest_.get_runs(), floor = manifest_.get_segment_floor()](
                                   const JobContext& context) { return find_orphans(context, *runs, floor); });
    CO_RETURN_IF_ERROR(orphans.status());
    std::erase_if(*orphans, [this](const SegmentUsage& segment) { return log_.is_segment_held(segment.id); });
    if (!orphans->empty()) co_await delete_segments(*std::move(orphans), {});
    co_return Status();
}

Task<> SegmentDeleter::delete_unreferenced_segments() {
    const SegmentId next_id = jobs_.get_next_segment_id();
    while (manifest_.get_segment_floor() < next_id) co_await manifest_.wait_for_commit();
    co_await manifest_.commit_changes();
    co_await log_.wait_until_checkpoint_is_copied();
    while (!(co_await delete_orphans()).ok()) co_await sleep_for(kMinSweepInterval);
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
