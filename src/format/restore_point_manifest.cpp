#include "format/restore_point_manifest.h"

#include <fmt/format.h>

#include "format/hexadecimal.h"
#include "format/mirrored_object.h"

namespace vdarray {

std::string get_restore_points_prefix(ArrayId array_id, HoldId hold_id) {
    return hold_id == kNoHold ? get_array_prefix(array_id) + "points/" : get_roots_prefix(array_id, hold_id);
}

std::string format_restore_point_key(const RestorePointKey& key) {
    return fmt::format("{}{:016x}-{:016x}-{:016x}", get_restore_points_prefix(key.array_id, key.hold_id),
                       key.id.view.value, key.id.number, key.timeline_id);
}

std::optional<RestorePointKey> parse_restore_point_key(std::string_view text) {
    constexpr size_t kLength = 74;
    constexpr size_t kLengthWithHold = 90;
    if (text.size() != kLength && text.size() != kLengthWithHold) return std::nullopt;
    const RestorePointKey key{parse_hexadecimal<ArrayId>(text, 0),
                              text.size() == kLength ? kNoHold : parse_hexadecimal<HoldId>(text, 23),
                              {Epoch{parse_hexadecimal<uint64_t>(text, text.size() - 50)},
                               parse_hexadecimal<uint64_t>(text, text.size() - 33)},
                              parse_hexadecimal<TimelineId>(text, text.size() - 16)};
    if (format_restore_point_key(key) != text) return std::nullopt;
    return key;
}

Buffer encode_restore_point_manifest(const RestorePointManifest& manifest) {
    return encode_mirrored_object(encode(manifest));
}

Result<RestorePointManifest> decode_restore_point_manifest(const RestorePointKey& key, ByteSpan bytes) {
    const std::string name = format_restore_point_key(key);
    Result<RestorePointManifest> manifest = decode_mirrored_object<RestorePointManifest>(name, bytes);
    if (!manifest.ok() || manifest->key == key) return manifest;
    return make_error(StatusCode::kDataLoss, "object {} holds the manifest of {}", name,
                      format_restore_point_key(manifest->key));
}

}  // namespace vdarray
