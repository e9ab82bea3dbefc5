#include "drive/strip_reconciler.h"

#include <spdlog/spdlog.h>

#include "io/object_listing.h"
#include "io/retry.h"

namespace vdarray {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr int kMaxSenderSilenceCount = 3 * AnnounceStrips::kInterval / kCheckInterval;
constexpr size_t kMaxSenderCount = 1024;
constexpr size_t kMaxReportedSuspectCount = 256;
constexpr size_t kFilesPerYield = 4096;
// Files are not synced, so a crash damages the newest ones. This covers about 30 s of peak writes of 8 MiB strips.
constexpr size_t kRestartVerificationsPerShard = 64;

}  // namespace

StripReconciler::StripReconciler(const DriveOptions& options, StripIndex& index, LocalStrips& local_strips,
                                 StripMetrics& metrics)
    : options_(options),
      index_(index),
      local_strips_(local_strips),
      metrics_(metrics),
      tasks_(options.background.executor) {}

Task<> StripReconciler::start(ArrayId array_id) {
    array_id_ = array_id;
    co_await scan_directory();
    index_.add_newest_suspects(kRestartVerificationsPerShard);
    tasks_.spawn(run_reconciliations());
    tasks_.spawn(run_periodic_checks());
}

void StripReconciler::request_reconciliation() {
    is_requested_ = true;
    requested_.notify_all();
}

void StripReconciler::handle_announcement(const AnnounceStrips& announcement) {
    if (sender_silence_counts_.size() < kMaxSenderCount) sender_silence_counts_[announcement.sender_id] = 0;
    if (announcement.needs_listing) request_reconciliation();
    for (const StripEntry& strip : announcement.strips) index_.add_object(strip.key, strip.size);
}

void StripReconciler::handle_report(const StripKey& key) {
    if (key.array_id != array_id_ || key.drive != options_.index) return;
    if (index_.is_missing(key) || index_.get_suspect_count() >= kMaxReportedSuspectCount) return;
    if (is_reconciled_ || index_.get_stored_size(key)) index_.add_suspect(key, StripIndex::Verification::kBothCopies);
}

Task<> StripReconciler::run_reconciliations() {
    while (true) {
        co_await compare_with_bucket();
        is_reconciled_ = true;
        index_.get_change_condition().notify_all();
        co_await sleep_for(kCheckInterval);
        while (!is_requested_) co_await requested_.wait();
        is_requested_ = false;
        co_await scan_directory();
    }
}

Task<> StripReconciler::scan_directory() {
    index_.begin_comparison();
    const Result<std::vector<FileEntry>> files = co_await options_.background_files.list_files();
    has_scan_failed_ = !files.ok();
    if (files.ok()) {
        for (size_t position = 0; position < files->size(); ++position) {
            const FileEntry& file = (*files)[position];
            if (const std::optional<StripKey> key = parse_file_name(file.name)) co_await add_file(file, *key);
            if ((position + 1) % kFilesPerYield == 0) co_await sleep_for(0ns);
        }
    } else {
        spdlog::error("cannot list the local disk, so its strips count as missing: {}", get_message(files.status()));
    }
    for (const StripEntry& strip : index_.get_unconfirmed_strips()) index_.set_missing(strip.key, strip.size);
}

Task<> StripReconciler::add_file(const FileEntry& file, const StripKey& key) {
    if (index_.is_locked(key)) co_return;
    if (key.array_id == array_id_ && key.drive == options_.index && !index_.is_deleted(key)) {
        co_return index_.set_stored(key, file.size);
    }
    const StripIndex::Lock lock(index_, key);
    co_await local_strips_.remove_strip(key);
}

Task<> StripReconciler::compare_with_bucket() {
    const std::string prefix = get_drive_prefix(array_id_, options_.index);
    index_.begin_comparison();
    size_t object_count = 0;
    Backoff backoff(options_.background.random, 100ms, 5s);
    for (ObjectPager pager(options_.background.object_store, prefix); !pager.is_finished();) {
        const Result<std::vector<FileEntry>> page = co_await pager.read_next_page();
        if (!page.ok()) {
            spdlog::warn("retrying the listing of {}: {}", prefix, get_message(page.status()));
            co_await backoff.wait();
            continue;
        }
        backoff.reset();
        object_count += page->size();
        for (const FileEntry& object : *page) {
            if (const std::optional<StripKey> key = parse_object_key(object.name)) index_.add_object(*key, object.size);
        }
    }
    // An unlisted strip is only a suspect: StripRepair removes it once it has seen that the segment is gone.
    const std::vector<StripEntry> unlisted = index_.get_unconfirmed_strips();
    // Without the marker it removes none, and uploads them again.
    is_bucket_suspect_ = object_count == 0 && !unlisted.empty() && !co_await is_marker_absent();
    if (is_bucket_suspect_) {
        spdlog::warn("keeping {} local strips although {} is empty", unlisted.size(), prefix);
    } else {
        for (const StripEntry& strip : unlisted) index_.add_suspect(strip.key, StripIndex::Verification::kBothCopies);
    }
    last_listing_time_ = options_.background.executor.get_time();
    metrics_.listing_count.Increment();
    spdlog::info("listed {} objects under {}: {} bytes to refill, {} local strips not listed", object_count, prefix,
                 index_.get_missing_bytes(), unlisted.size());
}

Task<bool> StripReconciler::is_marker_absent() {
    const Runtime& runtime = options_.background;
    const Result<Buffer> marker = co_await retry_request(
        runtime.random, [&] { return runtime.object_store.get_object(get_marker_key(array_id_), std::nullopt); });
    co_return absl::IsNotFound(marker.status());
}

Task<> StripReconciler::run_periodic_checks() {
    while (true) {
        co_await sleep_for(kCheckInterval);
        expire_senders();
        request_listing_if_due();
        co_await probe_next_file();
        co_await retry_failed_scan();
        co_await local_strips_.retry_failed_removals();
    }
}

void StripReconciler::expire_senders() {
    for (auto& [sender_id, silence_count] : sender_silence_counts_) ++silence_count;
    const auto is_expired = [](const auto& entry) { return entry.second > kMaxSenderSilenceCount; };
    if (absl::erase_if(sender_silence_counts_, is_expired) > 0) request_reconciliation();
}

// Notices a wiped directory on a drive that serves no reads.
Task<> StripReconciler::probe_next_file() {
    const std::optional<StripKey> key = index_.find_next_stored(probe_cursor_);
    if (!key) co_return;
    probe_cursor_ = *key;
    const Result<Buffer> byte = co_await options_.background_files.read_file(format_file_name(*key), {{0, 1}});
    if (!byte.ok() && index_.get_stored_size(*key)) handle_report(*key);
}

// After a failed scan, the disk can hold files that the index lacks. The bucket is not listed while the disk still
// fails.
Task<> StripReconciler::retry_failed_scan() {
    if (!has_scan_failed_ || is_requested_) co_return;
    if ((co_await options_.background_files.list_files()).ok()) request_reconciliation();
}

// Scrub visits only stored strips, so it takes a listing to find an object that has no file.
void StripReconciler::request_listing_if_due() {
    const Duration listing_age = options_.background.executor.get_time() - last_listing_time_;
    const bool is_due = listing_age > std::max(options_.config.drive.scrub_interval, kCheckInterval);
    if (is_reconciled_ && is_due && index_.get_suspect_count() == 0) request_reconciliation();
}

}  // namespace vdarray
