#include "drive/strip_replicator.h"

#include "io/retry.h"

namespace vdarray {
namespace {

constexpr Duration kLocalReadTimeout = 5s;
constexpr int kMaxUploadAttemptCount = 4;  // The leader then asks another drive.

}  // namespace

StripReplicator::StripReplicator(const Runtime& runtime, StripIndex& index, LocalStrips& local_strips,
                                 StripRepair& repair, TransferPacer& pacer)
    : runtime_(runtime),
      index_(index),
      local_strips_(local_strips),
      repair_(repair),
      pacer_(pacer),
      uploaded_bytes_(runtime.metrics.get_counter("replica_uploaded_bytes_total", "Strip bytes sent to the replica")) {
    if (runtime.replica_object_store != nullptr)
        replica_.emplace(runtime.replace_object_store(*runtime.replica_object_store), get_replica_request_options());
}

Task<Status> StripReplicator::replicate_strip(StripKey key) {
    if (!replica_)
        co_return absl::FailedPreconditionError("it was started without [replica] in its configuration file");
    const Semaphore::Permit permit = co_await transfers_.acquire_permit();
    const Result<Buffer> strip = co_await read_strip(key);
    CO_RETURN_IF_ERROR(strip.status());
    co_await pacer_.wait_after_transfer(strip->size());
    CO_RETURN_IF_ERROR(co_await retry_request(
        runtime_.random, [&] { return replica_->put_object(format_object_key(key), *strip); }, kMaxUploadAttemptCount));
    uploaded_bytes_.Increment(strip->size());
    co_return Status();
}

Task<Result<Buffer>> StripReplicator::read_strip(StripKey key) {
    if (index_.get_stored_size(key)) {
        std::optional<Result<Buffer>> strip = co_await await_with_timeout(read_local_strip(key), kLocalReadTimeout);
        if (strip && strip->ok()) co_return *std::move(strip);
    }
    Result<Buffer> object =
        co_await retry_request(runtime_.random, [&] { return repair_.download_verified_strip(key); });
    if (object.ok()) co_return object;
    co_return co_await repair_.recover_strip(key);
}

Task<Result<Buffer>> StripReplicator::read_local_strip(StripKey key) {
    co_await index_.wait_until_unlocked(key);
    const StripIndex::Lock lock(index_, key);
    co_return co_await local_strips_.read_verified_strip(key);
}

}  // namespace vdarray
