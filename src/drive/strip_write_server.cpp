#include "drive/strip_write_server.h"

#include "format/strip.h"

namespace vdarray {
namespace {

constexpr uint64_t kMaxActiveWriteBytes = 512 * kMiB;
// Collection frees space continually, and a strip that misses it costs a download. A write is not late within this
// time.
constexpr Duration kSpaceTimeout = 100ms;

}  // namespace

Task<Status> StripWriteServer::write_strip(StripKey key, Buffer strip) {
    if (active_write_bytes_ >= kMaxActiveWriteBytes) {
        co_return make_error(StatusCode::kResourceExhausted, "{} bytes of strips await upload", active_write_bytes_);
    }
    if (!is_valid_strip(strip, key)) {
        co_return make_error(StatusCode::kDataLoss, "strip {} arrived damaged", format_object_key(key));
    }
    active_write_bytes_ += strip.size();
    const Status status = co_await store_and_upload(key, strip);
    active_write_bytes_ -= strip.size();
    co_return status;
}

Task<Status> StripWriteServer::store_and_upload(StripKey key, Buffer strip) {
    co_await index_.wait_until_unlocked(key);
    const StripIndex::Lock lock(index_, key);
    if (index_.is_dead(key)) {
        co_return make_error(StatusCode::kAborted, "strip {} has been deleted", format_object_key(key));
    }
    Future<Status> upload = object_store_.put_object(format_object_key(key), strip);
    co_await wait_for_space(strip.size());
    // A strip that the disk does not store becomes missing, and is refilled when the disk can take it.
    std::ignore = co_await local_strips_.write_strip(key, strip);
    CO_RETURN_IF_ERROR(co_await upload);
    metrics_.uploaded_bytes.Increment(strip.size());
    co_return Status();
}

Task<> StripWriteServer::wait_for_space(uint64_t size) {
    const Executor& executor = co_await GetExecutor{};
    const Instant deadline = executor.get_time() + kSpaceTimeout;
    while (!local_strips_.has_space_for(size) && executor.get_time() < deadline) {
        co_await local_strips_.get_removal_condition().wait_for(deadline - executor.get_time());
    }
}

Task<Status> StripWriteServer::delete_strips(std::vector<StripKey> keys) {
    std::vector<Task<Status>> deletions;
    deletions.reserve(keys.size());
    for (const StripKey& key : keys) deletions.push_back(delete_strip(key));
    for (const Status& status : co_await await_all(std::move(deletions))) CO_RETURN_IF_ERROR(status);
    co_return Status();
}

Task<Status> StripWriteServer::delete_strip(StripKey key) {
    index_.mark_deleted(key);
    co_await index_.wait_until_unlocked(key);
    const StripIndex::Lock lock(index_, key);
    Future<Status> deletion = object_store_.delete_object(format_object_key(key));
    co_await local_strips_.remove_strip(key);
    co_return co_await deletion;
}

}  // namespace vdarray
