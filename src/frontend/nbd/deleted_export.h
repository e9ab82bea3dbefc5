// Ends the connection of a deleted or revoked volume without making its client reconnect. QEMU reconnects after the end
// of the stream or a failed send, and never after a reply that matches no request. It reads only after it has sent a
// request, so requests are discarded until it closes. NBD_CMD_DISC still ends the session.
#pragma once

#include "frontend/client_connection.h"
#include "frontend/nbd/export.h"

namespace vdarray::nbd {

// The input continues with the last `skip_size` bytes of a payload, or with the rest of the header in `header_prefix`.
ConnectionFactory make_deleted_export_factory(Export target, size_t skip_size, ByteSpan header_prefix);

}  // namespace vdarray::nbd
