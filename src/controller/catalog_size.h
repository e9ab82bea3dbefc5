// The limit on the encoded size of the catalog.
#pragma once

#include "controller/catalog.h"
#include "format/root.h"

namespace vdarray {

constexpr size_t kMaxCatalogSize = kMaxCatalogRootSize - 4 * kKiB;
// Every change needs an event, so a catalog that left no room for one could never shrink.
constexpr size_t kMaxCatalogSizeWithoutEvents = kMaxCatalogSize - kMaxEventLogSize;

// Fails with kResourceExhausted if `catalog`, which takes `encoded_size` bytes, is too large to replace `previous`.
Status check_catalog_size(const Catalog& catalog, size_t encoded_size, const Catalog& previous);

}  // namespace vdarray
