// The CPUs on which the calling thread may run. A new thread inherits those of its creator.
#pragma once

#include <string_view>
#include <vector>

namespace vdarray {

std::vector<int> get_allowed_cpus();
// Does nothing if `cpus` is empty. If none of them is available, logs a warning that names `description`.
void pin_current_thread(const std::vector<int>& cpus, std::string_view description);

}  // namespace vdarray
