// A locked snapshot cannot be deleted with any token, and its lock cannot be shortened.
#pragma once

#include "catalog/catalog.h"

namespace vdarray {

constexpr uint64_t kMaxLockSeconds = 366 * 24h / 1s;

// Locks every member of the pending or active snapshot with `generation`.
Status lock_snapshot(Catalog& catalog, Generation generation, uint64_t end_time_ms);
// Fails if `volume` is a locked snapshot, or a volume that has one.
Status check_is_unlocked(const Catalog& catalog, const Volume& volume, uint64_t time_ms);

}  // namespace vdarray
