#include "drive/bucket_witness.h"

#include "common/mutation.h"

namespace vdarray {

Task<Result<ReadBucketToken::Reply>> BucketWitness::read_token(ReadBucketToken request) {
    const std::optional<BucketToken> previous = last_tokens_[request.controller];
    const Result<std::optional<BucketToken>> result = co_await read_bucket_token(runtime_, request);
    guard_.set_token_error(result.status());
    CO_RETURN_IF_ERROR(result.status());
    const std::optional<BucketToken> token = last_tokens_[request.controller] = *result;
    const bool is_verified = guard_.get_identity() == BucketIdentity::kVerified;
    if (is_verified && previous &&
        (!token || token->history_id != previous->history_id || token->serial_number < previous->serial_number)) {
        auditor_.request_audit();
    }
    co_return ReadBucketToken::Reply{token, is_verified};
}

void BucketWitness::set_verdict(bool is_array_bucket) {
    // What this drive uploaded just before a mismatch can be in the other bucket.
    const bool has_returned = is_array_bucket && guard_.get_identity() != BucketIdentity::kVerified;
    if (has_returned && is_rule_enabled(Rule::kRepeatMisroutedUploads)) auditor_.request_audit();
    guard_.set_verdict(is_array_bucket);
}

}  // namespace vdarray
