#include "segment/segment_verifier.h"

#include <absl/cleanup/cleanup.h>

#include "common/checksum.h"
#include "io/retry.h"
#include "segment/parity_decoder.h"

namespace vdarray {
namespace {

constexpr Duration kMinDriveTimeout = 2s;  // Each drive paces its downloads at a rate of its own.
constexpr size_t kMaxDownloadCount = kDriveGroupSize;

Task<bool> verify_on_drive(DriveLink& link, VerifyObject request, DriveGroupDeadline& deadline) {
    if (link.get_state() == DriveLink::State::kUnavailable) co_return false;
    const Promise<bool> outcome;
    const Promise<bool> timely_outcome;
    deadline.add_outcome(timely_outcome);
    DriveCall call(link, request, {}, 0, [&](const std::optional<Buffer>& reply) {
        outcome.set_value(reply.has_value());
        timely_outcome.set_value(reply.has_value());
    });
    if (co_await timely_outcome.get_future()) co_return true;
    const Duration timeout = std::max(kMinDriveTimeout - deadline.get_elapsed_time(), 0ns);
    co_return (co_await await_with_timeout(outcome.get_future(), timeout)).value_or(false);
}

Task<Status> rebuild_object(Runtime runtime, StripKey key) {
    ParityDecoder decoder(key.segment.get_width(), get_strip_index(key));
    size_t strip_size = 0;
    for (const StripKey& sibling : get_segment_keys(key)) {
        if (sibling == key) continue;
        const Result<Buffer> object =
            co_await runtime.object_store.get_object(format_object_key(sibling), std::nullopt);
        if (!object.ok() || !is_valid_strip(*object, sibling)) continue;
        if (strip_size == 0) strip_size = object->size();
        if (object->size() != strip_size) continue;
        const std::optional<Buffer> payload =
            decoder.add_piece(get_strip_index(sibling), object->get_slice(0, object->size() - kStripTrailerSize),
                              [](ByteSpan) { return true; });
        if (!payload) continue;
        const Buffer strip = Buffer::allocate(object->size());
        std::ranges::copy(*payload, strip.data());
        write_strip_trailer(strip.get_span(), key, compute_crc32c(*payload));
        co_return co_await runtime.object_store.put_object(format_object_key(key), strip);
    }
    co_return make_error(StatusCode::kDataLoss, "fewer than {} other objects are valid",
                         key.segment.get_data_strip_count());
}

}  // namespace

Task<Result<uint64_t>> verify_strip_object(Runtime runtime, StripKey key) {
    const std::string name = format_object_key(key);
    const Result<Buffer> object = co_await runtime.object_store.get_object(name, std::nullopt);
    CO_RETURN_IF_ERROR(object.status());
    if (!is_valid_strip(*object, key))
        co_return make_error(StatusCode::kDataLoss, "object {} has an invalid checksum or trailer", name);
    // BucketGuard returns an object of any bucket, but kNotFound only for the array's.
    const Status status = (co_await runtime.object_store.get_object(name + "-absent", std::nullopt)).status();
    if (!status.ok() && !absl::IsNotFound(status)) co_return status;
    co_return object->size();
}

Task<Status> SegmentVerifier::verify_objects(const DriveLinks& links, SegmentKeys keys, HoldId hold_id,
                                             bool uses_drives) {
    const PeakLatencies no_peaks(runtime_.executor, keys.size());
    DriveGroupDeadline deadline(runtime_.executor, no_peaks, /*drive=*/0, keys.size());
    std::vector<Task<Status>> verifications;
    verifications.reserve(keys.size());
    for (const StripKey& key : keys)
        verifications.push_back(verify_object(*links[key.drive], {key, hold_id}, uses_drives, deadline));
    for (const Status& status : co_await await_all(std::move(verifications))) CO_RETURN_IF_ERROR(status);
    co_return Status();
}

Task<Status> SegmentVerifier::verify_object(DriveLink& link, VerifyObject request, bool uses_drive,
                                            DriveGroupDeadline& deadline) {
    Status status;
    bool is_verified = false;
    if (uses_drive) is_verified = co_await verify_on_drive(link, request, deadline);
    if (!is_verified)
        status = co_await download_object(request.key, /*repairs_damage=*/!uses_drive || !link.is_connected());
    deadline.record_completion();
    co_return status;
}

Task<Status> SegmentVerifier::download_object(StripKey key, bool repairs_damage) {
    while (download_count_ == kMaxDownloadCount) co_await download_finished_.wait();
    ++download_count_;
    const absl::Cleanup finish_download = [this] {
        --download_count_;
        download_finished_.notify_all();
    };
    const Result<uint64_t> size =
        co_await retry_request(runtime_.random, [&] { return verify_strip_object(runtime_, key); });
    if (repairs_damage && (absl::IsDataLoss(size.status()) || absl::IsNotFound(size.status())))
        co_return co_await rebuild_object(runtime_, key);
    co_return size.status();
}

}  // namespace vdarray
