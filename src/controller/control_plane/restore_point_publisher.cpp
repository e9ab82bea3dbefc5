#include "controller/control_plane/restore_point_publisher.h"

#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "common/mutation.h"
#include "io/retry.h"
#include "log/restore_point_manifests.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 100ms;
// Of store.flush_age. The marker then precedes the shards' own flush timers, so that each flushes once and not twice.
constexpr double kMarkerAgeFraction = 0.9;
constexpr Duration kCheckInterval = 5s;
constexpr Duration kVerificationTimeout = 20s;
constexpr uint64_t kChecksPerManifestRead = 6;
// The drives notice a rollback of the bucket within 2 s.
constexpr int kMinCleanPollCount = 3s / kPollInterval;

// An idle leader advances the version periodically.
Bytes encode_contents(Catalog catalog) {
    catalog.version = catalog.min_base_version = 0;
    return encode(catalog);
}

bool is_uploading_strips(const DriveStatus& drive) {
    const LocalDiskStatus& disk = drive.report.local_disk;
    return drive.is_responding && disk.bucket_identity == BucketIdentity::kVerified &&
           (!disk.is_reconciled || disk.absent_object_count > 0);
}

}  // namespace

RestorePointPublisher::RestorePointPublisher(const Options& options)
    : options_(options),
      published_count_(options.runtime.metrics.get_counter("restore_points_total", "Restore points published")),
      deletions_(options.runtime.executor),
      tasks_(options.runtime.executor) {
    tasks_.spawn(run_publications());
    tasks_.spawn(run_checks());
}

bool RestorePointPublisher::is_check_requested() const {
    return checked_request_count_ != get_catalog_log().get_backup().get_verification_request_count();
}

bool RestorePointPublisher::is_verification_pending() const {
    return is_manifest_absent() &&
           options_.runtime.executor.get_time() < get_catalog_log().get_last_verification_time() + kVerificationTimeout;
}

Task<> RestorePointPublisher::request_restore_point() {
    const uint64_t request_number = ++request_number_;
    while (completed_request_number_ < request_number) co_await published_.wait();
}

Task<> RestorePointPublisher::run_publications() {
    while (true) {
        const uint64_t query_time_ms = options_.runtime.executor.get_unix_time_ms();
        // The query also announces the last publication.
        const std::vector<MarkerReport> reports = co_await options_.markers.query_shards();
        advance_complete_time(reports, query_time_ms);
        record_lost_objects(reports);
        if (is_restore_point_due(reports)) {
            is_publishing_ = true;
            co_await publish_restore_point();
            co_await options_.markers.query_shards();
            is_publishing_ = false;
        }
        co_await sleep_for(kPollInterval);
    }
}

// The ages in `reports` would not do: an owner that fails just after a first write has not stored its time.
void RestorePointPublisher::advance_complete_time(std::span<const MarkerReport> reports, uint64_t query_time_ms) {
    const auto has_no_later_record = [](const MarkerReport& report, const Root& root) {
        return report.outcome == MarkerOutcome::kDone &&
               report.position.appended_sequence == root.checkpoint.flushed_sequence;
    };
    if (published_point_ && std::ranges::equal(reports, published_point_->manifest.shard_roots, has_no_later_record) &&
        get_catalog_log().get_restore_point_age() == 0s)
        published_point_->complete_time_ms = query_time_ms;
}

void RestorePointPublisher::record_lost_objects(std::span<const MarkerReport> reports) {
    for (const MarkerReport& report : reports) {
        if (manifest_state_ > ManifestState::kValid || !report.damaged_id) continue;
        if (published_key_ && published_key_->id != *report.damaged_id) continue;
        spdlog::warn("the bucket has lost objects of shard {} that only the last restore point needs", report.shard);
        manifest_state_ = ManifestState::kAbsent;
    }
}

bool RestorePointPublisher::is_restore_point_due(std::span<const MarkerReport> reports) {
    const bool is_catalog_changed = has_catalog_changed();
    if (manifest_state_ == ManifestState::kAbsent || manifest_state_ == ManifestState::kLost) return true;
    if (completed_request_number_ < request_number_) return true;
    const Duration age = std::max(get_catalog_log().get_restore_point_age(),
                                  std::ranges::max(reports, {}, &MarkerReport::restore_point_age).restore_point_age);
    if (age >= kMarkerAgeFraction * options_.config.store.flush_age) return true;
    const bool have_shards_changed = !std::ranges::equal(reports, published_positions_, {}, &MarkerReport::position);
    // The drives repair only live objects, and the last restore point can also have lost others.
    if (detect_object_repair() && have_shards_changed) return true;
    // A restore point that needs no flush is cheap. After a collection, it also frees the garbage in the bucket.
    return std::ranges::all_of(reports, &MarkerReport::is_flushed) && (is_catalog_changed || have_shards_changed);
}

bool RestorePointPublisher::detect_object_repair() {
    const std::vector<DriveStatus> drives = options_.get_drive_statuses();
    if (std::ranges::any_of(drives, is_uploading_strips)) return false;
    repaired_object_counts_.resize(drives.size());
    bool has_repair = false;
    for (size_t index = 0; index < drives.size(); ++index) {
        if (!drives[index].is_responding) continue;
        const uint64_t count = drives[index].report.local_disk.repaired_object_count;
        has_repair |= std::exchange(repaired_object_counts_[index], count) != count && count > 0;
    }
    return has_repair;
}

bool RestorePointPublisher::has_catalog_changed() {
    const Root& root = get_catalog_log().get_root();
    if (!published_key_ || published_key_->timeline_id != root.history.get_current_id()) return true;
    const CatalogSnapshot& catalog = options_.catalog.get_snapshot();
    if (catalog == published_catalog_) return false;
    if (catalog == changed_catalog_ || encode_contents(*catalog) != encode_contents(*published_catalog_)) {
        changed_catalog_ = catalog;
        return true;
    }
    published_catalog_ = catalog;
    get_catalog_log().record_restore_point(root);
    return false;
}

Task<> RestorePointPublisher::publish_restore_point() {
    // Whatever took the manifest can have taken strips, and have brought back an earlier restore point that is
    // complete.
    if (manifest_state_ == ManifestState::kLost) co_await wait_until_strips_are_uploaded();
    const uint64_t request_number = request_number_;
    const CollectedRestorePoint point = co_await options_.markers.collect_restore_point(kNoHold);
    const RestorePointManifest& manifest = point.manifest;
    // A failed upload can still take effect, so no later marker may replace this one.
    for (Backoff backoff(options_.runtime.random);
         !(co_await write_restore_point_manifest(options_.runtime, manifest)).ok();) {
        co_await backoff.wait();
    }
    const std::optional<RestorePointKey> previous_key = std::exchange(published_key_, manifest.key);
    manifest_state_ = ManifestState::kValid;
    published_count_.Increment();
    published_point_ =
        std::make_shared<PublishedPoint>(PublishedPoint{manifest, manifest.time_ms, point.catalog->encryption.key_id});
    published_catalog_ = point.catalog;
    published_positions_.clear();
    for (const Root& root : manifest.shard_roots) {
        published_positions_.push_back(
            {root.epoch, root.checkpoint.flushed_sequence, compute_crc32c(root.checkpoint.state)});
    }
    get_catalog_log().record_restore_point(point.catalog_root);
    if (previous_key) {  // After a failure, check_manifests finds it.
        co_await await_with_timeout(
            options_.runtime.object_store.delete_object(format_restore_point_key(*previous_key)),
            options_.config.array.failure_timeout);
    }
    options_.markers.set_published_id(manifest.key.id);
    completed_request_number_ = request_number;
    published_.notify_all();
}

// An idle array can keep one manifest for months.
Task<> RestorePointPublisher::run_checks() {
    const Executor& executor = options_.runtime.executor;
    for (uint64_t check_count = 0;; ++check_count) {
        const uint64_t request_count = get_catalog_log().get_backup().get_verification_request_count();
        const bool reads_manifest = is_check_requested() || check_count % kChecksPerManifestRead == 0;
        const bool has_published = published_key_.has_value();
        for (Backoff backoff(options_.runtime.random); !(co_await check_manifests(reads_manifest)).ok();)
            co_await backoff.wait();
        checked_request_count_ = request_count;
        const Instant deadline = executor.get_time() + kCheckInterval;
        while (executor.get_time() < deadline && !is_check_requested() && published_key_.has_value() == has_published)
            co_await sleep_for(kPollInterval);
    }
}

Task<Status> RestorePointPublisher::check_manifests(bool reads_manifest) {
    const std::optional<RestorePointKey> published_key = published_key_;
    Result<std::vector<RestorePointKey>> keys = co_await list_restore_point_manifests(
        options_.runtime, get_restore_points_prefix(get_catalog_log().get_root().array_id));
    CO_RETURN_IF_ERROR(keys.status());
    const auto is_foreign = [this](const RestorePointKey& key) { return !is_own_manifest(key); };
    foreign_keys_.clear();
    if (is_rule_enabled(Rule::kReportForeignRootCopy))
        std::ranges::copy_if(*keys, std::back_inserter(foreign_keys_), is_foreign);
    std::erase_if(*keys, is_foreign);

    const bool is_listed = published_key ? std::ranges::binary_search(*keys, *published_key) : !keys->empty();
    Status status;
    if (is_listed && reads_manifest) {
        const RestorePointKey key = published_key.value_or(keys->back());
        status = (co_await read_restore_point_manifest(options_.runtime, key)).status();
        if (!status.ok() && !absl::IsDataLoss(status)) co_return status;
    }
    if (is_listed && status.ok() && published_key && deletions_.get_task_count() == 0) {
        keys->erase(std::ranges::lower_bound(*keys, *published_key), keys->end());
        if (!keys->empty()) deletions_.spawn(delete_manifests(*std::move(keys)));
    }
    if (published_key != published_key_) co_return Status();
    if (is_listed && status.ok()) {
        if (manifest_state_ == ManifestState::kUnchecked) manifest_state_ = ManifestState::kValid;
        co_return Status();
    }
    if (manifest_state_ == ManifestState::kValid)
        spdlog::warn("the manifest of the last restore point is {}", is_listed ? "damaged" : "absent");
    deletions_.cancel_all();
    if (manifest_state_ <= ManifestState::kValid) {
        const bool is_lost = manifest_state_ == ManifestState::kValid && !is_listed;
        manifest_state_ = is_lost ? ManifestState::kLost : ManifestState::kAbsent;
    }
    co_return Status();
}

// The history omits its oldest timelines, and those of the earlier attempts of a restore.
bool RestorePointPublisher::is_own_manifest(const RestorePointKey& key) const {
    const TimelineHistory& history = get_catalog_log().get_root().history;
    return history.contains_timeline(key.timeline_id) ||
           key.id.view < get_catalog_log().get_root().lineage.first_epoch ||
           (!history.timelines.empty() && key.id.view <= history.timelines.front().view);
}

Task<> RestorePointPublisher::wait_until_strips_are_uploaded() const {
    if (!is_rule_enabled(Rule::kKeepRestorePointUntilRepair)) co_return;
    for (int clean_count = 0; clean_count < kMinCleanPollCount;) {
        co_await sleep_for(kPollInterval);
        clean_count = std::ranges::any_of(options_.get_drive_statuses(), is_uploading_strips) ? 0 : clean_count + 1;
    }
}

// After a rollback, or in a copy of the bucket, one of `keys` can be the only restore point that is complete.
Task<> RestorePointPublisher::delete_manifests(std::vector<RestorePointKey> keys) const {
    co_await wait_until_strips_are_uploaded();
    if (!(co_await read_restore_point_manifest(options_.runtime, *published_key_)).ok()) co_return;
    for (const RestorePointKey& key : keys)
        (co_await options_.runtime.object_store.delete_object(format_restore_point_key(key))).IgnoreError();
}

}  // namespace vdarray
