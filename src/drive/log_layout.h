// The regions of a log device. docs/formats/log-device.md describes their contents.
#pragma once

#include "format/log_messages.h"
#include "format/log_progress.h"

namespace vdarray {

// Two adjacent copies of `copy_size` bytes each.
struct MirroredRegion {
    uint64_t offset = 0;
    uint64_t copy_size = 0;

    constexpr uint64_t get_end() const { return offset + 2 * copy_size; }
};

constexpr MirroredRegion kSuperblockRegion{0, kBlockSize};
constexpr MirroredRegion kCatalogRegion{kSuperblockRegion.get_end(), kMaxCatalogRootSize + kBlockSize};

constexpr bool is_valid_shard(ShardId shard) { return shard < kMaxShardCount || shard == kCatalogShard; }

constexpr MirroredRegion get_shard_region(ShardId shard) {
    constexpr uint64_t kCopySize = kMaxDataRootSize + kBlockSize;
    if (shard == kCatalogShard) return kCatalogRegion;
    return {kCatalogRegion.get_end() + shard * (2 * kCopySize), kCopySize};
}

// The ring takes the rest of the device.
constexpr uint64_t kLogRingOffset = get_shard_region(kMaxShardCount - 1).get_end();
constexpr uint64_t kMinLogRingSize = 128 * kKiB;

// A byte offset in the endless stream of ring writes. It is stored at `position % ring_size` in the ring.
using LogPosition = uint64_t;

// With these limits, a superblock that lists every shard fits in its block.
constexpr size_t kMaxFormerLogIdCount = 4;
constexpr size_t kMaxFormerWatermarkCount = 2 * kDriveGroupSize;
constexpr size_t kMaxRecordedBootCount = 5;
// One for each source and each drive group of the largest array. Beyond it, the least recently changed one is dropped.
constexpr size_t kMaxKeptLogProgressEntryCount = 96;

// Names the strips that a replaced drive has left on its local disk.
struct FormerSlot {
    ArrayId array_id = 0;
    uint16_t drive_index = 0;

    VDARRAY_FIELDS(array_id, drive_index)
};

struct Superblock {
    uint64_t log_id = 0;
    uint32_t drive_index = 0;
    uint64_t ring_size = 0;
    // In every write header. It never leaves the drive, so client data cannot imitate a header.
    uint64_t ring_key = 0;
    // The writes from `boot_position` onward carry `boot_number`.
    uint32_t boot_number = 0;
    LogPosition boot_position = 0;
    LogPosition tail_position = 0;               // The start of the oldest write that is still needed.
    LogPosition durable_position = 0;            // Every write below this was complete.
    std::vector<ShardId> shards;                 // Those whose region has been written.
    uint64_t lock_id = 0;                        // Of the last process that opened the device. See DiskProperties.
    std::vector<LogProgressEntry> log_progress;  // In the order of their last change.
    // Damage below this position is known, and has changed `log_id`.
    LogPosition damage_end_position = 0;
    uint32_t intact_fragment_count = 0;    // From the tail to that position. The tail passes all of them at once.
    std::vector<uint64_t> former_log_ids;  // See Fence::Reply.
    ArrayId array_id = 0;                  // For a device that has lost every root.
    LogWatermarks watermarks;              // Of this drive's group.
    uint64_t device_id = 0;                // See DriveHeartbeat::Reply.
    uint64_t disk_id = 0;                  // See DiskProperties. 0 in format versions 1 to 3.
    uint64_t log_generation = 0;           // Rises with each change of `log_id`.
    std::vector<uint64_t> copied_log_ids;  // See Fence::Reply.
    BeaconSerialNumbers beacon_serial_numbers{};
    uint32_t slot_generation = 0;                             // With `drive_index`, the DriveSlot.
    std::optional<DriveSlot> next_slot;                       // The next boot formats the device for it.
    std::optional<FormerSlot> former_slot;                    // Only of a spare.
    FeatureVersion feature_version = kUnknownFeatureVersion;  // The drive uses no format of a later one.
    // From kSecondFeatureVersion: those that `watermarks` has replaced, while a root still names their members.
    std::vector<LogWatermark> former_watermarks;
    std::optional<LogHistory> history;  // From kSecondFeatureVersion.

    VDARRAY_TAGGED_FIELDS(log_id, drive_index, ring_size, ring_key, boot_number, boot_position, tail_position,
                          durable_position, shards, kSinceVersion3, lock_id, log_progress, damage_end_position,
                          intact_fragment_count, former_log_ids, array_id, watermarks, kSinceVersion4, device_id,
                          disk_id, log_generation, copied_log_ids, beacon_serial_numbers, slot_generation, next_slot,
                          former_slot, feature_version, former_watermarks, history)
};

// The members of the superblock that cannot be derived from the ring.
struct LogIdentity {
    uint64_t log_id = 0;
    uint32_t drive_index = 0;
    uint64_t ring_size = 0;
    uint64_t ring_key = 0;
    uint64_t device_id = 0;
    uint64_t disk_id = 0;
    uint32_t slot_generation = 0;

    VDARRAY_TAGGED_FIELDS(log_id, drive_index, ring_size, ring_key, kSinceVersion4, device_id, disk_id, slot_generation)
};

// The contents of a shard's region.
struct ShardMetadata {
    ShardPromise promise;
    std::optional<Root> root;
    LogIdentity log;

    VDARRAY_TAGGED_FIELDS(promise, root, kSinceVersion3, log)
};

}  // namespace vdarray
