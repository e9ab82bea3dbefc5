#include "replica/replica_service.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "common/units.h"
#include "io/retry.h"
#include "log/restore_point_manifests.h"
#include "replica/retention.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 100ms;
// The polls alone explain this much. A higher lag is reported as it is, because the other controller can collect the
// ages of its shards after the next restore point has reset them.
constexpr Duration kMaxIdleLag = 4 * kPollInterval;
constexpr Duration kCheckInterval = 5s;  // Also the longest delay after a failure.
constexpr Duration kPinCheckInterval = 5s;
constexpr Duration kMaxBaseSweepInterval = 30s;
constexpr Duration kSweepIntervalPerSegment = 2ms;  // 32 minutes at 950,000 strips per drive.

bool is_damage(const Status& status) { return absl::IsNotFound(status) || absl::IsDataLoss(status); }

}  // namespace

ReplicaService::ReplicaService(Options options)
    : options_(std::move(options)),
      request_policy_(options_.runtime.replace_object_store(*options_.runtime.replica_object_store),
                      get_replica_request_options()),
      replica_(options_.runtime.replace_object_store(request_policy_)),
      segment_reader_{replica_, options_.background_threads, options_.catalog->topology.original_drive_group_count},
      dispatcher_(options_.runtime, options_.config, options_.is_drive_responding),
      copier_(replica_, dispatcher_),
      copies_(replica_.executor),
      tasks_(replica_.executor) {
    copies_.spawn(run_copies());
    tasks_.spawn(run_sweeps());
    tasks_.spawn(run_progress_updates());
}

ReplicaStatus ReplicaService::get_status() const {
    const Duration lag =
        options_.progress.get_lag(replica_.executor.get_unix_time_ms(), options_.catalog->creation_time_ms);
    return {.point_time_ms = options_.progress.point_time_ms,
            .lag = lag,
            .is_current = point_ && point_ == options_.get_newest_point() && lag <= kMaxIdleLag,
            .oldest_point_time_ms = point_ ? oldest_point_time_ms_ : 0,
            .remaining_bytes = copier_.get_remaining_bytes(),
            .pinned_bytes = pinned_bytes_,
            .copy_error = std::string(get_message(copy_status_)),
            .drive_error = dispatcher_.describe_drive_fault(),
            .retention_error = std::string(get_message(retention_status_)),
            .key_id = options_.progress.key_id};
}

Task<> ReplicaService::run_copies() {
    const Executor& executor = replica_.executor;
    for (Backoff backoff(replica_.random, kPollInterval, kCheckInterval);;) {
        const Instant start_time = executor.get_time();
        Status status = co_await check_replica();
        if (status.ok() && is_copy_due()) {
            status = co_await copy_point(options_.get_newest_point());
            if (status.ok()) {
                next_copy_time_ = start_time + options_.config.replica.interval;
                failed_copies_.reset();
            } else {
                record_copy_status(status);
                co_await clean_up_failed_copies();
            }
        }
        record_copy_status(status);
        if (!status.ok()) {
            co_await backoff.wait();
            continue;
        }
        backoff.reset();
        while (!is_copy_due() && executor.get_time() < start_time + kCheckInterval) co_await sleep_for(kPollInterval);
    }
}

// It runs between two copies, so no later one refers to a segment that the array's newest restore point has dropped. It
// uses the restore point of one interval earlier, so that a failed upload of an older manifest has had time to appear.
Task<> ReplicaService::clean_up_failed_copies() {
    const Instant now = replica_.executor.get_time();
    if (failed_copies_ && now < failed_copies_->cleanup_time) co_return;
    Result<PointSegments> newest =
        co_await segment_reader_.read_from_array(options_.get_newest_point()->manifest, copier_.get_copied_segments());
    if (!newest.ok()) co_return;
    if (failed_copies_) retention_status_ = co_await delete_abandoned_strips(failed_copies_->segments);
    const Duration interval = get_sweep_interval(*newest);
    failed_copies_ = {*std::move(newest), replica_.executor.get_time() + interval};
}

Task<Status> ReplicaService::delete_abandoned_strips(PointSegments later_point) {
    CO_RETURN_IF_ERROR(co_await check_bucket_is_separate());
    const Result<ManifestKeys> keys = co_await list_manifests();
    CO_RETURN_IF_ERROR(keys.status());
    CO_RETURN_IF_ERROR(keys->check_has_no_fork());
    if (options_.runtime.is_fork_running()) co_return Status();
    Result<RestorePointManifest> newest = RestorePointManifest();
    if (!keys->own_keys.empty()) newest = co_await read_restore_point_manifest(replica_, keys->own_keys.back());
    CO_RETURN_IF_ERROR(newest.status());
    copier_.set_copied_segments(point_segments_);
    co_return co_await delete_unreferenced_strips(replica_, std::move(newest->shard_roots), std::move(later_point));
}

bool ReplicaService::is_copy_due() const {
    const PublishedPointPointer newest = options_.get_newest_point();
    return newest && newest != point_ && replica_.executor.get_time() >= next_copy_time_;
}

void ReplicaService::record_copy_status(const Status& status) {
    if (!status.ok() && copy_status_.ok()) spdlog::warn("cannot update the replica, retrying: {}", get_message(status));
    if (status.ok() && !copy_status_.ok()) spdlog::info("the replica is being updated again");
    copy_status_ = status;
}

Task<Status> ReplicaService::check_replica() {
    // The retries of a request to a silent server would hide the failure for minutes.
    const Duration timeout = options_.config.replica.request_timeout;
    CO_RETURN_IF_ERROR((co_await await_with_timeout(check_bucket_is_separate(), timeout))
                           .value_or(make_error(StatusCode::kUnavailable, "{} has not answered a listing within {}",
                                                options_.config.replica.endpoint, format_duration(timeout))));
    if (!has_searched_) co_return co_await load_newest_point();
    if (!point_) co_return Status();
    const RestorePointKey key = point_->manifest.key;
    const Result<bool> is_listed = co_await is_manifest_listed(key);
    if (!is_listed.ok() || *is_listed) co_return is_listed.status();
    co_return record_loss("object " + format_restore_point_key(key));
}

// Two endpoints can name one bucket, and retention would then delete the objects of holds.
Task<Status> ReplicaService::check_bucket_is_separate() const {
    const std::string prefix = get_roots_prefix(options_.catalog->array_id);
    const Result<ObjectListing> page =
        co_await retry_request(replica_.random, [&] { return replica_.object_store.list_objects(prefix, ""); });
    if (!page.ok() || page->objects.empty()) co_return page.status();
    co_return make_error(
        StatusCode::kFailedPrecondition,
        "the bucket of [replica] has objects under {}, so it is the array's own bucket or a copy of it; "
        "name another bucket or, in a copy, delete these objects",
        prefix);
}

Task<Status> ReplicaService::load_newest_point() {
    const Result<ManifestKeys> keys = co_await list_manifests();
    CO_RETURN_IF_ERROR(keys.status());
    Result<RestorePointManifest> manifest = absl::NotFoundError("the replica has no manifest");
    if (!keys->own_keys.empty()) manifest = co_await read_restore_point_manifest(replica_, keys->own_keys.back());
    Result<PointSegments> segments;
    if (manifest.ok()) {
        segments = co_await segment_reader_.read_from_replica(*manifest);
    } else {
        segments = manifest.status();
    }
    if (!segments.ok() && !is_damage(segments.status())) co_return segments.status();
    const ReplicaProgress inherited = options_.progress;
    // Unless the previous leader reported this restore point or an earlier one, it can have found strips absent.
    if (segments.ok() && (inherited.point_time_ms == 0 || inherited.point_time_ms > manifest->time_ms)) {
        set_point(nullptr, {});
        const Result<SweepResult> sweep = co_await sweep_strips(replica_, *segments, {});
        CO_RETURN_IF_ERROR(sweep.status());
        if (sweep->absent_strip_count > 0) {
            has_searched_ = true;
            co_return record_loss(fmt::format("{} strip(s)", sweep->absent_strip_count));
        }
    }
    has_searched_ = true;
    if (!segments.ok()) {
        set_point(nullptr, {});
        co_return Status();
    }
    const uint64_t time_ms =
        inherited.point_time_ms == manifest->time_ms ? inherited.complete_time_ms : manifest->time_ms;
    copier_.set_copied_segments(*segments);
    const Result<Catalog> catalog = decode_catalog(manifest->catalog_root.checkpoint.state);
    const KeyId key_id = catalog.ok() ? catalog->encryption.key_id : 0;
    set_point(std::make_shared<PublishedPoint>(PublishedPoint{*std::move(manifest), time_ms, key_id}),
              *std::move(segments));
    co_return Status();
}

Task<Result<bool>> ReplicaService::is_manifest_listed(RestorePointKey key) const {
    const std::string name = format_restore_point_key(key);
    const Result<ObjectListing> page =
        co_await retry_request(replica_.random, [&] { return replica_.object_store.list_objects(name, ""); });
    CO_RETURN_IF_ERROR(page.status());
    co_return std::ranges::any_of(page->objects,
                                  [&](const FileEntry& object) { return object.name == name && !object.is_archived; });
}

Status ReplicaService::ManifestKeys::check_has_no_fork() const {
    if (!foreign_key) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "a fork of the array has uploaded {}; stop that fork, and delete the manifests of its timeline",
                      format_restore_point_key(*foreign_key));
}

Task<Result<ReplicaService::ManifestKeys>> ReplicaService::list_manifests() const {
    const auto keys =
        co_await list_restore_point_manifests(replica_, get_restore_points_prefix(options_.catalog->array_id));
    CO_RETURN_IF_ERROR(keys.status());
    ManifestKeys result;
    for (const RestorePointKey& key : *keys) {
        if (options_.is_own_manifest(key)) {
            result.own_keys.push_back(key);
        } else {
            result.foreign_key = key;
        }
    }
    co_return result;
}

Task<Status> ReplicaService::copy_point(PublishedPointPointer point) {
    Result<PointSegments> segments;
    Status status;
    {
        options_.set_pinned_id(point->manifest.key.id);
        const absl::Cleanup release_pin = [this] {
            options_.set_pinned_id({});
            pinned_bytes_ = 0;
        };
        segments = co_await segment_reader_.read_from_array(point->manifest, copier_.get_copied_segments());
        CO_RETURN_IF_ERROR(segments.status());
        const auto set_status = [&status](const Status& result) { status = result; };
        co_await await_either(forward_result(copier_.copy_segments(*segments), set_status),
                              forward_result(watch_pinned_bytes(*segments), set_status));
    }
    CO_RETURN_IF_ERROR(status);
    co_return co_await publish_point(std::move(point), *std::move(segments));
}

Task<Status> ReplicaService::watch_pinned_bytes(PointSegments pinned) {
    const uint64_t limit = options_.config.replica.pin_limit;
    for (PointSegments newest = pinned; pinned_bytes_ <= limit;) {
        co_await sleep_for(std::min(kPinCheckInterval, options_.config.store.flush_age));
        const PublishedPointPointer point = options_.get_newest_point();
        Result<PointSegments> segments = co_await segment_reader_.read_from_array(point->manifest, newest);
        if (!segments.ok()) continue;
        newest = *std::move(segments);
        pinned_bytes_ = 0;
        for (size_t shard = 0; shard < pinned.size(); ++shard) {
            for (const ListedSegment& segment : subtract_segments(*pinned[shard], newest[shard].get()))
                pinned_bytes_ += get_object_bytes(segment);
        }
    }
    co_return make_error(StatusCode::kResourceExhausted,
                         "the copy of a restore point was too slow: the array replaced {} of it, which exceeds "
                         "replica.pin_limit={}, so the copy continues with the newest one",
                         format_approximate_size(pinned_bytes_), format_size(limit));
}

// A replica that was emptied during the copy lacks the previous manifest too. Without one, only a listing shows that.
Task<Status> ReplicaService::publish_point(PublishedPointPointer point, PointSegments segments) {
    if (!point_) {
        const Result<SweepResult> sweep = co_await sweep_strips(replica_, segments, {});
        CO_RETURN_IF_ERROR(sweep.status());
        if (sweep->absent_strip_count > 0) co_return record_loss(fmt::format("{} strip(s)", sweep->absent_strip_count));
    }
    CO_RETURN_IF_ERROR(co_await check_replica());
    CO_RETURN_IF_ERROR(co_await write_restore_point_manifest(replica_, point->manifest));
    CO_RETURN_IF_ERROR(co_await check_replica());
    set_point(std::move(point), std::move(segments));
    co_return Status();
}

void ReplicaService::set_point(PublishedPointPointer point, PointSegments segments) {
    point_ = std::move(point);
    point_segments_ = std::move(segments);
    options_.progress = point_ ? ReplicaProgress{point_->manifest.time_ms, point_->complete_time_ms,
                                                 get_replica_location(options_.config), point_->key_id}
                               : ReplicaProgress{};
}

Status ReplicaService::record_loss(const std::string& description) {
    set_point(nullptr, {});
    oldest_point_time_ms_ = 0;
    copier_.set_copied_segments({});
    next_copy_time_ = Instant::min();
    return make_error(
        StatusCode::kDataLoss,
        "the replica has lost {}; check its lifecycle rules, which must neither delete nor archive objects",
        description);
}

Task<> ReplicaService::run_progress_updates() {
    while (true) {
        if (point_) options_.progress.complete_time_ms = point_->complete_time_ms;
        co_await sleep_for(kPollInterval);
    }
}

Task<> ReplicaService::run_sweeps() {
    while (true) {
        while (!point_) co_await sleep_for(kPollInterval);
        retention_status_ = co_await sweep_replica();
        co_await sleep_for(get_sweep_interval(point_segments_));
    }
}

Duration ReplicaService::get_sweep_interval(const PointSegments& point) const {
    size_t segment_count = 0;
    for (const auto& shard : point) segment_count += shard->segments.size();
    return std::max<Duration>(std::min(kMaxBaseSweepInterval, options_.config.replica.retention / 2),
                              kSweepIntervalPerSegment * segment_count);
}

Task<Status> ReplicaService::sweep_replica() {
    const RestorePointKey key = point_->manifest.key;
    const uint64_t newest_time_ms = point_->manifest.time_ms;
    const PointSegments newest = point_segments_;
    const Status manifest_status = (co_await read_restore_point_manifest(replica_, key)).status();
    if (!manifest_status.ok() && !is_damage(manifest_status)) co_return manifest_status;
    Result<OldestPoint> oldest = OldestPoint();
    if (manifest_status.ok()) oldest = co_await expire_points(key);
    const PointSegments oldest_segments = oldest.ok() ? oldest->segments : PointSegments();
    const Result<SweepResult> sweep = co_await sweep_strips(replica_, newest, oldest_segments);
    CO_RETURN_IF_ERROR(sweep.status());
    // The sweep has checked only these two restore points.
    const bool is_oldest_whole = oldest.ok() && oldest->time_ms != 0 && sweep->absent_oldest_strip_count == 0;
    oldest_point_time_ms_ = is_oldest_whole ? oldest->time_ms : newest_time_ms;
    if (sweep->absent_strip_count > 0 || !manifest_status.ok()) {
        copies_.cancel_all();
        record_copy_status(record_loss(manifest_status.ok() ? fmt::format("{} strip(s)", sweep->absent_strip_count)
                                                            : "object " + format_restore_point_key(key)));
        copies_.spawn(run_copies());
    }
    co_return oldest.ok() ? sweep->deletion_status : oldest.status();
}

Task<Result<ReplicaService::OldestPoint>> ReplicaService::expire_points(RestorePointKey newest_key) {
    CO_RETURN_IF_ERROR(co_await check_bucket_is_separate());
    Result<ManifestKeys> keys = co_await list_manifests();
    CO_RETURN_IF_ERROR(keys.status());
    CO_RETURN_IF_ERROR(keys->check_has_no_fork());
    std::erase_if(keys->own_keys, [&](const RestorePointKey& key) { return key > newest_key; });
    if (keys->own_keys.empty() || options_.runtime.is_fork_running()) co_return OldestPoint();
    const uint64_t now_ms = replica_.executor.get_unix_time_ms();
    const uint64_t expiry_time_ms = now_ms - std::min<uint64_t>(now_ms, options_.config.replica.retention / 1ms);
    const Result<RestorePointManifest> oldest =
        co_await delete_expired_manifests(replica_, keys->own_keys, expiry_time_ms);
    CO_RETURN_IF_ERROR(oldest.status());
    if (point_ && point_->manifest.key == oldest->key) co_return OldestPoint{oldest->time_ms, point_segments_};
    Result<PointSegments> segments = co_await segment_reader_.read_from_replica(*oldest);
    CO_RETURN_IF_ERROR(segments.status());
    co_return OldestPoint{oldest->time_ms, *std::move(segments)};
}

}  // namespace vdarray
