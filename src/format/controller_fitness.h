#pragma once

#include "common/codec.h"
#include "common/types.h"
#include "format/object_store_status.h"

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

// Whether the shards that a controller has on a drive group make progress, from best to worst.
enum class LogProgressState : uint8_t {
    kNormal,       // Also if it has none.
    kWaiting,      // For space, a flush, a replay, a read or an admission.
    kHung,         // Neither failed drives nor a lack of space explain why log writes do not finish.
    kNeedsDrives,  // For drives that the controller does not reach.
};

// What a controller can do with the logs on one drive group, or with the catalog's log.
struct LogCapability {
    uint8_t usable_slots = 0;             // Every thread reaches these drives, and their log devices are not hung.
    bool can_acquire = false;             // A takeover would find its quorum, except for `blocked_shards`.
    bool can_commit = false;              // Every log would then accept writes without first admitting a drive.
    std::vector<ShardId> blocked_shards;  // In ascending order. Empty unless `can_acquire`.
    LogProgressState progress = LogProgressState::kNormal;

    bool operator==(const LogCapability&) const = default;
    VDARRAY_TAGGED_FIELDS(usable_slots, can_acquire, can_commit, blocked_shards, progress)
};

// What a controller publishes as its input to the failover policy.
struct ControllerCapabilities {
    bool is_running = false;  // All its threads run, and it has not refused the array's logs.
    LogCapability catalog;
    std::vector<LogCapability> drive_groups;
    BucketAccess bucket_access = BucketAccess::kUntested;  // Whether it can flush, on any drive group.
    bool has_single_path_host = false;        // An NVMe host has no path to the peer, although the peer serves.
    bool is_peer_address_unverified = false;  // It has clients, and none is known to reach the peer's new address.

    // The remaining members are earlier results of the policy, after the hysteresis.
    bool is_handing_over = false;  // Its peer has better access to the bucket.
    bool is_slow = false;
    bool is_recovering = false;  // The failback delay of a hand-over has not passed.
    bool has_yielded = false;    // It has just entered standby so that its peer can lead.

    bool has_only_path() const { return has_single_path_host || is_peer_address_unverified; }
    bool operator==(const ControllerCapabilities&) const = default;
    VDARRAY_TAGGED_FIELDS(is_running, catalog, drive_groups, bucket_access, has_single_path_host,
                          is_peer_address_unverified, is_handing_over, is_slow, is_recovering, has_yielded)
};

// An ineligible controller gets only the shards that its peer cannot serve.
constexpr bool is_eligible(Fitness fitness) { return fitness >= Fitness::kBucketLost; }

}  // namespace vdarray
