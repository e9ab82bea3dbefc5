#pragma once

#include "simulation/runner.h"

namespace vdarray {

// Gives each set of workers `thread_count` append threads. They follow the background threads in a simulated process.
inline RunOptions add_append_threads(RunOptions options, uint32_t thread_count) {
    options.edit_tunables = [edit_tunables = options.edit_tunables, thread_count](Tunables& tunables) {
        tunables.config.controller.worker_count *= 2;
        if (edit_tunables) edit_tunables(tunables);
        tunables.config.controller.append_thread_count = thread_count;
    };
    return options;
}

}  // namespace vdarray
