#include "drive/slots/slot_table.h"

#include "common/bytes.h"
#include "drive/local_disk.h"

namespace vdarray {

Status SlotTable::load_blocks(size_t first_block_index, ByteSpan bytes) {
    for (size_t offset = 0; offset < bytes.size(); offset += sizeof(SlotEntry)) {
        const auto entry = load_object<SlotEntry>(bytes.subspan(offset, sizeof(SlotEntry)));
        if (entry.is_free() || entry.checksum != entry.compute_checksum()) continue;
        if (entry.version != SlotEntry::kVersion) {
            return make_error(StatusCode::kFailedPrecondition,
                              "the slot file has version {}, and this program reads {}", entry.version,
                              SlotEntry::kVersion);
        }
        const size_t index = first_block_index * kSlotEntriesPerBlock + offset / sizeof(SlotEntry);
        if (index >= entries_.size()) entries_.resize(round_up(index + 1, kSlotEntriesPerBlock));
        entries_[index] = entry;
        last_sequence_ = std::max(last_sequence_, entry.sequence);
    }
    return {};
}

void SlotTable::recover_strips(ExtentSet& free_space) {
    std::vector<std::tuple<uint64_t, uint32_t, uint32_t>> order;  // Age, strip offset and index.
    for (uint32_t index = 0; index < entries_.size(); ++index) {
        const SlotEntry& entry = entries_[index];
        if (entry.is_free()) {
            free_indexes_.insert(index);
        } else {
            order.emplace_back(last_sequence_ - entry.sequence, entry.strip_offset, index);
        }
    }
    std::ranges::sort(order);
    Indexes indexes;
    for (size_t position = 0; position < order.size(); ++position) {
        const auto [age, strip_offset, index] = order[position];
        indexes.push_back(index);
        if (position + 1 < order.size() && std::get<0>(order[position + 1]) == age) continue;
        if (find_indexes(entries_[index].get_key()).empty() && claim_slots(indexes, free_space)) {
            publish_entries(indexes);
            if (recent_strips_.size() < kMaxRecentStripCount) recent_strips_.push_back(entries_[index].get_key());
        } else {
            free_entries(indexes);
        }
        indexes.clear();
    }
}

bool SlotTable::claim_slots(const Indexes& indexes, ExtentSet& free_space) const {
    const SlotEntry& first = entries_[indexes.front()];
    uint64_t size = 0;
    size_t count = 0;
    for (; count < indexes.size(); ++count) {
        const SlotEntry& entry = entries_[indexes[count]];
        if (entry.get_key() != first.get_key() || entry.strip_offset != size || !entry.has_valid_extent() ||
            !free_space.contains_extent(entry.get_extent())) {
            break;
        }
        free_space.remove_extent(entry.get_extent());
        size += entry.slot_size;
    }
    if (count == indexes.size() && size == round_up(first.strip_size, kBlockSize)) return true;
    while (count > 0) free_space.add_extent(entries_[indexes[--count]].get_extent());
    return false;
}

SlotTable::Indexes SlotTable::add_entries(const StripEntry& strip, std::span<const Extent> extents) {
    SlotEntry entry{.array_id = strip.key.array_id,
                    .epoch = strip.key.segment.epoch.value,
                    .number = strip.key.segment.number,
                    .drive = strip.key.drive,
                    .shard = strip.key.shard,
                    .strip_size = strip.size,
                    .sequence = ++last_sequence_,
                    .version = SlotEntry::kVersion};
    Indexes indexes;
    for (const Extent& extent : extents) {
        while (free_indexes_.empty() || entries_.size() % kSlotEntriesPerBlock != 0) {
            free_indexes_.insert(entries_.size());
            entries_.emplace_back();
        }
        entry.strip_offset += entry.slot_size;
        entry.file_offset = extent.offset;
        entry.slot_size = extent.size;
        entry.checksum = entry.compute_checksum();
        indexes.push_back(free_indexes_.extract(free_indexes_.begin()).value());
        entries_[indexes.back()] = entry;
    }
    return indexes;
}

SlotTable::Indexes SlotTable::unpublish_strip(const StripKey& key) {
    Indexes indexes = find_indexes(key);
    for (const uint32_t index : indexes) published_.erase(index);
    return indexes;
}

std::vector<Extent> SlotTable::free_entries(const Indexes& indexes) {
    std::vector<Extent> extents;
    for (const uint32_t index : indexes) {
        extents.push_back(std::exchange(entries_[index], {}).get_extent());
        free_indexes_.insert(index);
    }
    return extents;
}

SlotTable::Indexes SlotTable::find_indexes(const StripKey& key) const {
    Indexes indexes;
    auto position = published_.lower_bound(EntryOrder::Position{key, 0});
    for (; position != published_.end() && entries_[*position].get_key() == key; ++position) {
        indexes.push_back(*position);
    }
    return indexes;
}

SlotTable::Slots SlotTable::find_slots(const StripKey& key) const {
    Slots slots;
    for (const uint32_t index : find_indexes(key)) slots.push_back(entries_[index]);
    return slots;
}

bool SlotTable::append_strips(std::vector<StripEntry>& strips, size_t count) const {
    auto position = strips.empty() ? published_.begin()
                                   : published_.upper_bound(EntryOrder::Position{strips.back().key, UINT32_MAX});
    for (; position != published_.end() && count > 0; ++position, --count) {
        const SlotEntry& entry = entries_[*position];
        if (entry.strip_offset == 0) strips.push_back({entry.get_key(), entry.strip_size});
    }
    return position != published_.end();
}

Buffer SlotTable::encode_block(size_t block_index) const {
    Buffer block = Buffer::allocate(kBlockSize);
    for (size_t position = 0; position < kSlotEntriesPerBlock; ++position) {
        std::ranges::copy(get_object_bytes(entries_[block_index * kSlotEntriesPerBlock + position]),
                          block.data() + position * sizeof(SlotEntry));
    }
    return block;
}

}  // namespace vdarray
