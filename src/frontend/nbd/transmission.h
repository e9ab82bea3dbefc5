// The NBD transmission phase.
#pragma once

#include "frontend/nbd/export.h"
#include "frontend/pooled_frontend.h"

namespace vdarray::nbd {

// The connection follows its volume's shard from one worker of `frontend` to another.
std::unique_ptr<ClientConnection> make_transmission(ConnectionContext context, PooledFrontend& frontend, Export target);

}  // namespace vdarray::nbd
