#include "segment/bucket_guard.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "io/async.h"
#include "io/throttling.h"
#include "segment/beacon_keys.h"

namespace vdarray {
namespace {

constexpr Duration kStripCheckLifetime = 1s;
// An uploaded strip waits this long for others to share its check. See journal/shared-beacon-checks.md.
constexpr Duration kMaxCheckDelay = 20ms;
constexpr int kMaxCheckAttemptCount = 3;  // A failed check discards a whole upload.
constexpr Duration kCheckRetryTimeout = 1s;
constexpr Duration kFirstThrottledCheckDelay = 1ms;

class GuardedObjectStore final : public ObjectStore {
public:
    GuardedObjectStore(const Runtime& runtime, const BucketGuard& guard, const SharedRouteCheck& route_check)
        : target_(runtime.object_store),
          guard_(guard),
          route_check_(route_check),
          check_timer_(runtime.executor),
          requests_(runtime.executor) {}

    Future<Status> put_object(std::string key, Buffer data) override {
        return start_task(requests_, run_put(std::move(key), std::move(data)));
    }
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override {
        return start_task(requests_, run_get(std::move(key), range));
    }
    Future<Status> delete_object(std::string key) override { return start_task(requests_, run_delete(std::move(key))); }
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override {
        return start_task(requests_, run_list(std::move(prefix), std::move(start_after)));
    }

private:
    // A stray strip, unlike a root copy, changes no restore point of another bucket. The check after one strip
    // therefore serves as the check before the next ones.
    Task<Status> run_put(std::string key, Buffer data) {
        const Clock& clock = requests_.get_executor();
        const bool is_strip = parse_object_key(key).has_value();
        CO_RETURN_IF_ERROR(guard_.check_access());
        if (!is_strip || clock.get_time() >= strip_check_expiry_time_) CO_RETURN_IF_ERROR(co_await check_route(key));
        {
            ++active_upload_count_;
            const absl::Cleanup finish_upload = [this] { --active_upload_count_; };
            CO_RETURN_IF_ERROR(co_await target_.put_object(key, std::move(data)));
        }
        CO_RETURN_IF_ERROR(co_await check_route(key, /*can_wait=*/is_strip && active_upload_count_ > 0));
        if (is_strip) strip_check_expiry_time_ = clock.get_time() + kStripCheckLifetime;
        co_return Status();
    }

    // Strips are immutable and carry checksums, so an object of any bucket is usable. Its absence proves nothing.
    Task<Result<Buffer>> run_get(std::string key, std::optional<ByteRange> range) {
        const Status access = guard_.check_access();
        Result<Buffer> object = co_await target_.get_object(key, range);
        if (absl::IsNotFound(object.status())) {
            CO_RETURN_IF_ERROR(access);
            CO_RETURN_IF_ERROR(co_await check_route(key));
        }
        co_return object;
    }

    Task<Status> run_delete(std::string key) {
        CO_RETURN_IF_ERROR(co_await check_route(key));
        co_return co_await target_.delete_object(std::move(key));
    }

    Task<Result<ObjectListing>> run_list(std::string prefix, std::string start_after) {
        CO_RETURN_IF_ERROR(guard_.check_access());
        Result<ObjectListing> listing = co_await target_.list_objects(prefix, std::move(start_after));
        if (listing.ok()) CO_RETURN_IF_ERROR(co_await check_route(prefix));
        co_return listing;
    }

    Task<Status> check_route(std::string_view key, bool can_wait = false) {
        CO_RETURN_IF_ERROR(guard_.check_access());
        std::optional<RouteCheck> check = route_check_.find_check(key);
        if (!check) co_return Status();
        Future<Status> result = queued_checks_.emplace_back().get_future();
        if (queued_checks_.size() == 1 || !can_wait) {
            check_timer_.start(can_wait ? kMaxCheckDelay : 0ns,
                               [this, check = *std::move(check)] { requests_.spawn(run_queued_checks(check)); });
        }
        co_return co_await result;
    }

    // The queued checks share one GET, which starts after each of them was requested.
    Task<> run_queued_checks(RouteCheck check) {
        const std::vector<Promise<Status>> results = std::exchange(queued_checks_, {});
        const Clock& clock = requests_.get_executor();
        const Instant retry_deadline = clock.get_time() + kCheckRetryTimeout;
        Result<Buffer> beacon;
        Duration delay = kFirstThrottledCheckDelay;
        for (int failure_count = 0; failure_count < kMaxCheckAttemptCount;) {
            beacon = co_await target_.get_object(check.key, std::nullopt);
            if (!absl::IsUnavailable(beacon.status()) || clock.get_time() >= retry_deadline) break;
            if (is_throttled(beacon.status())) {
                co_await sleep_for(std::exchange(delay, 2 * delay));
            } else {
                ++failure_count;
            }
        }
        const Status status = check.check_object(beacon);
        if (!status.ok()) strip_check_expiry_time_ = Instant::min();
        for (const Promise<Status>& result : results) result.set_value(status);
    }

    ObjectStore& target_;
    const BucketGuard& guard_;
    const SharedRouteCheck& route_check_;
    std::vector<Promise<Status>> queued_checks_;
    Instant strip_check_expiry_time_ = Instant::min();
    size_t active_upload_count_ = 0;
    Timer check_timer_;
    TaskScope requests_;
};

}  // namespace

Runtime BucketGuard::protect_runtime(const Runtime& runtime) {
    runtime.object_store.set_route_check(route_check_);
    Runtime protected_runtime = runtime.replace_object_store(
        *object_stores_.emplace_back(std::make_unique<GuardedObjectStore>(runtime, *this, *route_check_)));
    protected_runtime.bucket_generation = &generation_;
    protected_runtime.fork_flag = &is_fork_running_;
    return protected_runtime;
}

void BucketGuard::set_expected_beacon(const SetExpectedBeacon& expected) {
    const uint64_t serial_number = expected.serial_number;
    if (std::exchange(expected_serial_numbers_[expected.controller], serial_number) == serial_number) return;
    if (!is_rule_enabled(Rule::kVerifyBucketBeforeChange) || !is_rule_enabled(Rule::kVerifyWithFreshBeacon)) return;
    route_check_->set_check({get_beacon_generation_key(expected.array_id, expected.controller, expected.generation),
                             [serial_number](const Buffer& object) {
                                 return decode_bucket_beacon(object).value_or(BucketBeacon()).serial_number >=
                                        serial_number;
                             }});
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

void BucketGuard::set_beacon_error(Status error) {
    const std::scoped_lock lock(beacon_error_mutex_);
    beacon_error_ = std::move(error);
}

Status BucketGuard::check_access() const {
    const BucketIdentity identity = identity_;
    if (identity == BucketIdentity::kVerified || !is_rule_enabled(Rule::kVerifyBucketBeforeChange)) return {};
    if (identity == BucketIdentity::kMismatched) {
        return absl::UnavailableError("the bucket that this node reaches is not the array's, or is a stale copy");
    }
    const std::scoped_lock lock(beacon_error_mutex_);
    return make_error(StatusCode::kUnavailable, "the bucket has not yet been verified to be the array's{}{}",
                      beacon_error_.ok() ? "" : ": ", get_message(beacon_error_));
}

Task<Result<std::optional<BucketBeacon>>> read_bucket_beacon(Runtime runtime, ReadBucketBeacon request) {
    const Result<Buffer> object = co_await read_beacon_object(runtime.object_store, request);
    if (absl::IsNotFound(object.status())) co_return std::optional<BucketBeacon>();
    CO_RETURN_IF_ERROR(object.status());
    const Result<BucketBeacon> beacon = decode_bucket_beacon(*object);
    if (absl::IsFailedPrecondition(beacon.status())) co_return beacon.status();
    co_return beacon.ok() ? std::optional(*beacon) : std::nullopt;
}

}  // namespace vdarray
