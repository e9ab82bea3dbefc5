// The CPUs on which the calling thread may run. A new thread inherits those of its creator.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace vdarray {

std::vector<int> get_allowed_cpus();
// Does nothing if `cpus` is empty. If none of them is available, logs a warning that names `description`.
void pin_current_thread(const std::vector<int>& cpus, std::string_view description);

// Pins the calling thread, gives it the first 15 characters of `name`, and registers it with BusyMeter.
void configure_current_thread(const std::string& name, const std::vector<int>& cpus);

// Lets the calling thread preempt others when it wakes, without a larger share of the CPU. No effect before Linux 6.12.
void request_short_time_slice();

}  // namespace vdarray
