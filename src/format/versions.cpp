#include "format/versions.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

namespace vdarray {

Result<BranchId> BranchTable::add_branch(VolumeDataset origin) {
    if (next_branch_id > kMaxBranchId) {
        return make_error(StatusCode::kResourceExhausted, "the array has reached its limit of {} clones and rollbacks",
                          to_number(kMaxBranchId) + 1 - to_number(kFirstDerivedBranchId));
    }
    origins.emplace(next_branch_id, origin);
    return std::exchange(next_branch_id, BranchId{to_number(next_branch_id) + 1});
}

void BranchTable::skip_ids(uint32_t count) {
    const BranchId end{std::min(to_number(next_branch_id) + count, to_number(kMaxBranchId) + 1)};
    skipped_branches.emplace(next_branch_id, end);
    next_branch_id = end;
    next_generation += count;
}

void BranchTable::remove_unused_branches(std::span<const OwnedDataset> datasets) {
    absl::flat_hash_set<BranchId> used_branches;
    for (const OwnedDataset& owned : datasets) used_branches.insert(owned.dataset.branch);
    // A branch has a higher id than its origin.
    for (auto entry = origins.rbegin(); entry != origins.rend(); ++entry) {
        if (used_branches.contains(entry->first)) used_branches.insert(entry->second.branch);
    }
    std::erase_if(origins, [&](const auto& entry) { return !used_branches.contains(entry.first); });
}

}  // namespace vdarray
