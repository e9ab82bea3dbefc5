#include "catalog/event_log_edits.h"

#include <algorithm>

#include "common/codec.h"

namespace vdarray {
namespace {

constexpr size_t kMinBatchSize = 16 * kKiB;
constexpr size_t kResultReserve = 8 * kKiB;  // For the results of the changes that are running.
constexpr uint64_t kLastUpdateDelayMs = 1min / 1ms;

bool is_final(const ArrayEvent& event, uint64_t time_ms) {
    const bool has_updates =
        event.kind == EventKind::kRefusal || (event.kind == EventKind::kChange && event.result.empty());
    // The wall clock can have been set back.
    const uint64_t age_ms = std::max(time_ms, event.time_ms) - std::min(time_ms, event.time_ms);
    return !has_updates || age_ms > kEventUpdatePeriodMs + kLastUpdateDelayMs;
}

}  // namespace

bool try_to_store_event(EventLog& log, const ArrayEvent& event, size_t size_limit) {
    const auto earlier_version = std::ranges::find(log.unsealed_events, event.id, &ArrayEvent::id);
    if (earlier_version != log.unsealed_events.end()) {
        *earlier_version = event;
        return true;
    }
    const size_t reserve =
        event.kind == EventKind::kChange ? kResultReserve : std::max(size_limit / 2, 2 * kResultReserve);
    if (encode(log).size() + encode(event).size() + reserve > size_limit) return false;
    log.unsealed_events.push_back(event);
    return true;
}

void remove_event(EventLog& log, uint64_t id) {
    std::erase_if(log.unsealed_events, [id](const ArrayEvent& event) { return event.id == id; });
}

bool can_seal_batch(const EventLog& log, uint64_t time_ms) {
    size_t size = 0;
    for (const ArrayEvent& event : log.unsealed_events) size += is_final(event, time_ms) ? encode(event).size() : 0;
    return size >= kMinBatchSize;
}

void seal_batch(EventLog& log, uint64_t time_ms) {
    if (!can_seal_batch(log, time_ms)) return;
    std::vector<ArrayEvent>& batch = log.sealed_batches.emplace_back();
    for (ArrayEvent& event : std::exchange(log.unsealed_events, {})) {
        (is_final(event, time_ms) ? batch : log.unsealed_events).push_back(std::move(event));
    }
}

void mark_batch_archived(EventLog& log, uint64_t batch_number) {
    if (batch_number != log.archived_batch_count) return;
    log.sealed_batches.erase(log.sealed_batches.begin());
    ++log.archived_batch_count;
}

}  // namespace vdarray
