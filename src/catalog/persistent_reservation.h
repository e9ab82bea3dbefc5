// The NVMe registrants and reservation of one volume. See docs/reservations.md.
#pragma once

#include <array>
#include <vector>

#include "common/types.h"

namespace vdarray {

// The values are those of the RTYPE field.
enum class ReservationType : uint8_t {
    kNone,
    kWriteExclusive,
    kExclusiveAccess,
    kWriteExclusiveRegistrantsOnly,
    kExclusiveAccessRegistrantsOnly,
    kWriteExclusiveAllRegistrants,
    kExclusiveAccessAllRegistrants,
};

using NvmeHostId = std::array<uint8_t, 16>;
// A hash of the host NQN and the NvmeHostId, because clones of a machine often share one of them. NBD clients have 0.
using RegistrantId = uint64_t;

struct Registrant {
    RegistrantId id = 0;
    uint64_t nqn_hash = 0;  // See hash_host_name.
    NvmeHostId host_id{};
    uint64_t key = 0;

    VDARRAY_TAGGED_FIELDS(id, nqn_hash, host_id, key)
};

struct Preemption {
    RegistrantId registrant = 0;
    uint64_t catalog_version = 0;  // The first one without its registration.

    VDARRAY_TAGGED_FIELDS(registrant, catalog_version)
};

struct PersistentReservation {
    uint32_t generation = 0;
    ReservationType type = ReservationType::kNone;
    RegistrantId holder = 0;  // 0 if there is no reservation, or if every registrant holds it.
    std::vector<Registrant> registrants;
    std::vector<Preemption> preemptions;  // The last one of each recently preempted host, oldest first.
    // Of the last commands that changed this. A command whose commit has an unknown outcome is then safe to repeat.
    std::vector<uint64_t> command_ids;

    const Registrant* find_registrant(RegistrantId id) const;
    bool is_held_by_all_registrants() const { return type >= ReservationType::kWriteExclusiveAllRegistrants; }
    bool is_holder(RegistrantId id) const;
    bool is_access_allowed(RegistrantId id, bool is_write) const;
    bool was_preempted_after(RegistrantId id, uint64_t catalog_version) const;

    VDARRAY_TAGGED_FIELDS(generation, type, holder, registrants, preemptions, command_ids)
};

}  // namespace vdarray
