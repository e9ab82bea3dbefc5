#include "frontend/nvme/queue_credential.h"

#include "frontend/host_authentication.h"

namespace vdarray::nvme {

std::string_view QueueCredential::apply_catalog(const HostAccess& previous, uint64_t previous_version,
                                                const HostAccess& current) {
    // A queue whose secret was removed to disable authentication predates its host's next first secret.
    if (!is_authentication_required(previous) && is_secret_removed(current, proved_id_)) proved_id_ = 0;
    if (proved_id_ != 0) return is_secret_removed(current, proved_id_) ? "its secret was removed" : "";
    if (!is_authentication_required(current)) {
        first_secret_id_ = 0;
        return {};
    }
    if (!is_restricted()) {
        first_secret_id_ = get_oldest_secret_id(current);
        kept_volumes_.assign(previous.granted_volumes.begin(), previous.granted_volumes.end());
    }
    if (is_secret_removed(current, first_secret_id_))
        return "it has not authenticated, and the first secret of its host was removed";
    std::erase_if(kept_volumes_, [&](VolumeId id) { return !current.is_volume_visible_since(id, previous_version); });
    return kept_volumes_.empty() ? "its host has a secret, and it has neither authenticated nor a volume" : "";
}

}  // namespace vdarray::nvme
