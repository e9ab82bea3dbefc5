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

size_t compute_size_without_events(const Catalog& catalog) {
    return encode_catalog(catalog).size() - encode(catalog.event_log).size();
}

size_t subtract_saturating(size_t minuend, size_t subtrahend) { return minuend - std::min(minuend, subtrahend); }

Status make_size_error(size_t size, size_t limit) {
    return make_error(StatusCode::kResourceExhausted,
                      "the catalog would take {} bytes, and the limit is {}; revoke grants, delete hosts or snapshots, "
                      "or purge volumes",
                      size, limit);
}

}  // namespace

size_t compute_provisioned_size(const Catalog& catalog) {
    return encode_catalog(catalog).size() - std::min(encode(catalog.event_log).size(), kEventLogReserve);
}

Status check_provisioned_size(const Catalog& catalog, size_t margin) {
    const size_t size = compute_provisioned_size(catalog);
    const size_t limit = kMaxProvisionedCatalogSize - margin;
    return size <= limit ? Status() : make_size_error(size, limit);
}

// Events accumulate during an outage of the bucket, and leave half of the free space to grants.
size_t compute_event_log_limit(const Catalog& catalog) {
    constexpr size_t kTransitionReserve = 4 * kKiB;
    const size_t size = compute_size_without_events(catalog);
    return std::min({kMaxEventLogSize, kEventLogReserve + subtract_saturating(kMaxProvisionedCatalogSize, size) / 2,
                     subtract_saturating(kMaxCatalogSize - kTransitionReserve, size)});
}

Status check_catalog_size(const Catalog& catalog, size_t encoded_size, const Catalog& previous) {
    constexpr size_t kMaxCounterGrowth = 8;  // The encoding of an integer grows with its value.
    if (encoded_size <= kMaxGrowingCatalogSize) return {};
    const size_t size = encoded_size - encode(catalog.event_log).size();
    if (size > compute_size_without_events(previous) + kMaxCounterGrowth && !is_state_transition(catalog, previous))
        return make_size_error(encoded_size, kMaxGrowingCatalogSize);
    // A conversion from an older format can leave the catalog above the limit.
    if (encoded_size <= std::max(kMaxCatalogSize, encode_catalog(previous).size())) return {};
    return make_size_error(encoded_size, kMaxCatalogSize);
}

}  // namespace vdarray
