#include "drive/strip_repair.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "format/strip.h"
#include "segment/restore_source.h"
#include "segment/strip_rebuild.h"

namespace vdarray {
namespace {

// A repair also fails while the segment is being deleted, or before the other drives have uploaded their strips again.
constexpr uint32_t kFailureCountForError = 4;
// A delayed live set can name a deleted segment. An owner continues a stream only after the drive's reply, so the
// second such update that arrives after a failed repair is newer than that failure.
constexpr uint64_t kLiveSetUpdateCountForError = 2;
constexpr Duration kLiveSetUpdateTimeout = 1min;
constexpr size_t kMaxFailingObjectCount = 65536;

bool is_absent_or_damaged(const Status& status) { return absl::IsNotFound(status) || absl::IsDataLoss(status); }

}  // namespace

Task<Status> StripRepair::repair_strip(StripKey key, StripIndex::Verification verification) {
    if (index_.is_dead(key)) co_return Status();
    co_await local_strips_.store_overflow_strip(key);
    Result<Buffer> local_copy = co_await local_strips_.read_verified_strip(key);
    index_.record_local_verification(key, local_copy.ok());
    if (local_copy.ok() && verification == StripIndex::Verification::kLocalCopy) co_return Status();
    if (absl::IsNotFound(local_copy.status()) && index_.get_stored_size(key)) reconciler_.request_scan();

    Result<Buffer> object = co_await download_verified_strip(key);
    if (!absl::IsUnavailable(object.status())) download_failure_counts_.erase(key);
    const bool is_unreadable = absl::IsUnavailable(object.status()) && co_await confirm_object_failure(key);
    if (is_unreadable || is_absent_or_damaged(object.status()))
        co_return co_await restore_object(key, local_copy, object.status());
    CO_RETURN_IF_ERROR(object.status());
    index_.clear_object_marks(key);
    if (local_copy.ok()) co_return Status();
    co_return co_await restore_local_copy(key, *std::move(object), local_copy.status());
}

Task<bool> StripRepair::confirm_object_failure(StripKey key) {
    if (download_failure_counts_.size() == kMaxFailingObjectCount) download_failure_counts_.clear();
    if (++download_failure_counts_[key] < kFailureCountForError) co_return false;
    download_failure_counts_.erase(key);
    co_return (co_await runtime_.object_store.list_objects(format_object_key(key), "")).ok();
}

Task<Result<Buffer>> StripRepair::download_verified_strip(StripKey key) {
    Result<Buffer> strip = co_await runtime_.object_store.get_object(format_object_key(key), std::nullopt);
    if (!strip.ok() || is_valid_strip(*strip, key)) co_return strip;
    co_return make_error(StatusCode::kDataLoss, "the object has an invalid checksum or trailer");
}

Task<Result<Buffer>> StripRepair::download_sibling(StripKey key) {
    Result<Buffer> strip = co_await download_verified_strip(key);
    if (!is_absent_or_damaged(strip.status())) co_return strip;
    co_return co_await download_source_strip(runtime_, get_lineage(), key);
}

Task<Result<Buffer>> StripRepair::rebuild_from_siblings(StripKey key) {
    const size_t data_strip_count = key.segment.get_data_strip_count();
    std::vector<IndexedStrip> siblings;
    Status error = make_error(StatusCode::kDataLoss, "fewer than {} other objects are valid", data_strip_count);
    for (const StripKey& sibling : get_segment_keys(key)) {
        if (sibling == key || siblings.size() == data_strip_count) continue;
        Result<Buffer> strip = co_await download_sibling(sibling);
        if (!strip.ok() && !is_absent_or_damaged(strip.status())) error = strip.status();
        if (!strip.ok() || (!siblings.empty() && strip->size() != siblings.front().bytes.size())) continue;
        siblings.push_back({get_strip_index(sibling), *std::move(strip)});
    }
    if (siblings.size() < data_strip_count) co_return error;
    co_return rebuild_strip(key, siblings);
}

// Gives kDataLoss only if every source has answered.
Task<Result<Buffer>> StripRepair::recover_strip(StripKey key) {
    Result<Buffer> source_copy = co_await download_source_strip(runtime_, get_lineage(), key);
    if (source_copy.ok()) co_return source_copy;
    Result<Buffer> strip = co_await rebuild_from_siblings(key);
    co_return absl::IsDataLoss(strip.status()) && !is_absent_or_damaged(source_copy.status()) ? source_copy : strip;
}

// If this races with the deletion of the segment, the DeleteStrips request or an orphan sweep deletes the object again.
Task<Status> StripRepair::restore_object(StripKey key, Result<Buffer> local_copy, Status object_error) {
    if (index_.is_dead(key)) co_return Status();
    if (!is_rule_enabled(Rule::kKeepStripWithoutObject)) {
        co_await local_strips_.remove_strip(key);
        co_return Status();
    }
    if (std::optional<Buffer> strip = local_strips_.get_overflow().find_strip(key)) local_copy = *std::move(strip);
    if (!local_copy.ok() && !index_.is_live(key)) {
        // A live set that adds the segment queues the strip again.
        absl::IsNotFound(local_copy.status()) ? index_.erase(key) : index_.mark_damaged(key);
        co_return Status();
    }
    const bool is_inherited = get_lineage().is_inherited(key.segment);
    const bool is_proven = is_absent_or_damaged(object_error);
    if (is_proven && index_.mark_object_absent(key) && absl::IsNotFound(object_error) && auditor_.is_current()) {
        auditor_.report_absent_object(key);
    }
    Result<Buffer> strip = local_copy;
    if (!strip.ok()) strip = co_await recover_strip(key);
    if (is_proven && absl::IsDataLoss(strip.status())) {
        record_loss(key, !absl::IsNotFound(local_copy.status()), strip.status());
        co_return Status();
    }
    CO_RETURN_IF_ERROR(strip.status());
    const std::string name = format_object_key(key);
    const Status upload_status = co_await runtime_.object_store.put_object(name, *strip);
    if (upload_status.ok()) {
        index_.clear_object_marks(key);
        metrics_.object_repair_count.Increment();
        if (!is_inherited && upload_warning_throttle_.try_acquire(runtime_.executor.get_time())) {
            spdlog::warn("repaired object {}: {}", name, get_message(object_error));
        }
    }
    if (!local_copy.ok()) CO_RETURN_IF_ERROR(co_await restore_local_copy(key, *std::move(strip), local_copy.status()));
    co_return upload_status;
}

// A damaged local copy is kept, because reads can still use its undamaged blocks.
void StripRepair::record_loss(const StripKey& key, bool has_local_copy, const Status& error) {
    if (!has_local_copy) index_.erase(key);
    const Instant now = runtime_.executor.get_time();
    StripIndex::LostStrip* strip = index_.mark_lost(key, now);
    if (strip == nullptr || strip->is_reported || strip->failure_count < kFailureCountForError) return;
    const uint64_t update_count = index_.get_live_sets().get_update_count(key.shard) - strip->live_set_update_count;
    if (update_count < kLiveSetUpdateCountForError && now - strip->first_failure_time < kLiveSetUpdateTimeout) return;
    strip->is_reported = true;
    metrics_.unrecoverable_count.Increment();
    spdlog::error("cannot repair strip {}, retrying: it has no valid copy, and {}", format_object_key(key),
                  get_message(error));
}

Task<Status> StripRepair::restore_local_copy(StripKey key, Buffer strip, Status local_error) {
    // A full disk has no room for a second copy. After any other error, the old one may be valid.
    if (absl::IsDataLoss(local_error) || absl::IsOutOfRange(local_error)) co_await local_strips_.remove_strip(key);
    CO_RETURN_IF_ERROR(co_await local_strips_.write_strip(key, strip));
    if (absl::IsNotFound(local_error)) {
        metrics_.refilled_bytes.Increment(strip.size());
    } else {
        metrics_.local_repair_count.Increment();
        spdlog::warn("repaired a local strip: {}", get_message(local_error));
    }
    co_return Status();
}

}  // namespace vdarray
