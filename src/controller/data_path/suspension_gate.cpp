#include "controller/data_path/suspension_gate.h"

#include "common/mutation.h"

namespace vdarray {

SuspensionGate::SuspensionGate(const Runtime& runtime, const Config::Array& timing,
                               absl::AnyInvocable<Task<bool>()> confirm_view)
    : executor_(runtime.executor),
      timing_(timing),
      confirm_view_(std::move(confirm_view)),
      last_running_time_(executor_.get_time()),
      tasks_(executor_) {
    if (!is_rule_enabled(Rule::kConfirmAfterSuspension)) return;
    runtime.network.set_output_gate([this] { return check_is_open(); });
    tasks_.spawn(run_clock());
    tasks_.spawn(run_confirmations());
}

bool SuspensionGate::check_is_open() {
    const Instant now = executor_.get_time();
    // A connection reset deposes a controller at once, so every gap that can be told from the clock's own period
    // counts.
    if (now - std::exchange(last_running_time_, now) > 2 * timing_.heartbeat_interval) {
        ++suspension_count_;
        suspended_.notify_all();
    }
    return suspension_count_ == confirmed_suspension_count_;
}

Task<> SuspensionGate::run_clock() {
    while (true) {
        co_await sleep_for(timing_.heartbeat_interval);
        check_is_open();
    }
}

Task<> SuspensionGate::run_confirmations() {
    while (true) {
        while (suspension_count_ == confirmed_suspension_count_) co_await suspended_.wait();
        const uint64_t suspension_count = suspension_count_;
        if (co_await confirm_view_()) {
            confirmed_suspension_count_ = suspension_count;
        } else {
            co_await sleep_for(timing_.heartbeat_interval / 10);
        }
    }
}

}  // namespace vdarray
