#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "format/slot_entry.h"

namespace vdarray {

// Disjoint extents. Adjacent ones are merged.
class ExtentSet {
public:
    // `extent` must not overlap the set.
    void add_extent(Extent extent);
    // `extent` must be contained in the set.
    void remove_extent(Extent extent);
    bool contains_extent(Extent extent) const;
    // Removes and returns at most `max_count` extents of `size` bytes in total: the largest ones, and then the smallest
    // that holds the rest. Returns none if that is impossible.
    std::vector<Extent> take_best_fit(uint64_t size, size_t max_count);
    // Removes and returns up to `max_size` bytes of the first extent at or after `min_offset`.
    std::optional<Extent> take_first(uint64_t min_offset, uint64_t max_size);

private:
    // Returns the last extent that starts at or before `offset`, or an empty one.
    Extent find_preceding(uint64_t offset) const;
    void insert_entry(Extent extent);
    void erase_entry(Extent extent);

    absl::btree_map<uint64_t, uint64_t> sizes_by_offset_;
    absl::btree_set<std::pair<uint64_t, uint64_t>> sizes_and_offsets_;
};

}  // namespace vdarray
