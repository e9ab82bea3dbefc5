// The NBD transmission phase.
#pragma once

#include "frontend/client_connection.h"
#include "frontend/nbd/export.h"

namespace vdarray::nbd {

std::unique_ptr<ClientConnection> make_transmission(ConnectionContext context, Export target);

}  // namespace vdarray::nbd
