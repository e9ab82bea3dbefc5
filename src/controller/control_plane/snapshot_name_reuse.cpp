#include "controller/control_plane/snapshot_name_reuse.h"

#include <algorithm>
#include <set>

#include "catalog/volume_edits.h"

namespace vdarray {

// A deleted snapshot, and those of a purged volume, stay in the catalog until the bucket has their deletion.
bool can_name_be_ambiguous(const Catalog& catalog, const Snapshot& snapshot) {
    // The other snapshots have their time in their name.
    if (snapshot.state != SnapshotState::kPending || snapshot.is_scheduled) return false;
    std::set<std::string_view> volume_names;
    for (const SnapshotMember& member : snapshot.members) {
        if (const Volume* volume = find_volume_entry(catalog, member.volume)) volume_names.insert(volume->name);
    }
    const auto can_have_had_name = [&](const SnapshotMember& member) {
        const Volume* volume = find_volume_entry(catalog, member.volume);
        // `previous_name` is only the last of the earlier names.
        return volume != nullptr && (volume_names.contains(volume->name) || !volume->previous_name.empty());
    };
    return std::ranges::any_of(catalog.snapshots.get_entries(), [&](const Snapshot& other) {
        return !other.is_pending() && other.name == snapshot.name &&
               std::ranges::any_of(other.members, can_have_had_name);
    });
}

}  // namespace vdarray
