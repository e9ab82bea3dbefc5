// Counts every refused request, in a bounded number of events per kEventUpdatePeriodMs.
//
// Identical requests share an event. A source with many different ones gets a summary, and so do the sources beyond a
// limit together. Requests with and without a valid token have separate limits, so the latter cannot hide the former.
#pragma once

#include "catalog/event_log.h"

namespace vdarray {

class RefusalLimiter {
public:
    static constexpr size_t kMaxDetailCountPerSource = 16;
    static constexpr size_t kMaxDetailCount = 32;
    static constexpr size_t kMaxSummaryCount = 16;

    // Returns the event that counts `refusal`. Its count is 1 if it is new.
    ArrayEvent count_refusal(ArrayEvent refusal);

private:
    struct RecentEvents {
        std::vector<ArrayEvent> details;
        std::vector<ArrayEvent> summaries;
    };

    RecentEvents anonymous_;
    RecentEvents authenticated_;
};

}  // namespace vdarray
