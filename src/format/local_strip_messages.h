// Requests on a drive's bulk port about the strips of a local checkpoint. See docs/checkpoints.md.
#pragma once

#include "format/strip_messages.h"

namespace vdarray {

// The attachment is the strip. Success means that it is on the local disk. The drive does not upload it.
struct StoreStrip {
    static constexpr MessageType kType = MessageType::kStoreStrip;
    using Reply = StripReply;

    StripKey key;

    VDARRAY_TAGGED_FIELDS(key)
};

// The drive makes one attempt to upload its local copy. Success means that the strip is in the bucket.
struct UploadStrip {
    static constexpr MessageType kType = MessageType::kUploadStrip;
    using Reply = StripReply;

    StripKey key;

    VDARRAY_TAGGED_FIELDS(key)
};

// Answered at once, from the drive's index.
struct QueryStrips {
    static constexpr MessageType kType = MessageType::kQueryStrips;
    static constexpr size_t kMaxKeyCount = 512;
    struct Reply {
        std::vector<uint32_t> sizes;  // Of the local copy of each key, or 0 if it is absent or known to be damaged.

        VDARRAY_TAGGED_FIELDS(sizes)
    };

    std::vector<StripKey> keys;

    VDARRAY_TAGGED_FIELDS(keys)
};

}  // namespace vdarray
