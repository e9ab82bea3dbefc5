// What a host needs in order to connect over NVMe/TCP.
#pragma once

#include <string>
#include <vector>

#include "common/config.h"

namespace vdarray {

std::string get_subsystem_nqn(std::string_view array_name);

// Returns one `nvme connect` line per controller, with the timeouts that keep failover under 5 s. An empty `host_nqn`
// leaves the choice to the host's /etc/nvme/hostnqn.
std::vector<std::string> make_connect_commands(const Config& config, std::string_view host_nqn,
                                               bool has_secret = false);

}  // namespace vdarray
