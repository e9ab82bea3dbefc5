// Why a shard accepts no writes, in the form from which `status` derives its advice.
#pragma once

#include "common/codec.h"

namespace vdarray {

enum class OutageCause : uint8_t {
    kUnknown,
    kSilentDrives,
    kSlowDrives,    // Enough drives answer, but their log devices do not finish a step of takeover in time.
    kAdmission,     // Enough drives answer, but they become members only after a flush.
    kLostLogs,      // Every drive answers, and too few of them have the shard's log.
    kFullLogs,      // Only a flush can make room for the records that were in flight at takeover.
    kNoArray,       // Every drive answers, and all are blank.
    kStaleLogs,     // The bucket has a later root than the log devices.
    kOutdatedLogs,  // The log devices lack a committed root or record, but no data that the bucket is known to have.
    kDamagedLogs,   // Too few log devices are undamaged to show where the log ends.
    kSilentDriveGroups,  // The drives have restarted, and too few drives of other groups have answered since.
    kUnverifiedLogs,     // The drives have restarted, and the bucket has not answered since.
    kCopiedLogs,         // Too few log devices are the originals.
    kLaterWrites,        // A forced takeover must drop intact records that follow a lost one.
};

struct ShardOutage {
    OutageCause cause = OutageCause::kUnknown;
    uint8_t silent_slots = 0;
    bool can_force_takeover = false;  // A forced takeover would proceed with the drives that answer.
    bool needs_copied_logs = false;   // Also set for causes other than kCopiedLogs.

    VDARRAY_TAGGED_FIELDS(cause, silent_slots, can_force_takeover, needs_copied_logs)
};

// Holds whether or not the silent drives turn out to have restarted.
constexpr const char* kTakeoverCondition = "takeover needs all 7 drives, or 5 members that have not restarted";

}  // namespace vdarray
