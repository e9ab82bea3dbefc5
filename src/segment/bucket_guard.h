// Keeps a node from changing a bucket that is not known to be the array's. See BucketVerifier.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "format/live_set_messages.h"
#include "format/log_messages.h"
#include "io/route_check.h"
#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

// Shared by the threads of a node.
class BucketGuard {
public:
    // Returns `runtime` with an object store that lives as long as this object. Unless the identity is kVerified, it
    // answers with kUnavailable in place of a PUT, a DELETE, a listing, or a GET's kNotFound. It does the same unless
    // it reads the expected beacon before a PUT or DELETE, and after a PUT, a listing or kNotFound, as a route can
    // change at any time.
    Runtime protect_runtime(const Runtime& runtime);

    BucketIdentity get_identity() const { return identity_; }
    void set_identity(BucketIdentity identity);
    void set_verdict(bool is_array_bucket) {
        set_identity(is_array_bucket ? BucketIdentity::kVerified : BucketIdentity::kMismatched);
    }
    // The result of the node's last request for a beacon, which explains why it is unverified.
    void set_beacon_error(Status error);
    Status check_access() const;
    // Requests are checked against the beacon that changed last. Called by one thread.
    void set_expected_beacon(const SetExpectedBeacon& expected);
    // Precedes the acceptance of a bucket that has lost a beacon. It can be a copy with holds of its own, so a deletion
    // is not retried in a later generation without a new search for holds.
    void advance_generation() { ++generation_; }
    // Whether another set of nodes with this array's id keeps replacing a controller's beacon.
    void set_fork_running(bool is_running) { is_fork_running_ = is_running; }

private:
    std::atomic<BucketIdentity> identity_ = BucketIdentity::kUnverified;
    std::atomic<uint64_t> generation_ = 0;
    std::atomic<bool> is_fork_running_ = false;
    mutable std::mutex beacon_error_mutex_;
    Status beacon_error_;
    std::map<ControllerIndex, uint64_t> expected_serial_numbers_;
    const std::shared_ptr<SharedRouteCheck> route_check_ = std::make_shared<SharedRouteCheck>();
    std::vector<std::unique_ptr<ObjectStore>> object_stores_;
};

// `runtime` must not be protected. Gives nullopt if the beacon is absent or malformed.
Task<Result<std::optional<BucketBeacon>>> read_bucket_beacon(Runtime runtime, ReadBucketBeacon request);

}  // namespace vdarray
