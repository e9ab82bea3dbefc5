#include "drive/slots/extent_set.h"

#include "common/assert.h"

namespace vdarray {

void ExtentSet::add_extent(Extent extent) {
    if (extent.size == 0) return;
    const Extent previous = find_preceding(extent.get_end() - 1);
    ASSERT_INVARIANT(previous.get_end() <= extent.offset, "offset={} size={} overlap the set", extent.offset,
                     extent.size);
    if (previous.get_end() == extent.offset) {
        erase_entry(previous);
        extent = {previous.offset, previous.size + extent.size};
    }
    if (const auto next = sizes_by_offset_.find(extent.get_end()); next != sizes_by_offset_.end()) {
        extent.size += next->second;
        erase_entry({next->first, next->second});
    }
    insert_entry(extent);
}

void ExtentSet::remove_extent(Extent extent) {
    const Extent outer = find_preceding(extent.offset);
    ASSERT_INVARIANT(extent.get_end() <= outer.get_end(), "offset={} size={} are not in the set", extent.offset,
                     extent.size);
    erase_entry(outer);
    insert_entry({outer.offset, extent.offset - outer.offset});
    insert_entry({extent.get_end(), outer.get_end() - extent.get_end()});
}

bool ExtentSet::contains_extent(Extent extent) const {
    return extent.get_end() <= find_preceding(extent.offset).get_end();
}

std::vector<Extent> ExtentSet::take_best_fit(uint64_t size, size_t max_count) {
    std::vector<Extent> extents;
    while (size > 0 && extents.size() < max_count && !sizes_and_offsets_.empty()) {
        auto position = sizes_and_offsets_.lower_bound({size, 0});
        if (position == sizes_and_offsets_.end()) --position;
        extents.push_back({position->second, std::min(position->first, size)});
        remove_extent(extents.back());
        size -= extents.back().size;
    }
    if (size == 0) return extents;
    for (const Extent& extent : extents) add_extent(extent);
    return {};
}

std::optional<Extent> ExtentSet::take_first(uint64_t min_offset, uint64_t max_size) {
    Extent outer = find_preceding(min_offset);
    if (outer.get_end() <= min_offset) {
        const auto next = sizes_by_offset_.upper_bound(min_offset);
        if (next == sizes_by_offset_.end()) return std::nullopt;
        outer = {next->first, next->second};
    }
    const uint64_t offset = std::max(outer.offset, min_offset);
    const Extent extent{offset, std::min(outer.get_end() - offset, max_size)};
    remove_extent(extent);
    return extent;
}

Extent ExtentSet::find_preceding(uint64_t offset) const {
    const auto next = sizes_by_offset_.upper_bound(offset);
    return next == sizes_by_offset_.begin() ? Extent{} : Extent{std::prev(next)->first, std::prev(next)->second};
}

void ExtentSet::insert_entry(Extent extent) {
    if (extent.size == 0) return;
    sizes_by_offset_.emplace(extent.offset, extent.size);
    sizes_and_offsets_.emplace(extent.size, extent.offset);
}

void ExtentSet::erase_entry(Extent extent) {
    sizes_by_offset_.erase(extent.offset);
    sizes_and_offsets_.erase({extent.size, extent.offset});
}

}  // namespace vdarray
