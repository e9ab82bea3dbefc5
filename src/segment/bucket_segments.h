// Read-only access to one shard's segments through the buckets alone.
#pragma once

#include <absl/container/btree_map.h>

#include "segment/segment_storage.h"

namespace vdarray {

// A prefix that can hold strips of the shard.
struct StripLocation {
    ObjectStore* object_store = nullptr;
    ArrayId array_id = 0;
};

class BucketSegments final : public SegmentStorage {
public:
    // A read tries the array's prefix in the object store of `runtime`, and then the strip's listed location.
    BucketSegments(const Runtime& runtime, const ShardAddress& shard, size_t drive_count)
        : runtime_(runtime), shard_(shard), drive_count_(drive_count) {}

    // Lists the strips at `location`. Of two objects of one strip, the longer or else the later one is used.
    Task<Status> add_location(StripLocation location);
    // Returns, for each usable strip of `segment`, the array under whose prefix it is. A strip is usable if its payload
    // has at least `min_payload_size` bytes and, with `reads_data`, if its checksum is valid.
    Task<Result<std::vector<ArrayId>>> find_strips(SegmentId segment, uint64_t min_payload_size, bool reads_data);

    // Unlike the array's reader, it gives up on an unavailable bucket after a few attempts.
    Task<Result<Buffer>> read_strip(ShardAddress shard, StripRead read) override;

private:
    struct StripObject {
        StripLocation location;
        uint64_t size = 0;
    };

    // No caller writes, deletes or lists through a ChunkReader of this class.
    Task<> write_segment(ShardAddress /*shard*/, SegmentId /*segment*/, SegmentData /*data*/) override { std::abort(); }
    Task<std::vector<SegmentId>> delete_segments(ShardAddress /*shard*/, std::vector<SegmentId> /*segments*/,
                                                 int /*max_attempt_count*/) override {
        std::abort();
    }
    Task<Result<std::vector<ListedSegment>>> list_segments(ShardAddress /*shard*/, bool /*needs_all_strips*/) override {
        std::abort();
    }
    std::span<const std::unique_ptr<DriveLink>> get_write_links() override { std::abort(); }

    Task<Status> add_listed_strips(StripLocation location, uint16_t drive);
    Task<Status> remove_if_corrupt(StripKey key);
    Task<Result<Buffer>> read_or_rebuild_strip(const ShardAddress& shard, const StripRead& read) const;
    Task<Result<Buffer>> read_ranges(StripKey key, const std::vector<ByteRange>& ranges) const;

    Runtime runtime_;
    ShardAddress shard_;
    size_t drive_count_;
    absl::btree_map<StripKey, StripObject> objects_;  // The keys have the array id of `shard_`.
};

}  // namespace vdarray
