#include "format/bucket_beacon.h"

#include <algorithm>

#include "format/object_keys.h"

namespace vdarray {
namespace {

constexpr std::string_view kBeaconMagic = "VDATOKEN";
constexpr uint32_t kLastVersionWithoutMagic = 3;

// A duration above the maximum marked a beacon that was not recorded. Releases before 0.5 wrote a random one.
Result<BucketBeacon> decode_legacy_beacon(ByteSpan bytes) {
    Result<BucketBeacon> beacon = decode<BucketBeacon>(bytes, kLastVersionWithoutMagic);
    RETURN_IF_ERROR(beacon.status());
    beacon->is_recorded = beacon->upload_duration_ms <= BucketBeacon::kMaxUploadDurationMs;
    if (!beacon->is_recorded) beacon->upload_duration_ms = 0;
    return beacon;
}

}  // namespace

const uint64_t BucketBeacon::kWritesPerGeneration = 512;

std::string get_beacon_generation_key(ArrayId array_id, ControllerIndex controller, uint64_t generation) {
    const std::string key = get_beacon_key(array_id, controller);
    return generation == 0 ? key : fmt::format("{}-{:016x}", key, generation);
}

Bytes encode_bucket_beacon(const BucketBeacon& beacon) {
    Bytes bytes(kBeaconMagic.begin(), kBeaconMagic.end());
    Encoder encoder(bytes);
    encoder(kFormatVersion, beacon);
    return bytes;
}

Result<BucketBeacon> decode_bucket_beacon(ByteSpan bytes) {
    if (bytes.size() <= kBeaconMagic.size() || !std::ranges::equal(bytes.first(kBeaconMagic.size()), kBeaconMagic))
        return decode_legacy_beacon(bytes);
    const uint8_t version = bytes[kBeaconMagic.size()];
    if (!is_supported_format_version(version)) {
        return make_error(StatusCode::kFailedPrecondition,
                          "the bucket beacon has format version {}, and this release reads up to {}", version,
                          kFormatVersion);
    }
    Result<BucketBeacon> beacon = decode<BucketBeacon>(bytes.subspan(kBeaconMagic.size() + 1), version);
    if (beacon.ok())
        beacon->upload_duration_ms = std::min(beacon->upload_duration_ms, BucketBeacon::kMaxUploadDurationMs);
    return beacon;
}

}  // namespace vdarray
