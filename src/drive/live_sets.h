#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "format/live_set_messages.h"

namespace vdarray {

// A drive's copy of its part of each shard's committed manifest. It is in memory only: after a restart no strip is live
// or dead until the shard's owner has sent its set.
class LiveSets {
public:
    // The strips that an update may have made live or dead.
    struct Difference {
        std::vector<SegmentId> segments;
        SegmentId old_floor;
        SegmentId new_floor;
    };

    // Fails if `update` has a stale epoch or does not continue the shard's stream.
    Result<Difference> apply_update(const UpdateLiveSet& update);

    // Returns the strip's size if the manifest holds its segment.
    std::optional<uint32_t> get_live_size(const StripKey& key) const;
    // True if neither the manifest nor any later one holds the strip's segment.
    bool is_dead(const StripKey& key) const;
    // True once every shard's set has arrived.
    bool is_complete() const { return received_count_ > 0 && received_count_ >= shard_count_; }
    // Each strip below the floor of its shard is live or dead.
    std::map<ShardId, SegmentId> get_floors() const;
    // Returns the number of whole updates that have continued a stream of `shard`, including those without a change.
    uint64_t get_update_count(ShardId shard) const;
    const Lineage& get_lineage() const { return lineage_; }

    // Returns a generation that includes the strips that are live now, and no strip that becomes live later.
    uint32_t close_generation() { return generation_++; }
    // Returns the live strips of `generation` with `previous` < key <= `last`, in order.
    std::vector<StripEntry> list_strips(const StripKey& previous, const StripKey& last, uint32_t generation) const;
    // Returns every `stride`-th live strip, in order.
    std::vector<StripKey> sample_keys(ArrayId array_id, uint16_t drive, size_t stride) const;

private:
    struct LiveStrip {
        bool is_retained() const { return size == LiveSetChange::kRetainedSize; }

        uint32_t size = 0;
        uint32_t generation = 0;
    };
    struct ShardSet {
        Epoch epoch;
        uint64_t stream_id = 0;
        uint64_t next_message_index = 0;
        uint64_t update_count = 0;
        std::vector<LiveSetChange> pending_changes;
        bool is_replacement_pending = false;  // `pending_changes` start from an empty set.
        std::optional<SegmentId> floor;       // Absent until a whole set has arrived.
        absl::btree_map<SegmentId, LiveStrip> strips;
        absl::btree_set<SegmentId> omitted_segments;  // Those of `strips` that only an earlier stream has named.
    };

    Difference apply_pending_changes(ShardSet& set, SegmentId floor, bool is_partial);

    std::map<ShardId, ShardSet> shards_;
    size_t shard_count_ = 0;
    size_t received_count_ = 0;
    uint32_t generation_ = 0;
    Lineage lineage_;
};

}  // namespace vdarray
