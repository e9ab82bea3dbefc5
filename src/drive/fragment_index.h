#pragma once

#include <absl/container/btree_map.h>

#include "drive/evicted_records.h"

namespace vdarray {

struct IndexedFragment {
    EvictedRecords::Span get_span() const {
        return {location.write_position, location.write_position, header.get_commit_sequence()};
    }

    RecordHeader header;
    FragmentLocation location;
};

// The fragments of one shard that a log device holds, in windows of 64 consecutive sequences of one epoch.
class FragmentIndex {
public:
    static constexpr LogPosition kNoPosition = EvictedRecords::kNoPosition;
    static constexpr Sequence kNoEviction = 0;

    // The result is valid until the index changes.
    const IndexedFragment* find_fragment(Epoch epoch, Sequence sequence) const;
    // Keeps the existing entry if there is one. Locations must not decrease from call to call.
    void insert_fragment(const IndexedFragment& fragment);
    std::vector<HeldRecords> get_held_records() const;

    // Removes the records that `root` has flushed, and those of earlier epochs that it does not assign. Yields to the
    // executor between steps. At most one call may be in progress.
    // Also removes the records up to `eviction_sequence`, which may fall between steps, and adds them to `evicted`.
    Task<> trim_records(const Root& root, const Sequence& eviction_sequence = kNoEviction,
                        EvictedRecords* evicted = nullptr);
    // No fragment lies in an earlier write. kNoPosition if the index is empty.
    LogPosition get_oldest_position() const { return oldest_position_; }

private:
    static constexpr Sequence kWindowLength = OffsetBitmap::kWordBitCount;
    using WindowKey = std::pair<Epoch, Sequence>;  // The sequence is a multiple of kWindowLength.

    struct Window {
        uint64_t mask = 0;                       // Bit `index` stands for the key's sequence plus `index`.
        std::vector<IndexedFragment> fragments;  // One per set bit, in ascending order.
        LogPosition oldest_position = kNoPosition;
        Sequence highest_commit_sequence = 0;
        bool precedes_later_windows = false;  // No window with a higher key has a lower `oldest_position`.

        size_t get_rank(uint64_t bit) const { return std::popcount(mask & (bit - 1)); }
        void insert_fragment(const IndexedFragment& fragment);
        void retain_fragments(uint64_t retained_mask);
    };

    static WindowKey get_key(Epoch epoch, Sequence sequence) { return {epoch, sequence - sequence % kWindowLength}; }
    static uint64_t get_bit(Sequence sequence) { return uint64_t{1} << sequence % kWindowLength; }
    static void evict_fragments(const WindowKey& key, const Window& window, uint64_t mask, EvictedRecords& evicted);

    absl::btree_map<WindowKey, Window> windows_;
    Epoch checked_epoch_;  // Roots of this epoch assign all the fragments of earlier epochs.
    LogPosition oldest_position_ = kNoPosition;
    LogPosition oldest_retained_position_ = kNoPosition;  // Of the fragments kept or inserted during the current trim.
};

}  // namespace vdarray
