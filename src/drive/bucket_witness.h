#pragma once

#include "drive/bucket_auditor.h"
#include "segment/bucket_guard.h"

namespace vdarray {

// The drive's side of BucketVerifier. Requests an audit when the beacons show that the bucket has lost changes.
class BucketWitness {
public:
    // `runtime` is not protected by `guard`.
    BucketWitness(const Runtime& runtime, BucketGuard& guard, BucketAuditor& auditor)
        : runtime_(runtime), guard_(guard), auditor_(auditor) {}

    Task<Result<ReadBucketBeacon::Reply>> read_beacon(ReadBucketBeacon request);
    void set_verdict(bool is_array_bucket);

private:
    Runtime runtime_;
    BucketGuard& guard_;
    BucketAuditor& auditor_;
    std::map<ControllerIndex, std::optional<BucketBeacon>> last_beacons_;
};

}  // namespace vdarray
