#include "admin/space_limit_api.h"

#include "admin/catalog_change.h"
#include "controller/pool_status.h"

namespace vdarray {
namespace {

std::map<std::string, VolumeGroupSpace> fetch_volume_groups(BlockingController& controller, const Catalog& catalog) {
    return summarize_volume_groups(catalog, std::bind_front(get_used_bytes, controller.get_view().status));
}

Json describe_volume_group(const Catalog& catalog, const std::string& name, const VolumeGroupSpace& space) {
    Json volume_names = Json::array();
    for (const VolumeId id : space.volumes) volume_names.push_back(catalog.volumes.at(id).name);
    return {{"name", name},
            {"volumes", volume_names},
            {"used_bytes", space.used_bytes},
            {"quota_bytes", space.limits.quota_bytes},
            {"reserved_bytes", space.limits.reserved_bytes}};
}

Result<Json> list_volume_groups(BlockingController& controller, const ApiRequest& /*request*/) {
    const Result<CatalogSnapshot> catalog = controller.read_catalog();
    RETURN_IF_ERROR(catalog.status());
    Json volume_groups = Json::array();
    for (const auto& [name, space] : fetch_volume_groups(controller, **catalog))
        volume_groups.push_back(describe_volume_group(**catalog, name, space));
    return volume_groups;
}

Result<Json> set_volume_group_limits(BlockingController& controller, const ApiRequest& request) {
    RETURN_IF_ERROR(check_field_names(request.body, {"quota_bytes", "reserved_bytes"}));
    if (request.body.empty()) return make_error(StatusCode::kInvalidArgument, "give a quota or a reservation");
    const Result<SpaceLimitChanges> changes = read_space_limits(request.body);
    RETURN_IF_ERROR(changes.status());
    const auto update = [name = request.name, changes](Catalog& catalog) {
        return change_volume_group(catalog, name, *changes);
    };
    const Result<CatalogSnapshot> catalog =
        change_catalog(controller, request, add_reservation_check(controller, *changes, update));
    RETURN_IF_ERROR(catalog.status());
    return describe_volume_group(**catalog, request.name, fetch_volume_groups(controller, **catalog)[request.name]);
}

}  // namespace

Result<SpaceLimitChanges> read_space_limits(const Json& body) {
    SpaceLimitChanges changes;
    RETURN_IF_ERROR(read_unsigned_field(body, "quota_bytes", changes.quota_bytes));
    RETURN_IF_ERROR(read_unsigned_field(body, "reserved_bytes", changes.reserved_bytes));
    return changes;
}

CatalogUpdate add_reservation_check(BlockingController& controller, const SpaceLimitChanges& changes,
                                    CatalogUpdate update) {
    if (!changes.reserved_bytes) return update;
    return [status = controller.get_view().status, time_ms = controller.get_unix_time_ms(),
            update = std::move(update)](Catalog& catalog) {
        const Catalog previous = catalog;
        RETURN_IF_ERROR(update(catalog));
        return check_reservations(catalog, previous, make_pool_space(*status.config, status).capacity_bytes, time_ms,
                                  std::bind_front(get_used_bytes, std::cref(status)));
    };
}

void add_volume_group_routes(HttpServer& server, BlockingController& controller) {
    server.add_collection_routes("/v1/volume-groups", "volume group",
                                 std::bind_front(list_volume_groups, std::ref(controller)));
    server.add_api_route(HttpMethod::kPatch, "/v1/volume-groups/{name}", Precondition::kBaseVersion,
                         std::bind_front(set_volume_group_limits, std::ref(controller)));
}

}  // namespace vdarray
