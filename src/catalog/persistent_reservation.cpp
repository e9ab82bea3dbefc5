#include "catalog/persistent_reservation.h"

#include <algorithm>

namespace vdarray {

const Registrant* PersistentReservation::find_registrant(RegistrantId id) const {
    const auto registrant = std::ranges::find(registrants, id, &Registrant::id);
    return registrant == registrants.end() ? nullptr : &*registrant;
}

bool PersistentReservation::is_holder(RegistrantId id) const {
    if (is_held_by_all_registrants()) return find_registrant(id) != nullptr;
    return type != ReservationType::kNone && id == holder;
}

bool PersistentReservation::is_access_allowed(RegistrantId id, bool is_write) const {
    using enum ReservationType;
    const bool restricts_reads =
        type == kExclusiveAccess || type == kExclusiveAccessRegistrantsOnly || type == kExclusiveAccessAllRegistrants;
    if (type == kNone || (!is_write && !restricts_reads)) return true;
    return type == kWriteExclusive || type == kExclusiveAccess ? id == holder : find_registrant(id) != nullptr;
}

bool PersistentReservation::was_preempted_after(RegistrantId id, uint64_t catalog_version) const {
    const auto preemption = std::ranges::find(preemptions, id, &Preemption::registrant);
    return preemption != preemptions.end() && preemption->catalog_version > catalog_version;
}

}  // namespace vdarray
