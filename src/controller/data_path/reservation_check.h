// Enforces NVMe reservations at a shard's owner, by the owner's catalog. A reservation command completes only once that
// catalog has its result: see frontend/nvme/reservation_commands.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/piece.h"

namespace vdarray {

class ReservationCheck {
public:
    // Returns kOk, kReservationConflict or kPreempted.
    IoStatus check_request(const Catalog& catalog, const IoRequest& request) {
        return catalog.persistent_reservations.empty() ? IoStatus::kOk : check_volume_state(catalog, request);
    }

private:
    IoStatus check_volume_state(const Catalog& catalog, const IoRequest& request) {
        if (request.host.name_hash == 0 || !request.dataset.is_head()) return IoStatus::kOk;
        if (std::exchange(catalog_version_, catalog.version) != catalog.version) states_.clear();
        const auto [entry, is_new] = states_.try_emplace(request.volume);
        if (is_new && catalog.persistent_reservations.contains(request.volume))
            entry->second = &catalog.persistent_reservations.at(request.volume);
        const PersistentReservation* state = entry->second;
        if (state == nullptr) return IoStatus::kOk;
        const bool is_write = is_mutation(request.operation);
        if (!state->is_access_allowed(request.registrant, is_write)) return IoStatus::kReservationConflict;
        return is_write && state->was_preempted_after(request.registrant, request.catalog_version)
                   ? IoStatus::kPreempted
                   : IoStatus::kOk;
    }

    uint64_t catalog_version_ = 0;
    absl::flat_hash_map<VolumeId, const PersistentReservation*> states_;  // Null for a volume without one.
};

}  // namespace vdarray
