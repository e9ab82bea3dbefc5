#include "store/live_set_publisher.h"

#include <mutex>

#include "common/mutation.h"
#include "segment/live_set_sender.h"
#include "store/volume_damage.h"

namespace vdarray {

struct LiveSetPublisher::SharedState {
    const Epoch epoch;
    std::mutex mutex;
    std::shared_ptr<const RunList> runs;
    std::shared_ptr<const SegmentList> superseded_segments;
    bool is_complete = false;  // See SupersededSegments.
    SegmentId segment_floor;
    ShardRedundancy redundancy{.is_pending = true};
    uint64_t disturbance_count = 0;
    std::shared_ptr<const VersionTree> version_tree = std::make_shared<const VersionTree>();
    Condition segments_died;  // Used only on the background thread, without `mutex`.
};

namespace {

constexpr Duration kPublicationInterval = 200ms;
// A busy shard publishes after each collection pass, which then replaces the periodic messages.
constexpr Duration kPublicationPauseAfterPass = 500ms;
constexpr Duration kSweepCheckInterval = 30s;
constexpr Duration kMinScanInterval = 1s;
constexpr int kScanIntervalToDurationRatio = 4;

struct LiveSegments {
    std::shared_ptr<const RunList> runs;
    std::shared_ptr<const SegmentList> superseded_segments;
};

// Takes time in proportion to the lists that differ, as each segment belongs to one immutable list.
std::vector<LiveSetChange> compute_changes(const LiveSegments& old_set, const LiveSegments& new_set) {
    absl::btree_map<SegmentId, uint32_t> strip_sizes;
    const auto visit_segments = [](const LiveSegments& set, const LiveSegments& excluded_set, const auto& visitor) {
        for (const RunPointer& run : *set.runs) {
            if (std::ranges::count(*excluded_set.runs, run) > 0) continue;
            for (const SegmentUsage& segment : run->footer.segments) {
                if (!segment.is_released()) visitor(segment);
            }
        }
        if (set.superseded_segments != excluded_set.superseded_segments)
            std::ranges::for_each(*set.superseded_segments, visitor);
    };
    visit_segments(old_set, new_set, [&](const SegmentUsage& segment) { strip_sizes[segment.id] = 0; });
    visit_segments(new_set, old_set, [&](const SegmentUsage& segment) {
        if (strip_sizes.erase(segment.id) > 0) return;
        strip_sizes[segment.id] = segment.get_strip_payload_size() + kStripTrailerSize;
    });
    std::vector<LiveSetChange> changes;
    for (const auto& [segment, strip_size] : strip_sizes) changes.push_back({segment, strip_size});
    return changes;
}

class PublicationJob {
public:
    PublicationJob(const JobContext& context, LiveSetPublisher::SharedState& shared, uint32_t shard_count)
        : context_(context),
          shared_(shared),
          sender_({context.executor, context.reader.storage, context.reader.shard, shard_count, shared.epoch}),
          scans_(context.executor),
          tasks_(context.executor) {}

    Task<> run() {
        tasks_.spawn(publish_dead_segments());
        while (true) {
            if (context_.executor.get_time() >= pause_end_time_) publish_changes();
            co_await sleep_for(kPublicationInterval);
            ShardRedundancy redundancy = assess_redundancy(sender_.get_report());
            const std::scoped_lock lock(shared_.mutex);
            shared_.redundancy = std::move(redundancy);
            shared_.disturbance_count = sender_.get_disturbance_count();
        }
    }

private:
    Task<> publish_dead_segments() {
        while (true) {
            co_await shared_.segments_died.wait();
            publish_changes();
            pause_end_time_ = context_.executor.get_time() + kPublicationPauseAfterPass;
        }
    }

    void publish_changes() {
        std::unique_lock lock(shared_.mutex);
        const LiveSegments old_set{std::exchange(runs_, shared_.runs),
                                   std::exchange(superseded_segments_, shared_.superseded_segments)};
        is_complete_ = shared_.is_complete;
        const SegmentId segment_floor = shared_.segment_floor;
        lock.unlock();
        RunList added_runs = *runs_;
        std::erase_if(added_runs, [&](const RunPointer& run) { return std::ranges::count(*old_set.runs, run) > 0; });
        if (may_have_lost_sectors(added_runs)) may_have_lost_sectors_ = has_unscanned_lost_sectors_ = true;
        sender_.update_set(retain_upload_backlog(compute_changes(old_set, {runs_, superseded_segments_})),
                           segment_floor, is_partial() || !is_complete_);
    }

    // Defers the change of each segment in the backlog until it has left. A segment enters the backlog before the floor
    // passes it, so the floor must be read first.
    std::vector<LiveSetChange> retain_upload_backlog(std::vector<LiveSetChange> changes) {
        const std::vector<SegmentId> backlog = context_.reader.upload_backlog->list_segments(SIZE_MAX);
        std::vector<LiveSetChange> added_changes;
        for (const SegmentId& segment : backlog) {
            if (deferred_sizes_.try_emplace(segment, 0).second && is_rule_enabled(Rule::kKeepStripsUntilUploaded))
                added_changes.push_back({segment, LiveSetChange::kRetainedSize});
        }
        std::erase_if(changes, [this](const LiveSetChange& change) {
            const auto entry = deferred_sizes_.find(change.segment);
            if (entry != deferred_sizes_.end()) entry->second = change.strip_size;
            return entry != deferred_sizes_.end();
        });
        absl::erase_if(deferred_sizes_, [&](const auto& entry) {
            if (std::ranges::binary_search(backlog, entry.first)) return false;
            added_changes.push_back({entry.first, entry.second});
            return true;
        });
        changes.insert(changes.end(), added_changes.begin(), added_changes.end());
        return changes;
    }

    bool is_partial() const { return !runs_->empty() && runs_->back()->is_placeholder(); }

    ShardRedundancy assess_redundancy(LiveSetReport report) {
        auto incomplete_segments = std::make_shared<std::vector<SegmentId>>(std::move(report.incomplete_segments));
        if (is_partial()) return {.is_pending = true, .incomplete_segments = incomplete_segments};
        ShardRedundancy redundancy{.unsynchronized_drives = std::move(report.unsynchronized_drives),
                                   .has_missing_copies = report.has_missing_copies,
                                   .lost_strip_count = report.lost_strip_count,
                                   .incomplete_segment_count = incomplete_segments->size(),
                                   .unreadable_segment_count = report.unreadable_segments.size()};
        redundancy.incomplete_segments = std::move(incomplete_segments);
        may_have_lost_sectors_ = may_have_lost_sectors_ && may_have_lost_sectors(*runs_);
        if (report.unreadable_segments.empty() && !may_have_lost_sectors_) return redundancy;
        redundancy.is_scanning_map = !has_scanned_ || report.unreadable_segments != scanned_segments_;
        // With unreadable segments, `may_affect_all_volumes` covers the first scan.
        redundancy.is_pending = !has_scanned_ && report.unreadable_segments.empty();
        redundancy.may_affect_all_volumes = report.is_truncated || !scanned_datasets_.ok() ||
                                            !std::ranges::includes(scanned_segments_, report.unreadable_segments);
        if (scanned_datasets_.ok()) {
            const auto& [volumes, snapshots] = *scanned_datasets_;
            redundancy.unreadable_volumes = {volumes.begin(), volumes.end()};
            std::copy_n(snapshots.begin(), std::min(snapshots.size(), ShardRedundancy::kMaxReportedSnapshotCount),
                        std::back_inserter(redundancy.unreadable_snapshots));
        }
        if (scans_.get_task_count() == 0) scans_.spawn(scan_block_map(runs_, std::move(report.unreadable_segments)));
        return redundancy;
    }

    std::shared_ptr<const VersionTree> get_version_tree() const {
        const std::scoped_lock lock(shared_.mutex);
        return shared_.version_tree;
    }

    // Repeated, because overwriting or deleting a volume ends its use of the segments.
    Task<> scan_block_map(std::shared_ptr<const RunList> runs, std::set<SegmentId> segments) {
        const Instant start_time = context_.executor.get_time();
        has_unscanned_lost_sectors_ = false;
        const std::shared_ptr<const VersionTree> tree = get_version_tree();
        Result<AffectedDatasets> datasets = co_await find_datasets_in_segments(context_.reader, *runs, *tree, segments);
        if (!datasets.ok() && segments.empty() && runs != runs_) co_return;  // A merge may have deleted the runs.
        if (datasets.ok() && datasets->is_empty() && !has_unscanned_lost_sectors_) may_have_lost_sectors_ = false;
        has_scanned_ = true;
        scanned_datasets_ = std::move(datasets);
        scanned_segments_ = std::move(segments);
        runs.reset();
        const Duration duration = context_.executor.get_time() - start_time;
        co_await sleep_for(std::max(kMinScanInterval, kScanIntervalToDurationRatio * duration));
    }

    const JobContext& context_;
    LiveSetPublisher::SharedState& shared_;
    LiveSetSender sender_;
    std::shared_ptr<const RunList> runs_ = std::make_shared<const RunList>();
    std::shared_ptr<const SegmentList> superseded_segments_ = std::make_shared<const SegmentList>();
    absl::btree_map<SegmentId, uint32_t> deferred_sizes_;  // The LiveSetChange::strip_size of each retained segment.
    std::set<SegmentId> scanned_segments_;
    Result<AffectedDatasets> scanned_datasets_ = AffectedDatasets();
    Instant pause_end_time_ = Instant::min();
    bool is_complete_ = false;
    bool has_scanned_ = false;
    bool may_have_lost_sectors_ = true;        // Only earlier format versions and forced takeovers store any.
    bool has_unscanned_lost_sectors_ = false;  // In a run that was added after the last scan began.
    TaskScope scans_;
    TaskScope tasks_;
};

Task<> run_publication(const JobContext& context, LiveSetPublisher::SharedState& shared, uint32_t shard_count) {
    PublicationJob job(context, shared, shard_count);
    co_await job.run();
}

}  // namespace

LiveSetPublisher::LiveSetPublisher(const StoreOptions& options, JobRunner& jobs, Manifest& manifest,
                                   SegmentDeleter& deleter)
    : thread_index_(options.address.shard / kControllerCount),
      jobs_(jobs),
      manifest_(manifest),
      shared_(std::make_shared<SharedState>(options.epoch)),
      scope_(options.runtime.executor) {
    scope_.spawn(follow_commits(options.shard_count));
    scope_.spawn(request_publications(deleter));
    scope_.spawn(request_sweeps(deleter));
}

Task<> LiveSetPublisher::request_publications(SegmentDeleter& deleter) {
    while (true) {
        co_await deleter.wait_for_dead_segments();
        jobs_.get_executor(thread_index_).post([shared = shared_] { shared->segments_died.notify_all(); });
    }
}

Task<> LiveSetPublisher::request_sweeps(SegmentDeleter& deleter) {
    for (uint64_t disturbance_count = 0;;) {
        co_await sleep_for(kSweepCheckInterval);
        const std::scoped_lock lock(shared_->mutex);
        if (std::exchange(disturbance_count, shared_->disturbance_count) != shared_->disturbance_count) {
            deleter.request_sweep();
        }
    }
}

Task<> LiveSetPublisher::follow_commits(uint32_t shard_count) {
    // The takeover has committed a root of this epoch, so no later one adds a segment of an earlier epoch, unless that
    // is in the upload backlog or in the bucket.
    const SegmentId epoch_floor = jobs_.get_next_segment_id();
    co_await manifest_.wait_until_open();
    for (bool is_first = true;; is_first = false) {
        {
            const std::scoped_lock lock(shared_->mutex);
            shared_->runs = manifest_.get_local_runs();
            shared_->superseded_segments = manifest_.get_superseded_segments().get_segments();
            shared_->is_complete = manifest_.get_superseded_segments().is_complete();
            shared_->segment_floor = is_rule_enabled(Rule::kPublishOnlyCommittedFloor)
                                         ? std::max(epoch_floor, manifest_.get_local_segment_floor())
                                         : jobs_.get_next_segment_id();
        }
        if (is_first) scope_.spawn(run_job(shard_count));
        co_await manifest_.wait_for_live_set_change();
    }
}

Task<> LiveSetPublisher::run_job(uint32_t shard_count) {
    co_await jobs_.run_job_on(thread_index_, [shared = shared_, shard_count](const JobContext& context) {
        return run_publication(context, *shared, shard_count);
    });
}

void LiveSetPublisher::set_version_tree(std::shared_ptr<const VersionTree> tree) {
    const std::scoped_lock lock(shared_->mutex);
    shared_->version_tree = std::move(tree);
}

ShardRedundancy LiveSetPublisher::get_redundancy() const {
    const std::scoped_lock lock(shared_->mutex);
    if (!manifest_.is_loaded() && manifest_.has_open_failed())
        return {.may_affect_all_volumes = true, .incomplete_segments = shared_->redundancy.incomplete_segments};
    return shared_->redundancy;
}

}  // namespace vdarray
