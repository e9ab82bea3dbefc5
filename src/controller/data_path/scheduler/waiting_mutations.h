// The ranges of the mutations that wait in a scheduler, so that overlapping ones start in arrival order even if they
// are in different flows. A client that reconnects can overwrite what its closed connection has left waiting.
#pragma once

#include <absl/container/btree_set.h>

#include "controller/data_path/scheduler/flow.h"

namespace vdarray {

class WaitingMutations {
public:
    bool has_mutations(VolumeId volume) const { return !ranges_.empty() && ranges_.contains(volume); }
    void add_mutation(const Flow::Entry& entry);
    // Ignores a mutation that was not added.
    void remove_mutation(const Flow::Entry& entry);
    // Returns the arrival number of a mutation that arrived before `entry` and overlaps it.
    std::optional<uint64_t> find_earlier_overlap(const Flow::Entry& entry) const;

private:
    // The size class, the offset, the end offset and the arrival number. A range of class N is at most
    // kSectorSize << N long.
    using Key = std::tuple<unsigned, uint64_t, uint64_t, uint64_t>;

    static Key make_key(const Flow::Entry& entry);

    absl::flat_hash_map<VolumeId, absl::btree_set<Key>> ranges_;
};

}  // namespace vdarray
