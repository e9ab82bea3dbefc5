// The budget for the encoded size of the catalog. See journal/full-catalog.md.
#pragma once

#include "catalog/catalog.h"
#include "format/root.h"

namespace vdarray {

constexpr size_t kMaxCatalogSize = kMaxCatalogRootSize - 4 * kKiB;
// For holds, drives, NBD clients and rollbacks. Revocations, deletions and their events can use the rest.
constexpr size_t kMaxGrowingCatalogSize = kMaxCatalogSize - 28 * kKiB;
// For new volumes, snapshots, schedules, hosts, grants and tokens.
constexpr size_t kMaxProvisionedCatalogSize = 1920 * kKiB;
// The part of the event log that does not count as provisioned.
constexpr size_t kEventLogReserve = 48 * kKiB;
// New NVMe registrations can exceed kMaxProvisionedCatalogSize by this part of kEventLogReserve, which the event log
// needs only during an outage of the bucket.
constexpr size_t kRegistrationReserve = 24 * kKiB;

// Appends the ways to make room to `cause`.
Status make_full_catalog_error(std::string_view cause);
// Does not depend on which clients are connected.
size_t compute_provisioned_size(Catalog catalog);
// Call it after an edit that provisions something. It must leave `margin` bytes.
Status check_provisioned_size(const Catalog& catalog, size_t margin = 0);
// Returns how large Catalog::event_log may become. Less than kEventLogReserve only if NBD clients fill the catalog.
size_t compute_event_log_limit(const Catalog& catalog);
// Fails with kResourceExhausted if `catalog`, which takes `encoded_size` bytes, is too large to replace `previous`.
Status check_catalog_size(const Catalog& catalog, size_t encoded_size, const Catalog& previous);

}  // namespace vdarray
