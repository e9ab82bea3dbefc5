#include "drive/strip_repair.h"

#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "common/erasure_code.h"
#include "format/strip.h"

namespace vdarray {
namespace {

constexpr size_t kProbedSiblingCount = kGroupSize - kDataStripCount;

bool is_absent_or_damaged(const Status& status) { return absl::IsNotFound(status) || absl::IsDataLoss(status); }

}  // namespace

Task<Status> StripRepair::repair_strip(StripKey key, StripIndex::Verification verification) {
    if (index_.is_deleted(key)) {
        co_await local_strips_.remove_strip(key);
        co_return Status();
    }
    Result<Buffer> local_copy = co_await local_strips_.read_verified_strip(key);
    if (local_copy.ok() && verification == StripIndex::Verification::kLocalCopy) co_return Status();
    if (absl::IsNotFound(local_copy.status()) && index_.get_stored_size(key)) on_loss_();

    Result<Buffer> object = co_await download_verified_strip(key);
    if (is_absent_or_damaged(object.status())) co_return co_await restore_object(key, local_copy, object.status());
    if (!object.ok() || local_copy.ok()) co_return object.status();
    co_return co_await restore_local_copy(key, *std::move(object), local_copy.status());
}

Task<Result<Buffer>> StripRepair::download_verified_strip(StripKey key) {
    Result<Buffer> strip = co_await object_store_.get_object(format_object_key(key), std::nullopt);
    if (!strip.ok() || is_valid_strip(*strip, key)) co_return strip;
    co_return make_error(StatusCode::kDataLoss, "the object has an invalid checksum or trailer");
}

// Tells a lost object from a deleted segment. A recoverable segment lacks at most 2 objects, so 2 probes suffice.
Task<Result<bool>> StripRepair::has_sibling_objects(StripKey key) {
    const SegmentKeys keys = get_segment_keys(key);
    std::vector<Future<Result<Buffer>>> probes;
    for (size_t distance = 1; distance <= kProbedSiblingCount; ++distance) {
        const StripKey& sibling = keys[(get_strip_index(key) + distance) % kGroupSize];
        probes.push_back(object_store_.get_object(format_object_key(sibling), ByteRange{0, 1}));
    }
    for (const Result<Buffer>& probe : co_await await_all(std::move(probes))) {
        if (probe.ok() || absl::IsOutOfRange(probe.status())) co_return true;
        if (!absl::IsNotFound(probe.status())) co_return probe.status();
    }
    co_return false;
}

// Absent objects imply a deletion only in a bucket that still has the marker, which is therefore read last.
Task<Result<bool>> StripRepair::is_segment_deleted(StripKey key) {
    const Result<bool> has_siblings = co_await has_sibling_objects(key);
    CO_RETURN_IF_ERROR(has_siblings.status());
    if (*has_siblings) co_return false;
    if (!index_.get_stored_size(key)) co_return true;
    const std::string marker_key = get_marker_key(key.array_id);
    const Result<Buffer> marker = co_await object_store_.get_object(marker_key, std::nullopt);
    if (marker.ok()) co_return true;
    if (!absl::IsNotFound(marker.status())) co_return marker.status();
    metrics_.missing_marker_count.Increment();
    if (missing_marker_throttle_.try_acquire(clock_.get_time())) {
        spdlog::error(
            "object {} is absent, so the bucket has lost objects or object_store.bucket is wrong; uploading every "
            "local strip that it lacks",
            marker_key);
        on_loss_();
    }
    co_return false;
}

Task<Result<Buffer>> StripRepair::rebuild_from_siblings(StripKey key) {
    std::vector<Buffer> siblings;
    std::vector<ErasureCode::Piece> inputs;
    Status error = make_error(StatusCode::kDataLoss, "fewer than {} other objects are valid", kDataStripCount);
    for (const StripKey& sibling : get_segment_keys(key)) {
        if (sibling == key || inputs.size() == kDataStripCount) continue;
        Result<Buffer> strip = co_await download_verified_strip(sibling);
        if (!strip.ok() && !is_absent_or_damaged(strip.status())) error = strip.status();
        if (!strip.ok() || (!siblings.empty() && strip->size() != siblings.front().size())) continue;
        inputs.push_back({get_strip_index(sibling), strip->data()});
        siblings.push_back(*std::move(strip));
    }
    if (inputs.size() < kDataStripCount) co_return error;

    Buffer strip = Buffer::allocate(siblings.front().size());
    const size_t payload_size = strip.size() - kStripTrailerSize;
    const ErasureCode::Piece output{get_strip_index(key), strip.data()};
    get_strip_code().compute_pieces(inputs, {&output, 1}, payload_size);
    write_strip_trailer(strip.get_span(), key, compute_crc32c({strip.data(), payload_size}));
    co_return strip;
}

// If this races with the deletion of the segment, the DeleteStrips request that follows deletes the object again.
Task<Status> StripRepair::restore_object(StripKey key, Result<Buffer> local_copy, Status object_error) {
    const std::string name = format_object_key(key);
    const bool is_absent = absl::IsNotFound(object_error);
    if (is_absent) {
        const Result<bool> is_deleted = co_await is_segment_deleted(key);
        CO_RETURN_IF_ERROR(is_deleted.status());
        if (*is_deleted || index_.is_deleted(key)) {
            if (index_.get_stored_size(key)) metrics_.dropped_count.Increment();
            co_await local_strips_.remove_strip(key);
            co_return Status();
        }
    }
    Result<Buffer> strip = local_copy;
    if (!strip.ok()) strip = co_await rebuild_from_siblings(key);
    if (absl::IsDataLoss(strip.status())) {
        // A damaged file is kept, because reads can still use its undamaged blocks.
        if (absl::IsNotFound(local_copy.status())) index_.erase(key);
        if (is_absent) co_return Status();
        metrics_.unrecoverable_count.Increment();
        spdlog::error("cannot repair strip {}: both copies are damaged, and {}", name, get_message(strip.status()));
        co_return Status();
    }
    CO_RETURN_IF_ERROR(strip.status());
    CO_RETURN_IF_ERROR(co_await object_store_.put_object(name, *strip));
    metrics_.object_repair_count.Increment();
    spdlog::warn("repaired object {}: {}", name, get_message(object_error));
    if (local_copy.ok()) co_return Status();
    co_return co_await restore_local_copy(key, *std::move(strip), local_copy.status());
}

Task<Status> StripRepair::restore_local_copy(StripKey key, Buffer strip, Status local_error) {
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
