// The ancestry of an array's state, which tells the forks of one array id apart. See docs/formats/roots.md.
#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "common/types.h"

namespace vdarray {

using TimelineId = uint64_t;           // Random.
constexpr TimelineId kNoTimeline = 0;  // Of the roots of format versions 1 to 3.

// A run of catalog roots of one view. `array create`, `array restore`, every takeover of the catalog, every forced
// takeover and every new hold start one.
struct Timeline {
    TimelineId id = kNoTimeline;
    Epoch view;
    uint64_t fork_revision = 0;  // Of the last root of its parent that it includes.

    bool operator==(const Timeline&) const = default;
    VDARRAY_FIELDS(id, view, fork_revision)
};

struct TimelineHistory {
    static constexpr size_t kMaxTimelineCount = 120;  // A catalog root has 4 KiB besides the catalog.

    std::vector<Timeline> timelines;  // Each is the parent of the next. The last is the current one.

    TimelineId get_current_id() const { return timelines.empty() ? kNoTimeline : timelines.back().id; }
    bool contains_timeline(TimelineId id) const { return std::ranges::count(timelines, id, &Timeline::id) > 0; }

    // `parent_version` is the epoch and revision of the catalog root that the new timeline starts from.
    void start_timeline(TimelineId id, Epoch view, const std::tuple<Epoch, uint64_t>& parent_version) {
        const auto& [parent_view, fork_revision] = parent_version;
        if (timelines.empty() && parent_view != Epoch{}) timelines.push_back({kNoTimeline, parent_view});
        if (timelines.size() >= kMaxTimelineCount) timelines.erase(timelines.begin());
        timelines.push_back({id, view, fork_revision});
    }

    bool operator==(const TimelineHistory&) const = default;
    VDARRAY_FIELDS(timelines)
};

}  // namespace vdarray
