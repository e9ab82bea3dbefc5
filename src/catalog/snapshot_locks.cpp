#include "catalog/snapshot_locks.h"

#include "catalog/snapshot_edits.h"
#include "common/unix_time.h"

namespace vdarray {

Status lock_snapshot(Catalog& catalog, Generation generation, uint64_t end_time_ms) {
    uint64_t previous_time_ms = 0;
    edit_snapshots(catalog, [&](Snapshot& snapshot) {
        if (snapshot.generation == generation && snapshot.state != SnapshotState::kDeleting)
            previous_time_ms =
                std::exchange(snapshot.lock_end_time_ms, std::max(snapshot.lock_end_time_ms, end_time_ms));
    });
    if (previous_time_ms <= end_time_ms) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "the snapshot is locked until {}, and a lock can only be extended",
                      format_unix_time(previous_time_ms));
}

Status check_is_unlocked(const Catalog& catalog, const Volume& volume, uint64_t time_ms) {
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (snapshot.lock_end_time_ms <= time_ms || snapshot.state == SnapshotState::kDeleting) continue;
        if (volume.is_snapshot() ? snapshot.generation != volume.generation
                                 : snapshot.find_member(volume.id) == nullptr)
            continue;
        return make_error(StatusCode::kFailedPrecondition,
                          "{} cannot be deleted, because snapshot {} is locked until {}", volume.name, snapshot.name,
                          format_unix_time(snapshot.lock_end_time_ms));
    }
    return {};
}

}  // namespace vdarray
