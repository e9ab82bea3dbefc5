// Messages that tell a drive which strips are live and which bucket is the array's. See docs/storage.md.
#pragma once

#include <optional>

#include "format/bucket_beacon.h"
#include "format/lineage.h"
#include "format/strip_messages.h"

namespace vdarray {

struct LiveSetChange {
    // The segment awaits its upload. Its strips are neither live nor dead, like those above the floor.
    static constexpr uint32_t kRetainedSize = UINT32_MAX;

    SegmentId segment;
    uint32_t strip_size = 0;  // With the trailer. 0 removes the segment.

    VDARRAY_FIELDS(segment, strip_size)
};

// Bulk port. One message of a stream, which starts from an empty set and follows the segments of a shard's committed
// manifest that have a strip on the drive. After an error, the sender starts a new stream.
struct UpdateLiveSet {
    static constexpr MessageType kType = MessageType::kUpdateLiveSet;
    static constexpr size_t kMaxChangeCount = 4096;
    struct Reply {
        static constexpr size_t kMaxLostSegmentCount = 4096;
        static constexpr size_t kMaxUnrefilledSegmentCount = 256;

        bool has_missing_copies = false;       // A live strip lacks its local copy or its object.
        std::vector<SegmentId> lost_segments;  // The lowest ones whose strip has no valid copy and cannot be rebuilt.
        uint64_t audit_number = 0;             // Changes when the drive suspects that the bucket has changed.
        // While refill makes no progress, the highest ones whose strip is missing. The sender rebuilds them.
        std::vector<SegmentId> unrefilled_segments;

        VDARRAY_TAGGED_FIELDS(has_missing_copies, lost_segments, audit_number, unrefilled_segments)
    };

    ArrayId array_id = 0;
    Lineage lineage;
    uint32_t shard_count = 0;
    ShardId shard = 0;
    Epoch epoch;
    uint64_t stream_id = 0;
    uint64_t message_index = 0;
    std::vector<LiveSetChange> changes;
    // Present if the changes so far give the set of a committed manifest. Only then do they take effect.
    std::optional<SegmentId> segment_floor;
    // The set lacks the segments below an unreadable footer, so it changes neither the floor nor a strip that it omits.
    bool is_partial = false;

    VDARRAY_TAGGED_FIELDS(array_id, lineage, shard_count, shard, epoch, stream_id, message_index, changes,
                          segment_floor, is_partial)
};

// Log port. The drive reads the beacon of `controller` from the bucket that it reaches.
struct ReadBucketBeacon {
    static constexpr MessageType kType = MessageType::kReadBucketBeacon;
    struct Reply {
        std::optional<BucketBeacon> beacon;  // Absent if the object is absent or malformed.
        bool is_verified = false;            // By the last SetBucketVerdict.

        VDARRAY_TAGGED_FIELDS(beacon, is_verified)
    };

    ArrayId array_id = 0;
    ControllerIndex controller = 0;
    uint64_t generation = 0;  // Where the search for the newest beacon starts.

    VDARRAY_TAGGED_FIELDS(array_id, controller, generation)
};

// Log port, not answered. Follows a ReadBucketBeacon on the same connection.
struct SetBucketVerdict {
    static constexpr MessageType kType = MessageType::kSetBucketVerdict;

    bool is_array_bucket = false;

    VDARRAY_TAGGED_FIELDS(is_array_bucket)
};

// Log port, not answered. The array's bucket has a beacon of `controller` with at least `serial_number`.
struct SetExpectedBeacon {
    static constexpr MessageType kType = MessageType::kSetExpectedBeacon;

    ArrayId array_id = 0;
    ControllerIndex controller = 0;
    uint64_t serial_number = 0;
    uint64_t generation = 0;

    VDARRAY_TAGGED_FIELDS(array_id, controller, serial_number, generation)
};

// Log port. Starts a verification, which replaces a running one. LocalDiskStatus::verification has its progress.
struct VerifyStrips {
    static constexpr MessageType kType = MessageType::kVerifyStrips;

    uint64_t id = 0;
    bool is_quick = false;  // Compares names and sizes, and reads no intact strip.

    VDARRAY_TAGGED_FIELDS(id, is_quick)
};

}  // namespace vdarray
