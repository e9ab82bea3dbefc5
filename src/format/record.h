// Log records, and the fragments in which they are sent and stored.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "common/buffer.h"
#include "common/types.h"

namespace vdarray {

// kLostWrite replaces a write whose payload is destroyed. Reads of its range fail until that is overwritten.
// A marker starts the generation in RecordHeader::branch, and has no range or origin. kDropVolume has a first branch
// there, and deletes its whole family. See format/versions.h.
enum class Operation : uint8_t {
    kWrite = 1,
    kZeroRange = 2,
    kDropVolume = 3,
    kLostWrite = 4,
    kMarker = 5,
    kRepeatedMarker = 6,  // Follows a takeover, and so is not at the position of the generation's snapshot.
};

constexpr size_t kCompressedUnitSize = 16;
constexpr size_t kEncryptionOverhead = 32;  // Per block, or part of one.
constexpr size_t kMaxBlocksPerRecord = kMaxRecordPayload / kBlockSize + 1;

// Sent and stored as it is laid out in memory. `offset` and `length` are in bytes and are multiples of kSectorSize.
// The origin members identify one write across retries: its controller has answered every piece of the session below
// `origin_piece - origin_open_piece_span`.
struct RecordHeader {
    Epoch epoch;
    Sequence sequence = 0;
    uint64_t offset = 0;
    uint64_t length : 51 = 0;
    uint64_t is_encrypted : 1 = 0;
    uint64_t compressed_unit_count : 12 = 0;  // The payload's size in kCompressedUnitSize, or 0 if it is uncompressed.
    uint64_t origin_session = 0;
    uint64_t origin_piece = 0;
    BranchId branch{};
    uint32_t payload_checksum = 0;  // CRC32C of the whole payload, as it is logged.
    ShardId shard = 0;
    uint16_t commit_distance = 0;  // `sequence` minus the highest sequence committed when the record was created.
    uint16_t origin_open_piece_span = 0;
    ControllerIndex origin_controller = 0;
    Operation operation = Operation::kWrite;

    Sequence get_commit_sequence() const { return sequence - commit_distance; }
    bool is_compressed() const { return compressed_unit_count > 0; }
    bool is_marker() const { return operation == Operation::kMarker || operation == Operation::kRepeatedMarker; }
    uint32_t get_marker_generation() const { return to_number(branch); }
    bool is_write() const { return operation == Operation::kWrite || operation == Operation::kLostWrite; }
    // The bytes that the host wrote.
    size_t get_data_size() const { return operation == Operation::kWrite ? length : 0; }
    // The blocks that a write overlaps.
    size_t get_part_count() const { return divide_rounding_up(offset % kBlockSize + get_data_size(), kBlockSize); }
    size_t get_plaintext_size() const {
        return is_compressed() ? compressed_unit_count * kCompressedUnitSize : get_data_size();
    }
    // The bytes that are logged.
    size_t get_payload_size() const {
        return get_plaintext_size() + (is_encrypted ? get_part_count() * kEncryptionOverhead : 0);
    }
};
static_assert(sizeof(RecordHeader) == 64);

struct Record {
    RecordHeader header;
    Buffer payload;
};

using HeaderConsumer = std::function<void(const RecordHeader&)>;

// Consecutive records of one shard that are read from the log together.
struct RecordRun {
    Sequence first_sequence = 0;
    Sequence last_sequence = 0;
    uint64_t size = 0;  // Approximate, in bytes. Not 0.
    size_t round = 0;   // The runs of one round, of any shard, share device reads.
    // Memory for the payloads. It comes from the heap of the thread that evicted them, which therefore does not grow.
    std::vector<Buffer> slabs;
};

// Followed by get_payload_size() / kDataFragmentCount bytes of data.
struct FragmentHeader {
    uint32_t checksum = 0;  // CRC32C of the rest of the header and the data.
    uint8_t version = 0;
    uint8_t index = 0;             // Piece of the erasure code, and the slot that stores it.
    uint16_t record_checksum = 0;  // The low bits of the CRC32C of `record`. 0 before release 0.5.0.
    RecordHeader record;
};
static_assert(sizeof(FragmentHeader) == 72);

struct FragmentView {
    FragmentHeader header;
    ByteSpan bytes;  // Header and data.

    ByteSpan get_data() const { return bytes.subspan(sizeof(FragmentHeader)); }
};

inline size_t get_fragment_size(const RecordHeader& header) {
    return sizeof(FragmentHeader) + header.get_payload_size() / kDataFragmentCount;
}

// Returns the record of `epoch` that replaces one of which only `header` is left. It has no payload.
Record make_replacement_record(RecordHeader header, Epoch epoch);

// Writes fragment `index` of `record` to `destinations[index]` for each non-null destination.
void encode_fragments(const Record& record, std::span<uint8_t* const, kDriveGroupSize> destinations);

// Consumes one fragment from the front of `input`. Returns nullopt if it is malformed or its checksum is wrong.
std::optional<FragmentView> parse_fragment(ByteSpan& input);

// True if `header.record` is intact, even if the rest of its fragment is damaged.
bool has_intact_record_header(const FragmentHeader& header);

// Restores a record from two of its fragments into `payload`, which has the payload size of `second`. Returns nullopt
// if they do not match its payload checksum.
std::optional<Record> decode_record(const FragmentView& first, const FragmentView& second, Buffer payload);

}  // namespace vdarray
