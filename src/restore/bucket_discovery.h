// Finds the arrays in the buckets of a Runtime, and decides which of them a restore may use.
#pragma once

#include "controller/catalog.h"
#include "io/runtime.h"
#include "io/task.h"

namespace vdarray {

struct ArraySummary {
    ArrayId array_id = 0;
    ObjectStore* object_store = nullptr;
    Result<Catalog> catalog;     // From the newest root copy.
    bool has_served = true;      // False if no controller has run since `array create` or `array restore`.
    uint64_t last_flush_ms = 0;  // The latest restore point of any shard. 0: unknown.
    std::map<std::string, HoldId> hold_ids;
};

struct ArraySelection {
    std::optional<ArrayId> array_id;
    std::string hold_name;  // Empty: the newest restore point.
};

// Returns the arrays that `selection` can mean, at least one. Without an array id, it omits a restored array that has
// never served, and a drill that has flushed nothing later than its source has.
Task<Result<std::vector<ArraySummary>>> select_arrays(Runtime runtime, ArraySelection selection);
// One line for each array, with its lineage, times and holds.
std::string describe_arrays(std::span<const ArraySummary> arrays);

}  // namespace vdarray
