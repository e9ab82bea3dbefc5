// Evidence of how far the logs of a drive group have advanced, which the drives of every group keep.
#pragma once

#include "format/message_type.h"
#include "format/root.h"

namespace vdarray {

// A committed root of `shard`, and a sequence up to which its owner had committed every record.
struct LogProgress {
    ShardId shard = 0;
    Epoch epoch;
    uint64_t revision = 0;
    Sequence commit_sequence = 0;

    auto operator<=>(const LogProgress&) const = default;
    VDARRAY_FIELDS(shard, epoch, revision, commit_sequence)
};

// A drive keeps the last entry that it received for each pair of `drive_group` and `source`.
struct LogProgressEntry {
    // The source of the evidence against a refused drive group. The lower sources are controller indexes.
    static constexpr uint8_t kRefusalSource = kControllerCount;

    uint8_t drive_group = 0;
    uint8_t source = 0;
    LogProgress progress;

    bool operator==(const LogProgressEntry&) const = default;
    VDARRAY_FIELDS(drive_group, source, progress)
};

// The position up to which a drive process has reported its log durable. A device that ends before it is an old copy.
struct LogWatermark {
    Member member;
    uint64_t position = 0;

    VDARRAY_FIELDS(member, position)
};
using LogWatermarks = std::array<LogWatermark, kDriveGroupSize>;

// Where each drive process stopped writing to one copy of a log. Unlike the head, later appends do not move that.
struct LogHistory {
    struct Boot {
        uint64_t boot_id = 0;
        uint64_t end_position = UINT64_MAX;  // The default stands for the running process.

        VDARRAY_FIELDS(boot_id, end_position)
    };

    uint64_t start_position = 0;  // Of the first boot that was recorded.
    std::vector<Boot> boots;      // Oldest first.

    // The copy has no write of that process beyond the result.
    uint64_t get_end_position(uint64_t boot_id) const {
        const auto boot = std::ranges::find(boots, boot_id, &Boot::boot_id);
        return boot == boots.end() ? start_position : boot->end_position;
    }

    VDARRAY_FIELDS(start_position, boots)
};

// By controller, the highest BucketBeacon::serial_number whose upload may have begun.
using BeaconSerialNumbers = std::array<uint64_t, kControllerCount>;

// A superblock with more is malformed.
constexpr size_t kMaxLogProgressEntryCount = 112;

// To a drive: stores `entries`, and returns all that it has. A drive of another array stores and returns none.
struct ExchangeLogProgress {
    static constexpr MessageType kType = MessageType::kExchangeLogProgress;
    struct Reply {
        std::vector<LogProgressEntry> entries;
        LogWatermarks watermarks;
        BeaconSerialNumbers beacon_serial_numbers{};
        std::vector<LogWatermark> former_watermarks;  // See Superblock.
        std::optional<LogHistory> history;            // Of the drive's own log.

        VDARRAY_TAGGED_FIELDS(entries, watermarks, beacon_serial_numbers, former_watermarks, history)
    };

    ArrayId array_id = 0;
    std::vector<LogProgressEntry> entries;
    bool must_be_durable = false;  // Before the reply. Otherwise, `entries` are durable within about a second.
    LogWatermarks watermarks;      // Of the drive's own group. It keeps those of the members that its roots name.
    BeaconSerialNumbers beacon_serial_numbers{};  // The drive keeps the higher ones.

    VDARRAY_TAGGED_FIELDS(array_id, entries, must_be_durable, watermarks, beacon_serial_numbers)
};

// To the other controller: returns the progress of every shard of `array_id` that its process knows of.
struct GetLogProgress {
    static constexpr MessageType kType = MessageType::kGetLogProgress;
    struct Reply {
        std::vector<LogProgress> shards;
        bool has_refused_logs = false;        // The bucket has shown it that a drive group is on old log devices.
        std::vector<Member> accepted_drives;  // The operator has accepted that their log devices lack data.

        VDARRAY_TAGGED_FIELDS(shards, has_refused_logs, accepted_drives)
    };

    ArrayId array_id = 0;

    VDARRAY_TAGGED_FIELDS(array_id)
};

}  // namespace vdarray
