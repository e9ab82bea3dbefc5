#pragma once

#include <memory>

#include "common/codec.h"
#include "format/versions.h"

namespace vdarray {

// An NVMe association over which a host can send I/O to one controller.
struct HostPath {
    std::string nqn;
    Duration keep_alive_timeout{};  // 0: none.
    std::string address;
    std::string host_name;         // From the catalog, in ArrayStatus only. Empty if the host is not registered.
    bool may_have_volumes = true;  // Likewise. False for an unregistered remote client, which sees no namespace.

    VDARRAY_FIELDS(nqn, keep_alive_timeout, address)
};

// An NBD connection to one controller.
struct NbdPath {
    VolumeId volume = 0;
    std::string address;

    VDARRAY_FIELDS(volume, address)
};

// A client has opened an NBD export, or the first I/O queue of an NVMe association.
struct NewAttachment {
    std::string address;
    std::string nqn;      // Empty for NBD.
    VolumeId volume = 0;  // For NBD, as is the next member.
    VolumeDataset dataset;

    auto operator<=>(const NewAttachment&) const = default;
};

// A client has failed to authenticate.
struct HostRefusal {
    std::string address;
    std::string description;
    std::string reason;
};

using HostPathList = std::shared_ptr<const std::vector<HostPath>>;

}  // namespace vdarray
