#include "admin/events/refusal_limiter.h"

#include <algorithm>
#include <optional>

#include "catalog/event_log_edits.h"

namespace vdarray {
namespace {

bool have_same_source(const ArrayEvent& first, const ArrayEvent& second) {
    return first.user == second.user && first.address == second.address;
}

std::optional<ArrayEvent> try_to_count(std::vector<ArrayEvent>& events, const ArrayEvent& refusal, bool may_add_event) {
    for (ArrayEvent& event : events) {
        if (!have_same_source(event, refusal) || event.description != refusal.description ||
            event.result != refusal.result)
            continue;
        ++event.count;
        event.last_time_ms = refusal.time_ms;
        return event;
    }
    if (!may_add_event) return std::nullopt;
    return events.emplace_back(refusal);
}

}  // namespace

ArrayEvent RefusalLimiter::count_refusal(ArrayEvent refusal) {
    auto& [details, summaries] = refusal.user.empty() ? anonymous_ : authenticated_;
    const auto has_expired = [&](const ArrayEvent& event) {
        return refusal.time_ms - event.time_ms > kEventUpdatePeriodMs;
    };
    std::erase_if(details, has_expired);
    std::erase_if(summaries, has_expired);

    const size_t source_detail_count =
        std::ranges::count_if(details, [&](const ArrayEvent& event) { return have_same_source(event, refusal); });
    const bool has_room = source_detail_count < kMaxDetailCountPerSource && details.size() < kMaxDetailCount;
    if (auto event = try_to_count(details, refusal, has_room)) return *event;

    refusal.description = "further requests";
    refusal.result = "refused";
    if (auto event = try_to_count(summaries, refusal, summaries.size() < kMaxSummaryCount)) return *event;

    refusal.address = "*";
    if (!refusal.user.empty()) refusal.user = "*";
    return try_to_count(summaries, refusal, true).value_or(refusal);
}

}  // namespace vdarray
