// Removes expired restore points from the replica, and checks that the newest one is still whole.
//
// A segment is deleted only if the oldest remaining manifest omits it and has a higher segment floor, so that no later
// restore point can refer to it. That stays true at any later time, so a deposed leader needs no fence.
#pragma once

#include "replica/point_segments.h"

namespace vdarray {

// In each function, the object store of `bucket` or `replica` is the bucket that has the manifests.

// Gives the number of leading `keys`, which ascend, whose instant is at or before the Unix time `time_ms`. Reads a
// logarithmic number of them, and skips those that are absent or corrupt.
Task<Result<size_t>> count_manifests_up_to(Runtime bucket, std::span<const RestorePointKey> keys, uint64_t time_ms);

// Deletes those of `keys` that are not needed to restore the state at `time_ms` or later. Gives the oldest remaining
// one.
Task<Result<RestorePointManifest>> delete_expired_manifests(Runtime replica, std::vector<RestorePointKey> keys,
                                                            uint64_t time_ms);

struct SweepResult {
    // These include the objects that are archived or have a wrong size.
    uint64_t absent_strip_count = 0;  // Of the newest restore point.
    uint64_t absent_oldest_strip_count = 0;
    Status deletion_status;
};

// Lists every strip in the replica. Deletes those that precede `oldest`, unless that is empty.
Task<Result<SweepResult>> sweep_strips(Runtime replica, PointSegments newest, PointSegments oldest);

// Deletes the strips that only failed copies needed: those that follow `newest_roots`, and that `later_point` has
// dropped. `newest_roots` are those of the replica's newest manifest, or empty if it has none.
Task<Status> delete_unreferenced_strips(Runtime replica, std::vector<Root> newest_roots, PointSegments later_point);

}  // namespace vdarray
