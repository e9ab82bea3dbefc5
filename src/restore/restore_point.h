// Compares the manifests of a restore point with the objects in the buckets. It only reads.
#pragma once

#include <set>

#include "common/config.h"
#include "format/root.h"
#include "restore/bucket_discovery.h"
#include "restore/restorable_datasets.h"
#include "segment/bucket_segments.h"

namespace vdarray {

struct InspectedShard {
    // Its manifest omits the newest run that is lost and all older ones, as those can hold overwritten data.
    Root root;
    bool is_root_copy_absent = false;  // `root` is that of a manifest or a hold instead.
    bool is_root_lost = false;         // `root` is a placeholder, and every volume is unreadable.
    bool has_plaintext = false;
    uint64_t segment_count = 0;
    uint64_t missing_strip_count = 0;
    std::set<VolumeId> unknown_volumes;           // They have data, and the catalog is too old to list them.
    std::map<VolumeId, uint64_t> extended_sizes;  // The end of the data, if that is beyond the catalog's size.
    std::set<VolumeId> unreadable_volumes;
    std::set<VolumeId> damaged_volumes;   // Those of them whose reads would give other data. See ShardDatasets.
    std::set<VolumeId> degraded_volumes;  // With missing strips that parity can rebuild.
    std::set<VolumeDataset> unreadable_snapshots;
    std::set<ArrayId> array_ids;                 // Of the prefixes that hold its strips.
    std::vector<StripLocation> other_locations;  // Those besides the array's own that were listed for missing strips.
};

struct InspectedVolume {
    std::string name;
    uint64_t restore_point_ms = 0;  // See Checkpoint.
    bool is_unreadable = false;     // In part or whole.
    bool is_degraded = false;
};

struct RestorePoint {
    Catalog catalog;  // Has a topology in any format version.
    Root catalog_root;
    std::vector<InspectedShard> shards;  // By shard id.
    std::string bucket;                  // See ArraySummary.
    std::optional<Hold> hold;
    TimelineId timeline_id = kNoTimeline;
    // Unix time of the instant that all volumes share. Absent if each shard has its own.
    std::optional<uint64_t> instant_ms;
    bool has_later_shards = false;     // See SelectedState.
    Status omission;                   // kDataLoss if the bucket has evidence of data that this restore point omits.
    OmittedDatasets omitted_datasets;  // They were removed from `catalog`.
    KeyList data_keys;

    // Also lists the snapshots that are unreadable, and the recoverable volumes that lack strips.
    std::vector<InspectedVolume> list_volumes() const;
    std::vector<std::string> list_volume_names(bool InspectedVolume::* filter) const;
    std::set<ArrayId> list_array_ids() const;
    uint64_t count_missing_strips() const;
};

struct InspectionOptions {
    bool uses_both_buckets = false;         // For the array's own strips, as for those of its ancestors.
    bool ignores_unneeded_sources = false;  // The restore point must be whole without them.
    bool finds_degraded_volumes = false;    // Reads the block map of each shard that lacks any strip.
    bool reads_data = false;                // Verifies the checksum of every strip, besides its existence and size.
    bool extends_volumes = false;           // See InspectedShard::extended_sizes.
    std::string volume_name;  // If not empty, only the roots are read of the shards without a volume of this name.
};

// Fails before it reads a shard unless `config` has the array's key.
Task<Result<RestorePoint>> inspect_restore_point(Runtime runtime, const Config& config, const ArraySummary& array,
                                                 InspectionOptions options);

}  // namespace vdarray
