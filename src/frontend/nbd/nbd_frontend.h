// The NBD server.
#pragma once

#include "controller/volume_service.h"

namespace vdarray {

// Has no TLS certificate.
std::unique_ptr<Frontend> make_nbd_frontend(const FrontendOptions& options);
// Reads the TLS files that `settings` name.
Result<FrontendFactory> load_nbd_frontend(const Config::Nbd& settings);

}  // namespace vdarray
