#include "admin/maintenance_api.h"

#include "admin/catalog_change.h"

namespace vdarray {
namespace {

constexpr const char* kMaintenancePath = "/v1/array/maintenance";
constexpr uint64_t kMaxMaintenanceSeconds = 7 * 24h / 1s;

Result<Json> set_maintenance_duration(BlockingController& controller, const ApiRequest& request, uint64_t seconds) {
    const uint64_t end_time_ms =
        seconds == 0 ? 0 : std::chrono::system_clock::now().time_since_epoch() / 1ms + 1000 * seconds;
    const auto update = [end_time_ms](Catalog& catalog) {
        catalog.topology.maintenance_end_time_ms = end_time_ms;
        return Status();
    };
    // The space keeps the scope apart from the names of volumes and hosts.
    RETURN_IF_ERROR(change_catalog(controller, request, update, make_resource_scope({"array maintenance"})).status());
    return Json{{"maintenance_remaining_seconds", seconds}};
}

Result<Json> start_maintenance(BlockingController& controller, const ApiRequest& request) {
    RETURN_IF_ERROR(check_field_names(request.body, {"duration_seconds"}));
    const Result<uint64_t> seconds = read_seconds_field(request.body, "duration_seconds", kMaxMaintenanceSeconds);
    RETURN_IF_ERROR(seconds.status());
    if (*seconds == 0) return absl::InvalidArgumentError("duration_seconds is missing; maintenance needs an expiry");
    return set_maintenance_duration(controller, request, *seconds);
}

}  // namespace

void add_maintenance_routes(HttpServer& server, BlockingController& controller) {
    server.add_recovery_route(HttpMethod::kPost, kMaintenancePath, Precondition::kBaseVersion,
                              std::bind_front(start_maintenance, std::ref(controller)));
    server.add_recovery_route(
        HttpMethod::kDelete, kMaintenancePath, Precondition::kBaseVersion,
        [&controller](const ApiRequest& request) { return set_maintenance_duration(controller, request, 0); });
}

}  // namespace vdarray
