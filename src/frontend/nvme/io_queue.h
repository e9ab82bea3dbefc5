// An NVMe I/O queue.
#pragma once

#include "frontend/nvme/command_queue.h"
#include "frontend/nvme/subsystem.h"

namespace vdarray::nvme {

struct IoQueueOptions {
    QueueSettings settings;
    HostIdentity host;
    AssociationKey key;
    NvmeHostId host_id{};
    HostSecretId secret_id = 0;  // The one that the host has proved on this queue.
    CatalogSnapshot catalog;     // If `secret_id` is 0, the host has no secret in it.
};

std::unique_ptr<ClientConnection> make_io_queue(ConnectionContext context, Subsystem& subsystem,
                                                const IoQueueOptions& options);

}  // namespace vdarray::nvme
