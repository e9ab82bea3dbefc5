// What the leader knows about the second bucket. See docs/disaster-recovery.md.
#pragma once

#include <string>

#include "common/codec.h"
#include "common/config.h"
#include "common/types.h"
#include "format/encryption_state.h"

namespace vdarray {

inline std::string get_replica_location(const Config& config) {
    return config.replica.endpoint + '/' + config.replica.bucket;
}

// The follower keeps the last value, so that the lag stays known if the replica is unreachable after a failover.
struct ReplicaProgress {
    // Unix times, or 0 if the replica has no complete restore point.
    uint64_t point_time_ms = 0;     // RestorePointManifest::time_ms of the newest one.
    uint64_t complete_time_ms = 0;  // It has every change that was acknowledged before. Later, if the array was idle.
    std::string location;           // See get_replica_location. Empty from release 0.6.
    KeyId key_id = 0;               // See PublishedPoint. 0 from release 0.6.

    bool is_of_other_replica(const Config& config) const {
        return config.replica.is_enabled() && !location.empty() && location != get_replica_location(config);
    }

    // An upper bound on the age of the oldest change that the replica lacks.
    Duration get_lag(uint64_t now_ms, uint64_t array_creation_time_ms) const {
        return (now_ms - std::min(now_ms, point_time_ms == 0 ? array_creation_time_ms : complete_time_ms)) * 1ms;
    }
    VDARRAY_TAGGED_FIELDS(point_time_ms, complete_time_ms, location, key_id)
};

struct ReplicaStatus {
    uint64_t point_time_ms = 0;         // See ReplicaProgress.
    Duration lag{};                     // Likewise.
    bool is_current = false;            // It has the array's newest restore point, whose lag is more exact.
    uint64_t oldest_point_time_ms = 0;  // 0: unknown.
    uint64_t remaining_bytes = 0;       // Of the restore point that is being copied.
    uint64_t pinned_bytes = 0;          // See Config::Replica::pin_limit.
    std::string copy_error;             // Of the last attempt.
    std::string drive_error;            // Other drives copy that drive's strips.
    std::string retention_error;
    KeyId key_id = 0;  // See ReplicaProgress.

    VDARRAY_TAGGED_FIELDS(point_time_ms, lag, is_current, oldest_point_time_ms, remaining_bytes, pinned_bytes,
                          copy_error, drive_error, retention_error, key_id)
};

}  // namespace vdarray
