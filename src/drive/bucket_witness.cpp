#include "drive/bucket_witness.h"

#include "common/mutation.h"

namespace vdarray {

Task<Result<ReadBucketBeacon::Reply>> BucketWitness::read_beacon(ReadBucketBeacon request) {
    const std::optional<BucketBeacon> previous = last_beacons_[request.controller];
    const Result<std::optional<BucketBeacon>> result = co_await read_bucket_beacon(runtime_, request);
    guard_.set_beacon_error(result.status());
    CO_RETURN_IF_ERROR(result.status());
    const std::optional<BucketBeacon> beacon = last_beacons_[request.controller] = *result;
    const bool is_verified = guard_.get_identity() == BucketIdentity::kVerified;
    if (is_verified && previous &&
        (!beacon || beacon->history_id != previous->history_id || beacon->serial_number < previous->serial_number)) {
        auditor_.request_audit();
    }
    co_return ReadBucketBeacon::Reply{beacon, is_verified};
}

void BucketWitness::set_verdict(bool is_array_bucket) {
    // What this drive uploaded just before a mismatch can be in the other bucket.
    const bool has_returned = is_array_bucket && guard_.get_identity() != BucketIdentity::kVerified;
    if (has_returned && is_rule_enabled(Rule::kRepeatMisroutedUploads)) auditor_.request_audit();
    guard_.set_verdict(is_array_bucket);
}

}  // namespace vdarray
