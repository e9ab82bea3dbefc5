#include "controller/control_plane/new_drive_check.h"

#include "format/live_set_messages.h"
#include "io/async.h"
#include "segment/beacon_keys.h"
#include "segment/bucket_guard.h"

namespace vdarray {
namespace {

constexpr Duration kBucketCheckTimeout = 10s;

// Repeats `attempt` until it succeeds. At `deadline`, returns its last error.
Task<Status> retry_until_deadline(Instant deadline, Duration interval, std::function<Task<Status>()> attempt) {
    const Executor& executor = co_await GetExecutor{};
    Status status = absl::DeadlineExceededError("the object store does not respond");
    while (executor.get_time() < deadline) {
        status = (co_await await_with_timeout(attempt(), deadline - executor.get_time())).value_or(status);
        if (status.ok()) break;
        co_await sleep_for(interval);
    }
    co_return status;
}

// `runtime` is protected by a BucketGuard, so the listing fails unless this controller reaches the array's bucket.
Task<Status> read_expected_beacon(Runtime runtime, ReadBucketBeacon request, BucketBeacon& beacon) {
    const std::string key = get_beacon_key(request.array_id, request.controller);
    CO_RETURN_IF_ERROR((co_await runtime.object_store.list_objects(key, "")).status());
    const Result<Buffer> object = co_await read_beacon_object(runtime.object_store, request);
    CO_RETURN_IF_ERROR(object.status());
    const Result<BucketBeacon> decoded = decode_bucket_beacon(*object);
    if (decoded.ok()) beacon = *decoded;
    co_return decoded.status();
}

Task<Status> read_drive_beacon(Runtime runtime, ChannelOptions options, ReadBucketBeacon request,
                               BucketBeacon& beacon) {
    const auto client = co_await connect_channel(runtime, options);
    CO_RETURN_IF_ERROR(client.status());
    const auto response = co_await (*client)->get_channel()->call(request);
    if (response.ok()) beacon = response->body.beacon.value_or(BucketBeacon());
    co_return response.status();
}

Status make_bucket_error(std::string_view name, std::string_view cause) {
    return make_error(StatusCode::kFailedPrecondition, "{} does not reach the array's bucket: {}", name, cause);
}

}  // namespace

Task<Result<std::vector<Status>>> check_new_drive_buckets(Runtime runtime, std::vector<ChannelOptions> drives) {
    if (drives.empty()) co_return std::vector<Status>();
    const NodeIdentity identity = runtime.directory->get_identity();
    const ReadBucketBeacon request{identity.array_id, static_cast<ControllerIndex>(identity.index)};
    const auto retry_read = std::bind_front(retry_until_deadline, runtime.executor.get_time() + kBucketCheckTimeout,
                                            identity.heartbeat_interval);
    BucketBeacon expected;
    const Status status = co_await retry_read([&] { return read_expected_beacon(runtime, request, expected); });
    if (!status.ok()) co_return make_bucket_error(identity.name, get_message(status));

    std::vector<BucketBeacon> beacons(drives.size());
    std::vector<Task<Status>> reads;
    reads.reserve(drives.size());
    for (size_t index = 0; index < drives.size(); ++index)
        reads.push_back(
            retry_read([&, index] { return read_drive_beacon(runtime, drives[index], request, beacons[index]); }));
    std::vector<Status> results = co_await await_all(std::move(reads));
    for (size_t index = 0; index < drives.size(); ++index) {
        if (results[index].ok() && beacons[index].serial_number >= expected.serial_number) continue;
        results[index] = make_bucket_error(
            drives[index].server_name,
            results[index].ok()
                ? "it reaches another one or a stale copy; correct its object_store.endpoint, and restart it"
                : get_message(results[index]));
    }
    co_return results;
}

}  // namespace vdarray
