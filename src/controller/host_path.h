#pragma once

#include <memory>

#include "common/codec.h"

namespace vdarray {

// An NVMe association over which a host can send I/O to one controller.
struct HostPath {
    std::string nqn;
    Duration keep_alive_timeout{};  // 0: none.
    std::string host_name;          // From the catalog, in ArrayStatus only. Empty if the host is not registered.

    VDARRAY_FIELDS(nqn, keep_alive_timeout)
};

using HostPathList = std::shared_ptr<const std::vector<HostPath>>;

}  // namespace vdarray
