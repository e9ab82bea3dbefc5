// The objects of one array that contain a catalog, and can therefore start a restore.
#pragma once

#include "catalog/catalog.h"
#include "format/restore_point_manifest.h"
#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

// A manifest, a root copy of the catalog, or the catalog of a hold of format version 2 or 3.
struct StoredState {
    Root catalog_root;
    std::map<HoldId, Hold> listed_holds;  // By its catalog.
    HoldId hold_id = kNoHold;
    uint64_t time_ms = 0;  // Unix time. Only for reports.
    // Only a manifest has these.
    std::optional<RestorePointId> point_id;
    std::vector<Root> shard_roots;
    std::vector<RestorePointKey> earlier_keys;  // Of the manifests of its timeline that were listed but not read.

    bool has_timelines() const { return !catalog_root.history.timelines.empty(); }
    // Before format version 4, each view counts as a timeline whose id is its epoch, and whose parent is unknown.
    TimelineId get_timeline_id() const {
        return has_timelines() ? catalog_root.history.get_current_id() : catalog_root.epoch.value;
    }
    // Orders the states of one history.
    auto get_version() const { return std::tuple(catalog_root.get_version(), point_id, hold_id == kNoHold); }
    const Hold* find_own_hold() const;
    bool lists_hold(const Hold& hold) const;
};

struct CorruptObject {
    std::string key;
    Epoch view;
    uint64_t number = 0;                    // Of a restore point, or the revision of a root.
    std::optional<TimelineId> timeline_id;  // Only of a manifest.
};

struct StoredStates {
    std::vector<StoredState> valid;
    std::vector<CorruptObject> corrupt;
};

Task<Result<StoredState>> read_stored_state(Runtime runtime, RestorePointKey key);
// Omits a root copy if a valid one with the same prefix and epoch has a higher revision, and a manifest if a valid one
// with the same prefix and timeline has a higher id. A copy of the bucket without deletions can have millions of both.
Task<Result<StoredStates>> read_stored_states(Runtime runtime, ArrayId array_id);

}  // namespace vdarray
