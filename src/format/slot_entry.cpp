#include "format/slot_entry.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "common/bytes.h"
#include "common/checksum.h"

namespace vdarray {

uint32_t SlotEntry::compute_checksum() const {
    return compute_crc32c(get_object_bytes(*this).first(offsetof(SlotEntry, checksum)));
}

bool SlotEntry::has_valid_extent() const {
    const uint64_t region_offset = file_offset % kSlotRegionSize;
    return slot_size > 0 && (file_offset | slot_size) % kBlockSize == 0 && region_offset >= kRegionTableSize &&
           region_offset + slot_size <= kSlotRegionSize;
}

std::string format_slot_file_name(ArrayId array_id, uint16_t drive) {
    return fmt::format("{:016x}-slots-{:04x}", array_id, drive);
}

std::optional<StripKey> parse_slot_file_name(const std::string& name) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(name, "-slots-");
    ArrayId array_id = 0;
    uint32_t drive = 0;
    if (!absl::SimpleHexAtoi(fields.first, &array_id) || !absl::SimpleHexAtoi(fields.second, &drive)) {
        return std::nullopt;
    }
    const StripKey key{array_id, static_cast<uint16_t>(drive)};
    return name == format_slot_file_name(key.array_id, key.drive) ? std::optional(key) : std::nullopt;
}

}  // namespace vdarray
