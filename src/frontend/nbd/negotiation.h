// The NBD handshake and option phase.
#pragma once

#include "frontend/nbd/connection_recorder.h"
#include "frontend/nbd/tls_policy.h"
#include "frontend/pooled_frontend.h"

namespace vdarray::nbd {

// Once an export is open, the connection moves to the home worker of its volume in `frontend`.
struct NegotiationServices {
    PooledFrontend& frontend;
    ConnectionRecorder& recorder;
    TlsPolicy& tls_policy;
};

std::unique_ptr<ClientConnection> make_negotiation(ConnectionContext context, NegotiationServices services);

}  // namespace vdarray::nbd
