#include "drive/drive_bucket_access.h"

#include "common/mutation.h"

namespace vdarray {

// Object stores charge about ten times more for a PUT or LIST than for a GET.
constexpr Duration kIdleProbeInterval = 10s;

DriveBucketAccess::DriveBucketAccess(const DriveOptions& options, BucketGuard& guard)
    : foreground_(options.foreground.executor),
      protected_runtime_(guard.protect_runtime(options.background)),
      monitor_(protected_runtime_, kControllerCount + options.index, kIdleProbeInterval),
      tasks_(options.background.executor) {
    tasks_.spawn(run_updates());
}

DriveOptions DriveBucketAccess::observe_requests(const DriveOptions& options) {
    return {options.config,
            options.index,
            options.foreground,
            options.log_device,
            options.foreground_reader,
            monitor_.observe_requests(protected_runtime_),
            options.local_disk,
            options.on_fatal_error};
}

void DriveBucketAccess::complete_heartbeat(DriveHeartbeat::Reply& reply) {
    array_id_ = reply.array_id;
    has_controller_access_ = std::ranges::any_of(reply.controllers, [](const auto& controller) {
        return controller && controller->presence.capabilities.is_running &&
               controller->presence.capabilities.bucket_access != BucketAccess::kLost &&
               controller->age < AccessMonitor::kProbeInterval;
    });
    reply.object_store = foreground_status_;
}

Task<> DriveBucketAccess::run_updates() {
    Duration isolation_time{};
    ObjectStoreStatus posted_status;
    while (true) {
        co_await sleep_for(AccessMonitor::kTickInterval);
        monitor_.set_array_id(array_id_);
        const ObjectStoreStatus& status = monitor_.get_status();
        const bool is_isolated = has_controller_access_ && status.access <= BucketAccess::kPartial;
        isolation_time = is_isolated ? isolation_time + AccessMonitor::kTickInterval : 0s;
        monitor_.set_fail_fast(isolation_time > AccessMonitor::kMaxDetectionSkew &&
                               is_rule_enabled(Rule::kBypassDrivesWithoutBucket));
        if (status == posted_status) continue;
        posted_status = status;
        foreground_.post([this, status] { foreground_status_ = status; });
    }
}

}  // namespace vdarray
