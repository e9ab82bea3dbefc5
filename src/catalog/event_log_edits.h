// The changes to the catalog's EventLog. Each can be repeated, as an update that timed out may have been applied.
#pragma once

#include "catalog/event_log.h"

namespace vdarray {

// For this long, a change can still get its result, and a refusal a higher count.
constexpr uint64_t kEventUpdatePeriodMs = 10min / 1ms;

// Adds `event`, or replaces its earlier version. Returns false if the log has no room for its kind: only changes can
// use the second half of `size_limit`, which is from compute_event_log_limit.
bool try_to_store_event(EventLog& log, const ArrayEvent& event, size_t size_limit);
void remove_event(EventLog& log, uint64_t id);

// True if enough events are final to fill a batch.
bool can_seal_batch(const EventLog& log, uint64_t time_ms);
void seal_batch(EventLog& log, uint64_t time_ms);
void mark_batch_archived(EventLog& log, uint64_t batch_number);

}  // namespace vdarray
