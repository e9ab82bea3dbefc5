// Opens the clients of one thread's volumes.
#pragma once

#include <map>

#include "bench/multipath_client.h"
#include "bench/nvme_host.h"

namespace vdarray {

enum class ClientProtocol { kNbd, kNvme };
// kBoth opens two independent clients per volume: one to the owner and one to its peer.
enum class PathPolicy { kOwner, kPeer, kBoth, kController0, kController1 };

struct ConnectionOptions {
    ClientProtocol protocol = ClientProtocol::kNbd;
    PathPolicy path = PathPolicy::kOwner;
    bool is_multipath = false;
    Duration path_timeout = 1s;
    std::string host_nqn = "nqn.2027-01.org.vdarray:bench";  // The second client of kBoth appends "-peer".
    uint16_t nvme_queue_count = 4;
    bool is_shared = false;  // All streams of a volume use one NBD connection or NVMe queue at a time.
    std::string client_suffix;

    bool operator==(const ConnectionOptions&) const = default;
};

struct ArrayPorts {
    std::array<Address, kControllerCount> nbd;
    std::array<Address, kControllerCount> nvme;
    std::string subsystem_nqn;
};

struct VolumeDescription {
    std::string name;
    VolumeId id = 0;
    ShardId shard = 0;
    uint64_t size_bytes = 0;
    std::optional<ControllerIndex> owner;
    std::map<std::string, uint32_t> namespace_ids;  // By host NQN. Any other host uses `id`.

    bool operator==(const VolumeDescription&) const = default;
};

class VolumeConnector {
public:
    // `first_generation` must exceed every NBD generation that earlier runs used.
    VolumeConnector(Executor& executor, Network& network, ConnectionOptions options, ArrayPorts ports,
                    uint64_t first_generation);

    // This object must outlive the clients.
    Task<Result<VolumeClients>> open_clients(VolumeDescription volume);
    // Makes the multipath clients of these volumes follow their owners. The clients must still exist.
    void update_owners(const std::vector<VolumeDescription>& volumes);

private:
    ControllerIndex select_controller(const VolumeDescription& volume, size_t client_index) const;
    Task<BlockClientResult> open_path(VolumeDescription volume, size_t client_index, ControllerIndex controller);

    Executor& executor_;
    Network& network_;
    const ConnectionOptions options_;
    const ArrayPorts ports_;
    uint64_t next_generation_;
    std::map<std::pair<size_t, ControllerIndex>, NvmeHost> nvme_hosts_;  // By client index and controller.
    std::map<VolumeId, std::vector<MultipathClient*>> multipath_clients_;
};

}  // namespace vdarray
