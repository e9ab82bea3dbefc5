#include "restore/timeline_graph.h"

namespace vdarray {

TimelineGraph::TimelineGraph(const StateList& states) {
    for (const StoredState* state : states) {
        const std::vector<Timeline>& timelines = state->catalog_root.history.timelines;
        for (size_t index = 1; index < timelines.size(); ++index) {
            const Timeline& parent = timelines[index - 1];
            fork_positions_[timelines[index].id] = {parent.id == kNoTimeline ? parent.view.value : parent.id,
                                                    {parent.view, timelines[index].fork_revision}};
        }
    }
}

std::vector<TimelineGraph::Position> TimelineGraph::trace_ancestry(const StoredState& state) const {
    std::vector<Position> positions{{state.get_timeline_id(), state.catalog_root.get_version()}};
    // The size limit ends a cycle in invalid input.
    while (positions.size() <= fork_positions_.size() && fork_positions_.contains(positions.back().timeline_id))
        positions.push_back(fork_positions_.at(positions.back().timeline_id));
    return positions;
}

bool TimelineGraph::is_ancestor(const StoredState& earlier, const StoredState& later) const {
    const std::vector<Position> positions = trace_ancestry(later);
    const auto position = std::ranges::find(positions, earlier.get_timeline_id(), &Position::timeline_id);
    if (position != positions.end()) return earlier.catalog_root.get_version() <= position->root_version;
    if (earlier.catalog_root.get_version() > positions.back().root_version) return false;
    // `earlier` predates the recorded ancestry.
    if (!earlier.has_timelines() && later.has_timelines()) return true;
    const Hold* hold = earlier.find_own_hold();
    return hold != nullptr && std::ranges::any_of(later.listed_holds, [&](const auto& entry) {
               return entry.first == earlier.hold_id && entry.second.state != HoldState::kPending &&
                      entry.second.get_qualified_name() == hold->get_qualified_name();
           });
}

StateList TimelineGraph::find_heads(const StateList& states) const {
    StateList sorted = states;
    std::ranges::sort(sorted, std::greater(), &StoredState::get_version);
    StateList heads;
    for (auto state = sorted.begin(); state != sorted.end(); ++state) {
        const auto is_descendant = [&](const StoredState* later) { return is_ancestor(**state, *later); };
        if (std::none_of(sorted.begin(), state, is_descendant)) heads.push_back(*state);
    }
    return heads;
}

std::map<TimelineId, Epoch> TimelineGraph::list_ancestors(const StoredState& state) const {
    std::map<TimelineId, Epoch> views;
    for (const auto& [timeline_id, root_version] : trace_ancestry(state))
        views[timeline_id] = std::get<Epoch>(root_version);
    return views;
}

}  // namespace vdarray
