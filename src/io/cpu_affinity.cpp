#include "io/cpu_affinity.h"
#include "common/knobs.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include "common/units.h"

namespace vdarray {

std::vector<int> get_allowed_cpus() {
    cpu_set_t mask{};
    ::sched_getaffinity(0, sizeof(mask), &mask);
    std::vector<int> cpus;
    for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
        if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
    }
    return cpus;
}

void pin_current_thread(const std::vector<int>& cpus, std::string_view description) {
    cpu_set_t mask{};
    for (const int cpu : cpus) CPU_SET(cpu, &mask);
    if (cpus.empty() || ::sched_setaffinity(0, sizeof(mask), &mask) == 0) return;
    spdlog::warn("cannot pin {}: none of the CPUs {} is available", description, format_cpu_list(cpus));
}

void configure_current_thread(const std::string& name, const std::vector<int>& cpus) {
    constexpr size_t kMaxThreadNameLength = 15;
    ::pthread_setname_np(::pthread_self(), name.substr(0, kMaxThreadNameLength).c_str());
    thread_role = name.starts_with("worker") ? 1 : name == "network" ? 2 : name == "log" ? 3 : name.starts_with("bench") ? 4 : 0;
    pin_current_thread(cpus, "thread " + name);
}

}  // namespace vdarray
