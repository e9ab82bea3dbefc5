#include "segment/bucket_guard.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "io/async.h"

namespace vdarray {
namespace {

class GuardedObjectStore final : public ObjectStore {
public:
    GuardedObjectStore(const Runtime& runtime, const BucketGuard& guard)
        : target_(runtime.object_store), guard_(guard), reads_(runtime.executor) {}

    Future<Status> put_object(std::string key, Buffer data) override {
        if (Status status = guard_.check_access(); !status.ok()) return make_ready_future(std::move(status));
        return target_.put_object(std::move(key), std::move(data));
    }
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override {
        Future<Result<Buffer>> read = target_.get_object(std::move(key), range);
        Status status = guard_.check_access();
        if (status.ok()) return read;
        return start_task(reads_, replace_not_found(std::move(read), std::move(status)));
    }
    Future<Status> delete_object(std::string key) override {
        if (Status status = guard_.check_access(); !status.ok()) return make_ready_future(std::move(status));
        return target_.delete_object(std::move(key));
    }
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override {
        if (Status status = guard_.check_access(); !status.ok()) {
            return make_ready_future(Result<ObjectListing>(std::move(status)));
        }
        return target_.list_objects(std::move(prefix), std::move(start_after));
    }

private:
    // Strips are immutable and carry checksums, so an object of any bucket is usable. Its absence proves nothing.
    static Task<Result<Buffer>> replace_not_found(Future<Result<Buffer>> read, Status replacement) {
        Result<Buffer> object = co_await read;
        if (absl::IsNotFound(object.status())) co_return replacement;
        co_return object;
    }

    ObjectStore& target_;
    const BucketGuard& guard_;
    TaskScope reads_;
};

}  // namespace

Runtime BucketGuard::protect_runtime(const Runtime& runtime) {
    ObjectStore& object_store = *object_stores_.emplace_back(std::make_unique<GuardedObjectStore>(runtime, *this));
    return runtime.replace_object_store(object_store);
}

void BucketGuard::set_identity(BucketIdentity identity) {
    const BucketIdentity previous = identity_.exchange(identity);
    if (previous == identity) return;
    if (identity != BucketIdentity::kVerified) {
        spdlog::error("{}, so nothing is stored or deleted there", get_message(check_access()));
    } else if (previous != BucketIdentity::kUnverified) {
        spdlog::info("this node reaches the array's bucket again");
    }
}

void BucketGuard::set_token_error(Status error) {
    const std::scoped_lock lock(token_error_mutex_);
    token_error_ = std::move(error);
}

Status BucketGuard::check_access() const {
    const BucketIdentity identity = identity_;
    if (identity == BucketIdentity::kVerified || !is_rule_enabled(Rule::kVerifyBucketBeforeChange)) return {};
    if (identity == BucketIdentity::kMismatched) {
        return absl::UnavailableError("the bucket that this node reaches is not the array's, or is a stale copy");
    }
    const std::scoped_lock lock(token_error_mutex_);
    return make_error(StatusCode::kUnavailable, "the bucket has not yet been verified to be the array's{}{}",
                      token_error_.ok() ? "" : ": ", get_message(token_error_));
}

Task<Result<std::optional<BucketToken>>> read_bucket_token(Runtime runtime, ReadBucketToken request) {
    const Result<Buffer> object =
        co_await runtime.object_store.get_object(get_token_key(request.array_id, request.controller), std::nullopt);
    if (absl::IsNotFound(object.status())) co_return std::optional<BucketToken>();
    CO_RETURN_IF_ERROR(object.status());
    const Result<BucketToken> token = decode<BucketToken>(*object);
    co_return token.ok() ? std::optional(*token) : std::nullopt;
}

}  // namespace vdarray
