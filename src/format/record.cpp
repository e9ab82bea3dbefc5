#include "format/record.h"

#include <array>
#include <cstring>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/erasure_code.h"

namespace vdarray {
namespace {

// The layout is the same in each version. Version 2 added compression, and version 3 encryption, markers and branches.
constexpr uint8_t kFragmentVersion = 3;

uint32_t compute_fragment_checksum(ByteSpan fragment) {
    return compute_crc32c(fragment.subspan(sizeof(FragmentHeader::checksum)));
}

uint16_t compute_record_checksum(const RecordHeader& header) { return compute_crc32c(get_object_bytes(header)); }

bool is_well_formed(const FragmentHeader& header) {
    const RecordHeader& record = header.record;
    const uint8_t min_version = record.is_encrypted || record.is_marker() ? 3 : record.is_compressed() ? 2 : 1;
    return header.version >= min_version && header.version <= kFragmentVersion && header.index < kDriveGroupSize &&
           record.operation >= Operation::kWrite && record.operation <= Operation::kRepeatedMarker &&
           (!record.is_write() || record.length <= kMaxRecordPayload) &&
           record.get_plaintext_size() <= record.get_data_size() &&
           (!record.is_encrypted || record.get_data_size() > 0) && record.offset % kSectorSize == 0 &&
           record.length % kSectorSize == 0 && record.sequence > 0 && record.commit_distance <= record.sequence &&
           record.origin_controller < kControllerCount;
}

std::array<ErasureCode::Piece, kDataFragmentCount> split_payload(const Buffer& payload) {
    return {{{0, payload.data()}, {1, payload.data() + payload.size() / kDataFragmentCount}}};
}

}  // namespace

Record make_replacement_record(RecordHeader header, Epoch epoch) {
    header.epoch = epoch;
    if (header.is_write()) header.operation = Operation::kLostWrite;
    header.compressed_unit_count = 0;
    header.is_encrypted = false;
    header.payload_checksum = compute_crc32c(ByteSpan());
    return {header};
}

void encode_fragments(const Record& record, std::span<uint8_t* const, kDriveGroupSize> destinations) {
    const size_t data_size = record.payload.size() / kDataFragmentCount;
    const auto data_pieces = split_payload(record.payload);
    std::array<ErasureCode::Piece, kDriveGroupSize> parity_pieces;
    size_t parity_count = 0;
    for (size_t index = 0; index < kDriveGroupSize && data_size > 0; ++index) {
        if (destinations[index] == nullptr) continue;
        uint8_t* data = destinations[index] + sizeof(FragmentHeader);
        if (index < kDataFragmentCount) {
            std::memcpy(data, data_pieces[index].data, data_size);
        } else {
            parity_pieces[parity_count++] = {index, data};
        }
    }
    get_fragment_code().compute_pieces(data_pieces, {parity_pieces.data(), parity_count}, data_size);

    const uint16_t record_checksum = compute_record_checksum(record.header);
    for (size_t index = 0; index < kDriveGroupSize; ++index) {
        uint8_t* fragment = destinations[index];
        if (fragment == nullptr) continue;
        const FragmentHeader header{.version = kFragmentVersion,
                                    .index = static_cast<uint8_t>(index),
                                    .record_checksum = record_checksum,
                                    .record = record.header};
        std::memcpy(fragment, &header, sizeof(header));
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

bool has_intact_record_header(const FragmentHeader& header) {
    return is_well_formed(header) && header.record_checksum == compute_record_checksum(header.record);
}

std::optional<Record> decode_record(const FragmentView& first, const FragmentView& second, Buffer payload) {
    if (first.header.index == second.header.index ||
        std::memcmp(&first.header.record, &second.header.record, sizeof(RecordHeader)) != 0) {
        return std::nullopt;
    }
    Record record{first.header.record, std::move(payload)};
    const std::array<ErasureCode::Piece, kDataFragmentCount> inputs{
        {{first.header.index, const_cast<uint8_t*>(first.get_data().data())},
         {second.header.index, const_cast<uint8_t*>(second.get_data().data())}}};
    get_fragment_code().compute_pieces(inputs, split_payload(record.payload), first.get_data().size());
    if (compute_crc32c(record.payload) != record.header.payload_checksum) return std::nullopt;
    return record;
}

}  // namespace vdarray
