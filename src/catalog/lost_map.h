#pragma once

#include "catalog/catalog.h"
#include "store/version_tree.h"

namespace vdarray {

// `limit` is the Lineage::lost_map_volume_limit of the volume's shard. A later clone shares the map of its source.
inline bool has_lost_map(const VersionTree& tree, const Volume& volume, VolumeId limit) {
    return limit > 0 && to_number(tree.get_family(volume.get_dataset().branch)) < limit;
}

}  // namespace vdarray
