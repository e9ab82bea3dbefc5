// Quotas and reservations of volumes and volume groups. See journal/quotas-and-reservations.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/catalog.h"

namespace vdarray {

// Returns VolumeUsage::used_bytes.
using UsedBytesGetter = absl::FunctionRef<uint64_t(const Volume&)>;

struct SpaceLimitChanges {
    void apply_to(SpaceLimits& limits) const;

    std::optional<uint64_t> quota_bytes;
    std::optional<uint64_t> reserved_bytes;
};

struct VolumeGroupSpace {
    std::vector<VolumeId> volumes;
    SpaceLimits limits;
    uint64_t used_bytes = 0;
};

// The volumes whose writes are refused. Both lists are ascending, and no volume is in both.
struct FullVolumes {
    std::vector<VolumeId> at_quota;
    std::vector<VolumeId> without_reservation;  // The remaining space is reserved for others.
};

bool has_space_limits(const Catalog& catalog);
// Returns the volume groups that have members or limits. Deleted volumes do not count.
std::map<std::string, VolumeGroupSpace> summarize_volume_groups(const Catalog& catalog, UsedBytesGetter get_used_bytes);
// Here and below, a deleted volume counts while it has a lock at the Unix time `time_ms`.
FullVolumes find_full_volumes(const Catalog& catalog, uint64_t capacity_bytes, uint64_t time_ms,
                              UsedBytesGetter get_used_bytes);

Status validate_space_limits(const SpaceLimits& limits);
Status change_volume_group(Catalog& catalog, const std::string& name, const SpaceLimitChanges& changes);
// Succeeds if the pool has room for the used space and all reservations, or if `catalog` needs no more than `previous`.
Status check_reservations(const Catalog& catalog, const Catalog& previous, uint64_t capacity_bytes, uint64_t time_ms,
                          UsedBytesGetter get_used_bytes);
// A deleted volume reserves nothing, so others can have taken its space. Removes the reservation of the undeleted
// volume `id` if it no longer fits, and returns the number of bytes released.
uint64_t release_excess_reservation(Catalog& catalog, VolumeId id, uint64_t capacity_bytes, uint64_t time_ms,
                                    UsedBytesGetter get_used_bytes);
// Fails if the undeletion or the lock that made `catalog` of `previous` keeps the data of a deleted volume in space
// that is reserved for others. `subject` starts the error.
Status check_keeps_reservations(const Catalog& catalog, const Catalog& previous, const std::string& subject,
                                uint64_t capacity_bytes, uint64_t time_ms, UsedBytesGetter get_used_bytes);

}  // namespace vdarray
