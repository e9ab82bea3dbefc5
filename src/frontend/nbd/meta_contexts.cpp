#include "frontend/nbd/meta_contexts.h"

#include <ranges>
#include <set>

#include "frontend/nbd/protocol.h"

namespace vdarray::nbd {

std::vector<NamedContext> match_contexts(const Catalog& catalog, const Volume* volume,
                                         std::span<const std::string_view> queries, bool is_listing) {
    bool includes_allocation = is_listing && queries.empty();
    bool includes_all_snapshots = includes_allocation;
    std::set<std::string_view> snapshot_names;
    for (const std::string_view query : queries) {
        const bool is_prefix = is_listing && query.ends_with(':');
        includes_allocation |= query == kAllocationContext || (is_prefix && kAllocationContext.starts_with(query));
        includes_all_snapshots |= is_prefix && kChangesContextPrefix.starts_with(query);
        if (query.starts_with(kChangesContextPrefix)) snapshot_names.insert(query.substr(kChangesContextPrefix.size()));
    }
    std::vector<NamedContext> contexts;
    if (includes_allocation) contexts.push_back({std::string(kAllocationContext)});
    if (volume == nullptr || (!includes_all_snapshots && snapshot_names.empty())) return contexts;

    const std::optional<SnapshotName> parts = SnapshotName::parse(volume->name);
    const VolumeId source_id = parts ? catalog.find_volume(parts->volume)->id : volume->id;
    for (const Snapshot& snapshot : std::views::reverse(catalog.snapshots.get_entries())) {
        if (contexts.size() == (is_listing ? kMaxListedContextCount : kMaxSelectedContextCount)) break;
        if (!snapshot.is_active() || !(includes_all_snapshots || snapshot_names.contains(snapshot.name))) continue;
        if (const SnapshotMember* member = snapshot.find_member(source_id)) {
            contexts.push_back({std::string(kChangesContextPrefix) + snapshot.name,
                                VolumeDataset{member->branch, snapshot.generation}});
        }
    }
    return contexts;
}

}  // namespace vdarray::nbd
