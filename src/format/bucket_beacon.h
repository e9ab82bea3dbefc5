// The contents of the object at get_beacon_key(). See docs/formats/roots.md.
#pragma once

#include "common/codec.h"

namespace vdarray {

struct BucketBeacon {
    static constexpr uint32_t kMaxUploadDurationMs = 15000;

    uint64_t history_id = 0;  // Changes when the bucket has lost the previous beacon.
    uint64_t serial_number = 0;
    uint32_t nonce = 0;
    uint32_t upload_duration_ms = 0;  // Of the writer's previous beacon. At most kMaxUploadDurationMs.
    bool is_recorded = false;  // A write quorum of the catalog's drives had stored `serial_number` before the upload.

    auto operator<=>(const BucketBeacon&) const = default;
    VDARRAY_TAGGED_FIELDS(history_id, serial_number, nonce, upload_duration_ms, kSinceVersion4, is_recorded)
};

Bytes encode_bucket_beacon(const BucketBeacon& beacon);
// Reads every format version.
Result<BucketBeacon> decode_bucket_beacon(ByteSpan bytes);

}  // namespace vdarray
