#include "store/version_pruner.h"

#include <algorithm>

namespace vdarray {

inline bool VersionPruner::is_family_plain(FamilyId family) {
    if (last_family_ != family) {
        last_family_ = family;
        is_last_family_plain_ = tree_.get_fingerprint(family) == VersionTree::kPlainFingerprint;
    }
    return is_last_family_plain_;
}

void VersionPruner::prune_entries(EntryList& entries) {
    auto output = entries.begin();
    for (auto next = entries.begin(); next != entries.end();) {
        if (next->version == 0 && !next->is_tombstone() && is_family_plain(get_block_family(next->keys.begin))) {
            if (output != next) *output = *next;
            ++output;
            ++next;
            continue;
        }
        mark_needed_entries({next, get_first_stack({next, entries.end()}).size()});
        for (const bool is_needed : is_needed_) {
            if (is_needed) {
                *output++ = *next;
            } else if (!next->is_tombstone()) {
                pruned_bytes_ += next->location.length;
                ++pruned_block_counts_[get_block_family(next->keys.begin)];
            }
            ++next;
        }
    }
    entries.erase(output, entries.end());
}

void VersionPruner::mark_used_nodes(EntryStack stack) {
    const std::span nodes = resolver_.get_nodes();
    is_used_.assign(nodes.size(), false);
    for (size_t index = nodes.size(); index-- > 0;) {
        const StackResolver::Node& node = nodes[index];
        is_used_[index] |= node.dataset_count > 0;
        if (is_used_[index] && stack[node.entry_index].is_incomplete() && node.parent_index != StackResolver::kNoNode)
            is_used_[node.parent_index] = true;
    }
}

void VersionPruner::mark_needed_entries(std::span<MapEntry> stack) {
    resolver_.resolve_stack(stack);
    const bool is_lost = is_map_lost(shard_, stack.front().keys.begin);
    is_needed_.assign(stack.size(), false);
    has_data_.clear();
    mark_used_nodes(stack);
    // An incomplete entry and the one that it needs can have the same lowest version.
    const bool lowers_versions = is_base_ && std::ranges::none_of(stack, &MapEntry::is_incomplete);
    for (const StackResolver::Node& node : resolver_.get_nodes()) {
        MapEntry& entry = stack[node.entry_index];
        const bool hides_data = node.parent_index == StackResolver::kNoNode ? is_lost : has_data_[node.parent_index];
        const bool is_used = is_used_[has_data_.size()];
        has_data_.push_back(is_used ? !entry.is_tombstone() : hides_data);
        is_needed_[node.entry_index] = is_used && (!entry.is_tombstone() || !is_base_ || hides_data);
        if (lowers_versions) entry.version = node.scope.lowest_version;
    }
    if (resolver_.get_unknown_entry_indexes().empty() || (is_base_ && !is_lost && !has_block(stack))) return;
    for (const uint32_t index : resolver_.get_unknown_entry_indexes()) is_needed_[index] = true;
}

}  // namespace vdarray
