// The ranges of waiting mutations, so that overlapping ones keep their arrival order while others pass them.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "controller/volume_service.h"

namespace vdarray {

class RangeIndex {
public:
    bool has_mutations(VolumeId volume) const { return !ranges_.empty() && ranges_.contains(volume); }
    void add_mutation(const IoRequest& request, uint64_t arrival_number);
    // Ignores a mutation that was not added.
    void remove_mutation(const IoRequest& request, uint64_t arrival_number);
    // Returns the arrival number of a mutation that overlaps `request`, if one is below `request_number`.
    std::optional<uint64_t> find_earlier_overlap(const IoRequest& request, uint64_t request_number) const;

private:
    // The size class, the offset, the end offset and the arrival number. A range of class N is at most
    // kSectorSize << N long.
    using Key = std::tuple<unsigned, uint64_t, uint64_t, uint64_t>;

    struct SmallRange {
        uint64_t offset = 0;
        uint64_t end_offset = 0;
        uint64_t arrival_number = 0;
    };
    // A backlog of random page writes costs one cache miss per operation in the table, and several in the tree.
    struct VolumeRanges {
        absl::flat_hash_map<uint64_t, SmallRange> small_ranges;  // At most one per region, by that of its offset.
        absl::btree_set<Key> other_ranges;
    };

    static std::optional<uint64_t> find_small_overlap(const VolumeRanges& volume, const IoRequest& request,
                                                      uint64_t request_number);
    static Key make_key(const IoRequest& request, uint64_t arrival_number);

    absl::flat_hash_map<VolumeId, VolumeRanges> ranges_;
};

}  // namespace vdarray
