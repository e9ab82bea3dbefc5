// Holds a worker's replies to clients after the worker was suspended, until its controller proves to be still in
// service.
//
// A reply that is sent late is still correct, because the successor keeps every committed write. This gate only keeps a
// controller that resumes after it was deposed from acknowledging anything.
#pragma once

#include "io/async.h"
#include "io/runtime.h"

namespace vdarray {

class SuspensionGate {
public:
    // `confirm_view` returns whether the controller's view was current at some time after the call.
    SuspensionGate(const Runtime& runtime, const Config::Array& timing, absl::AnyInvocable<Task<bool>()> confirm_view);

private:
    bool check_is_open();
    Task<> run_clock();
    Task<> run_confirmations();

    Executor& executor_;
    const Config::Array& timing_;
    absl::AnyInvocable<Task<bool>()> confirm_view_;
    Instant last_running_time_;
    uint64_t suspension_count_ = 0;
    uint64_t confirmed_suspension_count_ = 0;
    Condition suspended_;
    TaskScope tasks_;
};

}  // namespace vdarray
