#include "store/version_tree.h"

#include <algorithm>

#include "common/assert.h"
#include "io/random.h"

namespace vdarray {
namespace {

Generation get_generation_limit(VolumeDataset dataset) {
    return dataset.is_head() ? VersionTree::kNoLimit : dataset.generation;
}

// A dataset of a branch, or a branch that derives from it.
struct CutSource {
    std::pair<Generation, BranchId> get_order() const { return {limit, child == nullptr ? kNoBranch : child->id}; }

    Generation limit = 0;
    const OwnedDataset* dataset = nullptr;
    VersionTree::Branch* child = nullptr;
};

}  // namespace

VersionTree::VersionTree(const BranchTable& table, VolumeId next_volume_id, std::span<const OwnedDataset> datasets)
    : next_volume_id_(next_volume_id),
      next_branch_id_(table.next_branch_id),
      next_generation_(table.next_generation),
      skipped_branches_(table.skipped_branches) {
    add_branches(table, datasets);
    number_datasets(datasets);
    for (Branch& branch : branches_) {
        if (branch.parent == nullptr) branch.fingerprint = compute_fingerprint(branch);
    }
}

void VersionTree::add_branches(const BranchTable& table, std::span<const OwnedDataset> datasets) {
    std::vector<FamilyId> families;
    const auto add_family = [&](BranchId id) {
        if (id < kFirstDerivedBranchId && branches_by_id_.try_emplace(id).second)
            families.push_back(get_first_branch_family(id));
    };
    for (const OwnedDataset& owned : datasets) add_family(owned.dataset.branch);
    for (const auto& [id, origin] : table.origins) add_family(origin.branch);
    std::ranges::sort(families);

    branches_.reserve(families.size() + table.origins.size());
    for (const FamilyId family : families) {
        Branch& branch = branches_.emplace_back(Branch{.id = get_first_branch(family), .family = family});
        branch.jump_target = branches_by_id_[branch.id] = &branch;
    }
    for (const auto& [id, origin] : table.origins) {
        const Branch& parent = get_branch(origin.branch);
        const Branch& ancestor = *parent.jump_target;
        // Two jumps of equal length are combined, as in a skew-binary random-access list.
        const bool are_jumps_equal = parent.depth - ancestor.depth == ancestor.depth - ancestor.jump_target->depth;
        branches_.push_back({.id = id,
                             .family = parent.family,
                             .origin_generation = origin.generation,
                             .depth = parent.depth + 1,
                             .parent = &parent,
                             .jump_target = are_jumps_equal ? ancestor.jump_target : &parent});
        branches_by_id_[id] = &branches_.back();
    }
}

void VersionTree::number_datasets(std::span<const OwnedDataset> datasets) {
    std::vector<std::vector<CutSource>> sources(branches_.size());
    std::vector<uint32_t> dataset_counts(branches_.size());
    for (const OwnedDataset& owned : datasets) {
        const size_t index = &get_branch(owned.dataset.branch) - branches_.data();
        sources[index].push_back({.limit = get_generation_limit(owned.dataset), .dataset = &owned});
        ++dataset_counts[index];
        if (owned.dataset.is_head()) heads_.insert(owned.dataset.branch);
    }
    for (size_t index = branches_.size(); index-- > 0;) {
        Branch& branch = branches_[index];
        if (branch.parent == nullptr) break;
        const size_t parent_index = branch.parent - branches_.data();
        sources[parent_index].push_back({.limit = branch.origin_generation, .child = &branch});
        dataset_counts[parent_index] += dataset_counts[index];
    }

    datasets_.resize(datasets.size());
    uint32_t next_family_dataset = 0;
    for (size_t index = 0; index < branches_.size(); ++index) {
        Branch& branch = branches_[index];
        if (branch.parent == nullptr) {
            branch.datasets.begin = next_family_dataset;
            next_family_dataset += dataset_counts[index];
        }
        std::ranges::sort(sources[index], {}, &CutSource::get_order);
        branch.datasets.end = branch.datasets.begin;
        branch.cuts.reserve(sources[index].size());
        for (const CutSource& source : sources[index]) {
            branch.cuts.push_back({source.limit, branch.datasets.end});
            if (source.dataset != nullptr) {
                datasets_[branch.datasets.end++] = *source.dataset;
            } else {
                source.child->datasets.begin = branch.datasets.end;
                branch.datasets.end += dataset_counts[source.child - branches_.data()];
            }
        }
    }
}

uint64_t VersionTree::compute_fingerprint(const Branch& first_branch) const {
    const std::span datasets = get_datasets().subspan(first_branch.datasets.begin, first_branch.datasets.get_count());
    if (datasets.empty() || (datasets.size() == 1 && datasets.front().dataset == VolumeDataset{first_branch.id}))
        return kPlainFingerprint;
    uint64_t fingerprint = kPlainFingerprint + 1;
    for (const auto& [dataset, volume] : datasets) {
        fingerprint += SeededRandom(make_block_version(dataset.branch, dataset.generation)).generate_uint64();
    }
    return fingerprint;
}

const VersionTree::Branch* VersionTree::find_branch(BranchId id) const {
    const auto entry = branches_by_id_.find(id);
    return entry == branches_by_id_.end() ? nullptr : entry->second;
}

VersionTree::Branch& VersionTree::get_branch(BranchId id) {
    const auto entry = branches_by_id_.find(id);
    ASSERT_INVARIANT(entry != branches_by_id_.end(), "the catalog refers to branch={}, which has no origin",
                     to_number(id));
    return *entry->second;
}

bool VersionTree::is_branch_skipped(BranchId id) const {
    const auto next_range = skipped_branches_.upper_bound(id);
    return next_range != skipped_branches_.begin() && id < std::prev(next_range)->second;
}

FamilyId VersionTree::get_family(BranchId branch) const {
    const Branch* derived_branch = branch < kFirstDerivedBranchId ? nullptr : find_branch(branch);
    return derived_branch == nullptr ? get_first_branch_family(branch) : derived_branch->family;
}

const OwnedDataset* VersionTree::find_dataset(VolumeDataset dataset) const {
    const Branch* branch = find_branch(dataset.branch);
    if (branch == nullptr || branch->cuts.empty()) return nullptr;
    // A dataset precedes the branches that derive from it.
    const auto cut = dataset.is_head() ? branch->cuts.end() - 1
                                       : std::ranges::lower_bound(branch->cuts, dataset.generation, {}, &Cut::limit);
    if (cut == branch->cuts.end() || cut->first_dataset == branch->datasets.end) return nullptr;
    return datasets_[cut->first_dataset].dataset == dataset ? &datasets_[cut->first_dataset] : nullptr;
}

bool VersionTree::is_dataset_removed(VolumeDataset dataset) const {
    if (dataset.is_head() && heads_.contains(dataset.branch)) return false;
    const bool is_branch_known = to_number(dataset.branch) < next_volume_id_ || dataset.branch >= kFirstDerivedBranchId;
    return is_branch_known && can_resolve_dataset(dataset) && find_dataset(dataset) == nullptr;
}

std::optional<VersionFilter> VersionTree::make_filter(VolumeDataset dataset) const {
    if (dataset.branch < kFirstDerivedBranchId)
        return VersionFilter(get_first_branch_family(dataset.branch), get_generation_limit(dataset));
    const Branch* branch = find_branch(dataset.branch);
    if (branch == nullptr) return std::nullopt;
    return VersionFilter(branch->family, get_generation_limit(dataset), {shared_from_this(), branch});
}

std::optional<VersionTree::VersionScope> VersionTree::find_scope(FamilyId family, BlockVersion version) const {
    const BranchId id = get_version_branch(version, family);
    const Generation generation = get_version_generation(version);
    if (id >= next_branch_id_ || generation >= next_generation_) return std::nullopt;
    const Branch* branch = find_branch(id);
    if (branch == nullptr || branch->family != family || branch->datasets.get_count() == 0) {
        if (get_family_datasets(family).get_count() == 0 || is_branch_skipped(id)) return std::nullopt;
        return VersionScope();
    }
    const auto cut = std::ranges::upper_bound(branch->cuts, generation, {}, &Cut::limit);
    if (cut == branch->cuts.end()) return VersionScope();
    const Generation lowest_generation = cut == branch->cuts.begin() ? branch->origin_generation : (cut - 1)->limit;
    return VersionScope{{cut->first_dataset, branch->datasets.end}, make_block_version(id, lowest_generation)};
}

DatasetRange VersionTree::get_family_datasets(FamilyId family) const {
    const Branch* branch = find_branch(get_first_branch(family));
    return branch == nullptr ? DatasetRange() : branch->datasets;
}

uint64_t VersionTree::get_fingerprint(FamilyId family) const {
    const Branch* branch = find_branch(get_first_branch(family));
    return branch == nullptr ? kPlainFingerprint : branch->fingerprint;
}

}  // namespace vdarray
