#include "store/segment_deleter.h"

#include <spdlog/spdlog.h>

#include <map>
#include <ranges>

#include "common/mutation.h"
#include "io/retry.h"

namespace vdarray {
namespace {

// The previous owner's unfinished jobs and deletions occupy space that no shard counts, so the first sweep is early.
constexpr Duration kFirstSweepDelay = 200ms;
constexpr Duration kMinSweepInterval = 2s;
constexpr Duration kSweepIntervalPerSegment = 10ms;  // Bounds the rate at which a large shard lists its objects.
constexpr Duration kMaxSweepInterval = 1h;
// A batch then continues in the background, so that an undeletable object delays no other batch or sweep.
constexpr Duration kBatchTimeout = 5s;
// The segments then count as free, as the drives drop them by the live sets. Their objects stay until the search ends.
constexpr Duration kHoldSearchTimeout = 3s;
// A sweep then proceeds without the upload of a root, which a bucket at its quota refuses.
constexpr Duration kCheckpointCopyTimeout = 3s;
// Of each object after one search for holds. A copy can replace the bucket during a longer failure.
constexpr int kMaxAttemptCount = 3;
constexpr size_t kMaxConcurrentRetryCount = 4;
// A read that found a segment in the map before a merge has this long to fetch it, and then needs the bucket.
constexpr Duration kReadGracePeriod = 10ms;
// Of the shard's stored bytes. Dead segments up to this are uploaded, so that the durable checkpoint advances in steps.
constexpr double kMaxDeadBacklogShare = 0.01;

bool is_below_floor(std::span<const SegmentUsage> segments, SegmentId floor) {
    return segments.empty() || !is_rule_enabled(Rule::kDeleteOnlyBelowSegmentFloor) ||
           std::ranges::max(segments, {}, &SegmentUsage::id).id < floor;
}

// Each batch then frees the same fraction of every drive group's segments.
void interleave_drive_groups(std::vector<SegmentUsage>& segments, const ShardAddress& shard) {
    std::map<SegmentDriveGroups, std::vector<SegmentUsage>> segments_by_drive_group;
    for (const SegmentUsage& segment : segments)
        segments_by_drive_group[shard.get_drive_groups(segment.id)].push_back(segment);
    std::multimap<double, SegmentUsage> segments_by_fraction;
    for (const auto& [drive_group, members] : segments_by_drive_group) {
        for (size_t index = 0; index < members.size(); ++index)
            segments_by_fraction.emplace((index + 0.5) / members.size(), members[index]);
    }
    std::ranges::copy(segments_by_fraction | std::views::values, segments.begin());
}

std::vector<SegmentUsage> select_orphans(std::vector<SegmentUsage> segments, const RunList& runs, SegmentId floor) {
    const std::vector<SegmentId> held = list_live_segments(runs);
    std::erase_if(segments, [&](const SegmentUsage& segment) {
        const bool is_final = segment.id < floor || !is_rule_enabled(Rule::kDeleteOnlyBelowSegmentFloor);
        return !is_final || std::ranges::binary_search(held, segment.id);
    });
    return segments;
}

Task<Result<std::vector<SegmentUsage>>> find_orphans(const JobContext& context, const RunList& runs, SegmentId floor) {
    const auto listed = co_await context.reader.storage.list_segments(context.reader.shard, /*needs_all_strips=*/false);
    CO_RETURN_IF_ERROR(listed.status());
    std::vector<SegmentUsage> segments;
    for (const ListedSegment& segment : *listed) segments.push_back({.id = segment.id});
    co_return select_orphans(std::move(segments), runs, floor);
}

Task<Result<std::vector<SegmentUsage>>> select_checkpoint_orphans(const JobContext& context,
                                                                  std::vector<SegmentUsage> segments,
                                                                  const Checkpoint& checkpoint) {
    const Result<RunList> runs = co_await load_runs(context.reader, decode_manifest_state(checkpoint.state));
    CO_RETURN_IF_ERROR(runs.status());
    co_return select_orphans(std::move(segments), *runs, checkpoint.segment_floor);
}

}  // namespace

SegmentDeleter::SegmentDeleter(const StoreOptions& options, JobRunner& jobs, Manifest& manifest)
    : runtime_(options.runtime),
      log_(options.log),
      jobs_(jobs),
      manifest_(manifest),
      shard_(options.address.shard),
      scope_(options.runtime.executor) {}

void SegmentDeleter::schedule_deletion(std::vector<SegmentUsage> segments) {
    scope_.spawn(delete_segments(std::move(segments)));
}

Task<> SegmentDeleter::delete_segments(std::vector<SegmentUsage> segments) {
    const Instant start_time = scope_.get_executor().get_time();
    for (const SegmentUsage& segment : segments) {
        local_bytes_.add_segment_bytes(jobs_.get_address().get_drive_groups(segment.id), segment.stored_bytes);
    }
    co_await manifest_.commit_changes_locally();
    while (!is_below_floor(segments, manifest_.get_local_segment_floor())) co_await manifest_.wait_for_local_commit();
    if (manifest_.has_local_checkpoint()) {
        co_await sleep_for(kReadGracePeriod);
        dead_segments_.insert(dead_segments_.end(), segments.begin(), segments.end());
        release_dead_segments();
    } else if (!segments.empty()) {
        std::vector<Task<>> steps;
        steps.push_back(drop_local_copies(segments));
        steps.push_back(wait_until_checkpoint_is_copied());
        co_await await_all(std::move(steps));
        co_await delete_objects(std::move(segments));
        // One stall of the bucket must not enlarge the reserve of collection much.
        const Duration duration = scope_.get_executor().get_time() - start_time;
        last_duration_ = last_duration_ == 0ns ? duration : std::min(duration, 2 * last_duration_);
    }
}

void SegmentDeleter::release_dead_segments() {
    const UploadBacklog& backlog = *jobs_.get_upload_backlog();
    std::vector<SegmentId> unuploaded_ids;
    uint64_t unuploaded_bytes = 0;
    for (const SegmentUsage& segment : dead_segments_) {
        if (!backlog.contains_segment(segment.id)) continue;
        unuploaded_ids.push_back(segment.id);
        unuploaded_bytes += segment.stored_bytes;
    }
    // A full log needs the steps more than the pool needs the space.
    if (unuploaded_bytes > kMaxDeadBacklogShare * manifest_.get_usage().stored_bytes && !log_.is_nearly_full())
        manifest_.abandon_segments(unuploaded_ids);
    const size_t released_count = std::erase_if(dead_segments_, [&](const SegmentUsage& segment) {
        if (manifest_.is_local_copy_needed(segment.id)) return false;
        local_bytes_.add_segment_bytes(jobs_.get_address().get_drive_groups(segment.id),
                                       -int64_t{segment.stored_bytes});
        released_segments_.push_back({.id = segment.id});
        return true;
    });
    if (released_count == 0) return;
    segments_died_.notify_all();
    if (!std::exchange(is_deleting_released_segments_, true)) scope_.spawn(delete_released_segments());
}

Task<> SegmentDeleter::delete_released_segments() {
    while (!released_segments_.empty()) {
        std::vector<SegmentUsage> segments = std::exchange(released_segments_, {});
        co_await copy_segment_floor(segments);
        co_await delete_objects(std::move(segments));
    }
    is_deleting_released_segments_ = false;
}

Task<> SegmentDeleter::commit_segment_floor(std::span<const SegmentUsage> segments) {
    co_await manifest_.commit_changes();
    while (!is_below_floor(segments, manifest_.get_committed_segment_floor())) co_await manifest_.wait_for_commit();
}

Task<> SegmentDeleter::copy_segment_floor(std::span<const SegmentUsage> segments) {
    co_await commit_segment_floor(segments);
    co_await wait_until_checkpoint_is_copied();
}

Task<> SegmentDeleter::wait_until_checkpoint_is_copied() {
    if (is_rule_enabled(Rule::kCopyRootBeforeDelete)) co_await log_.wait_until_checkpoint_is_copied();
}

Task<> SegmentDeleter::delete_objects(std::vector<SegmentUsage> segments) {
    if (overdue_search_count_ > 0) {
        release_bytes(segments);
        deferred_segments_.insert(deferred_segments_.end(), segments.begin(), segments.end());
        co_return;
    }
    const uint64_t bucket_generation = runtime_.get_bucket_generation();
    Timer search_timer(runtime_.executor);
    search_timer.start(kHoldSearchTimeout, [&] {
        ++overdue_search_count_;
        release_bytes(segments);
    });
    co_await log_.find_holds();
    if (!search_timer.is_pending() && --overdue_search_count_ == 0 && !deferred_segments_.empty())
        scope_.spawn(delete_objects(std::exchange(deferred_segments_, {})));
    search_timer.cancel();
    interleave_drive_groups(segments, jobs_.get_address());
    for (std::span remaining(segments); !remaining.empty();) {
        const std::span batch = remaining.first(std::min(remaining.size(), SegmentStorage::kDeletionBatchSize));
        remaining = remaining.subspan(batch.size());
        Task<> deletion = delete_batch({batch.begin(), batch.end()}, bucket_generation);
        co_await await_with_timeout(start_task(scope_, std::move(deletion)), kBatchTimeout);
    }
}

void SegmentDeleter::release_bytes(std::span<SegmentUsage> segments) {
    for (SegmentUsage& segment : segments) dropped_bytes_ -= std::exchange(segment.stored_bytes, 0);
}

Task<> SegmentDeleter::drop_local_copies(std::span<const SegmentUsage> segments) {
    co_await sleep_for(kReadGracePeriod);
    segments_died_.notify_all();
    for (const SegmentUsage& segment : segments) {
        local_bytes_.add_segment_bytes(jobs_.get_address().get_drive_groups(segment.id),
                                       -int64_t{segment.stored_bytes});
        dropped_bytes_ += segment.stored_bytes;
    }
}

Task<> SegmentDeleter::delete_batch(std::vector<SegmentUsage> segments, uint64_t bucket_generation) {
    std::vector<SegmentId> ids;
    ids.reserve(segments.size());
    for (const SegmentUsage& segment : segments) {
        ids.push_back(segment.id);
    }
    deleting_segments_.insert(ids.begin(), ids.end());
    if (bucket_generation == runtime_.get_bucket_generation()) ids = co_await try_deletion(std::move(ids));
    for (Backoff backoff(runtime_.random); !ids.empty();) {
        co_await backoff.wait();
        while (retry_count_ == kMaxConcurrentRetryCount) co_await retry_finished_.wait();
        ++retry_count_;
        bucket_generation = runtime_.get_bucket_generation();
        co_await log_.find_holds();
        if (bucket_generation == runtime_.get_bucket_generation()) ids = co_await try_deletion(std::move(ids));
        --retry_count_;
        retry_finished_.notify_all();
    }
    for (const SegmentUsage& segment : segments) deleting_segments_.erase(segment.id);
    release_bytes(segments);
}

Task<std::vector<SegmentId>> SegmentDeleter::try_deletion(std::vector<SegmentId> ids) {
    // The sweep after a release must not skip a held segment.
    const auto held_ids =
        std::ranges::partition(ids, [this](const SegmentId& id) { return !log_.is_segment_held(id); });
    for (const SegmentId& id : held_ids) deleting_segments_.erase(id);
    jobs_.get_metrics().deleted_segments.Increment(held_ids.size());
    ids.erase(held_ids.begin(), held_ids.end());
    const auto retained_ids =
        std::ranges::partition(ids, [this](const SegmentId& id) { return !log_.is_segment_retained(id); });
    retained_segments_.insert(retained_ids.begin(), retained_ids.end());
    ids.erase(retained_ids.begin(), retained_ids.end());
    if (ids.empty()) co_return ids;
    std::vector<SegmentId> remaining_ids = co_await jobs_.run_job([ids](const JobContext& context) {
        return context.reader.storage.delete_segments(context.reader.shard, ids, kMaxAttemptCount);
    });
    jobs_.get_metrics().deleted_segments.Increment(ids.size() - remaining_ids.size());
    co_return remaining_ids;
}

void SegmentDeleter::retry_retained_deletions() {
    std::vector<SegmentUsage> segments;
    std::erase_if(retained_segments_, [&](const SegmentId& id) {
        if (log_.is_segment_retained(id)) return false;
        segments.push_back({.id = id});
        return true;
    });
    if (!segments.empty()) scope_.spawn(delete_objects(std::move(segments)));
}

Task<Status> SegmentDeleter::delete_orphans_without_upload(std::vector<SegmentUsage> orphans) {
    const Result<Checkpoint> checkpoint = co_await log_.read_copied_checkpoint();
    CO_RETURN_IF_ERROR(checkpoint.status());
    Result<std::vector<SegmentUsage>> segments =
        co_await jobs_.run_job([orphans = std::move(orphans), checkpoint](const JobContext& context) {
            return select_checkpoint_orphans(context, orphans, *checkpoint);
        });
    CO_RETURN_IF_ERROR(segments.status());
    if (!segments->empty()) co_await delete_objects(*std::move(segments));
    co_return Status();
}

SpaceUsage SegmentDeleter::get_usage(uint64_t max_dropped_bytes) const {
    const uint64_t dropped_bytes = std::min(dropped_bytes_, max_dropped_bytes);
    return {.stored_bytes = local_bytes_.get_total() + dropped_bytes_ - dropped_bytes,
            .dropped_bytes = dropped_bytes,
            .drive_group_bytes = local_bytes_};
}

Task<Result<std::vector<SegmentUsage>>> SegmentDeleter::list_unheld_orphans() {
    Result<std::vector<SegmentUsage>> orphans =
        co_await jobs_.run_job([runs = manifest_.get_runs(), floor = manifest_.get_segment_floor()](
                                   const JobContext& context) { return find_orphans(context, *runs, floor); });
    if (orphans.ok())
        std::erase_if(*orphans, [this](const SegmentUsage& segment) { return log_.is_segment_held(segment.id); });
    co_return orphans;
}

Task<Status> SegmentDeleter::delete_orphans() {
    Result<std::vector<SegmentUsage>> orphans = co_await list_unheld_orphans();
    CO_RETURN_IF_ERROR(orphans.status());
    std::erase_if(*orphans, [this](const SegmentUsage& segment) {
        return deleting_segments_.contains(segment.id) || retained_segments_.contains(segment.id);
    });
    if (orphans->empty()) co_return Status();
    if (co_await await_with_timeout(copy_segment_floor(*orphans), kCheckpointCopyTimeout)) {
        co_await delete_objects(*std::move(orphans));
        co_return Status();
    }
    CO_RETURN_IF_ERROR(co_await delete_orphans_without_upload(*orphans));
    co_await await_either(copy_segment_floor(*orphans), sweep_request_.get_future());
    request_sweep();
    co_return Status();
}

Task<> SegmentDeleter::delete_unreferenced_segments() {
    const SegmentId next_id = jobs_.get_next_segment_id();
    while (manifest_.get_segment_floor() < next_id) co_await manifest_.wait_for_commit();
    co_await manifest_.commit_changes();
    co_await log_.wait_until_checkpoint_is_copied();
    // A deletion can continue in the background, so only a listing shows that it has ended.
    for (std::optional<std::set<SegmentId>> remaining_ids;; co_await sleep_for(kMinSweepInterval)) {
        if (!(co_await delete_orphans()).ok()) continue;
        const Result<std::vector<SegmentUsage>> orphans = co_await list_unheld_orphans();
        if (!orphans.ok()) continue;
        std::set<SegmentId> ids;
        for (const SegmentUsage& segment : *orphans) {
            if (segment.id < next_id && (!remaining_ids || remaining_ids->contains(segment.id))) ids.insert(segment.id);
        }
        if (ids.empty()) co_return;
        remaining_ids = std::move(ids);
    }
}

Task<> SegmentDeleter::sweep_orphans() {
    for (Duration interval = kFirstSweepDelay;;) {
        if (co_await await_with_timeout(sweep_request_.get_future(), interval)) interval = kFirstSweepDelay;
        sweep_request_ = {};
        if (const Status status = co_await delete_orphans(); status.ok()) {
            Duration size_interval{};
            for (const RunPointer& run : *manifest_.get_runs())
                size_interval += kSweepIntervalPerSegment * run->segment_sizes.size();
            interval = std::clamp(std::max(2 * interval, size_interval), kMinSweepInterval, kMaxSweepInterval);
        } else {
            interval = std::max(interval, kMinSweepInterval);
            spdlog::debug("shard {}: cannot list segments, retrying: {}", shard_, get_message(status));
        }
    }
}

}  // namespace vdarray
