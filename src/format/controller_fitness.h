#pragma once

#include <cstdint>

namespace vdarray {

// How well a controller can serve, from worst to best. It affects only availability: fencing provides safety.
enum class Fitness : uint8_t {
    kUnavailable,   // It lacks a fence quorum in some drive group, or a worker does not run.
    kBucketLost,    // It cannot read or cannot write the bucket.
    kBucketErrors,  // Some other requests to the bucket keep failing.
    kUntested,      // Its first probes of the bucket have no result yet.
    kRecovering,    // It handed over its shards, and has not been free of faults for long enough to get them back.
    kFit,
};

// An ineligible controller serves only if its peer is ineligible too.
constexpr bool is_eligible(Fitness fitness) { return fitness >= Fitness::kBucketLost; }

}  // namespace vdarray
