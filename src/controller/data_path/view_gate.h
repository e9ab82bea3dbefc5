// Holds each reply to a client until the catalog's drives have confirmed the view, in answer to a message sent after
// the request arrived. That includes refusals, which a deposed controller would base on an outdated catalog.
//
// A shard's epoch is fenced only on its own drive group, which a new leader may not reach. Every new view is fenced on
// the catalog's drive group.
#pragma once

#include "controller/volume_service.h"
#include "log/record_queue.h"

namespace vdarray {

class ViewGate final : RecordQueue::Listener {
public:
    // `batcher` is that of the catalog's drive group. `confirm_view` returns whether the catalog's members found the
    // controller's view current at some time after the call.
    ViewGate(Executor& executor, const Config::Array& timing, AppendBatcher& batcher,
             absl::AnyInvocable<Task<bool>()> confirm_view);

    void set_view(Epoch view) { queue_.set_epoch(view); }
    // Call when a request arrives. Returns the callback to use in place of `on_complete`.
    Callback<IoResult> guard_reply(Callback<IoResult> on_complete);
    void discard_replies() { held_replies_.clear(); }

private:
    void on_commit(Record /*record*/, SlotMask /*holders*/) override {}
    // The higher view can be this controller's own. The coordinator either sets it, or resets the clients.
    void on_rejection(const ShardPromise& /*promise*/) override {}

    void update_check_interval(Duration request_latency);
    uint64_t request_round();
    Duration get_max_unchecked_delay() const { return timing_.heartbeat_interval / 10; }
    void release_replies(uint64_t round, Instant start_time);
    Task<> run_drive_admission();
    Task<> run_indirect_confirmations();

    Executor& executor_;
    const Config::Array& timing_;
    DriveGroup& drives_;
    absl::AnyInvocable<Task<bool>()> confirm_view_;
    RecordQueue queue_;  // Of the catalog shard, and used only for epoch checks.
    Duration check_interval_{};
    uint64_t requested_round_ = 0;
    uint64_t confirmed_round_ = 0;
    uint64_t min_round_ = 0;  // Earlier ones can precede a pause.
    Duration last_round_duration_{};
    std::map<uint64_t, std::vector<std::pair<Callback<IoResult>, IoResult>>> held_replies_;  // By round.
    Condition round_requested_;
    TaskScope rounds_;
    TaskScope tasks_;
};

}  // namespace vdarray
