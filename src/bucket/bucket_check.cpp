#include "bucket/bucket_check.h"

#include "format/object_keys.h"
#include "io/bucket_setting_gauges.h"
#include "io/retry.h"

namespace vdarray {

Task<Status> check_bucket_for_new_array(Runtime runtime) {
    ObjectStore& store = runtime.object_store;
    const std::string key = get_probe_key(runtime.random.generate_id(), 0);
    Status status = co_await retry_request(runtime.random, [&] { return store.put_object(key, {}); });
    if (status.ok()) {
        status = (co_await retry_request(runtime.random, [&] { return store.get_object(key, std::nullopt); })).status();
        const auto listing = co_await retry_request(runtime.random, [&] { return store.list_objects(key, ""); });
        status.Update(listing.status());
        if (status.ok() && listing->objects.empty()) {
            status = make_error(StatusCode::kFailedPrecondition,
                                "listings are not strongly consistent, as one omits new key {}", key);
        }
        status.Update(co_await retry_request(runtime.random, [&] { return store.delete_object(key); }));
    }
    if (status.ok() && BucketSettingGauges(runtime.metrics, "probes").expiration.Value() > 0) {
        status = absl::FailedPreconditionError("a lifecycle rule would delete the array's objects; remove the rule");
    }
    if (status.ok()) co_return status;
    co_return make_error(status.code(), "the bucket cannot hold an array: {}", get_message(status));
}

}  // namespace vdarray
