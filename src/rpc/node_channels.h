// The options of channels to and from the ports of nodes.
#pragma once

#include "rpc/channel.h"

namespace vdarray {

// More than a jumbo frame. A connection starts with a message of this size, so that a path that drops large packets
// never counts as working.
constexpr size_t kPathProbeSize = 10 * kKiB;

// These serve both the client and the server of a port. A runtime without a directory is that of a tool, which takes
// its settings and all addresses from `config`.
ChannelOptions make_drive_channel_options(const Runtime& runtime, const Config& config, size_t drive,
                                          TrafficClass traffic_class);
// For connect_channel, to the log port of a drive node that has no slot.
ChannelOptions make_spare_channel_options(const Runtime& runtime, const Config& config, const DriveNodeConfig& spare);
ChannelOptions make_controller_channel_options(const Runtime& runtime, const Config& config, ControllerIndex controller,
                                               size_t port_offset);

// Sets the address and the name in `options` from its directory. Returns false if the array has no such drive.
bool resolve_server(ChannelOptions& options);

}  // namespace vdarray
