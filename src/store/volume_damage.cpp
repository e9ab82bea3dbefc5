#include "store/volume_damage.h"

#include <algorithm>

#include "store/run_merger.h"
#include "store/stack_resolver.h"

namespace vdarray {
namespace {

class DamageScan {
public:
    DamageScan(const VersionTree& tree, std::span<const SegmentUsage> table, const std::set<SegmentId>& segments)
        : tree_(tree), resolver_(tree), is_segment_damaged_(table.size()), range_ends_(tree.get_views().size()) {
        for (size_t index = 0; index < table.size(); ++index) {
            is_segment_damaged_[index] = segments.contains(table[index].id);
        }
    }

    void add_stack(EntryStack stack) {
        const auto is_damaged = [this](const MapEntry& entry) {
            return !entry.is_tombstone() && is_segment_damaged_[entry.location.segment_index];
        };
        if (std::ranges::none_of(stack, is_damaged)) return;
        resolver_.resolve_stack(stack);
        for (const uint32_t index : resolver_.get_unknown_entry_indexes()) {
            if (is_damaged(stack[index])) result_.volumes.insert(get_block_volume(stack[index].keys.begin));
        }
        for (const auto& [node_index, views] : resolver_.get_assignments()) {
            if (!is_damaged(stack[resolver_.get_nodes()[node_index].entry_index])) continue;
            range_ends_[views.begin] = std::max(range_ends_[views.begin], views.end);
        }
    }

    AffectedViews take_result() {
        for (uint32_t index = 0, end = 0; index < range_ends_.size(); ++index) {
            end = std::max(end, range_ends_[index]);
            if (index >= end) continue;
            if (const auto& [view, volume] = tree_.get_views()[index]; view.is_head()) {
                result_.volumes.insert(volume);
            } else {
                result_.snapshots.insert(view);
            }
        }
        return std::move(result_);
    }

private:
    const VersionTree& tree_;
    StackResolver resolver_;
    std::vector<bool> is_segment_damaged_;
    std::vector<uint32_t> range_ends_;  // Of the longest affected range of views that begins at each index.
    AffectedViews result_;
};

}  // namespace

Task<Result<AffectedViews>> find_views_in_segments(const ChunkReader& reader, const RunList& runs,
                                                   const VersionTree& tree, const std::set<SegmentId>& segments) {
    RunMerger merger(reader, runs);
    DamageScan scan(tree, merger.get_segments(), segments);
    while (!merger.is_finished()) {
        const Result<EntryList> entries = co_await merger.read_next_entries();
        CO_RETURN_IF_ERROR(entries.status());
        visit_stacks(*entries, [&scan](EntryStack stack) { scan.add_stack(stack); });
        co_await sleep_for(0ns);
    }
    co_return scan.take_result();
}

}  // namespace vdarray
