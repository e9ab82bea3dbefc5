// The consecutive ports that a local array uses.
#pragma once

#include "common/config_validation.h"
#include "io/file_descriptor.h"

namespace vdarray {

constexpr uint16_t kPortBlockSize = 100;  // Enough for two groups of drives, and 24 workers per controller.
constexpr const char* kLoopbackHost = "127.0.0.1";

// A multiple of kPortBlockSize.
uint16_t count_ports(const Config& config);
// Sets every node's ports. Returns the port of the object store stand-in.
uint16_t assign_ports(Config& config, uint16_t base_port);

// The one port of the first block that assign_ports leaves unused.
constexpr uint16_t get_replica_store_port(uint16_t base_port) { return base_port + kPortBlockSize - 1; }

struct PortRange {
    uint16_t base_port = 0;
    // One per block. They keep concurrent launchers from choosing it before its nodes listen.
    std::vector<FileDescriptor> reservations;
};

// Prefers the range that starts at NBD's standard port.
Result<PortRange> find_free_ports(uint16_t port_count);

// Waits briefly for each port, as the kernel closes the sockets of a killed node asynchronously.
Status check_ports_are_free(const std::vector<NodePort>& ports);
bool is_port_listening(const Address& address);

}  // namespace vdarray
