#include "store/volume_damage.h"

#include <algorithm>

#include "store/run_merger.h"
#include "store/stack_resolver.h"

namespace vdarray {
namespace {

class DamageScan {
public:
    DamageScan(const VersionTree& tree, const RunMerger& merger, const std::set<SegmentId>& segments)
        : tree_(tree), merger_(merger), resolver_(tree), range_ends_(tree.get_datasets().size()) {
        for (const SegmentUsage& segment : merger.get_segments())
            is_segment_damaged_.push_back(segments.contains(segment.id));
    }

    void add_stack(EntryStack stack) {
        const auto is_damaged = [this](const MapEntry& entry) { return is_entry_damaged(entry); };
        if (std::ranges::none_of(stack, is_damaged)) return;
        resolver_.resolve_stack(stack);
        for (const uint32_t index : resolver_.get_unknown_entry_indexes()) {
            if (is_damaged(stack[index])) result_.volumes.insert(to_number(get_block_family(stack[index].keys.begin)));
        }
        std::vector<bool> is_node_damaged;
        for (const StackResolver::Node& node : resolver_.get_nodes()) {
            const MapEntry& entry = stack[node.entry_index];
            const bool needs_parent =
                node.parent_index != StackResolver::kNoNode && entry.is_incomplete() &&
                merger_.get_incomplete_block(entry).fallback == IncompleteBlock::Fallback::kOlderEntries;
            is_node_damaged.push_back(is_damaged(entry) || (needs_parent && is_node_damaged[node.parent_index]));
        }
        for (const auto& [node_index, datasets] : resolver_.get_assignments()) {
            if (!is_node_damaged[node_index]) continue;
            range_ends_[datasets.begin] = std::max(range_ends_[datasets.begin], datasets.end);
        }
    }

    AffectedDatasets take_result() {
        for (uint32_t index = 0, end = 0; index < range_ends_.size(); ++index) {
            end = std::max(end, range_ends_[index]);
            if (index >= end) continue;
            if (const auto& [dataset, volume] = tree_.get_datasets()[index]; dataset.is_head()) {
                result_.volumes.insert(volume);
            } else {
                result_.snapshots.insert(dataset);
            }
        }
        return std::move(result_);
    }

private:
    bool is_entry_damaged(const MapEntry& entry) const {
        const auto is_chunk_damaged = [this](const ChunkLocation& chunk) {
            return is_segment_damaged_[chunk.segment_index];
        };
        if (!entry.is_incomplete()) return !entry.is_tombstone() && is_chunk_damaged(entry.location);
        const IncompleteBlock& block = merger_.get_incomplete_block(entry);
        return block.fallback == IncompleteBlock::Fallback::kNone || is_chunk_damaged(entry.location) ||
               std::ranges::any_of(block.older_chunks, is_chunk_damaged);
    }

    const VersionTree& tree_;
    const RunMerger& merger_;
    StackResolver resolver_;
    std::vector<bool> is_segment_damaged_;
    std::vector<uint32_t> range_ends_;  // Of the longest affected range of datasets that begins at each index.
    AffectedDatasets result_;
};

}  // namespace

bool may_have_lost_sectors(const RunList& runs) {
    return std::ranges::any_of(runs, [](const RunPointer& run) {
        return run->reference.format_version < kSinceVersion3.version ||
               std::ranges::count(run->footer.incomplete_blocks, IncompleteBlock::Fallback::kNone,
                                  &IncompleteBlock::fallback) > 0;
    });
}

Task<Result<AffectedDatasets>> find_datasets_in_segments(const ChunkReader& reader, const RunList& runs,
                                                         const VersionTree& tree, const std::set<SegmentId>& segments) {
    RunMerger merger(reader, runs);
    DamageScan scan(tree, merger, segments);
    while (!merger.is_finished()) {
        const Result<EntryList> entries = co_await merger.read_next_entries();
        CO_RETURN_IF_ERROR(entries.status());
        visit_stacks(*entries, [&scan](EntryStack stack) { scan.add_stack(stack); });
        co_await sleep_for(0ns);
    }
    co_return scan.take_result();
}

}  // namespace vdarray
