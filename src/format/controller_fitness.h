#pragma once

#include "common/codec.h"

namespace vdarray {

// How well a controller can serve, from worst to best. It affects only availability: fencing provides safety.
enum class Fitness : uint8_t {
    kUnavailable,   // It lacks a fence quorum in some drive group, or a worker does not run.
    kSlow,          // Its network or its CPUs keep delaying it, and not its peer.
    kBucketLost,    // It cannot read or cannot write the bucket.
    kBucketErrors,  // Some other requests to the bucket keep failing.
    kUntested,      // Its first probes of the bucket have no result yet.
    kRecovering,    // It handed over its shards, and has not been free of faults for long enough to get them back.
    kFit,
};

// How much a controller was delayed during the last two failure timeouts.
struct Lateness {
    // Of the heartbeat intervals, those in which a thread ran late or a drive's reply was late. The two worst drives of
    // each drive group do not count.
    uint8_t late_percentage = 0;
    uint8_t cpu_wait_percentage = 0;       // Of the control thread's time.
    uint8_t observed_peer_percentage = 0;  // The peer's late_percentage as last received, which dates these figures.

    VDARRAY_FIELDS(late_percentage, cpu_wait_percentage, observed_peer_percentage)
};

// An ineligible controller serves only if its peer is ineligible too.
constexpr bool is_eligible(Fitness fitness) { return fitness >= Fitness::kBucketLost; }

}  // namespace vdarray
