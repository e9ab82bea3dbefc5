#include "catalog/snapshot_locks.h"

#include <absl/container/flat_hash_set.h>

#include "catalog/snapshot_edits.h"
#include "common/unix_time.h"

namespace vdarray {
namespace {

constexpr uint64_t kMaxClockSkewMs = 1min / 1ms;
constexpr size_t kMaxFutureLockCount = 128;  // Bounds the size of Catalog::future_lock_ages_ms.

bool is_locked(const Snapshot& snapshot, uint64_t time_ms) {
    return snapshot.lock_end_time_ms > time_ms && snapshot.state != SnapshotState::kDeleting;
}

// Returns an upper bound of the lock's duration if it cannot have begun by `time_ms`.
std::optional<uint64_t> find_future_lock_duration_ms(const Snapshot& snapshot, uint64_t time_ms) {
    if (!is_locked(snapshot, time_ms)) return std::nullopt;
    const uint64_t end_time_ms = snapshot.lock_end_time_ms;
    uint64_t duration_ms = 1000 * kMaxLockSeconds;
    if (snapshot.creation_time_ms < end_time_ms)
        duration_ms = std::min(duration_ms, end_time_ms - snapshot.creation_time_ms);
    return end_time_ms > time_ms + duration_ms + kMaxClockSkewMs ? std::optional(duration_ms) : std::nullopt;
}

Status make_lock_error(std::string_view name, const Catalog& catalog, const Snapshot& snapshot, uint64_t time_ms) {
    return make_error(StatusCode::kFailedPrecondition, "{} cannot be deleted, because snapshot {} is locked until {}",
                      name, snapshot.name, format_unix_time(estimate_lock_end_time_ms(catalog, snapshot, time_ms)));
}

}  // namespace

uint64_t estimate_lock_end_time_ms(const Catalog& catalog, const Snapshot& snapshot, uint64_t time_ms) {
    const std::optional<uint64_t> duration_ms = find_future_lock_duration_ms(snapshot, time_ms);
    if (!duration_ms) return snapshot.lock_end_time_ms;
    const auto age = catalog.future_lock_ages_ms.find(snapshot.lock_end_time_ms);
    return time_ms + *duration_ms -
           (age == catalog.future_lock_ages_ms.end() ? 0 : std::min(age->second, *duration_ms));
}

Status lock_snapshot(Catalog& catalog, Generation generation, uint64_t time_ms, uint64_t lock_seconds) {
    const uint64_t end_time_ms = time_ms + 1000 * lock_seconds;
    uint64_t previous_time_ms = 0;
    uint64_t estimated_time_ms = 0;
    edit_snapshots(catalog, [&](Snapshot& snapshot) {
        if (snapshot.generation != generation || snapshot.state == SnapshotState::kDeleting) return;
        previous_time_ms = snapshot.lock_end_time_ms;
        estimated_time_ms = estimate_lock_end_time_ms(catalog, snapshot, time_ms);
        if (previous_time_ms > end_time_ms) return;
        snapshot.lock_end_time_ms = end_time_ms;
        // list_future_locks() relies on no lock beginning before its snapshot.
        if (snapshot.creation_time_ms > time_ms + kMaxClockSkewMs) snapshot.creation_time_ms = time_ms;
    });
    if (previous_time_ms <= end_time_ms) return {};
    if (estimated_time_ms != previous_time_ms) {
        return make_error(StatusCode::kFailedPrecondition,
                          "the snapshot's lock began in the future, so a clock is or was wrong; it cannot be changed "
                          "until it ends, at about {}",
                          format_unix_time(estimated_time_ms));
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "the snapshot is locked until {}, and a lock can only be extended",
                      format_unix_time(previous_time_ms));
}

Status check_is_unlocked(const Catalog& catalog, const Volume& volume, uint64_t time_ms) {
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (!is_locked(snapshot, time_ms)) continue;
        if (volume.is_snapshot() ? snapshot.generation == volume.generation
                                 : snapshot.find_member(volume.id) != nullptr)
            return make_lock_error(volume.name, catalog, snapshot, time_ms);
    }
    return {};
}

std::set<VolumeId> list_locked_deleted_volumes(const Catalog& catalog, uint64_t time_ms) {
    std::set<VolumeId> ids;
    if (catalog.recoverable_volumes.empty()) return ids;
    absl::flat_hash_set<VolumeId> deleted_ids;  // Stays empty without locks.
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        if (!is_locked(snapshot, time_ms)) continue;
        if (deleted_ids.empty()) {
            for (const RecoverableVolume& deleted : catalog.recoverable_volumes) deleted_ids.insert(deleted.volume.id);
        }
        for (const SnapshotMember& member : snapshot.members) {
            if (deleted_ids.contains(member.volume)) ids.insert(member.volume);
        }
    }
    return ids;
}

Status delete_unlocked_snapshots(Catalog& catalog, const std::vector<std::string>& names, uint64_t time_ms) {
    if (names.size() == 1) {
        const Result<std::vector<Volume>> members = get_snapshot_members(catalog, names.front());
        RETURN_IF_ERROR(members.status());
        RETURN_IF_ERROR(check_is_unlocked(catalog, members->front(), time_ms));  // They have one generation.
        return delete_snapshot(catalog, names.front());
    }
    const Result<std::vector<MemberReference>> references = resolve_snapshot_names(catalog, names);
    RETURN_IF_ERROR(references.status());
    std::set<VolumeDataset> datasets;
    for (const auto& [snapshot, source] : *references) {
        if (is_locked(*snapshot, time_ms))
            return make_lock_error(source->name + '@' + snapshot->name, catalog, *snapshot, time_ms);
        datasets.insert({snapshot->find_member(source->id)->branch, snapshot->generation});
    }
    delete_snapshot_members(catalog, datasets);
    return {};
}

std::map<uint64_t, uint64_t> list_future_locks(const Catalog& catalog, uint64_t time_ms) {
    std::map<uint64_t, uint64_t> durations_ms;
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        const std::optional<uint64_t> duration_ms = find_future_lock_duration_ms(snapshot, time_ms);
        if (!duration_ms) continue;
        uint64_t& longest_ms = durations_ms[snapshot.lock_end_time_ms];
        longest_ms = std::max(longest_ms, *duration_ms);
        if (durations_ms.size() > kMaxFutureLockCount) durations_ms.erase(durations_ms.begin());
    }
    return durations_ms;
}

void end_future_locks(Catalog& catalog, const std::map<uint64_t, uint64_t>& ages_ms, uint64_t time_ms) {
    const auto has_ended = [&](const Snapshot& snapshot) {
        const std::optional<uint64_t> duration_ms = find_future_lock_duration_ms(snapshot, time_ms);
        const auto age = ages_ms.find(snapshot.lock_end_time_ms);
        return duration_ms && age != ages_ms.end() && age->second >= *duration_ms;
    };
    if (std::ranges::none_of(catalog.snapshots.get_entries(), has_ended)) return;
    edit_snapshots(catalog, [&](Snapshot& snapshot) {
        if (has_ended(snapshot)) snapshot.lock_end_time_ms = 0;
    });
}

}  // namespace vdarray
