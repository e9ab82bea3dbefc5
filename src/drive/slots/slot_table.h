#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "common/buffer.h"
#include "drive/slots/extent_set.h"
#include "format/strip_messages.h"

namespace vdarray {

// The table of a slot file in memory, with an index by key. An entry is first *added*, which makes it part of its table
// block, and then *published*, which makes look-ups find it.
class SlotTable {
public:
    using Indexes = absl::InlinedVector<uint32_t, 4>;  // Of the entries of one strip, by strip offset.
    using Slots = absl::InlinedVector<SlotEntry, 2>;

    SlotTable() = default;
    SlotTable(const SlotTable&) = delete;

    // Adds the valid entries of consecutive table blocks. Fails if one has an unknown version.
    Status load_blocks(size_t first_block_index, ByteSpan bytes);
    // Publishes the loaded strips, newest first, and removes their slots from `free_space`. Frees the entries of a
    // strip that is incomplete, has a newer copy, or is not within `free_space`.
    void recover_strips(ExtentSet& free_space);
    // See LocalDisk::list_recent_strips.
    const std::vector<StripKey>& get_recent_strips() const { return recent_strips_; }

    Indexes add_entries(const StripEntry& strip, std::span<const Extent> extents);
    void publish_entries(const Indexes& indexes) { published_.insert(indexes.begin(), indexes.end()); }
    Indexes unpublish_strip(const StripKey& key);
    // Returns the extents of the entries, which must not be published.
    std::vector<Extent> free_entries(const Indexes& indexes);

    // Returns no slots if the strip is not published.
    Slots find_slots(const StripKey& key) const;
    // Appends up to `count` strips in key order, which follow the last one of `strips`. Returns true if more remain.
    bool append_strips(std::vector<StripEntry>& strips, size_t count) const;
    size_t get_block_count() const { return entries_.size() / kSlotEntriesPerBlock; }
    Buffer encode_block(size_t block_index) const;

private:
    struct EntryOrder {
        using is_transparent = void;  // NOLINT(readability-identifier-naming)
        using Position = std::pair<StripKey, uint32_t>;

        Position get_position(uint32_t index) const {
            return {(*entries)[index].get_key(), (*entries)[index].strip_offset};
        }
        static Position get_position(const Position& position) { return position; }
        bool operator()(const auto& left, const auto& right) const { return get_position(left) < get_position(right); }

        const std::deque<SlotEntry>* entries;
    };

    Indexes find_indexes(const StripKey& key) const;
    bool claim_slots(const Indexes& indexes, ExtentSet& free_space) const;

    std::deque<SlotEntry> entries_;  // Whole blocks.
    absl::btree_set<uint32_t, EntryOrder> published_{EntryOrder{&entries_}};
    absl::btree_set<uint32_t> free_indexes_;
    std::vector<StripKey> recent_strips_;
    uint64_t last_sequence_ = 0;
};

}  // namespace vdarray
