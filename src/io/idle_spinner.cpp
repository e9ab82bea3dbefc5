#include "io/idle_spinner.h"

#include <emmintrin.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include "common/types.h"
#include "io/cpu_affinity.h"

namespace vdarray {
namespace {

constexpr Duration kLoadCheckInterval = 50ms;

void spin_under_load(const std::stop_token& stop_token, int cpu, const std::atomic<int>& loaded_thread_count) {
    configure_current_thread("idle-spinner", {cpu});
    if (const sched_param parameters{}; ::sched_setscheduler(0, SCHED_IDLE, &parameters) != 0) {
        return spdlog::warn("io.spin_on_background_cpus has no effect: SCHED_IDLE failed with errno={}", errno);
    }
    while (!stop_token.stop_requested()) {
        if (loaded_thread_count.load(std::memory_order_relaxed) == 0) std::this_thread::sleep_for(kLoadCheckInterval);
        _mm_pause();
    }
}

}  // namespace

IdleSpinner::IdleSpinner(const std::vector<int>& cpus, const std::atomic<int>& loaded_thread_count) {
    for (const int cpu : cpus) threads_.emplace_back(spin_under_load, cpu, std::cref(loaded_thread_count));
}

}  // namespace vdarray
