// The state changes of the NVMe reservation commands.
#pragma once

#include "catalog/catalog.h"

namespace vdarray {

constexpr size_t kMaxRegistrantCount = 64;  // Per volume.

enum class ReservationAction : uint8_t { kRegister, kUnregister, kReplaceKey, kAcquire, kPreempt, kRelease, kClear };
enum class ReservationOutcome : uint8_t { kSuccess, kConflict, kInvalidArgument, kTooManyRegistrants };

struct ReservationCommand {
    uint64_t id = 0;  // Random, and the same in each attempt to commit the command.
    ReservationAction action = ReservationAction::kRegister;
    Registrant issuer;  // Its key is the current key that the command states.
    bool ignores_current_key = false;
    uint64_t argument_key = 0;  // The new key, or the key to preempt.
    ReservationType type = ReservationType::kNone;
};

// The key of the result is 0.
Registrant make_registrant(std::string_view nqn, const NvmeHostId& host_id);
// Returns an empty state for a volume that has never had a registrant.
const PersistentReservation& get_persistent_reservation(const Catalog& catalog, VolumeId volume);

// Leaves `catalog` unchanged unless the outcome is kSuccess.
ReservationOutcome apply_reservation_command(Catalog& catalog, VolumeId volume, const ReservationCommand& command);
// Removes the reservation and every registrant.
void clear_persistent_reservation(Catalog& catalog, VolumeId volume);

}  // namespace vdarray
