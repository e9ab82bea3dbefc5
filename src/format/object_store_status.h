// One node's access to the bucket.
#pragma once

#include "common/codec.h"

namespace vdarray {

// From worst to best.
enum class BucketAccess : uint8_t {
    kLost,          // GET or PUT probes fail.
    kPartial,       // DELETE or LIST probes fail.
    kRequestsFail,  // Every probe succeeds, but other requests keep failing.
    kUntested,      // Some probe has no result yet.
    kFull,
};

struct ObjectStoreStatus {
    BucketAccess access = BucketAccess::kUntested;
    std::string error;         // The cause of a lasting failure. Empty without one.
    uint64_t error_count = 0;  // Failed requests since the node started.
    // What the object store said about the last probe that it stored.
    bool has_expiration_rule = false;
    bool has_versioning = false;

    bool operator==(const ObjectStoreStatus&) const = default;
    VDARRAY_TAGGED_FIELDS(access, error, error_count, has_expiration_rule, has_versioning)
};

}  // namespace vdarray
