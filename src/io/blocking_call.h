// Calls that block and cannot be cancelled, such as name lookups and reads of small files.
#pragma once

#include <future>
#include <thread>

#include "io/async.h"

namespace vdarray {

// Runs `function`, which must own its inputs, on a detached thread. It returns a Result, which is
// kUnavailable if no thread can start.
template <typename Function>
std::shared_future<std::invoke_result_t<Function>> start_blocking_call(Function function) {
    std::packaged_task task(std::move(function));
    auto result = task.get_future();
    try {
        std::thread(std::move(task)).detach();
    } catch (const std::system_error& error) {
        std::promise<std::invoke_result_t<Function>> failure;
        failure.set_value(make_error(StatusCode::kUnavailable, "cannot start a thread: {}", error.what()));
        return failure.get_future();
    }
    return result;
}

template <typename T>
Task<T> wait_for_blocking_call(std::shared_future<T> result) {
    constexpr Duration kPollInterval = 1ms;
    while (result.wait_for(0ns) != std::future_status::ready) co_await sleep_for(kPollInterval);
    co_return result.get();
}

}  // namespace vdarray
