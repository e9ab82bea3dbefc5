// Which segments a collection pass relocates.
#pragma once

#include <set>

#include "store/collection_policy.h"

namespace vdarray {

// Returns the indexes of the `segments` that have live blocks and are not in `unreadable_segments`, with the best
// victim first.
std::vector<uint32_t> rank_segments(std::span<const SegmentUsage> segments,
                                    const std::set<SegmentId>& unreadable_segments);

// Returns those of the ranked `candidates` that fulfill `plan`, from oldest to newest.
std::vector<uint32_t> select_victims(const ShardAddress& shard, const CollectionPlan& plan,
                                     std::span<const SegmentUsage> segments, std::vector<uint32_t> candidates);

}  // namespace vdarray
