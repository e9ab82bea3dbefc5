#include "local/ports.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "io/socket.h"
#include "local/wait.h"

namespace vdarray {
namespace {

constexpr uint16_t kDefaultBasePort = 10809;
constexpr uint16_t kFirstEphemeralPort = 32768;
constexpr size_t kFirstBlockDriveCount = 2 * kDriveGroupSize;
constexpr size_t kPortsPerDrive = 3;

// Calls bind or connect on a new socket. Returns errno, or 0 for success.
int probe_address(const Address& address, int (*operation)(int, const sockaddr*, socklen_t)) {
    Result<SocketAddress> resolved = resolve_address(address, NameLookup::kBlocking);
    if (!resolved.ok()) return EADDRNOTAVAIL;
    const FileDescriptor probe(socket(resolved->storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int is_enabled = 1;
    const timeval connect_timeout{.tv_sec = 1};
    setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    setsockopt(probe.get(), SOL_SOCKET, SO_SNDTIMEO, &connect_timeout, sizeof(connect_timeout));
    return operation(probe.get(), resolved->get_pointer(), resolved->size) == 0 ? 0 : errno;
}

// An abstract socket name has the same scope as a port, the network namespace, and ends with the process.
FileDescriptor reserve_block(uint16_t base_port) {
    sockaddr_un address{.sun_family = AF_UNIX};
    fmt::format_to(address.sun_path + 1, "vdarray-ports-{}", base_port);
    FileDescriptor reservation(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (bind(reservation.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) return {};
    return reservation;
}

bool is_block_free(uint16_t base_port) {
    for (uint16_t port = base_port; port < base_port + kPortBlockSize; ++port) {
        if (probe_address({kLoopbackHost, port}, bind) != 0) return false;
    }
    return true;
}

}  // namespace

uint16_t count_ports(const Config& config) {
    const size_t added_count =
        std::max(config.drives.size(), kFirstBlockDriveCount) - kFirstBlockDriveCount + config.spares.size();
    return kPortBlockSize + round_up(kPortsPerDrive * added_count, kPortBlockSize);
}

// The first block does not depend on the number of drives, so that a running array can get more.
uint16_t assign_ports(Config& config, uint16_t base_port) {
    const size_t drive_count = config.drives.size();
    config.drives.resize(std::max(drive_count, kFirstBlockDriveCount));
    const std::span first_drives = std::span(config.drives).first(kFirstBlockDriveCount);
    uint16_t port = base_port;
    for (ControllerNodeConfig& node : config.controllers) node.nbd_port = port++;
    for (ControllerNodeConfig& node : config.controllers) node.nvme_port = port++;
    for (NodeConfig& node : config.controllers) node.admin_port = port++;
    for (NodeConfig& node : first_drives) node.admin_port = port++;
    for (DriveNodeConfig& node : first_drives) {
        node.log_port = port++;
        node.bulk_port = port++;
    }
    const uint16_t s3_port = port++;
    const uint16_t peer_port_count = (base_port + kPortBlockSize - port) / kControllerCount;
    for (ControllerNodeConfig& node : config.controllers) node.peer_port = std::exchange(port, port + peer_port_count);
    port = base_port + kPortBlockSize;
    for (size_t index = kFirstBlockDriveCount; index < config.drives.size() + config.spares.size(); ++index) {
        DriveNodeConfig& node = config.get_drive_node(index);
        for (uint16_t* drive_port : {&node.admin_port, &node.log_port, &node.bulk_port}) *drive_port = port++;
    }
    config.drives.resize(drive_count);
    return s3_port;
}

Result<PortRange> find_free_ports(uint16_t port_count) {
    PortRange range{kDefaultBasePort};
    for (uint16_t port = kDefaultBasePort; port + kPortBlockSize <= kFirstEphemeralPort; port += kPortBlockSize) {
        if (!range.reservations.emplace_back(reserve_block(port)).is_valid() || !is_block_free(port)) {
            range = {static_cast<uint16_t>(port + kPortBlockSize)};
        } else if (port + kPortBlockSize == range.base_port + port_count) {
            return range;
        }
    }
    return make_error(StatusCode::kResourceExhausted,
                      "found no {} consecutive free ports from {} to {}; choose a block with --base-port", port_count,
                      kDefaultBasePort, kFirstEphemeralPort);
}

Status check_ports_are_free(const std::vector<NodePort>& ports) {
    for (const NodePort& port : ports) {
        int error_number = 0;
        wait_until([&] { return (error_number = probe_address(port.address, bind)) != EADDRINUSE; }, 2s);
        if (error_number == 0) continue;
        return make_error(StatusCode::kUnavailable,
                          "cannot use port {} on {} for {}: {}; free it, or choose another block with --base-port",
                          port.address.port, port.address.host, port.description, std::strerror(error_number));
    }
    return {};
}

bool is_port_listening(const Address& address) { return probe_address(address, connect) == 0; }

}  // namespace vdarray
