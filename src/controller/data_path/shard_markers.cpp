#include "controller/data_path/shard_markers.h"

#include "common/checksum.h"
#include "common/mutation.h"
#include "controller/data_path/shard_datasets.h"
#include "log/restore_point_manifests.h"

namespace vdarray {
namespace {

constexpr Duration kManifestCheckInterval = 1s;

MarkerOutcome make_outcome(bool is_done) { return is_done ? MarkerOutcome::kDone : MarkerOutcome::kFailed; }

bool has_damaged_volume(const Root& root, const Catalog& catalog) {
    const ShardDatasets datasets(root, catalog);
    return std::ranges::any_of(datasets.list_damaged_datasets(catalog), &VolumeDataset::is_head);
}

}  // namespace

bool ShardMarkers::Marker::contains_segment(const SegmentId& segment) const {
    return segment_ids ? std::ranges::binary_search(*segment_ids, segment) : root && segment <= max_segment_id;
}

ShardMarkers::ShardMarkers(const Options& options)
    : options_(options),
      discovered_roots_({.reader = options.reader,
                         .log = options.log,
                         .list_keys = [this] { return list_manifests(); },
                         .is_known =
                             [this](const StoredRootKey& key) {
                                 const RestorePointId id = std::get<RestorePointKey>(key).id;
                                 return (published_marker_ && published_marker_->id == id) ||
                                        (markers_.contains(kNoHold) && markers_.at(kNoHold)->id == id) ||
                                        !is_rule_enabled(Rule::kRetainListedRestorePoints);
                             },
                         .on_segments_released = [this] { options_.store.retry_retained_deletions(); },
                         .check_interval = kManifestCheckInterval}),
      auditor_({options.reader, options.log, published_id_, [this] { return is_checkpoint_published(); }}),
      searches_(options.reader.runtime.executor) {
    if (is_rule_enabled(Rule::kSuccessorRetainsReportedCheckpoint))
        inherited_checkpoint_ = options.log.get_root().reported_checkpoint;
}

MarkerReport ShardMarkers::serve_request(const MarkerRequest& request, Sequence appended_sequence) {
    if (request.published_id >= published_id_ || request.id.view > published_id_.view) record_pin(request.pinned_id);
    if (request.published_id > published_id_) record_publication(request.published_id);
    const Root& root = options_.log.get_root();
    MarkerReport report{.shard = root.shard,
                        .outcome = run_step(request, appended_sequence),
                        .position = {root.epoch, appended_sequence, compute_crc32c(root.checkpoint.state)},
                        .is_flushed = root.checkpoint.flushed_sequence == appended_sequence,
                        .restore_point_age = options_.log.get_restore_point_age(),
                        .damaged_id = auditor_.get_damaged_id()};
    if (request.step == MarkerStep::kCollect && report.outcome == MarkerOutcome::kDone) {
        report.root = markers_.at(request.hold_id)->root;
        report.is_partial = markers_.at(request.hold_id)->is_partial;
    }
    return report;
}

MarkerOutcome ShardMarkers::run_step(const MarkerRequest& request, Sequence appended_sequence) {
    if (request.step == MarkerStep::kPrepare || request.step == MarkerStep::kOrder) {
        const bool is_ready = !options_.log.has_unrepaired_tail() &&
                              (request.hold_id == kNoHold || options_.holds.is_hold_pending(request.hold_id));
        if (is_ready && request.step == MarkerStep::kOrder) order_marker(request, appended_sequence);
        return make_outcome(is_ready);
    }
    const auto entry = markers_.find(request.hold_id);
    if (entry == markers_.end() || entry->second->id != request.id) return MarkerOutcome::kFailed;
    Marker& marker = *entry->second;
    if (request.step == MarkerStep::kRelease) {
        marker.is_released = options_.gate.open();
        return make_outcome(marker.is_released);
    }
    if (!marker.is_released) return MarkerOutcome::kFailed;
    if (!marker.collection_outcome) {
        marker.collection_outcome = MarkerOutcome::kPending;
        marker.tasks.spawn(collect_checkpoint(request.hold_id, marker));
    }
    if (request.step != MarkerStep::kAudit || marker.collection_outcome != MarkerOutcome::kDone)
        return *marker.collection_outcome;
    if (std::exchange(marker.audit_number, request.audit_number) != request.audit_number) {
        marker.audit_outcome = MarkerOutcome::kPending;
        marker.audits.cancel_all();
        marker.audits.spawn(
            forward_result(options_.holds.audit_pending_hold(request.hold_id),
                           [&marker](bool is_whole) { marker.audit_outcome = make_outcome(is_whole); }));
    }
    return marker.audit_outcome;
}

void ShardMarkers::order_marker(const MarkerRequest& request, Sequence appended_sequence) {
    // A leader replaces only a marker that it has abandoned, but knows nothing of its predecessor's.
    if (request.hold_id == kNoHold && markers_.contains(kNoHold) && markers_.at(kNoHold)->id.view != request.id.view)
        inherited_checkpoint_ = options_.log.get_root().reported_checkpoint;
    markers_[request.hold_id] = std::make_unique<Marker>(options_.reader.runtime.executor, options_.store, request.id);
    markers_[request.hold_id]->catalog = options_.catalog;
    options_.gate.close(appended_sequence, request.gate_timeout);
    markers_[request.hold_id]->capture_id = options_.store.capture_checkpoint(
        appended_sequence, std::bind_front(&ShardMarkers::record_capture, this, request.hold_id, request.id));
}

void ShardMarkers::record_capture(HoldId hold_id, RestorePointId id, CapturedCheckpoint capture) {
    const auto entry = markers_.find(hold_id);
    if (entry == markers_.end() || entry->second->id != id) return;
    Marker& marker = *entry->second;
    const Root& root = options_.log.get_root();
    marker.root = {.array_id = root.array_id,
                   .shard = root.shard,
                   .epoch = root.epoch,
                   .revision = root.revision,
                   .view = root.view,
                   .checkpoint = std::move(capture.checkpoint),
                   .lineage = root.lineage};
    marker.root->checkpoint.highest_data_key = root.checkpoint.highest_data_key;
    marker.root->checkpoint.retained_snapshots = root.checkpoint.retained_snapshots;
    marker.root->checkpoint.retained_heads = root.checkpoint.retained_heads;
    marker.catalog.reset();
    marker.max_segment_id = get_max_segment_id(*marker.root);
    marker.captured.notify_all();
    marker.tasks.spawn(list_segments(marker, std::move(capture)));
}

Task<> ShardMarkers::list_segments(Marker& marker, CapturedCheckpoint capture) const {
    marker.segment_ids =
        co_await run_on(options_.reader.background_thread.tasks->get_executor(), std::move(capture.list_segments));
    options_.store.retry_retained_deletions();
}

Task<> ShardMarkers::collect_checkpoint(HoldId hold_id, Marker& marker) const {
    while (!marker.root) co_await marker.captured.wait();
    // The root copies stay at least as new as the restore point. None is made until a forced restart is confirmed.
    if (hold_id == kNoHold || options_.log.get_root().unconfirmed_restart)
        co_await options_.log.get_backup().wait_until_copied();
    Result<bool> is_partial = false;
    if (hold_id == kNoHold) {
        co_await options_.log.record_reported_checkpoint({marker.id, marker.max_segment_id});
    } else {
        is_partial = co_await options_.holds.take_hold(hold_id, marker.id, *marker.root);
    }
    marker.is_partial =
        is_partial.value_or(false) || (hold_id != kNoHold && has_damaged_volume(*marker.root, *options_.catalog));
    marker.collection_outcome = make_outcome(is_partial.ok());
}

void ShardMarkers::record_publication(RestorePointId id) {
    published_id_ = id;
    if (markers_.contains(kNoHold) && markers_.at(kNoHold)->id == id) {
        if (published_marker_ && published_marker_->id == pinned_id_) pinned_marker_ = std::move(published_marker_);
        published_marker_ = std::move(markers_.extract(kNoHold).mapped());
        options_.log.record_restore_point(*published_marker_->root);
    }
    options_.store.retry_retained_deletions();
    if (inherited_checkpoint_ && searches_.get_task_count() == 0) searches_.spawn(release_inherited_checkpoint());
}

bool ShardMarkers::is_checkpoint_published() const {
    return published_marker_ && published_marker_->id == published_id_ &&
           published_marker_->root->checkpoint.state == options_.log.get_root().checkpoint.state;
}

void ShardMarkers::record_pin(RestorePointId id) {
    pinned_id_ = id;
    if (!pinned_marker_ || pinned_marker_->id == id) return;
    pinned_marker_.reset();
    options_.store.retry_retained_deletions();
}

// An idle shard has no deletion that would start the search.
Task<> ShardMarkers::release_inherited_checkpoint() {
    while (inherited_checkpoint_ && inherited_checkpoint_->restore_point_id <= published_id_)
        co_await find_restore_points();
}

void ShardMarkers::apply_catalog(const Catalog& catalog) {
    const auto is_finished = [&](const auto& entry) {
        return entry.first != kNoHold && !catalog.is_hold_pending(entry.first);
    };
    if (std::erase_if(markers_, is_finished) > 0) options_.store.retry_retained_deletions();
}

const Catalog& ShardMarkers::get_retained_catalog() const {
    const Catalog* catalog = options_.catalog.get();
    for (const auto& [hold_id, marker] : markers_) {
        if (marker->catalog && marker->catalog->version < catalog->version) catalog = marker->catalog.get();
    }
    return *catalog;
}

Task<> ShardMarkers::find_restore_points() {
    const RestorePointId published_id = published_id_;
    co_await discovered_roots_.find_roots();
    if (!inherited_checkpoint_) co_return;
    const RestorePointId id = inherited_checkpoint_->restore_point_id;
    const auto has_id = [id](const StoredRootKey& key) { return std::get<RestorePointKey>(key).id == id; };
    if (published_id < id && std::ranges::none_of(discovered_roots_.get_keys(), has_id)) co_return;
    inherited_checkpoint_.reset();
    options_.store.retry_retained_deletions();
}

bool ShardMarkers::is_segment_retained(const SegmentId& segment) const {
    if (!is_rule_enabled(Rule::kRetainRestorePointSegments)) return false;
    return (inherited_checkpoint_ && segment <= inherited_checkpoint_->max_segment_id) ||
           (published_marker_ && published_marker_->contains_segment(segment)) ||
           (pinned_marker_ && pinned_marker_->contains_segment(segment)) ||
           discovered_roots_.contains_segment(segment) ||
           std::ranges::any_of(markers_, [&](const auto& entry) { return entry.second->contains_segment(segment); });
}

Task<Result<std::vector<StoredRootKey>>> ShardMarkers::list_manifests() const {
    const Result<std::vector<RestorePointKey>> keys = co_await list_restore_point_manifests(
        options_.reader.runtime, get_restore_points_prefix(options_.reader.address.array_id));
    CO_RETURN_IF_ERROR(keys.status());
    co_return std::vector<StoredRootKey>(keys->begin(), keys->end());
}

}  // namespace vdarray
