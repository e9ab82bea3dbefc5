// Protects the segments of roots that a shard's owner knows only from a listing of the bucket, such as the earlier
// backups in a copy that has become the array's bucket. They are protected until their objects are deleted.
#pragma once

#include <absl/container/btree_set.h>

#include "controller/data_path/stored_roots.h"
#include "log/shard_log.h"

namespace vdarray {

class DiscoveredRoots {
public:
    // The references outlive this object.
    struct Options {
        const StoredRootReader& reader;
        const ShardLog& log;
        std::function<Task<Result<std::vector<StoredRootKey>>>()> list_keys;
        // True if the caller protects the segments of this root.
        std::function<bool(const StoredRootKey&)> is_known;
        std::function<void()> on_segments_released;
        Duration check_interval{};  // Per root, between the listings that notice a deletion.
    };

    explicit DiscoveredRoots(const Options& options)
        : options_(options), tasks_(options.reader.runtime.executor), loads_(options.reader.runtime.executor) {}

    // Returns once contains_segment covers the roots that the bucket had at this call.
    Task<> find_roots();
    bool contains_segment(const SegmentId& segment) const;
    const std::vector<StoredRootKey>& get_keys() const { return keys_; }

private:
    Task<> load_segments();
    Task<> watch_for_removals();

    Options options_;
    uint64_t started_listing_number_ = 0;
    uint64_t applied_listing_number_ = 0;
    std::vector<StoredRootKey> keys_;
    std::vector<std::pair<StoredRootKey, SegmentId>> unloaded_roots_;  // Each protects every segment up to that id.
    absl::btree_set<SegmentId> segments_;                              // Of the other roots.
    TaskScope tasks_;
    TaskScope loads_;
};

}  // namespace vdarray
