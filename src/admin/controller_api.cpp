#include "admin/controller_api.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "admin/assets.h"
#include "admin/catalog_edits.h"
#include "admin/drive_list.h"
#include "admin/events/event_service.h"
#include "admin/health.h"
#include "admin/holds.h"
#include "admin/node_routes.h"
#include "admin/redundancy.h"
#include "admin/rotation_api.h"
#include "admin/snapshot_api.h"
#include "admin/status_metrics.h"
#include "admin/status_report.h"
#include "admin/token_api.h"
#include "admin/traffic_api.h"
#include "admin/volume_api.h"
#include "common/config_file.h"

namespace vdarray {
namespace {

class ControllerApi {
public:
    ControllerApi(const Config& config, ControllerIndex index, BlockingController& controller)
        : config_(config), index_(index), controller_(controller) {}

    Result<Json> get_status(const ApiRequest& /*request*/) {
        const BlockingController::View view = controller_.get_view();
        return describe_status(*view.status.config, index_, view.status, *view.catalog);
    }

    Result<Json> get_config(const ApiRequest& /*request*/) { return Json{{"toml", format_config(config_)}}; }

    Result<Json> list_hosts(const ApiRequest& /*request*/) {
        const Result<CatalogSnapshot> catalog = controller_.read_catalog();
        RETURN_IF_ERROR(catalog.status());
        const std::shared_ptr<const Config> config = controller_.get_view().status.config;
        Json hosts = Json::array();
        for (const auto& [name, host] : (*catalog)->hosts) hosts.push_back(describe_host(*config, **catalog, name));
        return hosts;
    }

    Result<Json> get_host(const ApiRequest& request) {
        return describe_one_host(controller_.read_catalog(), request.name);
    }

    Result<Json> add_host(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"name", "nqn", "addresses"}));
        const std::string name = request.body.at("name");
        const std::string nqn = request.body.value("nqn", "");
        const auto addresses = request.body.value("addresses", std::vector<std::string>());
        const auto update = [=](Catalog& catalog) { return vdarray::add_host(catalog, name, nqn, addresses); };
        return describe_one_host(controller_.update_catalog(update), name);
    }

    Result<Json> remove_host(const ApiRequest& request) {
        const auto update = [name = request.name](Catalog& catalog) { return vdarray::remove_host(catalog, name); };
        return make_empty_reply(controller_.update_catalog(update).status());
    }

    template <bool IsGranted>
    Result<Json> set_grants(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"volumes"}));
        const std::vector<std::string> volumes = request.body.at("volumes");
        const auto update = [name = request.name, volumes](Catalog& catalog) {
            return vdarray::set_grants(catalog, name, volumes, IsGranted);
        };
        return describe_one_host(controller_.update_catalog(update), request.name);
    }

    Result<Json> list_holds(const ApiRequest& /*request*/) { return describe_all_holds(controller_.read_catalog()); }

    Result<Json> add_hold(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"name"}));
        const std::string name = request.body.at("name");
        const uint64_t time_ms = controller_.get_unix_time_ms();
        const auto update = [=](Catalog& catalog) { return vdarray::add_hold(catalog, name, time_ms); };
        return describe_all_holds(controller_.update_catalog(update));
    }

    Result<Json> release_hold(const ApiRequest& request) {
        const auto update = [name = request.name](Catalog& catalog) { return vdarray::release_hold(catalog, name); };
        return make_empty_reply(controller_.update_catalog(update).status());
    }

    Result<Json> expand_array(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"drives"}));
        const Result<std::vector<DriveNodeConfig>> drives = parse_drive_list(request.body.at("drives"));
        RETURN_IF_ERROR(drives.status());
        const Result<size_t> added_count = controller_.expand_array(*drives);
        RETURN_IF_ERROR(added_count.status());
        return Json{{"added_drive_count", *added_count}, {"drive_count", drives->size()}};
    }

    template <bool IsDraining>
    Result<Json> set_draining(const ApiRequest& request) {
        if (IsDraining && !request.is_forced) RETURN_IF_ERROR(check_hosts_have_other_path());
        return make_empty_reply(controller_.set_draining(IsDraining));
    }

    Result<Json> start_verification(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"is_quick"}));
        const uint64_t id = controller_.start_verification(request.body.value("is_quick", false));
        const ArrayStatus status = controller_.get_view().status;
        return describe_verification(*status.config, status, id);
    }

    Result<Json> get_verification(const ApiRequest& request) {
        uint64_t id = 0;
        const ArrayStatus status = controller_.get_view().status;
        const auto has_id = [&](const DriveStatus& drive) { return drive.report.local_disk.verification.id == id; };
        if (!absl::SimpleHexAtoi(request.name, &id) || id == 0 || std::ranges::none_of(status.drives, has_id)) {
            return make_error(StatusCode::kNotFound, "verification {:?} does not exist, or a later one has replaced it",
                              request.name);
        }
        return describe_verification(*status.config, status, id);
    }

    Result<Json> adopt_bucket(const ApiRequest& /*request*/) {
        const ArrayStatus status = controller_.get_view().status;
        if (summarize_redundancy(*status.config, status).has_verified_drive) {
            return make_error(StatusCode::kFailedPrecondition,
                              "some drives reach the array's bucket, so no other bucket can be adopted");
        }
        const std::string location = get_bucket_location(config_);
        const auto update = [location](Catalog& catalog) {
            catalog.bucket_locations.fill(location);
            return Status();
        };
        return make_empty_reply(controller_.update_catalog(update).status());
    }

    Result<Json> force_takeover(const ApiRequest& request) {
        // The command lasts for some seconds, so it would otherwise apply to a failure that has not happened yet.
        if (get_status(request)->at("can_force_takeover") == false) {
            return make_error(StatusCode::kFailedPrecondition,
                              "a forced takeover would bring no shard back; `vdarray status` shows the next action");
        }
        controller_.force_takeover();
        return Json::object();
    }

private:
    static Result<Json> describe_all_holds(const Result<CatalogSnapshot>& catalog) {
        RETURN_IF_ERROR(catalog.status());
        return describe_holds(**catalog);
    }

    Result<Json> describe_one_host(const Result<CatalogSnapshot>& catalog, const std::string& name) {
        RETURN_IF_ERROR(catalog.status());
        RETURN_IF_ERROR(vdarray::get_host(**catalog, name).status());
        return describe_host(*controller_.get_view().status.config, **catalog, name);
    }

    Status check_hosts_have_other_path() {
        const std::vector<std::string> hosts = get_status({})->at("controllers").at(index_).at("single_path_hosts");
        if (hosts.empty()) return {};
        return make_error(StatusCode::kFailedPrecondition,
                          "{} have no path to {}, so stopping {} would cut them off; connect them as "
                          "`vdarray host connect-command` shows, or use --force",
                          format_host_list(hosts), config_.controllers[1 - index_].name,
                          config_.controllers[index_].name);
    }

    const Config& config_;
    const ControllerIndex index_;
    BlockingController& controller_;
};

struct Route {
    HttpMethod method;
    const char* path;
    Result<Json> (ControllerApi::*handler)(const ApiRequest&);
};

constexpr Route kRoutes[] = {
    {HttpMethod::kGet, "/v1/status", &ControllerApi::get_status},
    {HttpMethod::kGet, "/v1/config", &ControllerApi::get_config},
    {HttpMethod::kGet, "/v1/hosts", &ControllerApi::list_hosts},
    {HttpMethod::kPost, "/v1/hosts", &ControllerApi::add_host},
    {HttpMethod::kGet, "/v1/hosts/{name}", &ControllerApi::get_host},
    {HttpMethod::kDelete, "/v1/hosts/{name}", &ControllerApi::remove_host},
    {HttpMethod::kPost, "/v1/hosts/{name}/grant", &ControllerApi::set_grants<true>},
    {HttpMethod::kGet, "/v1/verifications/{name}", &ControllerApi::get_verification},
    {HttpMethod::kGet, "/v1/holds", &ControllerApi::list_holds},
    {HttpMethod::kPost, "/v1/holds", &ControllerApi::add_hold},
    {HttpMethod::kDelete, "/v1/holds/{name}", &ControllerApi::release_hold},
    {HttpMethod::kPost, "/v1/array/expand", &ControllerApi::expand_array},
};

constexpr std::pair<const char*, decltype(Route::handler)> kRecoveryRoutes[] = {
    {"/v1/hosts/{name}/revoke", &ControllerApi::set_grants<false>},
    {"/v1/verifications", &ControllerApi::start_verification},
    {"/v1/array/adopt-bucket", &ControllerApi::adopt_bucket},
    {"/v1/controller/drain", &ControllerApi::set_draining<true>},
    {"/v1/controller/resume", &ControllerApi::set_draining<false>},
    {"/v1/controller/force-takeover", &ControllerApi::force_takeover},
};

}  // namespace

void add_controller_routes(HttpServer& server, const Config& config, ControllerIndex index,
                           BlockingController& controller, Metrics& metrics) {
    const auto api = std::make_shared<ControllerApi>(config, index, controller);
    for (const Route& route : kRoutes) {
        server.add_api_route(route.method, route.path, std::bind_front(route.handler, api));
    }
    for (const auto& [path, handler] : kRecoveryRoutes) server.add_recovery_route(path, std::bind_front(handler, api));
    const auto events = std::make_shared<EventService>(config, index, controller);
    server.set_access_control(std::bind_front(find_token_user, std::ref(controller)), events);
    server.add_api_route(HttpMethod::kGet, "/v1/events", std::bind_front(&EventService::list_events, events));
    add_volume_routes(server, config, controller);
    add_snapshot_routes(server, controller);
    add_token_routes(server, controller);
    add_key_rotation_route(server, controller);
    add_secret_rotation_routes(server, config, controller.get_node().get_directory());
    add_traffic_routes(server, controller);
    for (const Asset& asset : get_assets()) {
        server.add_public_document(asset.path, asset.content_type,
                                   [&asset](bool /*is_authenticated*/) { return asset.content; });
    }
    add_node_routes(server, metrics, [&controller, index](Metrics& extra, bool is_authenticated) {
        const BlockingController::View view = controller.get_view();
        const Json status = describe_status(*view.status.config, index, view.status, *view.catalog);
        export_status_metrics(status, /*may_name_volumes=*/is_authenticated, extra);
        if (is_authenticated) export_volume_metrics(controller, index, view, extra);
    });
}

}  // namespace vdarray
