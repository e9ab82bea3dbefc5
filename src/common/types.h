// Identifiers, units and the fixed geometry of the array.
#pragma once

#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <span>

// Lists the members that common/codec.h encodes, in format order.
#define VDARRAY_FIELDS(...)                                     \
    void visit_fields(auto&& visitor) { visitor(__VA_ARGS__); } \
    void visit_fields(auto&& visitor) const { visitor(__VA_ARGS__); }

// Like VDARRAY_FIELDS, but from format version 4 a decoder skips the members that it does not know, and keeps the
// defaults of those that the input lacks. A member's tag is its index in the list, so only append to it, and replace a
// deleted member with kRemovedField.
#define VDARRAY_TAGGED_FIELDS(...)                                  \
    [[maybe_unused]] static constexpr bool kHasTaggedFields = true; \
    VDARRAY_FIELDS(__VA_ARGS__)

namespace vdarray {

using std::size_t;
using std::uint16_t;
using std::uint32_t;
using std::uint64_t;
using std::uint8_t;
using namespace std::chrono_literals;

using ByteSpan = std::span<const uint8_t>;
using MutableByteSpan = std::span<uint8_t>;
using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

constexpr uint64_t kKiB = 1024;
constexpr uint64_t kMiB = 1024 * kKiB;
constexpr uint64_t kGiB = 1024 * kMiB;

constexpr uint32_t kSectorSize = 512;  // Every I/O offset and length is a multiple of this.
constexpr uint32_t kBlockSize = 4096;
constexpr uint32_t kMaxRecordPayload = 64 * kKiB;  // A write of up to this size is never torn.
constexpr uint32_t kMaxTransferSize = 32 * kMiB;

constexpr size_t kControllerCount = 2;
constexpr size_t kDriveGroupSize =
    7;  // Drive `index` is slot `index % kDriveGroupSize` of drive group `index / kDriveGroupSize`.
constexpr size_t kDataFragmentCount = 2;
constexpr size_t kWriteQuorum = 4;
constexpr size_t kFenceQuorum = 5;
// A segment's width is its number of strips. A narrow one spans a drive group, and a wide one a pair of them.
constexpr size_t kNarrowSegmentWidth = kDriveGroupSize;
constexpr size_t kWideSegmentWidth = 2 * kDriveGroupSize;
constexpr size_t kParityStripCount = 2;
constexpr size_t kNarrowDataStripCount = kNarrowSegmentWidth - kParityStripCount;
constexpr size_t kWideDataStripCount = kWideSegmentWidth - kParityStripCount;
// Drive groups 0 and 1 are a pair, as are 2 and 3, and so on. The result can exceed the array's last drive group.
constexpr size_t get_paired_drive_group(size_t drive_group) { return drive_group ^ 1; }

// The version of every stored format that this release writes. It reads all earlier ones.
constexpr uint8_t kFormatVersion = 4;
constexpr bool is_supported_format_version(uint32_t version) { return version >= 1 && version <= kFormatVersion; }

// In VDARRAY_FIELDS, precedes the members that a format version added. They keep their defaults when older data is
// read.
struct SinceVersion {
    uint8_t version = 0;
};
constexpr SinceVersion kSinceVersion2{2};
constexpr SinceVersion kSinceVersion3{3};
constexpr SinceVersion kSinceVersion4{4};

// In VDARRAY_TAGGED_FIELDS, reserves the tag of a deleted member of type T. Its stored value is ignored.
template <typename T>
struct RemovedField {};
template <typename T>
constexpr RemovedField<T> kRemovedField;

using ArrayId = uint64_t;   // 0 on a blank drive.
using VolumeId = uint32_t;  // Starts at 1 and is never reused.
using Sequence = uint64_t;  // The first record of a shard has sequence 1.
using ShardId = uint16_t;   // Data shards are 0 to shard_count - 1.
using ControllerIndex = uint8_t;

// A volume writes to a branch, which belongs to a family. See format/versions.h.
enum class BranchId : uint32_t {};
enum class FamilyId : uint32_t {};
constexpr uint32_t to_number(BranchId branch) { return static_cast<uint32_t>(branch); }
constexpr uint32_t to_number(FamilyId family) { return static_cast<uint32_t>(family); }

constexpr size_t kMaxShardCount = 256;
constexpr ShardId kCatalogShard = 0xffff;

// Consecutive pairs of shards share a drive group, so that each controller owns shards of every drive group.
constexpr size_t get_shard_drive_group(ShardId shard, size_t drive_group_count) {
    return shard == kCatalogShard ? 0 : shard / kControllerCount % drive_group_count;
}

// One ownership period of a shard: counter (31 bits), controller (1 bit), controller boot id (32 bits).
struct Epoch {
    uint64_t value = 0;

    static constexpr Epoch make(uint32_t counter, ControllerIndex controller, uint32_t boot_id) {
        return {uint64_t{counter} << 33 | uint64_t{controller} << 32 | boot_id};
    }
    constexpr uint32_t get_counter() const { return value >> 33; }
    constexpr ControllerIndex get_controller() const { return value >> 32 & 1; }
    auto operator<=>(const Epoch&) const = default;
    VDARRAY_FIELDS(value)
};

constexpr size_t kMaxDriveGroupCount = 256;

// Names a segment within its shard, and the drive groups that hold it. Ids ascend in the order of their allocation.
struct SegmentId {
    static constexpr uint64_t kDriveGroupFlag = uint64_t{1} << 63;
    static constexpr uint64_t kWideFlag = kMaxDriveGroupCount / 2;

    Epoch epoch;
    // kDriveGroupFlag, a counter (55 bits) that starts at 0 in each epoch, kWideFlag, and the first drive group (7
    // bits). In an id that format version 1 allocated, the counter alone.
    uint64_t number = 0;

    static constexpr SegmentId make(Epoch epoch, uint64_t counter, size_t drive_group,
                                    size_t width = kNarrowSegmentWidth) {
        const uint64_t flags = kDriveGroupFlag | (width == kWideSegmentWidth ? kWideFlag : 0);
        return {epoch, flags | (counter * kMaxDriveGroupCount + drive_group)};
    }
    constexpr bool has_drive_group() const { return (number & kDriveGroupFlag) != 0; }
    constexpr bool is_wide() const { return has_drive_group() && (number & kWideFlag) != 0; }
    constexpr size_t get_width() const { return is_wide() ? kWideSegmentWidth : kNarrowSegmentWidth; }
    constexpr size_t get_data_strip_count() const { return get_width() - kParityStripCount; }
    constexpr size_t get_drive_group_count() const { return get_width() / kDriveGroupSize; }
    constexpr uint64_t get_counter() const {
        return has_drive_group() ? (number & ~kDriveGroupFlag) / kMaxDriveGroupCount : number;
    }
    auto operator<=>(const SegmentId&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const SegmentId& id) {
        return Hash::combine(std::move(hash), id.epoch.value, id.number);
    }
    VDARRAY_FIELDS(epoch, number)
};

// Returns the first drive group of `segment`. `original_drive_group_count` is the number that the array was created
// with.
constexpr size_t get_segment_drive_group(ShardId shard, SegmentId segment, size_t original_drive_group_count) {
    if (segment.is_wide()) return segment.number % SegmentId::kWideFlag / 2 * 2;
    return segment.has_drive_group() ? segment.number % kMaxDriveGroupCount
                                     : get_shard_drive_group(shard, original_drive_group_count);
}

// A range of a volume, as reported by block status.
struct AllocationExtent {
    uint64_t length = 0;
    bool is_allocated = false;  // An unallocated range reads as zeros.

    bool operator==(const AllocationExtent&) const = default;
    VDARRAY_FIELDS(length, is_allocated)
};

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) { return (value + divisor - 1) / divisor; }
constexpr uint64_t round_up(uint64_t value, uint64_t unit) { return divide_rounding_up(value, unit) * unit; }

}  // namespace vdarray
