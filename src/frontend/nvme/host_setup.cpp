#include "frontend/nvme/host_setup.h"

#include <fmt/core.h>

namespace vdarray {

std::string get_subsystem_nqn(std::string_view array_name) {
    return fmt::format("nqn.2027-01.dev.vdarray:{}", array_name);
}

std::vector<std::string> make_connect_commands(const Config& config, std::string_view host_nqn, bool has_secret) {
    std::string host_option = host_nqn.empty() ? "" : fmt::format(" --hostnqn={}", host_nqn);
    if (has_secret) host_option += " --dhchap-secret=$DHCHAP_SECRET --dhchap-ctrl-secret=$DHCHAP_CTRL_SECRET";
    std::vector<std::string> commands;
    commands.reserve(config.controllers.size());
    for (const ControllerNodeConfig& controller : config.controllers) {
        commands.push_back(
            fmt::format("nvme connect --transport=tcp --traddr={} --trsvcid={} --nqn={}{} --keep-alive-tmo=1 "
                        "--reconnect-delay=1 --ctrl-loss-tmo=-1",
                        controller.host, controller.nvme_port, get_subsystem_nqn(config.array.name), host_option));
    }
    return commands;
}

}  // namespace vdarray
