#include "format/object_keys.h"

#include <fmt/compile.h>

#include "format/hexadecimal.h"

namespace vdarray {
namespace {

constexpr size_t kNameLength = 67;

std::string format_name(const StripKey& key, char separator) {
    std::string name(kNameLength, '\0');
    fmt::format_to(name.data(), FMT_COMPILE("{:016x}{}strips{}{:04x}{}{:04x}{}{:016x}-{:016x}"), key.array_id,
                   separator, separator, key.drive, separator, key.shard, separator, key.segment.epoch.value,
                   key.segment.number);
    return name;
}

std::optional<StripKey> parse_name(std::string_view text, char separator) {
    if (text.size() != kNameLength) return std::nullopt;
    const StripKey key{parse_hexadecimal<ArrayId>(text, 0),
                       parse_hexadecimal<uint16_t>(text, 24),
                       parse_hexadecimal<ShardId>(text, 29),
                       {Epoch{parse_hexadecimal<uint64_t>(text, 34)}, parse_hexadecimal<uint64_t>(text, 51)}};
    if (format_name(key, separator) != text) return std::nullopt;
    return key;
}

}  // namespace

std::string get_array_prefix(ArrayId array_id) { return fmt::format("{:016x}/", array_id); }

std::string get_marker_key(ArrayId array_id) { return get_array_prefix(array_id) + "marker"; }

std::string get_probe_key(ArrayId array_id, size_t node_index) {
    return fmt::format("{}probes/{:04x}", get_array_prefix(array_id), node_index);
}

std::string get_beacon_key(ArrayId array_id, ControllerIndex controller) {
    return fmt::format("{}tokens/{}", get_array_prefix(array_id), controller);
}

std::string get_holds_prefix(ArrayId array_id) { return get_array_prefix(array_id) + "holds/"; }

std::string get_roots_prefix(ArrayId array_id, HoldId hold_id) {
    if (hold_id == kNoHold) return get_array_prefix(array_id) + "roots/";
    return fmt::format("{}{:016x}/", get_holds_prefix(array_id), hold_id);
}

std::string get_shard_roots_prefix(ArrayId array_id, HoldId hold_id, ShardId shard) {
    return fmt::format("{}{:04x}/", get_roots_prefix(array_id, hold_id), shard);
}

std::string get_strips_prefix(ArrayId array_id) { return get_array_prefix(array_id) + "strips/"; }

std::string get_drive_prefix(ArrayId array_id, uint16_t drive) {
    return fmt::format("{}{:04x}/", get_strips_prefix(array_id), drive);
}

std::string get_shard_prefix(ArrayId array_id, uint16_t drive, ShardId shard) {
    return fmt::format("{}{:04x}/", get_drive_prefix(array_id, drive), shard);
}

std::string get_key_after_prefix(const std::string& prefix) { return prefix + "z"; }

std::string format_object_key(const StripKey& key) { return format_name(key, '/'); }
std::optional<StripKey> parse_object_key(std::string_view text) { return parse_name(text, '/'); }

std::string format_root_copy_key(const RootCopyKey& key) {
    return fmt::format("{}{:016x}-{:016x}", get_shard_roots_prefix(key.array_id, key.hold_id, key.shard),
                       key.epoch.value, key.revision);
}

std::optional<RootCopyKey> parse_root_copy_key(std::string_view text) {
    constexpr size_t kLength = 61;
    constexpr size_t kLengthWithHold = 78;
    if (text.size() != kLength && text.size() != kLengthWithHold) return std::nullopt;
    const RootCopyKey key{
        parse_hexadecimal<ArrayId>(text, 0), text.size() == kLength ? kNoHold : parse_hexadecimal<HoldId>(text, 23),
        parse_hexadecimal<ShardId>(text, text.size() - 38), Epoch{parse_hexadecimal<uint64_t>(text, text.size() - 33)},
        parse_hexadecimal<uint64_t>(text, text.size() - 16)};
    if (format_root_copy_key(key) != text) return std::nullopt;
    return key;
}

std::string format_file_name(const StripKey& key) { return format_name(key, '-'); }
std::optional<StripKey> parse_file_name(std::string_view text) { return parse_name(text, '-'); }

}  // namespace vdarray
