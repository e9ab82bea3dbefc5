// Catalog edits that add or change volumes. After an error the catalog may be partly changed, and is discarded.
#pragma once

#include <optional>

#include "catalog/catalog.h"
#include "catalog/space_limits.h"
#include "store/block.h"

namespace vdarray {

constexpr uint64_t kMaxVolumeSize = kMaxAddressableVolumeSize;

// Gives kNotFound, with the fix.
Result<const Volume*> get_volume(const Catalog& catalog, const std::string& name);
std::map<std::string_view, VolumeId> index_volume_names(const Catalog& catalog);
// Ascending and distinct.
Result<std::vector<VolumeId>> get_volume_ids(const Catalog& catalog, const std::vector<std::string>& names);
std::vector<VolumeId> list_volume_ids(const Catalog& catalog);
// Gives kNotFound if it has no member.
Result<std::vector<VolumeId>> get_volume_group_ids(const Catalog& catalog, const std::string& volume_group);
// These two include granted snapshots, recoverable volumes, and the entries that await their removal.
std::vector<const Volume*> list_volume_entries(const Catalog& catalog);
const Volume* find_volume_entry(const Catalog& catalog, VolumeId id);
Volume* find_volume_entry(Catalog& catalog, VolumeId id);

// Succeeds if the names are valid, distinct and unused, and that many more volumes are within kMaxVolumeCount.
Status check_new_volume_names(const Catalog& catalog, const std::vector<std::string>& names);
Result<VolumeId> allocate_volume_id(Catalog& catalog);
// Assigns its id. Its name has passed check_new_volume_names.
Status add_volume(Catalog& catalog, Volume volume);
// Rounds `size_bytes` up to whole sectors. A volume joins the shard of its volume group, or else the one with fewest
// volumes.
Status create_volumes(Catalog& catalog, const std::vector<std::string>& names, uint64_t size_bytes,
                      const std::string& volume_group);
// Rounds up to whole sectors, and checks the range.
Result<uint64_t> round_volume_size(uint64_t size_bytes);
// Assigns their ids and shards. Their names have passed check_new_volume_names, and their sizes round_volume_size.
Status add_empty_volumes(Catalog& catalog, std::vector<Volume> volumes);

struct VolumeChanges {
    std::optional<uint64_t> size_bytes;  // Not below the current size.
    std::optional<uint64_t> iops_limit;
    std::optional<uint64_t> bandwidth_limit;
    std::optional<std::string> name;
    SpaceLimitChanges space_limits;
};

// Ignores `changes.name`.
Status change_volume_settings(Volume& volume, const VolumeChanges& changes);
Status change_volume(Catalog& catalog, const std::string& name, const VolumeChanges& changes);

}  // namespace vdarray
