// The contents of the object at get_beacon_generation_key(). See docs/formats/roots.md.
#pragma once

#include "common/codec.h"
#include "common/types.h"

namespace vdarray {

struct BucketBeacon {
    static constexpr uint32_t kMaxUploadDurationMs = 15000;
    // A versioned bucket can limit the versions of a key, so each generation of beacons has its own.
    static const uint64_t kWritesPerGeneration;

    uint64_t history_id = 0;  // Changes when the bucket has lost the previous beacon.
    uint64_t serial_number = 0;
    uint32_t nonce = 0;
    uint32_t upload_duration_ms = 0;  // Of the writer's previous beacon. At most kMaxUploadDurationMs.
    bool is_recorded = false;  // A write quorum of the catalog's drives had stored `serial_number` before the upload.
    uint64_t write_index = 0;  // One above that of the previous beacon.

    uint64_t get_generation() const { return write_index / kWritesPerGeneration; }
    bool is_last_of_generation() const { return (write_index + 1) % kWritesPerGeneration == 0; }

    auto operator<=>(const BucketBeacon&) const = default;
    VDARRAY_TAGGED_FIELDS(history_id, serial_number, nonce, upload_duration_ms, kSinceVersion4, is_recorded,
                          write_index)
};

// get_beacon_key() for generation 0, and that with "-GENERATION" for later ones. They sort by generation.
std::string get_beacon_generation_key(ArrayId array_id, ControllerIndex controller, uint64_t generation);

Bytes encode_bucket_beacon(const BucketBeacon& beacon);
// Reads every format version.
Result<BucketBeacon> decode_bucket_beacon(ByteSpan bytes);

}  // namespace vdarray
