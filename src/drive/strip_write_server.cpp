#include "drive/strip_write_server.h"

#include "format/strip.h"

namespace vdarray {
namespace {

constexpr uint64_t kMaxActiveWriteBytes = 512 * kMiB;
// Collection frees space continually, and a strip that misses it costs a download. A write is not late within this
// time.
constexpr Duration kSpaceTimeout = 100ms;
constexpr size_t kRememberedUploadCount = 1024;

Status check_received_strip(const StripKey& key, const Buffer& strip) {
    if (is_valid_strip(strip, key)) return {};
    return make_error(StatusCode::kDataLoss, "strip {} arrived damaged", format_object_key(key));
}

Status check_active_bytes(uint64_t size, std::string_view destination = "upload") {
    if (size < kMaxActiveWriteBytes) return {};
    return make_error(StatusCode::kResourceExhausted, "{} bytes of strips await {}", size, destination);
}

}  // namespace

Task<Status> StripWriteServer::write_strip(StripKey key, Buffer strip) {
    CO_RETURN_IF_ERROR(check_active_bytes(active_write_bytes_));
    CO_RETURN_IF_ERROR(check_received_strip(key, strip));
    active_write_bytes_ += strip.size();
    const Status status = co_await store_and_upload(key, strip);
    active_write_bytes_ -= strip.size();
    co_return status;
}

Task<Status> StripWriteServer::store_and_upload(StripKey key, Buffer strip) {
    co_await index_.wait_until_unlocked(key);
    const StripIndex::Lock lock(index_, key);
    CO_RETURN_IF_ERROR(check_strip_is_needed(key));
    Future<Status> upload = object_store_.put_object(format_object_key(key), strip);
    co_await wait_for_space(strip.size());
    // A strip that the disk does not store becomes missing, and is refilled when the disk can take it.
    std::ignore = co_await local_strips_.write_strip(key, strip);
    CO_RETURN_IF_ERROR(co_await upload);
    record_upload(key, strip.size());
    co_return Status();
}

Task<Status> StripWriteServer::store_strip(StripKey key, Buffer strip) {
    CO_RETURN_IF_ERROR(check_active_bytes(active_store_bytes_, "the local disk"));
    CO_RETURN_IF_ERROR(check_received_strip(key, strip));
    active_store_bytes_ += strip.size();
    const Status status = co_await store_local_copy(key, strip);
    active_store_bytes_ -= strip.size();
    co_return status;
}

Task<Status> StripWriteServer::store_local_copy(StripKey key, Buffer strip) {
    // A WriteStrip keeps the lock while its upload hangs.
    while (index_.is_locked(key) && !index_.get_stored_size(key) && !index_.is_missing(key))
        co_await index_.get_change_condition().wait();
    if (index_.get_valid_size(key) == strip.size()) co_return Status();
    if (index_.is_locked(key)) {
        local_strips_.add_overflow_strip(key, strip);  // It serves reads until the next repair stores it.
        co_return absl::UnavailableError("a transfer of the strip waits for the bucket");
    }
    const StripIndex::Lock lock(index_, key);
    CO_RETURN_IF_ERROR(check_strip_is_needed(key));
    if (!local_strips_.has_space_for(strip.size())) co_return absl::ResourceExhaustedError("the local disk is full");
    const Status status = co_await local_strips_.write_strip(key, strip);
    if (status.ok()) index_.record_local_verification(key, /*is_valid=*/true);
    if (!status.ok() && !index_.is_live(key)) index_.erase(key);  // The bucket has no object to refill it from.
    co_return status;
}

Task<Status> StripWriteServer::upload_strip(StripKey key) {
    co_await index_.wait_until_unlocked(key);
    const StripIndex::Lock lock(index_, key);
    CO_RETURN_IF_ERROR(check_strip_is_needed(key));
    if (co_await confirm_recent_upload(key)) co_return Status();
    CO_RETURN_IF_ERROR(check_active_bytes(active_write_bytes_));
    const uint64_t size = index_.get_stored_size(key).value_or(0);
    active_write_bytes_ += size;
    const Status status = co_await read_and_upload(key);
    active_write_bytes_ -= size;
    co_return status;
}

// The bucket can have lost the object since, and the reply lets the owner trim its log.
Task<bool> StripWriteServer::confirm_recent_upload(StripKey key) {
    const auto upload = std::ranges::find(recent_uploads_, key, &StripEntry::key);
    if (upload == recent_uploads_.end()) co_return false;
    const uint32_t size = upload->size;
    const std::string name = format_object_key(key);
    const Result<ObjectListing> listing = co_await object_store_.list_objects(name, "");
    co_return listing.ok() && std::ranges::any_of(listing->objects, [&](const FileEntry& object) {
        return object.name == name && object.size == size;
    });
}

Task<Status> StripWriteServer::read_and_upload(StripKey key) {
    const Result<Buffer> strip = co_await local_strips_.read_verified_strip(key);
    if (!strip.ok() && index_.get_stored_size(key)) index_.add_suspect(key, StripIndex::Verification::kLocalCopy);
    CO_RETURN_IF_ERROR(strip.status());
    CO_RETURN_IF_ERROR(co_await object_store_.put_object(format_object_key(key), *strip));
    record_upload(key, strip->size());
    co_return Status();
}

Status StripWriteServer::check_strip_is_needed(const StripKey& key) const {
    if (!index_.is_dead(key)) return {};
    return make_error(StatusCode::kAborted, "strip {} has been deleted", format_object_key(key));
}

void StripWriteServer::record_upload(const StripKey& key, uint64_t size) {
    metrics_.uploaded_bytes.Increment(size);
    if (recent_uploads_.size() == kRememberedUploadCount) recent_uploads_.pop_front();
    recent_uploads_.push_back({key, static_cast<uint32_t>(size)});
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
