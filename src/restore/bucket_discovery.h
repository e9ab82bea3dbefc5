// Finds the arrays in the buckets of a Runtime, and decides which of them a restore may use.
#pragma once

#include "controller/catalog.h"
#include "format/root.h"
#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

// How a hold relates to the root copies. A clone, or a revert to snapshots, starts another history of one array id.
enum class HoldHistory : uint8_t { kUnknown, kSame, kDiverged };

// What a root of the catalog shows of its history.
struct CatalogPosition {
    std::tuple<Epoch, uint64_t> root_version;
    std::array<Member, kDriveGroupSize> members;
    uint64_t catalog_version = 0;
    HoldId next_hold_id = kNoHold;
    std::map<HoldId, Hold> holds;
    uint64_t change_time_ms = 0;
};

struct HoldSummary {
    Hold hold;                 // Without a name if no catalog in the bucket lists it.
    bool has_catalog = false;  // False if it is pending, released or not fully copied.
    bool is_catalog_corrupt = false;
    size_t root_count = 0;
    std::map<ShardId, std::tuple<Epoch, uint64_t>> root_versions;
    CatalogPosition position;  // Of its last catalog, with the latest time of any.
    HoldHistory history = HoldHistory::kUnknown;
    // These compare its catalog with the catalog's root copy.
    bool has_later_version = false;
    bool has_later_time = false;
    bool may_follow_revert = false;      // It has the later time, but not the later version.
    std::optional<Hold> colliding_hold;  // Another history's hold with this id. Their roots cannot be told apart.
};

// What one bucket has of one array.
struct ArraySummary {
    ArrayId array_id = 0;
    ObjectStore* object_store = nullptr;
    std::string bucket;          // The table of the configuration file that names it.
    Result<Catalog> catalog;     // From the newest root copy.
    bool has_served = true;      // False if no controller has run since `array create` or `array restore`.
    uint64_t last_flush_ms = 0;  // The latest restore point of any shard. 0: unknown.
    uint64_t held_flush_ms = 0;  // Of the last hold that has a later root of a shard than its root copy. 0: none.
    std::map<ShardId, std::tuple<Epoch, uint64_t>>
        root_versions;  // Of the root copies or, if later, of the recent hold.
    Lineage lineage;
    std::map<HoldId, HoldSummary> holds;
    std::map<ShardId, HoldId> recent_hold_ids;  // The hold with the latest root of each shard, except those of a clone.
    std::vector<HoldId> ambiguous_hold_ids;     // Either these or the root copies can be from a discarded history.
    std::vector<HoldId> unproven_hold_ids;      // Recent holds of unknown history whose versions and times agree.
    std::vector<DriveNodeConfig> drives;        // From the newest catalog, which can be that of a hold.
    std::vector<ArrayId> conflicting_ids;  // The other arrays found that have served with its host-visible identifiers.
    ArrayId host_visible_id = 0;           // 0 if the bucket has no catalog of it, not even in a hold.
    VolumeId next_volume_id = 0;           // The highest in any catalog of it or of `conflicting_ids`.
    HoldId selected_hold_id = kNoHold;     // Otherwise a key of `holds`.

    // Returns kNoHold if `recent_hold_ids` lacks the shard, or if a hold is selected.
    HoldId find_recent_hold(ShardId shard) const;
    // Returns a hold that should have provided a later root than `root`, or kNoHold. Always kNoHold if a hold is
    // selected.
    HoldId find_later_hold(const Root& root) const;
    // The qualified names of the holds that have a catalog.
    std::vector<std::string> list_hold_names() const;
};

struct ArraySelection {
    std::optional<ArrayId> array_id;
    std::string hold_name;  // A qualified name, or a name for its newest hold. Empty: the newest restore point.
    std::string bucket;     // See ArraySummary. Empty: both.
};

// Returns the arrays that `selection` can mean, at least one. Without an array id, it omits a restored array that has
// never served, and a drill that has flushed nothing later than its source has. An array appears twice if both
// buckets should have the selected restore point.
Task<Result<std::vector<ArraySummary>>> select_arrays(Runtime runtime, ArraySelection selection);
// Adds the conflicting arrays to one that was selected by its id. Skips what the credentials cannot read.
Task<ArraySummary> search_conflicting_arrays(Runtime runtime, ArraySummary array);
// One line for each array, with its lineage, times and holds.
std::string describe_arrays(std::span<const ArraySummary> arrays);

}  // namespace vdarray
