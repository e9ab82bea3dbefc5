// What one bucket has of one array, and which part of it a command has selected.
#pragma once

#include <functional>

#include "restore/stored_state.h"

namespace vdarray {

struct ArraySelection {
    std::optional<ArrayId> array_id;
    std::string hold_name;  // A qualified name, or a name for its newest hold. Empty: the newest restore point.
    std::string bucket;     // See ArraySummary. Empty: all.
    std::optional<TimelineId> timeline_id;  // Only its states and their ancestors count.
    bool uses_newest_shards = false;        // Each shard's newest root, in place of a manifest.
    bool skips_incomplete_points = false;   // An earlier manifest replaces one that lacks data.
    std::optional<uint64_t> max_time_ms;    // Selects the newest manifest whose instant is not after this Unix time.
};

struct SelectedState {
    // Provides the catalog. Absent if this bucket lacks `hold`.
    std::optional<StoredState> catalog_state;
    // The manifest or hold that provides the shards' roots, unless their root copies are later.
    std::optional<StoredState> base_state;
    std::vector<RestorePointKey> earlier_manifests;  // Oldest first. See ArraySelection::skips_incomplete_points.
    // The catalog of each bucket's newest descendant of `catalog_state`, oldest first. See CurrentCatalog.
    std::vector<Catalog> later_catalogs;
    std::optional<Hold> hold;
    // True if a root copy of that view belongs to the selected timeline. Null if no root copy is used.
    std::function<bool(Epoch)> accepts_view;
    bool follows_new_points = false;        // A running array can replace the manifest.
    bool has_later_shards = false;          // The unused root copies have later writes.
    std::vector<std::string> corrupt_keys;  // Of objects that can describe a later state.
};

struct ArraySummary {
    ArrayId array_id = 0;
    ObjectStore* object_store = nullptr;
    std::string bucket;                   // The table of the configuration file that names it.
    Result<Catalog> catalog;              // Of the state with the highest version.
    bool has_served = true;               // False if no controller has run since `array create` or `array restore`.
    StoredStates states;                  // The valid ones are in the order of their versions.
    std::map<ShardId, Root> root_copies;  // The one with the highest key, unless that is corrupt.
    Lineage lineage;
    std::vector<DriveNodeConfig> drives;  // Of all its catalogs, since forks can have different addresses.
    // The newest in each bucket of the other arrays found that have served with its host-visible identifiers.
    std::vector<Catalog> conflicting_catalogs;
    VolumeId next_volume_id = 0;                     // The highest in any catalog of it or of `conflicting_catalogs`.
    std::optional<RestorePointId> replica_point_id;  // The array's newest in [replica], if this is another bucket.
    SelectedState selected;

    bool is_drill() const { return catalog.ok() && catalog->restore.is_drill; }
    bool has_selected_state() const { return selected.catalog_state.has_value(); }
    // True if it has restore points and nothing else. A running array then keeps them for replica.retention.
    bool is_replica() const {
        return root_copies.empty() && selected.base_state && selected.base_state->hold_id == kNoHold;
    }
    // The qualified names of the holds that the bucket has.
    std::vector<std::string> list_hold_names() const;
};

// One line for each array, with its lineage, times and holds.
std::string describe_arrays(std::span<const ArraySummary> arrays);

}  // namespace vdarray
