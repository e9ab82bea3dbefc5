#include "restore/replica_relevance.h"

#include <set>

namespace vdarray {
namespace {

bool is_in_replica(const ArraySummary& array) { return array.bucket == "replica"; }

bool has_served_in_first_bucket(const ArraySummary& array) {
    return array.bucket == "object_store" && array.has_served;
}

const StoredState* find_newest_manifest(const ArraySummary& array) {
    const StoredState* newest = nullptr;
    for (const StoredState& state : array.states.valid) {
        if (state.point_id && state.hold_id == kNoHold) newest = &state;
    }
    return newest;
}

// A bucket without a manifest counts too, because an older restore point must not replace a lost one.
bool is_at_least_as_new(const ArraySummary& copy, const StoredState& replica_manifest) {
    if (const StoredState* manifest = find_newest_manifest(copy))
        return manifest->point_id >= replica_manifest.point_id;
    return !copy.states.valid.empty() &&
           copy.states.valid.back().catalog_root.get_version() >= replica_manifest.catalog_root.get_version();
}

// Several arrays can share a replica's bucket, and it keeps the sources of a restored array.
bool can_be_successor(const ArraySummary& array, const ArraySummary& predecessor) {
    if (!predecessor.catalog.ok()) return true;
    return array.catalog.ok() && array.catalog->get_host_visible_id() == predecessor.catalog->get_host_visible_id() &&
           std::ranges::count(predecessor.catalog->list_conflicting_arrays(), array.array_id) == 0;
}

bool is_relevant(const ArraySummary& replica_copy, std::span<const ArraySummary> arrays,
                 const ArraySelection& selection) {
    std::vector<const ArraySummary*> copies;
    std::vector<const ArraySummary*> first_bucket_arrays;
    for (const ArraySummary& array : arrays) {
        if (array.array_id == replica_copy.array_id && !is_in_replica(array)) copies.push_back(&array);
        if (has_served_in_first_bucket(array) && !array.is_drill()) first_bucket_arrays.push_back(&array);
    }
    if (copies.empty()) {
        return first_bucket_arrays.empty() || std::ranges::any_of(first_bucket_arrays, [&](const ArraySummary* array) {
                   return can_be_successor(replica_copy, *array);
               });
    }
    if (selection.max_time_ms || selection.timeline_id) return true;
    const StoredState* manifest = find_newest_manifest(replica_copy);
    return manifest != nullptr &&
           std::ranges::none_of(copies, [&](const ArraySummary* copy) { return is_at_least_as_new(*copy, *manifest); });
}

}  // namespace

void remove_irrelevant_replica_copies(std::vector<ArraySummary>& arrays, const ArraySelection& selection) {
    std::set<ArrayId> irrelevant_ids;
    for (const ArraySummary& replica_copy : arrays) {
        if (!is_in_replica(replica_copy)) continue;
        if (!is_relevant(replica_copy, arrays, selection)) irrelevant_ids.insert(replica_copy.array_id);
        const StoredState* manifest = find_newest_manifest(replica_copy);
        for (ArraySummary& copy : arrays) {
            if (manifest != nullptr && copy.array_id == replica_copy.array_id && !is_in_replica(copy))
                copy.replica_point_id = manifest->point_id;
        }
    }
    std::erase_if(arrays, [&](const ArraySummary& array) {
        return is_in_replica(array) && irrelevant_ids.contains(array.array_id);
    });
}

bool is_replica_needed(std::span<const ArraySummary> arrays, std::span<const ArraySummary> selected,
                       const ArraySelection& selection) {
    if (selection.skips_incomplete_points) return true;
    return std::ranges::any_of(selected, [&](const ArraySummary& copy) {
        const SelectedState& state = copy.selected;
        if (state.hold && state.hold->get_qualified_name() == selection.hold_name) return false;
        if (selection.max_time_ms && state.base_state && state.base_state->time_ms > *selection.max_time_ms)
            return true;
        // The replica is a copy of the bucket in which the array has served.
        return std::ranges::none_of(arrays, [&](const ArraySummary& array) {
            return array.array_id == copy.array_id && has_served_in_first_bucket(array);
        });
    });
}

}  // namespace vdarray
