#include "store/stack_resolver.h"

#include <algorithm>
#include <tuple>

namespace vdarray {

void StackResolver::resolve_stack(EntryStack stack) {
    nodes_.clear();
    assignments_.clear();
    unknown_entry_indexes_.clear();
    const KeyRange keys = stack.front().keys;
    const FamilyId family = get_block_family(keys.begin);
    // Format version 1 joined the tombstones of consecutive volumes.
    const bool spans_families = get_block_family(keys.end - 1) != family;
    for (uint32_t index = stack.size(); index-- > 0;) {
        const auto scope = spans_families ? std::nullopt : tree_.find_scope(family, stack[index].version);
        if (!scope) {
            unknown_entry_indexes_.push_back(index);
        } else if (scope->datasets.get_count() > 0) {
            nodes_.push_back({index, *scope});
        }
    }
    // Two scopes are disjoint or nested, and the inner one is that of the higher version.
    const auto get_preorder_key = [](const Node& node) {
        return std::tuple(node.scope.datasets.begin, ~node.scope.datasets.end, ~node.entry_index);
    };
    if (!std::ranges::is_sorted(nodes_, {}, get_preorder_key)) std::ranges::sort(nodes_, {}, get_preorder_key);
    assign_datasets();
}

void StackResolver::assign_datasets() {
    uint32_t open_index = kNoNode;  // The innermost node whose scope includes `next_dataset`.
    uint32_t next_dataset = 0;
    const auto assign_datasets_below = [&](uint32_t limit) {
        for (; open_index != kNoNode; open_index = nodes_[open_index].parent_index) {
            Node& node = nodes_[open_index];
            if (const uint32_t end = std::min(limit, node.scope.datasets.end); end > next_dataset) {
                assignments_.push_back({open_index, {next_dataset, end}});
                node.dataset_count += end - next_dataset;
                next_dataset = end;
            }
            if (node.scope.datasets.end > limit) break;
        }
        next_dataset = limit;
    };
    for (uint32_t index = 0; index < nodes_.size(); ++index) {
        assign_datasets_below(nodes_[index].scope.datasets.begin);
        nodes_[index].parent_index = std::exchange(open_index, index);
    }
    assign_datasets_below(std::numeric_limits<uint32_t>::max());
}

}  // namespace vdarray
