// How fast flush and writes may use the space of a drive group. See docs/block-map.md and journal/overload.md.
#pragma once

#include "store/store.h"

namespace vdarray {

// Returns 0 if `group.capacity_bytes` is 0.
double get_stored_fraction(const GroupSpace& group);
bool is_group_full(const GroupSpace& group);
// Returns how many bytes a shard with `unflushed_bytes` may flush in the next heartbeat interval.
uint64_t get_flush_credit(const GroupSpace& group, uint64_t unflushed_bytes, uint64_t segment_size,
                          bool is_log_nearly_full);
// Returns the Store::get_backpressure() for local disks that overflow although flush waits for space.
double get_space_backpressure(const GroupSpace& group);

}  // namespace vdarray
