#pragma once

#include "bench/block_client.h"
#include "io/network.h"

namespace vdarray {

class NvmeAssociation;
struct NvmeReply;
struct NvmeRequest;

struct NvmeHostOptions {
    Address address;
    std::string subsystem_nqn;
    std::string host_nqn;
    uint16_t io_queue_count = 4;
    bool has_queue_affinity = false;  // Each namespace uses one queue. Otherwise requests use the queues in rotation.
};

// One path of an NVMe/TCP host. Its clients share an association. As in a kernel host, the only way to abandon a
// request is to end the association, so disconnecting a client that has pending requests disconnects all of them.
class NvmeHost {
public:
    NvmeHost(Network& network, NvmeHostOptions options) : network_(network), options_(std::move(options)) {}

    // Creates an association if there is no live one. Success shows that the controller responds. Has no timeout.
    // Requests must be at most nvme::kMaxDataSize.
    Task<BlockClientResult> open_namespace(VolumeId volume);
    // Requires an existing result of open_namespace.
    Future<Result<NvmeReply>> execute_io_command(NvmeRequest request);

private:
    Network& network_;
    const NvmeHostOptions options_;
    std::weak_ptr<NvmeAssociation> association_;  // Owned by the clients and by the tasks in open_namespace.
};

}  // namespace vdarray
