#include "drive/object_verifier.h"

#include "segment/segment_verifier.h"

namespace vdarray {
namespace {

constexpr size_t kMaxDownloadCount = 16;
constexpr size_t kMaxRequestCount = 1024;
constexpr Duration kResultLifetime = 10min;  // After the last request.
constexpr size_t kMaxHoldCount = 5;          // Results for older holds are dropped.

}  // namespace

Task<Status> ObjectVerifier::verify_object(VerifyObject request) {
    const auto& [key, hold_id] = request;
    expiry_timer_.start(kResultLifetime, [this] {
        verified_segments_.clear();
        hold_ids_.clear();
    });
    if (std::ranges::count(hold_ids_, hold_id) == 0) {
        if (hold_ids_.size() == kMaxHoldCount) hold_ids_.erase(hold_ids_.begin());
        hold_ids_.push_back(hold_id);
        std::erase_if(verified_segments_,
                      [this](const auto& entry) { return std::ranges::count(hold_ids_, entry.first.first) == 0; });
    }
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
    const Result<uint64_t> size = co_await verify_strip_object(runtime_, key);
    if (absl::IsDataLoss(size.status())) reconciler_.handle_report(key);
    if (size.ok()) co_await pacer_.wait_after_transfer(*size);
    co_return size.status();
}

}  // namespace vdarray
