#include "format/retained_datasets.h"

#include <algorithm>

namespace vdarray {

RetainedSnapshots RetainedSnapshots::make(std::span<const VolumeDataset> snapshots, Generation generation_limit,
                                          size_t max_size) {
    std::map<Generation, std::vector<BranchId>> branches_by_generation;
    for (const auto& [branch, generation] : snapshots) branches_by_generation[generation].push_back(branch);
    RetainedSnapshots retained{generation_limit};
    size_t size = 0;
    for (auto& [generation, branches] : branches_by_generation) {
        std::ranges::sort(branches);
        size += sizeof(Generation);
        if (!retained.generations_by_branches.contains(branches))
            size += 2 * sizeof(uint32_t) + std::span(branches).size_bytes();
        if (size > max_size) {
            retained.generation_limit = std::min(generation_limit, generation);
            break;
        }
        retained.generations_by_branches[branches].push_back(generation);
    }
    return retained;
}

bool RetainedSnapshots::is_snapshot_omitted(VolumeDataset snapshot) const {
    return snapshot.generation < generation_limit &&
           std::ranges::none_of(
               generations_by_branches,
               [&](const auto& entry) {
                   return std::ranges::binary_search(entry.first, snapshot.branch) &&
                          std::ranges::binary_search(entry.second, snapshot.generation);
               });
}

std::vector<VolumeDataset> RetainedSnapshots::list_snapshots() const {
    std::vector<VolumeDataset> snapshots;
    for (const auto& [branches, generations] : generations_by_branches) {
        for (const BranchId branch : branches) {
            for (const Generation generation : generations) snapshots.push_back({branch, generation});
        }
    }
    return snapshots;
}

bool RetainedHeads::is_head_omitted(BranchId branch) const {
    return branch < kFirstDerivedBranchId
               ? std::ranges::binary_search(omitted_first_branches, branch)
               : branch < branch_limit && !std::ranges::binary_search(derived_branches, branch);
}

}  // namespace vdarray
