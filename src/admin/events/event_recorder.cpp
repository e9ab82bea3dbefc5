#include "admin/events/event_recorder.h"

#include <fmt/format.h>

#include "admin/events/event_text.h"
#include "catalog/catalog_size.h"
#include "catalog/event_log_edits.h"

namespace vdarray {
namespace {

constexpr Duration kCommitInterval = 5s;  // For repeated refusals, and for events that found no room.
constexpr Duration kRetryInterval = 500ms;
constexpr Duration kStoreTimeout = 1s;
constexpr Duration kFullLogTimeout = 3s;  // A burst of changes can outrun the uploads.
constexpr Duration kFullLogPollInterval = 50ms;
// This part of the log is kept for recovery changes, so that their events are durable when other changes are refused.
constexpr size_t kRecoveryReserveDivisor = 8;

void set_state(std::map<std::string, ReportedState>& states, const StateChange& state, uint64_t time_ms) {
    states.erase(state.subject);
    if (!state.value.empty()) states[state.subject] = {state.value, time_ms};
}

bool has_state(const EventLog& log, const StateChange& state) {
    const auto entry = log.states.find(state.subject);
    return entry == log.states.end() ? state.value.empty() : entry->second.value == state.value;
}

}  // namespace

EventRecorder::EventRecorder(const Runtime& runtime, ControllerIndex controller, CatalogAccess catalog,
                             EventArchive& archive)
    : runtime_(runtime),
      controller_(controller),
      catalog_(std::move(catalog)),
      archive_(archive),
      tasks_(runtime.executor) {
    tasks_.spawn(run_commits());
}

ArrayEvent EventRecorder::initialize_event(ArrayEvent event) const {
    event.id = runtime_.random.generate_id();
    event.controller = controller_;
    if (event.time_ms == 0) event.time_ms = runtime_.executor.get_unix_time_ms();
    event.last_time_ms = event.time_ms;
    return event;
}

Task<Result<ArrayEvent>> EventRecorder::start_change(ArrayEvent change, bool is_recovery) {
    change = initialize_event(std::move(change));
    Status status;
    if (!is_recovery) status = co_await store_change(change);
    if (is_recovery || absl::IsOutOfRange(status)) {
        log_event(change);
        co_await wait_until_stored(add_edit({change}));
    } else if (!status.ok()) {
        if (absl::IsUnavailable(status)) add_edit({.removed_event_id = change.id});
        co_return make_error(StatusCode::kUnavailable, "nothing was changed: {}", get_message(status));
    }
    co_return change;
}

Task<Status> EventRecorder::store_change(ArrayEvent change) {
    const CatalogUpdate update = [change](Catalog& catalog) {
        const size_t size_limit = compute_event_log_limit(catalog);
        if (try_to_store_event(catalog.event_log, change, size_limit - size_limit / kRecoveryReserveDivisor))
            return Status();
        if (size_limit < kEventLogReserve) return absl::OutOfRangeError("only a change can make room in the catalog");
        return make_error(StatusCode::kResourceExhausted,
                          "the audit log is full until the object store accepts uploads; see `vdarray status`");
    };
    const Instant deadline = runtime_.executor.get_time() + kFullLogTimeout;
    while (true) {
        const Status status = (co_await catalog_.update_catalog(update)).status();
        if (!absl::IsResourceExhausted(status) || runtime_.executor.get_time() >= deadline) co_return status;
        archive_.notify_log_change();
        co_await sleep_for(kFullLogPollInterval);
    }
}

Task<> EventRecorder::finish_change(ArrayEvent change) {
    log_event(change);
    return wait_until_stored(add_edit({std::move(change)}));
}

Task<> EventRecorder::record_refusal(ArrayEvent refusal, uint64_t change_id) {
    const ArrayEvent event = refusals_.count_refusal(initialize_event(std::move(refusal)));
    if (event.count == 1) log_event(event);
    uint64_t edit_number = add_edit({event});
    if (change_id != 0) edit_number = add_edit({.removed_event_id = change_id});
    if (event.count == 1 || change_id != 0) co_await wait_until_stored(edit_number);
}

void EventRecorder::record_event(ArrayEvent event, std::optional<StateChange> state) {
    constexpr size_t kMaxDescriptionSize = 400;
    event.description = sanitize_event_text(event.description, kMaxDescriptionSize);
    log_event(event);
    add_edit({initialize_event(std::move(event)), std::move(state)});
    is_commit_urgent_ = true;
    commit_requested_.notify_all();
}

void EventRecorder::discard_pending_states(uint64_t start_time_ms) {
    std::erase_if(pending_edits_, [start_time_ms](const auto& entry) {
        return entry.second.state && entry.second.event->time_ms >= start_time_ms;
    });
}

uint64_t EventRecorder::add_edit(PendingEdit edit) {
    std::erase_if(pending_edits_, [&edit](const auto& entry) {
        return edit.event && entry.second.event && entry.second.event->id == edit.event->id;
    });
    if (pending_edits_.size() >= kMaxPendingCount) drop_oldest_edit();
    pending_edits_[next_edit_number_] = std::move(edit);
    return next_edit_number_++;
}

// Changes are dropped last.
void EventRecorder::drop_oldest_edit() {
    const auto entry =
        std::ranges::find_if(pending_edits_, [](const auto& entry) { return !entry.second.is_change(); });
    const auto dropped = pending_edits_.extract(entry == pending_edits_.end() ? pending_edits_.begin() : entry);
    if (dropped.mapped().event) ++dropped_event_count_;
}

// Also returns if the edit has found no room, as that can last for a whole outage of the bucket.
Task<> EventRecorder::wait_until_stored(uint64_t edit_number) {
    is_commit_urgent_ = true;
    commit_requested_.notify_all();
    const Instant deadline = runtime_.executor.get_time() + kStoreTimeout;
    while (edit_number >= first_untried_edit_number_ && runtime_.executor.get_time() < deadline) {
        co_await committed_.wait_for(deadline - runtime_.executor.get_time());
    }
}

// Once an event other than a change finds no room, the later ones wait too, so that states change in order.
std::vector<uint64_t> EventRecorder::apply_edits(const PendingEdits& edits, Catalog& catalog) {
    const size_t size_limit = compute_event_log_limit(catalog);
    EventLog& log = catalog.event_log;
    std::vector<uint64_t> finished_numbers;
    bool has_room = true;
    for (const auto& [number, edit] : edits) {
        if (!edit.event) {
            remove_event(log, edit.removed_event_id);
        } else if (edit.event->kind == EventKind::kChange) {
            if (!try_to_store_event(log, *edit.event, size_limit)) continue;
        } else if (!has_room || !edit.state || !has_state(log, *edit.state)) {
            has_room = has_room && try_to_store_event(log, *edit.event, size_limit);
            if (!has_room) continue;
            if (edit.state) set_state(log.states, *edit.state, edit.event->time_ms);
        }
        finished_numbers.push_back(number);
    }
    return finished_numbers;
}

bool EventRecorder::has_pending_change() const {
    return std::ranges::any_of(pending_edits_, [](const auto& entry) { return entry.second.is_change(); });
}

Task<> EventRecorder::run_commits() {
    while (true) {
        if (!is_commit_urgent_)
            co_await commit_requested_.wait_for(has_pending_change() ? kRetryInterval : kCommitInterval);
        is_commit_urgent_ = false;
        if (pending_edits_.empty()) continue;
        const uint64_t end_number = next_edit_number_;
        const auto finished_numbers = std::make_shared<std::vector<uint64_t>>();
        const CatalogUpdate update = [edits = pending_edits_, finished_numbers](Catalog& catalog) {
            *finished_numbers = apply_edits(edits, catalog);
            return Status();
        };
        if (!(co_await catalog_.update_catalog(update)).ok()) {
            if (!std::exchange(is_commit_urgent_, true)) co_await commit_requested_.wait_for(kRetryInterval);
            continue;
        }
        for (const uint64_t number : *finished_numbers) pending_edits_.erase(number);
        first_untried_edit_number_ = end_number;
        committed_.notify_all();
        archive_.notify_log_change();
        if (pending_edits_.empty() && dropped_event_count_ > 0) {
            record_event(
                {.kind = EventKind::kFailure,
                 .description = fmt::format("{} events could not be stored, and are only in the controller's log",
                                            std::exchange(dropped_event_count_, 0))});
        }
    }
}

std::map<std::string, ReportedState> EventRecorder::get_states() const {
    const CatalogSnapshot catalog = catalog_.get_cached_catalog();
    auto states = catalog ? catalog->event_log.states : std::map<std::string, ReportedState>();
    for (const auto& [number, edit] : pending_edits_) {
        if (edit.state) set_state(states, *edit.state, edit.event->time_ms);
    }
    return states;
}

std::vector<ArrayEvent> EventRecorder::list_pending_events() const {
    std::vector<ArrayEvent> events;
    for (const auto& [number, edit] : pending_edits_) {
        if (edit.event) events.push_back(*edit.event);
    }
    return events;
}

}  // namespace vdarray
