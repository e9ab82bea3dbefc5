// An NVMe/TCP connection up to its Connect command, which turns it into an admin queue or an I/O queue.
#pragma once

#include "frontend/nvme/subsystem.h"

namespace vdarray::nvme {

std::unique_ptr<ClientConnection> make_handshake(ConnectionContext context, Subsystem& subsystem);

}  // namespace vdarray::nvme
