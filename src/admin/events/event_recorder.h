// Stores one controller's events in the catalog. They wait in memory while it is offline or its event log is full.
#pragma once

#include "admin/events/event_archive.h"
#include "admin/events/refusal_limiter.h"

namespace vdarray {

struct StateChange {
    std::string subject;
    std::string value;  // Empty for the normal state.
};

// Runs on the control thread. It sets the id and the controller of each event, and its time unless that is given.
class EventRecorder {
public:
    static constexpr size_t kMaxPendingCount = 1000;

    EventRecorder(const Runtime& runtime, ControllerIndex controller, CatalogAccess catalog, EventArchive& archive);

    // Returns once the event is durable, so that no change lacks one. If that fails, the change must not be made,
    // unless it `is_recovery` or the catalog is full: its event is then stored as soon as possible.
    Task<Result<ArrayEvent>> start_change(ArrayEvent change, bool is_recovery);
    // These two wait briefly until the event is durable. A refusal replaces the started change `change_id`, if any.
    Task<> finish_change(ArrayEvent change);
    Task<> record_refusal(ArrayEvent refusal, uint64_t change_id = 0);
    // The event is omitted if the catalog has `state` already.
    void record_event(ArrayEvent event, std::optional<StateChange> state = std::nullopt);
    void discard_pending_states(uint64_t start_time_ms);

    // Includes the pending changes.
    std::map<std::string, ReportedState> get_states() const;
    std::vector<ArrayEvent> list_pending_events() const;

private:
    struct PendingEdit {
        bool is_change() const { return event && event->kind == EventKind::kChange; }

        std::optional<ArrayEvent> event;
        std::optional<StateChange> state;  // Only with an event.
        uint64_t removed_event_id = 0;
    };
    using PendingEdits = std::map<uint64_t, PendingEdit>;  // By edit number.

    // Returns the numbers of the edits that are done.
    static std::vector<uint64_t> apply_edits(const PendingEdits& edits, Catalog& catalog);

    ArrayEvent initialize_event(ArrayEvent event) const;
    uint64_t add_edit(PendingEdit edit);
    bool has_pending_change() const;
    void drop_oldest_edit();
    Task<Status> store_change(ArrayEvent change);
    Task<> wait_until_stored(uint64_t edit_number);
    Task<> run_commits();

    Runtime runtime_;
    ControllerIndex controller_;
    CatalogAccess catalog_;
    EventArchive& archive_;
    RefusalLimiter refusals_;
    PendingEdits pending_edits_;
    uint64_t next_edit_number_ = 0;
    uint64_t first_untried_edit_number_ = 0;
    uint64_t dropped_event_count_ = 0;
    bool is_commit_urgent_ = false;
    Condition commit_requested_;
    Condition committed_;
    TaskScope tasks_;
};

}  // namespace vdarray
