// One shard's part of the holds that the bucket has and the catalog lacks, such as the earlier backups in a copy that
// has become the array's bucket. They are kept until an operator deletes their root copies.
#pragma once

#include <absl/container/btree_set.h>

#include "format/root.h"
#include "io/async.h"
#include "segment/segment_storage.h"

namespace vdarray {

// What is known of the segments of a held root.
struct HeldSegments {
    SegmentId max_id;                             // No segment of the root is above it.
    Result<std::vector<ListedSegment>> segments;  // Ascending.
};

class UnlistedHolds {
public:
    struct Options {
        Runtime runtime;
        ShardAddress address;
        uint32_t shard_count = 0;
        std::function<bool(HoldId)> is_listed;
        std::function<Task<HeldSegments>(HeldRoot)> read_segments;
        std::function<void()> on_segments_released;
    };

    explicit UnlistedHolds(const Options& options)
        : options_(options), tasks_(options.runtime.executor), loads_(options.runtime.executor) {}

    // Returns once is_segment_held covers the holds that the bucket had at this call.
    Task<> find_holds();
    bool is_segment_held(const SegmentId& segment) const;
    const std::vector<HoldId>& get_ids() const { return ids_; }

private:
    Task<> load_segments();
    Task<> watch_for_removals();

    Options options_;
    std::vector<HoldId> ids_;
    std::vector<std::pair<HeldRoot, SegmentId>> unloaded_roots_;  // Each protects every segment up to that id.
    absl::btree_set<SegmentId> segments_;                         // Of the other roots.
    TaskScope tasks_;
    TaskScope loads_;
};

}  // namespace vdarray
