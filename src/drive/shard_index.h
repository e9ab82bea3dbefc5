#pragma once

#include "drive/fragment_index.h"

namespace vdarray {

// What a log device holds of one shard. The records of the local checkpoint are evicted from the FragmentIndex, because
// only a return to the durable checkpoint reads them. IndexLoader then finds them in the ring.
class ShardIndex {
public:
    explicit ShardIndex(uint64_t device_size) : evicted_(device_size / kSpanCountPerDevice) {}

    // Null for an evicted record that is not loaded. The result is valid until the index changes.
    const IndexedFragment* find_fragment(Epoch epoch, Sequence sequence) const {
        const IndexedFragment* fragment = resident_.find_fragment(epoch, sequence);
        return fragment != nullptr ? fragment : loaded_.find_fragment(epoch, sequence);
    }
    void insert_fragment(const IndexedFragment& fragment) { resident_.insert_fragment(fragment); }
    // Likewise, at start-up. `root` is the stored one, if any.
    void recover_fragment(const IndexedFragment& fragment, const std::optional<Root>& root);
    // Includes the evicted records.
    std::vector<HeldRecords> get_held_records() const;
    // See FragmentIndex.
    Task<> trim_records(const Root& root);
    LogPosition get_oldest_position() const {
        return std::min(resident_.get_oldest_position(), evicted_.get_total_span().first_position);
    }

    // Must precede each read by the owner of `reader_epoch`. Returns 0 if it can proceed. Otherwise starts a load, and
    // returns the position that the load must reach.
    LogPosition prepare_read(Epoch reader_epoch, const RecordSet& records);
    // The next position to load. FragmentIndex::kNoPosition unless a load is running.
    LogPosition get_load_position() const {
        return load_ && load_->position < load_->end ? load_->position : FragmentIndex::kNoPosition;
    }
    // Ignores a fragment that is not evicted.
    void load_fragment(const IndexedFragment& fragment);
    // Requires that load_fragment() was called for every fragment from get_load_position() up to `position`.
    void advance_load(LogPosition position) { load_->position = position; }

private:
    static constexpr uint64_t kSpanCountPerDevice = 256;

    struct Load {
        LogPosition position = 0;
        LogPosition end = 0;
    };

    void raise_owner_epoch(Epoch epoch);
    void follow_local_checkpoint(const Root& root);

    FragmentIndex resident_;
    FragmentIndex loaded_;  // Its records are also in `evicted_`.
    EvictedRecords evicted_;
    Epoch owner_epoch_;               // The highest of any root or read.
    Sequence unneeded_sequence_ = 0;  // That owner reads no record up to this one.
    std::optional<Load> load_;        // For that owner.
};

}  // namespace vdarray
