#pragma once

#include "store/chunk.h"
#include "store/stack_resolver.h"

namespace vdarray {

// Removes the entries that no dataset needs from the merge of adjacent runs.
class VersionPruner {
public:
    // `is_base` means that no older run exists. Tombstones that hide no block are then removed too, and generations are
    // lowered as far as no dataset can tell, so that a volume without snapshots has only version 0.
    VersionPruner(const VersionTree& tree, const ShardAddress& shard, bool is_base)
        : tree_(tree), shard_(shard), is_base_(is_base), resolver_(tree) {}

    void prune_entries(EntryList& entries);
    // Returns the stored bytes of the blocks removed so far.
    uint64_t get_pruned_bytes() const { return pruned_bytes_; }
    const FamilyBlockCounts& get_pruned_block_counts() const { return pruned_block_counts_; }

private:
    bool is_family_plain(FamilyId family);
    void mark_used_nodes(EntryStack stack);
    // Sets `is_needed_`, and may lower versions.
    void mark_needed_entries(std::span<MapEntry> stack);

    const VersionTree& tree_;
    const ShardAddress& shard_;
    const bool is_base_;
    StackResolver resolver_;
    uint64_t pruned_bytes_ = 0;
    FamilyBlockCounts pruned_block_counts_;
    std::optional<FamilyId> last_family_;
    bool is_last_family_plain_ = false;
    std::vector<uint8_t> is_needed_;  // By entry.
    std::vector<uint8_t> is_used_;    // By node: a dataset sees the entry, or reads it through incomplete ones.
    std::vector<uint8_t> has_data_;   // By node: the nearest used entry from there to the root is a block.
};

}  // namespace vdarray
