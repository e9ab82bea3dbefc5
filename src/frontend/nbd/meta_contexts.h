// The metadata contexts of an export: its allocation, and its differences from each snapshot of the same volume.
#pragma once

#include "frontend/nbd/export.h"

namespace vdarray::nbd {

constexpr size_t kMaxSelectedContextCount = 16;
constexpr size_t kMaxListedContextCount = 256;  // The others can still be queried by name.

struct NamedContext {
    std::string name;
    MetaContext context;
};

// Returns the contexts that match any of `queries`: the allocation, and then the snapshots from newest to oldest. For a
// listing, a query that ends with ':' is a prefix, and no query matches all. `volume` is null if the export is unknown.
std::vector<NamedContext> match_contexts(const Catalog& catalog, const Volume* volume,
                                         std::span<const std::string_view> queries, bool is_listing);

}  // namespace vdarray::nbd
