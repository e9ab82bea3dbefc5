// Compares the version tree, pruning and usage counts with a model that lists the versions of each dataset.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "io/random.h"
#include "store/family_usage_counter.h"
#include "store/version_pruner.h"

namespace vdarray {
namespace {

constexpr FamilyId kFamily{1};
constexpr KeyRange kKeys{make_block_key(kFamily, 0), make_block_key(kFamily, 0) + 1};

// The history of one block under random writes, discards, snapshots, clones and removals.
struct BlockHistory {
    explicit BlockHistory(uint64_t seed) {
        SeededRandom random(seed);
        std::map<BlockVersion, uint32_t, std::greater<>> version_lengths;
        for (uint32_t step = 1, count = random.generate_below(300); step < count && !dataset_lengths.empty(); ++step) {
            // Preferring the newest datasets gives long chains.
            const size_t distance = random.generate_below(1 + random.generate_below(dataset_lengths.size()));
            const auto [dataset, length] = *std::next(dataset_lengths.rbegin(), distance);
            const uint64_t choice = random.generate_below(8);
            if (choice == 0) {
                dataset_lengths.erase(dataset);
            } else if (!dataset.is_head()) {
                dataset_lengths[{*table.add_branch(dataset)}] = length;
            } else if (choice < 4) {
                dataset_lengths[{dataset.branch, table.next_generation++}] = length;
            } else {
                dataset_lengths[dataset] = choice == 4 ? 0 : step;
                version_lengths[make_block_version(dataset.branch, table.next_generation - 1)] =
                    dataset_lengths[dataset];
            }
            if (step == count / 2) outdated_tree = make_tree();
        }
        for (const auto& [version, length] : version_lengths) stack.push_back({kKeys, {.length = length}, version});
    }

    std::shared_ptr<const VersionTree> make_tree() {
        std::vector<OwnedDataset> datasets;
        datasets.reserve(dataset_lengths.size());
        for (const auto& [dataset, length] : dataset_lengths) datasets.push_back({dataset, to_number(dataset.branch)});
        table.remove_unused_branches(datasets);
        return std::make_shared<const VersionTree>(table, to_number(kFamily) + 1, datasets);
    }

    void check_datasets(const VersionTree& tree) const {
        for (const auto& [dataset, expected_length] : dataset_lengths) {
            RC_ASSERT(!tree.is_dataset_removed(dataset));
            const VersionFilter filter = tree.make_filter(dataset).value();
            const auto entry = std::ranges::find_if(stack, [&](auto& next) { return filter.is_visible(next.version); });
            RC_ASSERT((entry == stack.end() ? 0 : entry->location.length) == expected_length);
        }
    }

    BranchTable table;
    std::map<VolumeDataset, uint32_t> dataset_lengths{
        {{get_first_branch(kFamily)}, 0}};  // Each write has its own length. 0: zeros.
    EntryList stack;
    std::shared_ptr<const VersionTree> outdated_tree = std::make_shared<const VersionTree>();
};

RC_GTEST_PROP(VersionPruner, KeepsExactlyTheBlocksThatDatasetsSee, (uint64_t seed, bool is_base)) {
    BlockHistory history(seed);
    const auto tree = history.make_tree();
    const ShardAddress shard;
    history.check_datasets(*tree);
    for (const auto& pruning_tree : {history.outdated_tree, tree, history.outdated_tree}) {
        VersionPruner(*pruning_tree, shard, is_base).prune_entries(history.stack);
        history.check_datasets(*tree);
    }
    if (history.dataset_lengths.empty()) return;  // Only a drop deletes a family without datasets.
    std::set<uint32_t> seen_lengths{0};
    for (const auto& [dataset, length] : history.dataset_lengths) seen_lengths.insert(length);
    for (const MapEntry& entry : history.stack) RC_ASSERT(seen_lengths.contains(entry.location.length));
    if (is_base && seen_lengths.size() == 1) RC_ASSERT(history.stack.empty());
}

RC_GTEST_PROP(FamilyUsageCounter, MatchesModel, (uint64_t seed)) {
    BlockHistory history(seed);
    const auto tree = history.make_tree();
    RC_PRE(tree->get_fingerprint(kFamily) != VersionTree::kPlainFingerprint);
    const ShardAddress shard;
    VersionPruner(*tree, shard, /*is_base=*/true).prune_entries(history.stack);
    FamilyUsageCounter counter(*tree);
    counter.add_entries(history.stack);
    FamilyUsage usage = counter.take_usages()[kFamily];

    std::map<uint32_t, std::vector<VolumeDataset>> datasets_by_length;
    for (const auto& [dataset, length] : history.dataset_lengths) datasets_by_length[length].push_back(dataset);
    uint64_t snapshot_bytes = 0;
    for (const auto& [length, datasets] : datasets_by_length) {
        if (std::ranges::none_of(datasets, &VolumeDataset::is_head)) snapshot_bytes += length;
        for (const VolumeDataset dataset : datasets) {
            if (dataset.is_head()) RC_ASSERT(usage.volumes[to_number(dataset.branch)].stored_bytes == length);
            RC_ASSERT(usage.exclusive_bytes[dataset] == (datasets.size() == 1 && !dataset.is_head() ? length : 0));
        }
    }
    RC_ASSERT(usage.snapshot_bytes == snapshot_bytes);
}

TEST(VersionPruner, KeepsTombstoneThatSpansRemovedAndExistingVolume) {
    const std::vector<OwnedDataset> datasets{{{BranchId{2}}, 2}};
    const VersionTree tree({}, 3, datasets);
    const ShardAddress shard;
    EntryList entries{{.keys = {make_block_key(FamilyId{1}, 0), make_block_key(FamilyId{2}, kMiB)}}};
    VersionPruner(tree, shard, /*is_base=*/false).prune_entries(entries);
    EXPECT_EQ(entries.size(), 1U);
}

}  // namespace
}  // namespace vdarray
