// Requests from a controller about a drive's strips. The log port accepts ReadStrip and ReportStrip, and the bulk port
// accepts all of them. A request that is answered gets an empty reply or an error.
#pragma once

#include <vector>

#include "format/message_type.h"
#include "format/object_keys.h"
#include "io/disk.h"

namespace vdarray {

struct StripReply {
    void visit_fields(auto&& /*visitor*/) const {}
};

// The attachment is the strip. The drive stores it locally if it can, and makes one attempt to upload it. Success means
// that the strip is in the bucket.
struct WriteStrip {
    static constexpr MessageType kType = MessageType::kWriteStrip;
    using Reply = StripReply;

    StripKey key;

    VDARRAY_FIELDS(key)
};

// The reply's attachment is the concatenation of `ranges` of the local copy, unverified.
struct ReadStrip {
    static constexpr MessageType kType = MessageType::kReadStrip;
    static constexpr uint64_t kMaxSize = 64 * kMiB;
    // On the log port, the request and its reply each wait this long at most for another message's packet.
    static constexpr Duration kMaxBatchDelay = 300us;
    using Reply = StripReply;

    StripKey key;
    std::vector<ByteRange> ranges;

    uint64_t get_size() const { return get_total_length(ranges); }
    VDARRAY_FIELDS(key, ranges)
};

// Not answered. Its request id is that of a ReadStrip on the bulk port, whose reply and all earlier ones have arrived.
// The drive sends large replies without a copy, and reuses their memory only after this.
struct ConfirmReplies {
    static constexpr MessageType kType = MessageType::kConfirmReplies;
    static constexpr size_t kMinReplySize = 64 * kKiB;

    void visit_fields(auto&& /*visitor*/) const {}
};

// Not answered. The local copy or the object may be damaged: the drive verifies both and repairs what is.
struct ReportStrip {
    static constexpr MessageType kType = MessageType::kReportStrip;

    StripKey key;

    VDARRAY_TAGGED_FIELDS(key)
};

// The drive removes the local copies, and makes one attempt to delete each object. Success means that all are deleted.
struct DeleteStrips {
    static constexpr MessageType kType = MessageType::kDeleteStrips;
    static constexpr size_t kMaxKeyCount = 32;
    using Reply = StripReply;

    std::vector<StripKey> keys;

    VDARRAY_TAGGED_FIELDS(keys)
};

// The drive downloads the object, which need not be live. Success means that its checksum is valid.
// From kSecondFeatureVersion.
struct VerifyObject {
    static constexpr MessageType kType = MessageType::kVerifyObject;
    using Reply = StripReply;

    StripKey key;
    HoldId hold_id = kNoHold;  // An earlier success for this hold, as under a previous owner, replaces the download.

    VDARRAY_TAGGED_FIELDS(key, hold_id)
};

struct StripEntry {
    StripKey key;
    uint32_t size = 0;

    VDARRAY_FIELDS(key, size)
};

}  // namespace vdarray
