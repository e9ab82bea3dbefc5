// The NVMe/TCP target.
#pragma once

#include "controller/volume_service.h"

namespace vdarray {

std::unique_ptr<Frontend> make_nvme_frontend(const FrontendOptions& options);

}  // namespace vdarray
