#include "store/superseded_segments.h"

#include <absl/container/flat_hash_set.h>

#include "common/mutation.h"
#include "store/manifest.h"

namespace vdarray {

SegmentList list_omitted_segments(const RunList& earlier_runs, const RunList& runs) {
    SegmentList segments;
    if (earlier_runs.empty()) return segments;
    const std::vector<SegmentId> held_ids = list_live_segments(runs);
    for (const RunPointer& run : earlier_runs) {
        std::ranges::copy_if(run->footer.segments, std::back_inserter(segments), [&](const SegmentUsage& segment) {
            return !segment.is_released() && !std::ranges::binary_search(held_ids, segment.id);
        });
    }
    std::ranges::sort(segments, {}, &SegmentUsage::id);
    segments.erase(std::ranges::unique(segments, {}, &SegmentUsage::id).begin(), segments.end());
    return segments;
}

bool SupersededSegments::update_segments(std::optional<RunList> earlier_runs, const RunList& local_runs) {
    if (!is_rule_enabled(Rule::kKeepStripsOfDurableCheckpoint)) return false;
    absl::flat_hash_set<RunPointer> known_runs(local_runs.begin(), local_runs.end());
    const bool has_merged =
        !std::ranges::all_of(local_runs_, [&](const RunPointer& run) { return known_runs.contains(run); });
    RunList replaced_runs;
    const auto add_runs = [&](const RunList& runs) {
        for (const RunPointer& run : runs) {
            if (known_runs.insert(run).second) replaced_runs.push_back(run);
        }
    };
    if (earlier_runs) add_runs(*earlier_runs);
    const bool is_complete = earlier_runs && std::ranges::none_of(replaced_runs, &Run::is_placeholder);
    // Even a partial live set drops a segment that it has listed and then removes.
    if (!is_complete) {
        add_runs(replaced_runs_);
        add_runs(local_runs_);
    }
    local_runs_ = is_complete && replaced_runs.empty() ? RunList() : local_runs;
    if (!has_merged && is_complete == is_complete_ && replaced_runs == replaced_runs_) return false;
    is_complete_ = is_complete;
    replaced_runs_ = std::move(replaced_runs);
    segments_ = std::make_shared<const SegmentList>(list_omitted_segments(replaced_runs_, local_runs));
    return true;
}

bool SupersededSegments::may_contain_segment(SegmentId id) const {
    return !is_complete_ || std::ranges::binary_search(*segments_, id, {}, &SegmentUsage::id);
}

}  // namespace vdarray
