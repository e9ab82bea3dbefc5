// Compares the version tree, pruning and usage counts with a model that lists the versions of each view.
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
        for (uint32_t step = 1, count = random.generate_below(300); step < count && !view_lengths.empty(); ++step) {
            // Preferring the newest views gives long chains.
            const size_t distance = random.generate_below(1 + random.generate_below(view_lengths.size()));
            const auto [view, length] = *std::next(view_lengths.rbegin(), distance);
            const uint64_t choice = random.generate_below(8);
            if (choice == 0) {
                view_lengths.erase(view);
            } else if (!view.is_head()) {
                view_lengths[{*table.add_branch(view)}] = length;
            } else if (choice < 4) {
                view_lengths[{view.branch, table.next_generation++}] = length;
            } else {
                view_lengths[view] = choice == 4 ? 0 : step;
                version_lengths[make_block_version(view.branch, table.next_generation - 1)] = view_lengths[view];
            }
            if (step == count / 2) outdated_tree = make_tree();
        }
        for (const auto& [version, length] : version_lengths) stack.push_back({kKeys, {.length = length}, version});
    }

    std::shared_ptr<const VersionTree> make_tree() {
        std::vector<OwnedView> views;
        views.reserve(view_lengths.size());
        for (const auto& [view, length] : view_lengths) views.push_back({view, to_number(view.branch)});
        table.remove_unused_branches(views);
        return std::make_shared<const VersionTree>(table, to_number(kFamily) + 1, views);
    }

    void check_views(const VersionTree& tree) const {
        for (const auto& [view, expected_length] : view_lengths) {
            RC_ASSERT(!tree.is_view_removed(view));
            const VersionFilter filter = tree.make_filter(view).value();
            const auto entry = std::ranges::find_if(stack, [&](auto& next) { return filter.is_visible(next.version); });
            RC_ASSERT((entry == stack.end() ? 0 : entry->location.length) == expected_length);
        }
    }

    BranchTable table;
    std::map<VolumeView, uint32_t> view_lengths{
        {{get_first_branch(kFamily)}, 0}};  // Each write has its own length. 0: zeros.
    EntryList stack;
    std::shared_ptr<const VersionTree> outdated_tree = std::make_shared<const VersionTree>();
};

RC_GTEST_PROP(VersionPruner, KeepsExactlyTheBlocksThatViewsSee, (uint64_t seed, bool is_base)) {
    BlockHistory history(seed);
    const auto tree = history.make_tree();
    const ShardAddress shard;
    history.check_views(*tree);
    for (const auto& pruning_tree : {history.outdated_tree, tree, history.outdated_tree}) {
        VersionPruner(*pruning_tree, shard, is_base).prune_entries(history.stack);
        history.check_views(*tree);
    }
    if (history.view_lengths.empty()) return;  // Only a drop deletes a family without views.
    std::set<uint32_t> seen_lengths{0};
    for (const auto& [view, length] : history.view_lengths) seen_lengths.insert(length);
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

    std::map<uint32_t, std::vector<VolumeView>> views_by_length;
    for (const auto& [view, length] : history.view_lengths) views_by_length[length].push_back(view);
    uint64_t snapshot_bytes = 0;
    for (const auto& [length, views] : views_by_length) {
        if (std::ranges::none_of(views, &VolumeView::is_head)) snapshot_bytes += length;
        for (const VolumeView view : views) {
            if (view.is_head()) RC_ASSERT(usage.volumes[to_number(view.branch)].stored_bytes == length);
            RC_ASSERT(usage.exclusive_bytes[view] == (views.size() == 1 && !view.is_head() ? length : 0));
        }
    }
    RC_ASSERT(usage.snapshot_bytes == snapshot_bytes);
}

TEST(VersionPruner, KeepsTombstoneThatSpansRemovedAndExistingVolume) {
    const std::vector<OwnedView> views{{{BranchId{2}}, 2}};
    const VersionTree tree({}, 3, views);
    const ShardAddress shard;
    EntryList entries{{.keys = {make_block_key(FamilyId{1}, 0), make_block_key(FamilyId{2}, kMiB)}}};
    VersionPruner(tree, shard, /*is_base=*/false).prune_entries(entries);
    EXPECT_EQ(entries.size(), 1U);
}

}  // namespace
}  // namespace vdarray
