#include "rpc/node_channels.h"

#include "format/drive_slot.h"

namespace vdarray {
namespace {

ChannelOptions make_channel_options(const Runtime& runtime, const Config& config, ServerPort server,
                                    TrafficClass traffic_class) {
    ChannelOptions options{.traffic_class = traffic_class,
                           .directory = runtime.directory != nullptr
                                            ? runtime.directory->shared_from_this()
                                            : std::make_shared<NodeDirectory>(config, ProcessRole::kTool, 0, 0),
                           .server = server};
    resolve_server(options);
    return options;
}

}  // namespace

ChannelOptions make_drive_channel_options(const Runtime& runtime, const Config& config, size_t drive,
                                          TrafficClass traffic_class) {
    return make_channel_options(runtime, config, {ProcessRole::kDrive, drive}, traffic_class);
}

ChannelOptions make_spare_channel_options(const Runtime& runtime, const Config& config, const DriveNodeConfig& spare) {
    ChannelOptions options = make_drive_channel_options(runtime, config, kSpareIndex, TrafficClass::kLowLatency);
    options.address = {spare.host, spare.log_port};
    options.server_name = spare.name;
    return options;
}

ChannelOptions make_controller_channel_options(const Runtime& runtime, const Config& config, ControllerIndex controller,
                                               size_t port_offset) {
    return make_channel_options(runtime, config, {ProcessRole::kController, controller, port_offset},
                                TrafficClass::kLowLatency);
}

bool resolve_server(ChannelOptions& options) {
    const std::shared_ptr<const Config> config = options.directory->get_config();
    const ServerPort& server = options.server;
    if (server.role == ProcessRole::kController) {
        const ControllerNodeConfig& node = config->controllers[server.index];
        options.address = {node.host, static_cast<uint16_t>(node.peer_port + server.port_offset)};
        options.server_name = node.name;
        return true;
    }
    if (server.index >= config->drives.size()) return false;
    const DriveNodeConfig& node = config->drives[server.index];
    options.address = {node.host, options.traffic_class == TrafficClass::kBulk ? node.bulk_port : node.log_port};
    options.server_name = node.name;
    return true;
}

}  // namespace vdarray
