#pragma once

#include "store/map_entry.h"
#include "store/version_tree.h"

namespace vdarray {

// Finds the entry of a stack that each dataset sees, in a time that does not depend on the number of datasets.
class StackResolver {
public:
    static constexpr uint32_t kNoNode = std::numeric_limits<uint32_t>::max();

    // An entry from which some dataset descends.
    struct Node {
        uint32_t entry_index = 0;
        VersionTree::VersionScope scope;
        uint32_t parent_index = kNoNode;  // Of the node that its datasets would see without it. Below the node's own.
        uint32_t dataset_count = 0;       // Of the datasets that see it.
    };
    struct Assignment {
        uint32_t node_index = 0;
        DatasetRange datasets;  // Not empty.
    };

    explicit StackResolver(const VersionTree& tree) : tree_(tree) {}

    // The getters describe the last stack. The entries that they omit are garbage.
    void resolve_stack(EntryStack stack);
    std::span<const Node> get_nodes() const { return nodes_; }
    std::span<const Assignment> get_assignments() const { return assignments_; }
    std::span<const uint32_t> get_unknown_entry_indexes() const { return unknown_entry_indexes_; }

private:
    void assign_datasets();

    const VersionTree& tree_;
    std::vector<Node> nodes_;
    std::vector<Assignment> assignments_;
    std::vector<uint32_t> unknown_entry_indexes_;
};

}  // namespace vdarray
