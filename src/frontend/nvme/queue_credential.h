// What one queue may access as the secrets of its host change.
//
// A queue that predates its host's first secret continues only so that I/O is not interrupted until the host has
// reconnected. It keeps the grants that it had then and gets no later one. It ends with the last of them, or with that
// secret.
#pragma once

#include "catalog/catalog.h"

namespace vdarray::nvme {

class QueueCredential {
public:
    // `proved_id` is 0 if the host had no secret when the queue connected.
    explicit QueueCredential(HostSecretId proved_id) : proved_id_(proved_id) {}

    // Call for each catalog that the queue adopts. Returns the reason to close the queue, or an empty string.
    std::string_view apply_catalog(const HostAccess& previous, uint64_t previous_version, const HostAccess& current);
    // True if the host has a secret, and the queue has proved none.
    bool is_restricted() const { return first_secret_id_ != 0; }
    bool is_volume_allowed(VolumeId id) const {
        return !is_restricted() || std::ranges::binary_search(kept_volumes_, id);
    }

private:
    HostSecretId proved_id_;
    HostSecretId first_secret_id_ = 0;
    std::vector<VolumeId> kept_volumes_;  // Sorted.
};

}  // namespace vdarray::nvme
