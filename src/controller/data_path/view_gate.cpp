#include "controller/data_path/view_gate.h"

#include "common/mutation.h"

namespace vdarray {
namespace {

constexpr Duration kMaxCheckInterval = 1ms;
constexpr Duration kCheckIntervalGrowth = 1us;  // Per request.

}  // namespace

ViewGate::ViewGate(Executor& executor, const Config::Array& timing, AppendBatcher& batcher,
                   absl::AnyInvocable<Task<bool>()> confirm_view)
    : executor_(executor),
      timing_(timing),
      drives_(batcher.get_drives()),
      confirm_view_(std::move(confirm_view)),
      queue_(batcher, {.shard = kCatalogShard}, 0, *this),
      rounds_(executor),
      tasks_(executor) {
    tasks_.spawn(run_indirect_confirmations());
    tasks_.spawn(run_drive_admission());
}

Callback<IoResult> ViewGate::guard_reply(Callback<IoResult> on_complete) {
    if (!is_rule_enabled(Rule::kConfirmViewBeforeReply)) return on_complete;
    return [this, round = request_round(), arrival_time = executor_.get_time(),
            on_complete = std::move(on_complete)](IoResult result) mutable {
        // A cancellation says nothing about the volume, and makes a multipath host try its other path.
        if (result.status == IoStatus::kCancelled) return on_complete(std::move(result));
        const Duration latency = executor_.get_time() - arrival_time;
        if (result.status == IoStatus::kOk) update_check_interval(latency);
        // The view can have ended while the request waited, or while this process was paused.
        if (latency > get_max_unchecked_delay()) round = request_round();
        if (round <= confirmed_round_) return on_complete(std::move(result));
        held_replies_[round].emplace_back(std::move(on_complete), std::move(result));
    };
}

// Checks are as far apart as the fastest recent request took. More of them would release few replies sooner, and one
// per batch doubles the messages of a worker whose logs are on another drive group.
void ViewGate::update_check_interval(Duration request_latency) {
    check_interval_ = std::min({request_latency, check_interval_ + kCheckIntervalGrowth, kMaxCheckInterval});
    queue_.set_check_interval(check_interval_);
}

uint64_t ViewGate::request_round() {
    const uint64_t round = queue_.get_next_round();
    if (std::exchange(requested_round_, round) != round) {
        rounds_.spawn(forward_result(queue_.confirm_epoch(), [this, round, start_time = executor_.get_time()](Unit) {
            release_replies(round, start_time);
        }));
        round_requested_.notify_all();
    }
    return round;
}

// An unusually late confirmation is repeated, because this process can have been paused while it was on its way.
void ViewGate::release_replies(uint64_t round, Instant start_time) {
    if (round < min_round_) return;
    const Duration previous_duration = std::exchange(last_round_duration_, executor_.get_time() - start_time);
    if (last_round_duration_ > std::max(get_max_unchecked_delay(), 2 * previous_duration)) {
        min_round_ = request_round();
        return;
    }
    confirmed_round_ = std::max(confirmed_round_, round);
    while (!held_replies_.empty() && held_replies_.begin()->first <= round) {
        auto entry = held_replies_.extract(held_replies_.begin());
        for (auto& [on_complete, result] : entry.mapped()) on_complete(std::move(result));
    }
}

// The leader can reach the catalog's drives although this worker does not.
Task<> ViewGate::run_indirect_confirmations() {
    while (true) {
        while (requested_round_ <= confirmed_round_) co_await round_requested_.wait();
        const uint64_t awaited_round = requested_round_;
        co_await sleep_for(get_lateness_threshold(timing_));
        const uint64_t sent_round = queue_.get_next_round() - 1;
        const Instant start_time = executor_.get_time();
        if (awaited_round <= confirmed_round_ || !co_await confirm_view_()) continue;
        rounds_.cancel_all();
        if (std::exchange(requested_round_, sent_round) > sent_round) request_round();
        release_replies(sent_round, start_time);
    }
}

// A drive that has restarted can have forgotten a fence. Its process counts once the view has outlasted its start.
Task<> ViewGate::run_drive_admission() {
    std::array<Member, kDriveGroupSize> admitted;
    while (true) {
        while (drives_.get_live_members(admitted) == drives_.get_responding_slots()) {
            co_await drives_.get_changed().wait();
        }
        std::array<Member, kDriveGroupSize> processes;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) processes[slot] = drives_.get_report(slot).member;
        if (!co_await confirm_view_()) {
            co_await sleep_for(timing_.heartbeat_interval / 10);
            continue;
        }
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (admitted[slot] != processes[slot]) queue_.set_member(slot, processes[slot]);
        }
        admitted = processes;
    }
}

}  // namespace vdarray
