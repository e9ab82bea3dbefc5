// Orders stored states by their recorded ancestry.
#pragma once

#include "restore/stored_state.h"

namespace vdarray {

using StateList = std::vector<const StoredState*>;

// Joins the histories of several states, since each one has only its latest ancestors.
class TimelineGraph {
public:
    explicit TimelineGraph(const StateList& states);

    // True if `later` is at the same position as `earlier`, or descends from it.
    bool is_ancestor(const StoredState& earlier, const StoredState& later) const;
    // Returns the newest state of each fork in `states`.
    StateList find_heads(const StateList& states) const;
    // Returns the view of the timeline of `state`, and of each known ancestor.
    std::map<TimelineId, Epoch> list_ancestors(const StoredState& state) const;

private:
    struct Position {
        TimelineId timeline_id = kNoTimeline;
        std::tuple<Epoch, uint64_t> root_version;
    };

    // Returns the position of `state`, and then those at which its ancestors forked.
    std::vector<Position> trace_ancestry(const StoredState& state) const;

    std::map<TimelineId, Position> fork_positions_;
};

}  // namespace vdarray
