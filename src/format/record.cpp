#include "format/record.h"

#include <array>
#include <cstring>

#include "common/checksum.h"
#include "common/erasure_code.h"

namespace vdarray {
namespace {

constexpr uint8_t kFragmentVersion = 1;

uint32_t compute_fragment_checksum(ByteSpan fragment) {
    return compute_crc32c(fragment.subspan(sizeof(FragmentHeader::checksum)));
}

bool is_well_formed(const FragmentHeader& header) {
    const RecordHeader& record = header.record;
    return header.version == kFragmentVersion && header.index < kGroupSize && record.operation >= Operation::kWrite &&
           record.operation <= Operation::kDropVolume && record.get_payload_size() <= kMaxRecordPayload &&
           record.offset % kSectorSize == 0 && record.length % kSectorSize == 0 && record.sequence > 0 &&
           record.commit_distance <= record.sequence && record.origin_controller < kControllerCount;
}

}  // namespace

void encode_fragments(const Record& record, std::span<uint8_t* const, kGroupSize> destinations) {
    const size_t data_size = record.payload.size();
    for (size_t index = 0; index < kGroupSize; ++index) {
        uint8_t* fragment = destinations[index];
        if (fragment == nullptr) continue;
        const FragmentHeader header{
            .version = kFragmentVersion, .index = static_cast<uint8_t>(index), .record = record.header};
        std::memcpy(fragment, &header, sizeof(header));
        if (data_size > 0) std::memcpy(fragment + sizeof(header), record.payload.data(), data_size);
        const uint32_t checksum = compute_fragment_checksum({fragment, sizeof(header) + data_size});
        std::memcpy(fragment, &checksum, sizeof(checksum));
    }
}

std::optional<FragmentView> parse_fragment(ByteSpan& input) {
    FragmentView fragment;
    if (input.size() < sizeof(FragmentHeader)) return std::nullopt;
    std::memcpy(&fragment.header, input.data(), sizeof(FragmentHeader));
    if (!is_well_formed(fragment.header)) return std::nullopt;
    const size_t size = get_fragment_size(fragment.header.record);
    if (input.size() < size) return std::nullopt;
    fragment.bytes = input.first(size);
    if (compute_fragment_checksum(fragment.bytes) != fragment.header.checksum) return std::nullopt;
    input = input.subspan(size);
    return fragment;
}

std::optional<Record> decode_record(const FragmentView& first, const FragmentView& /*second*/) {
    Record record{first.header.record, Buffer::copy_from(first.get_data())};
    if (compute_crc32c(record.payload) != record.header.payload_checksum) return std::nullopt;
    return record;
}

}  // namespace vdarray
