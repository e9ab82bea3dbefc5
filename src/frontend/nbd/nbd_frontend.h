// The NBD server.
#pragma once

#include "controller/volume_service.h"

namespace vdarray {

std::unique_ptr<Frontend> make_nbd_frontend(const FrontendOptions& options);

}  // namespace vdarray
