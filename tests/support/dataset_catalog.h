// Makes the catalog edits and markers of snapshots, clones and deletions for one StoreHarness.
#pragma once

#include "store/version_tree.h"
#include "support/store_harness.h"

namespace vdarray {

// A head reports its usage under its branch id.
class DatasetCatalog {
public:
    // Has the volumes 1 to `volume_count`, of which the store learns with the first edit.
    DatasetCatalog(StoreHarness& harness, VolumeId volume_count)
        : harness_(harness), next_volume_id_(volume_count + 1) {
        for (VolumeId volume = 1; volume <= volume_count; ++volume) datasets_.push_back({{BranchId{volume}}, volume});
    }

    Generation take_snapshot(std::span<const BranchId> branches) {
        const Generation generation = table_.next_generation++;
        for (const BranchId branch : branches) datasets_.push_back({{branch, generation}, to_number(branch)});
        publish_tree();
        harness_.apply_record(Operation::kMarker, generation, 0, 0);
        return generation;
    }
    VolumeDataset take_snapshot(BranchId branch) { return {branch, take_snapshot(std::span(&branch, 1))}; }
    BranchId clone_snapshot(VolumeDataset snapshot) {
        const BranchId branch = *table_.add_branch(snapshot);
        datasets_.push_back({{branch}, to_number(branch)});
        publish_tree();
        return branch;
    }
    void remove_dataset(VolumeDataset dataset) {
        const FamilyId family = harness_.get_version_tree()->get_family(dataset.branch);
        std::erase_if(datasets_, [dataset](const OwnedDataset& owned) { return owned.dataset == dataset; });
        table_.remove_unused_branches(datasets_);
        publish_tree();
        if (harness_.get_version_tree()->get_family_datasets(family).get_count() == 0)
            harness_.apply_record(Operation::kDropVolume, get_first_branch(family), 0, 0);
    }
    // Makes this catalog replace a later one, as a forced takeover does.
    void force_takeover() {
        constexpr uint32_t kIdGap = 100;
        next_volume_id_ += kIdGap;
        table_.skip_ids(kIdGap);
        publish_tree();
    }
    Generation get_last_generation() const { return table_.next_generation - 1; }

private:
    void publish_tree() {
        harness_.set_version_tree(std::make_shared<const VersionTree>(table_, next_volume_id_, datasets_));
    }

    StoreHarness& harness_;
    VolumeId next_volume_id_;
    BranchTable table_;
    std::vector<OwnedDataset> datasets_;
};

}  // namespace vdarray
