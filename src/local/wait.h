#pragma once

#include <thread>

#include "common/types.h"

namespace vdarray {

// Blocks and polls. Returns false if `is_done` is still false after `timeout`.
bool wait_until(auto is_done, Duration timeout, Duration interval = 10ms) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    while (!is_done()) {
        if (std::chrono::steady_clock::now() >= deadline) return false;
        std::this_thread::sleep_for(interval);
    }
    return true;
}

}  // namespace vdarray
