#pragma once

#include "format/versions.h"

namespace vdarray {

// Tells the entries of one block of a family apart: a branch number above a generation. The first branch has number 0.
// Of the versions that a dataset sees, the highest is the newest.
using BlockVersion = uint64_t;

constexpr unsigned kGenerationBits = 32;

constexpr BlockVersion make_block_version(BranchId branch, Generation generation) {
    const uint64_t branch_number =
        branch < kFirstDerivedBranchId ? 0 : to_number(branch) - to_number(kFirstDerivedBranchId) + 1;
    return branch_number << kGenerationBits | generation;
}
constexpr Generation get_version_generation(BlockVersion version) { return static_cast<Generation>(version); }
constexpr uint32_t get_version_branch_number(BlockVersion version) { return version >> kGenerationBits; }
constexpr BranchId get_version_branch(BlockVersion version, FamilyId family) {
    const uint32_t branch_number = get_version_branch_number(version);
    return branch_number == 0 ? get_first_branch(family)
                              : BranchId{to_number(kFirstDerivedBranchId) + branch_number - 1};
}

}  // namespace vdarray
