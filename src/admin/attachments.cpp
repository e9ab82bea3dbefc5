#include "admin/attachments.h"

#include <thread>

namespace vdarray {

std::set<VolumeId> list_attachment_ids(const ArrayStatus& status) {
    std::set<VolumeId> ids;
    for (const ControllerStatus& controller : status.controllers) {
        ids.insert(controller.attached_volumes.begin(), controller.attached_volumes.end());
    }
    return ids;
}

// Allows time for the connections of a client that has just exited to close.
Status check_are_detached(BlockingController& controller, const std::vector<Volume>& volumes) {
    constexpr int kAttemptCount = 10;
    for (int attempt = 1;; ++attempt) {
        const ArrayStatus status = controller.get_view().status;
        const std::set<VolumeId> attachment_ids = list_attachment_ids(status);
        const auto attached = std::ranges::find_if(
            volumes, [&](const Volume& volume) { return attachment_ids.contains(volume.get_attachment_id()); });
        if (attached == volumes.end() && (volumes.empty() || !status.has_unknown_attachments)) return {};
        if (attempt == kAttemptCount && attached == volumes.end()) {
            return make_error(
                StatusCode::kFailedPrecondition,
                "{} {} may be attached through {}, which does not report its clients; wait for it, or use --force",
                volumes.front().is_snapshot() ? "snapshot" : "volume", volumes.front().name,
                status.config->controllers[1 - controller.get_index()].name);
        }
        if (attempt == kAttemptCount) {
            return make_error(StatusCode::kFailedPrecondition,
                              "{} {} is attached; unmount it and disconnect its clients or revoke their grants, or use "
                              "--force",
                              attached->is_snapshot() ? "snapshot" : "volume", attached->name);
        }
        std::this_thread::sleep_for(100ms);
    }
}

}  // namespace vdarray
