// Immutable segments, each striped over one drive group or a pair of them, and over the object store.
#pragma once

#include "common/config.h"
#include "format/lineage.h"
#include "format/strip.h"
#include "format/strip_messages.h"
#include "io/runtime.h"
#include "segment/drive_link.h"
#include "segment/segment_data.h"

namespace vdarray {

using SegmentDriveGroups = absl::InlinedVector<size_t, 2>;

struct ShardAddress {
    ArrayId array_id = 0;
    ShardId shard = 0;
    size_t original_drive_group_count = 1;
    Lineage lineage;

    SegmentDriveGroups get_drive_groups(SegmentId segment) const {
        const size_t first = get_segment_drive_group(shard, segment, original_drive_group_count);
        return segment.is_wide() ? SegmentDriveGroups{first, first + 1} : SegmentDriveGroups{first};
    }
    bool has_strip_on_drive(SegmentId segment, size_t drive) const {
        return std::ranges::count(get_drive_groups(segment), drive / kDriveGroupSize) > 0;
    }
    SegmentKeys get_strip_keys(SegmentId segment) const {
        return get_segment_keys(array_id, get_drive_groups(segment).front(), shard, segment);
    }
};

struct StripRead {
    SegmentId segment;
    uint8_t strip_index = 0;  // Of a data strip.
    std::vector<ByteRange> ranges;
    // Checks the checksums in the concatenated ranges. Called on the caller's thread, once per candidate result.
    absl::AnyInvocable<bool(ByteSpan) const> is_valid;
    // Gives kUnavailable after a few seconds of retries, so that the caller can check that it still needs the segment.
    bool has_retry_limit = false;
    // Optional. Called only while the read is late or failing, which then ends with kUnavailable if this returns true.
    absl::AnyInvocable<bool() const> is_segment_released;
};

struct ListedSegment {
    SegmentId id;
    uint64_t min_strip_size = 0;  // Of its objects, with the trailer.
};

class LocalSegments;

// One thread's access to the segments of all shards.
class SegmentStorage {
public:
    static constexpr size_t kDeletionBatchSize = DeleteStrips::kMaxKeyCount;

    virtual ~SegmentStorage() = default;

    // Returns once all its strips are in the object store. Retries until then.
    virtual Task<> write_segment(ShardAddress shard, SegmentId segment, SegmentData data) = 0;
    // Likewise, and then gives true. If the object store stalls, gives false once the drives have enough strips to
    // rebuild the others. The caller must then upload the segment, through get_local_segments().
    virtual Task<bool> write_or_store_segment(ShardAddress shard, SegmentId segment, SegmentData data) {
        co_await write_segment(shard, segment, std::move(data));
        co_return true;
    }
    virtual LocalSegments& get_local_segments() { std::abort(); }
    // Returns bytes that passed `read.is_valid`: from the strip's drive, else rebuilt from other drives, else from the
    // object store. Retries transient failures. Gives kNotFound if the segment has been deleted, and kDataLoss if no
    // source yields valid bytes.
    virtual Task<Result<Buffer>> read_strip(ShardAddress shard, StripRead read) = 0;
    // Removes 1 to kDeletionBatchSize segments from the drives and the object store. Returns those of which an object
    // remains after `max_attempt_count` attempts or a denial, or when Runtime::get_bucket_generation() has changed.
    // Skips a segment whose drive group is not in the array.
    virtual Task<std::vector<SegmentId>> delete_segments(ShardAddress shard, std::vector<SegmentId> segments,
                                                         int max_attempt_count) = 0;
    // Returns every segment with a strip in the object store or, with `needs_all_strips`, with all of them. Gives an
    // error if a page failed.
    virtual Task<Result<std::vector<ListedSegment>>> list_segments(ShardAddress shard, bool needs_all_strips) = 0;
    // Succeeds if all the objects of the segment had valid checksums after the creation of `hold_id`.
    // Without `uses_drives`, this thread downloads them all.
    virtual Task<Status> verify_objects(ShardAddress /*shard*/, SegmentId /*segment*/, HoldId /*hold_id*/,
                                        bool /*uses_drives*/) {
        co_return absl::UnimplementedError("this storage cannot verify objects");
    }
    // The links that carry writes and deletions, by drive. Needs traffic_class=kBulk.
    virtual std::span<const std::unique_ptr<DriveLink>> get_write_links() = 0;
};

// kLowLatency suits a worker, which only reads, through the drives' log ports. kBulk suits a background thread.
// Small reads use `shared_links` if given. It and `config` must outlive the result.
std::unique_ptr<SegmentStorage> make_segment_storage(const Runtime& runtime, const Config& config,
                                                     TrafficClass traffic_class,
                                                     const DriveLinks* shared_links = nullptr);

}  // namespace vdarray
