#include "catalog/catalog_size.h"

#include "catalog/volume_edits.h"

namespace vdarray {
namespace {

size_t count_registrants(const Catalog& catalog) {
    size_t registrant_count = 0;
    for (const auto& [id, state] : catalog.persistent_reservations) registrant_count += state.registrants.size();
    return registrant_count;
}

size_t count_entries(const Catalog& catalog) {
    size_t entry_count = catalog.holds.size() + catalog.topology.drives.size() + catalog.tokens.size() +
                         catalog.schedules.size() + catalog.snapshots.get_member_count() +
                         catalog.volume_group_space_limits.size();
    for (const Volume* volume : list_volume_entries(catalog)) {
        if (!volume->is_deleting) entry_count += 1 + volume->client_generations.size();
    }
    for (const auto& [name, host] : catalog.hosts)
        entry_count += 1 + host.granted_volumes.size() + host.nbd_writers.size();
    for (const auto& [key, sessions] : catalog.nbd_sessions) entry_count += sessions.size();
    return entry_count + count_registrants(catalog);
}

size_t compute_size_without_events(const Catalog& catalog) {
    return encode_catalog(catalog).size() - encode(catalog.event_log).size();
}

size_t subtract_saturating(size_t minuend, size_t subtrahend) { return minuend - std::min(minuend, subtrahend); }

Status make_size_error(size_t size, size_t limit) {
    return make_full_catalog_error(fmt::format("the catalog would take {} bytes, and the limit is {}", size, limit));
}

}  // namespace

Status make_full_catalog_error(std::string_view cause) {
    return make_error(
        StatusCode::kResourceExhausted,
        "{}; revoke grants, delete hosts or snapshots, purge volumes, or run `vdarray host clear-sessions`", cause);
}

size_t compute_provisioned_size(Catalog catalog) {
    catalog.nbd_sessions.clear();
    for (auto& [name, host] : catalog.hosts) host.nbd_writers.clear();
    return encode_catalog(catalog).size() - std::min(encode(catalog.event_log).size(), kEventLogReserve);
}

Status check_provisioned_size(const Catalog& catalog, size_t margin) {
    const size_t size = compute_provisioned_size(catalog);
    const size_t limit = kMaxProvisionedCatalogSize - margin;
    return size <= limit ? Status() : make_size_error(size, limit);
}

// Events accumulate during an outage of the bucket, and leave half of the free space to grants.
size_t compute_event_log_limit(const Catalog& catalog) {
    const size_t transition_reserve = 2 * catalog.volumes.size();  // For the revocation and the purge of each.
    const size_t size = compute_size_without_events(catalog);
    return std::min({kMaxEventLogSize, kEventLogReserve + subtract_saturating(kMaxProvisionedCatalogSize, size) / 2,
                     subtract_saturating(kMaxCatalogSize - transition_reserve, size)});
}

Status check_catalog_size(const Catalog& catalog, size_t encoded_size, const Catalog& previous) {
    constexpr size_t kRegistrationLimit = kMaxProvisionedCatalogSize + kRegistrationReserve;
    if (encoded_size > kRegistrationLimit && count_registrants(catalog) > count_registrants(previous)) {
        if (const size_t size = compute_provisioned_size(catalog); size > kRegistrationLimit)
            return make_size_error(size, kRegistrationLimit);
    }
    if (encoded_size <= kMaxGrowingCatalogSize) return {};
    if (count_entries(catalog) > count_entries(previous)) return make_size_error(encoded_size, kMaxGrowingCatalogSize);
    // A conversion from an older format can leave the catalog above the limit.
    if (encoded_size <= std::max(kMaxCatalogSize, encode_catalog(previous).size())) return {};
    return make_size_error(encoded_size, kMaxCatalogSize);
}

}  // namespace vdarray
