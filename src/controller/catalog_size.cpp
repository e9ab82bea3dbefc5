#include "controller/catalog_size.h"

namespace vdarray {
namespace {

// Sums, over all volumes and snapshot members, the state transitions that precede their removal.
size_t count_remaining_transitions(const Catalog& catalog) {
    size_t count = 2 * catalog.recoverable_volumes.size();
    for (const auto& [id, volume] : catalog.volumes) count += volume.is_deleting ? 1 : 3;
    for (const Snapshot& snapshot : catalog.snapshots.get_entries()) {
        count += snapshot.members.size() * (snapshot.is_pending() ? 3 : snapshot.is_active() ? 2 : 1);
    }
    return count;
}

// True for a step of a deletion, and for the activation or retry of a pending snapshot. Each can add a few bytes.
bool is_state_transition(const Catalog& catalog, const Catalog& previous) {
    const size_t count = count_remaining_transitions(catalog);
    const size_t previous_count = count_remaining_transitions(previous);
    const bool has_new_generation = catalog.branches.next_generation != previous.branches.next_generation;
    return count < previous_count || (count == previous_count && has_new_generation);
}

}  // namespace

Status check_catalog_size(const Catalog& catalog, size_t encoded_size, const Catalog& previous) {
    const size_t size = encoded_size - encode(catalog.event_log).size();
    const bool is_allowed = size <= kMaxCatalogSizeWithoutEvents || is_state_transition(catalog, previous) ||
                            size <= encode_catalog(previous).size() - encode(previous.event_log).size();
    if (is_allowed && encoded_size <= kMaxCatalogSize) return {};
    return make_error(StatusCode::kResourceExhausted,
                      "the catalog would take {} bytes, and the limit is {}; delete snapshots, purge volumes or revoke "
                      "grants first",
                      size, kMaxCatalogSizeWithoutEvents);
}

}  // namespace vdarray
