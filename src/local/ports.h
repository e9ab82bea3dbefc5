// The block of consecutive ports that a local array uses.
#pragma once

#include "common/config_file.h"
#include "io/file_descriptor.h"

namespace vdarray {

constexpr uint16_t kPortBlockSize = 100;  // Enough for 24 workers per controller.
constexpr const char* kLoopbackHost = "127.0.0.1";

// Sets every node's ports. Returns the port of the object store stand-in.
uint16_t assign_ports(Config& config, uint16_t base_port);

struct PortBlock {
    uint16_t base_port = 0;
    FileDescriptor reservation;  // Keeps concurrent launchers from choosing the block before its nodes listen.
};

// Prefers the block that starts at NBD's standard port.
Result<PortBlock> find_free_port_block();

// Waits briefly for each port, as the kernel closes the sockets of a killed node asynchronously.
Status check_ports_are_free(const std::vector<NodePort>& ports);
bool is_port_listening(const Address& address);

}  // namespace vdarray
