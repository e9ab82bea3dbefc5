#include "drive/object_verifier.h"

#include "format/strip.h"

namespace vdarray {
namespace {

constexpr size_t kMaxDownloadCount = 16;
constexpr size_t kMaxRequestCount = 1024;
constexpr Duration kResultLifetime = 10min;  // After the last request.
constexpr HoldId kMaxHoldIdDistance = 4;     // Results for older holds are dropped.

}  // namespace

Task<Status> ObjectVerifier::verify_object(VerifyObject request) {
    const auto& [key, hold_id] = request;
    expiry_timer_.start(kResultLifetime, [this] { verified_segments_.clear(); });
    const HoldId oldest_hold_id = hold_id - std::min(hold_id, kMaxHoldIdDistance);
    verified_segments_.erase(verified_segments_.begin(), verified_segments_.lower_bound({oldest_hold_id, 0}));
    if (verified_segments_[{hold_id, key.shard}].contains(key.segment)) co_return Status();
    // The controller then downloads the object, which takes nothing from the rate of refill.
    if (index_.get_missing_bytes() > 0 || request_count_ == kMaxRequestCount) {
        co_return make_error(StatusCode::kResourceExhausted, "missing_bytes={} request_count={}",
                             index_.get_missing_bytes(), request_count_);
    }
    ++request_count_;
    while (download_count_ == kMaxDownloadCount) co_await download_finished_.wait();
    ++download_count_;
    const Status status = co_await download_object(key);
    if (status.ok()) verified_segments_[{hold_id, key.shard}].insert(key.segment);
    --download_count_;
    --request_count_;
    download_finished_.notify_all();
    co_return status;
}

Task<Status> ObjectVerifier::download_object(StripKey key) {
    const std::string name = format_object_key(key);
    const Result<Buffer> object = co_await object_store_.get_object(name, std::nullopt);
    CO_RETURN_IF_ERROR(object.status());
    co_await pacer_.wait_after_transfer(object->size());
    if (is_valid_strip(*object, key)) co_return Status();
    reconciler_.handle_report(key);
    co_return make_error(StatusCode::kDataLoss, "object {} has an invalid checksum or trailer", name);
}

}  // namespace vdarray
