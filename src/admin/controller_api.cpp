#include "admin/controller_api.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <random>
#include <set>
#include <thread>

#include "admin/apply_api.h"
#include "admin/assets.h"
#include "admin/catalog_change.h"
#include "admin/drive_list.h"
#include "admin/events/event_service.h"
#include "admin/forced_takeover.h"
#include "admin/health.h"
#include "admin/holds.h"
#include "admin/host_secret_api.h"
#include "admin/label_api.h"
#include "admin/maintenance_api.h"
#include "admin/node_routes.h"
#include "admin/redundancy.h"
#include "admin/request_fence.h"
#include "admin/reservation_api.h"
#include "admin/rotation_api.h"
#include "admin/session_commands.h"
#include "admin/snapshot_api.h"
#include "admin/space_limit_api.h"
#include "admin/status_metrics.h"
#include "admin/status_report.h"
#include "admin/token_api.h"
#include "admin/traffic_api.h"
#include "admin/upgrade.h"
#include "admin/volume_api.h"
#include "catalog/catalog_size.h"
#include "catalog/grant_edits.h"
#include "catalog/repetition.h"
#include "catalog/volume_edits.h"
#include "common/config_file.h"
#include "common/error_code.h"
#include "io/system_random.h"

namespace vdarray {
namespace {

class ControllerApi {
public:
    ControllerApi(const Config& config, ControllerIndex index, BlockingController& controller)
        : config_(config), index_(index), controller_(controller) {}

    Result<Json> get_status(const ApiRequest& /*request*/) {
        const BlockingController::View view = controller_.get_view();
        Json status = describe_status(*view.status.config, index_, view.status, *view.catalog);
        status["status_id"] = fence_.make_status_id(std::chrono::steady_clock::now());
        return status;
    }

    // A shell command can contain a token or a key.
    Result<Json> get_config(const ApiRequest& /*request*/) {
        Config config = config_;
        for (std::string* command : {&config.encryption.key_command, &config.object_store.credential_process,
                                     &config.replica.credential_process}) {
            if (!command->empty()) *command = "(redacted)";
        }
        return Json{{"toml", format_config(config)}};
    }

    Result<Json> list_hosts(const ApiRequest& request) {
        const Result<LabelChanges> selector = read_label_selector(request);
        RETURN_IF_ERROR(selector.status());
        const Result<CatalogSnapshot> catalog = controller_.read_catalog();
        RETURN_IF_ERROR(catalog.status());
        const std::shared_ptr<const Config> config = controller_.get_view().status.config;
        Json hosts = Json::array();
        for (const auto& [name, host] : (*catalog)->hosts) {
            if (has_labels(host.labels, *selector)) hosts.push_back(describe_host(*config, **catalog, name));
        }
        return hosts;
    }

    Result<Json> get_host(const ApiRequest& request) {
        return describe_one_host(controller_.read_catalog(), request.name);
    }

    Result<Json> add_host(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"name", "nqn", "addresses", "labels", "multi_conn"}));
        const std::string name = request.body.at("name");
        const std::string nqn = request.body.value("nqn", "");
        const auto addresses = request.body.value("addresses", std::vector<std::string>());
        const bool allows_multi_conn = request.body.value("multi_conn", false);
        const Result<LabelChanges> labels = read_labels(request.body);
        RETURN_IF_ERROR(labels.status());
        const auto update = [=](Catalog& catalog) {
            RETURN_IF_ERROR(check_host_is_new(catalog, name, nqn, addresses, allows_multi_conn, *labels));
            RETURN_IF_ERROR(vdarray::add_host(catalog, name, nqn, addresses));
            RETURN_IF_ERROR(change_labels(catalog.hosts.at(name).labels, *labels));
            if (!labels->empty()) RETURN_IF_ERROR(check_provisioned_size(catalog));
            return set_multi_conn(catalog, name, allows_multi_conn);
        };
        return describe_one_host(change_catalog(controller_, request, update, make_resource_scope({name})), name);
    }

    Result<Json> change_host(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"multi_conn"}));
        const auto update = [name = request.name, is_allowed = request.body.at("multi_conn").get<bool>()](
                                Catalog& catalog) { return set_multi_conn(catalog, name, is_allowed); };
        return describe_one_host(change_and_enforce_catalog(controller_, request, update), request.name);
    }

    Result<Json> list_sessions(const ApiRequest& /*request*/) {
        const Result<CatalogSnapshot> catalog = controller_.read_catalog();
        RETURN_IF_ERROR(catalog.status());
        return describe_sessions(**catalog, (*catalog)->nbd_sessions);
    }

    Result<Json> clear_sessions(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"client", "volumes"}));
        const std::string client = request.body.at("client");
        const Result<CatalogSnapshot> catalog = controller_.read_catalog();
        RETURN_IF_ERROR(catalog.status());
        const Result<SessionTable> sessions =
            select_outdated_sessions(**catalog, client, request.body.value("volumes", std::vector<std::string>()));
        RETURN_IF_ERROR(sessions.status());
        const auto update = [sessions = *sessions](Catalog& edited) {
            vdarray::clear_sessions(edited, sessions);
            return Status();
        };
        RETURN_IF_ERROR(change_catalog(controller_, request, update, make_session_scope(*sessions)).status());
        return describe_sessions(**catalog, *sessions);
    }

    Result<Json> remove_host(const ApiRequest& request) {
        const auto start = [name = request.name](Catalog& catalog) {
            return mark_absence_as_applied(start_host_removal(catalog, name));
        };
        const Result<CatalogSnapshot> catalog = change_catalog(controller_, request, start);
        RETURN_IF_ERROR(catalog.status());
        const Result<const Host*> host = vdarray::get_host(**catalog, request.name);
        if (!host.ok()) return Json::object();
        const std::set<ShardId> shards = list_host_shards(**catalog, **host);
        if (const Status status = controller_.enforce_catalog(shards); !status.ok()) {
            return make_error(status.code(), "{}; host {} remains, without grants, until this command is repeated",
                              get_message(status), request.name);
        }
        const auto finish = [name = request.name, enforced = *catalog, host = *host, shards](Catalog& edited) {
            erase_confirmed_revocations(edited, *enforced, shards);
            return finish_host_removal(edited, name, *host);
        };
        return make_empty_reply(change_catalog(controller_, {.name = request.name}, finish).status());
    }

    template <bool IsGranted>
    Result<Json> set_grants(const ApiRequest& request) {
        if (!IsGranted && request.body.contains("wwids")) return revoke_wwids(request);
        RETURN_IF_ERROR(check_field_names(request.body, {"volumes"}));
        const std::vector<std::string> volumes = request.body.at("volumes");
        const auto update = [name = request.name, volumes](Catalog& catalog) {
            return vdarray::set_grants(catalog, name, volumes, IsGranted);
        };
        const Result<CatalogSnapshot> catalog =
            change_catalog(controller_, request, update, make_grant_scope(request.name, volumes));
        if (!IsGranted && catalog.ok())
            RETURN_IF_ERROR(confirm_revocations(controller_, *catalog, list_volume_shards(**catalog, volumes)));
        return describe_one_host(catalog, request.name);
    }

    // Unlike a name, a WWID selects one of the volumes that can be undeleted. No host has a grant of an unknown one.
    Result<Json> revoke_wwids(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"wwids"}));
        const std::set<std::string> wwids = request.body.at("wwids");
        Result<CatalogSnapshot> catalog = controller_.read_catalog();
        RETURN_IF_ERROR(catalog.status());
        std::set<VolumeId> ids;
        std::set<ShardId> shards;
        std::vector<std::string> names;
        for (const Volume* volume : list_volume_entries(**catalog)) {
            if (volume->is_snapshot() || !wwids.contains(format_wwid(**catalog, volume->id))) continue;
            ids.insert(volume->id);
            shards.insert(volume->shard);
            names.push_back(volume->name);
        }
        const auto update = [name = request.name, ids](Catalog& edited) {
            RETURN_IF_ERROR(vdarray::get_host(edited, name).status());
            revoke_volumes(edited, edited.hosts.at(name), [&ids](VolumeId id) { return ids.contains(id); });
            return Status();
        };
        catalog = change_catalog(controller_, request, update, make_grant_scope(request.name, names));
        if (catalog.ok()) RETURN_IF_ERROR(confirm_revocations(controller_, *catalog, shards));
        return describe_one_host(catalog, request.name);
    }

    Result<Json> list_holds(const ApiRequest& /*request*/) { return describe_all_holds(controller_.read_catalog()); }

    Result<Json> add_hold(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"name"}));
        const std::string name = request.body.at("name");
        const auto update = [name, id = SystemRandom().generate_id()](Catalog& catalog) {
            return vdarray::add_hold(catalog, id, name, std::chrono::system_clock::now().time_since_epoch() / 1ms);
        };
        return describe_all_holds(change_catalog(controller_, request, update, make_resource_scope({name})));
    }

    Result<Json> release_hold(const ApiRequest& request) {
        const auto update = [name = request.name](Catalog& catalog) {
            return mark_absence_as_applied(vdarray::release_hold(catalog, name));
        };
        return make_empty_reply(change_catalog(controller_, request, update).status());
    }

    Result<Json> expand_array(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"drives"}));
        const Result<std::vector<DriveNodeConfig>> drives = parse_drive_list(request.body.at("drives"));
        RETURN_IF_ERROR(drives.status());
        RETURN_IF_ERROR(check_base_version(controller_, request));
        const Result<size_t> added_count = controller_.expand_array(*drives);
        RETURN_IF_ERROR(added_count.status());
        return Json{{"added_drive_count", *added_count}, {"drive_count", drives->size()}};
    }

    Result<Json> finalize_upgrade(const ApiRequest& request) {
        RETURN_IF_ERROR(check_base_version(controller_, request));
        const Result<FeatureVersion> version =
            controller_.call([&](ControllerNode& node) { return vdarray::finalize_upgrade(node, request.is_forced); });
        RETURN_IF_ERROR(version.status());
        return Json{{"feature_version", *version}};
    }

    template <bool IsDraining>
    Result<Json> set_draining(const ApiRequest& request) {
        if (IsDraining && !request.is_forced) RETURN_IF_ERROR(check_hosts_have_other_path());
        return make_empty_reply(run_local_command(request, [this] { return controller_.set_draining(IsDraining); }));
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

    Result<Json> adopt_bucket(const ApiRequest& request) {
        const ArrayStatus status = controller_.get_view().status;
        if (const RedundancySummary summary = summarize_redundancy(*status.config, status);
            summary.has_verified_drive) {
            const Status error = make_error(StatusCode::kFailedPrecondition,
                                            "some drives reach the array's bucket, so no other bucket can be adopted");
            return summary.wrong_bucket_nodes.empty() ? mark_already_applied(error) : error;
        }
        // The former bucket will never answer the restarted drive groups, and the catalog waits for it.
        const auto awaits_bucket = [](const ShardStatus& shard) {
            return !shard.owner && shard.outage.cause == OutageCause::kUnverifiedLogs;
        };
        if (!status.catalog_shard.owner || std::ranges::any_of(status.shards, awaits_bucket)) {
            RETURN_IF_ERROR(run_local_command(request, absl::OkStatus));
            RETURN_IF_ERROR(start_without_bucket(status));
        }
        if (!request.is_forced) RETURN_IF_ERROR(wait_for_local_strips());
        const std::string location = get_bucket_location(config_);
        const auto update = [location](Catalog& catalog) {
            catalog.bucket_locations.fill(location);
            return Status();
        };
        RETURN_IF_ERROR(change_catalog(controller_, request, update, make_resource_scope({location})).status());
        return make_empty_reply(wait_for_verified_drive());
    }

    Result<Json> force_takeover(const ApiRequest& request) {
        RETURN_IF_ERROR(run_local_command(request, absl::OkStatus));
        RETURN_IF_ERROR(check_field_names(request.body, {"drop_later_writes"}));
        const Result<ForceTakeover> command =
            plan_forced_takeover(controller_.get_view().status, request.body.value("drop_later_writes", false));
        RETURN_IF_ERROR(command.status());
        spdlog::warn("admin API: forcing the takeovers that wait for all 7 drives or for the bucket");
        controller_.force_takeover(*command);
        return Json::object();
    }

    // Every request that is based on an earlier status then gets kAborted.
    Result<Json> expire_requests(const ApiRequest& /*request*/) {
        RETURN_IF_ERROR(run_local_command({}, absl::OkStatus));
        const auto update = [](Catalog& catalog) {
            catalog.min_base_version = catalog.version + 1;
            return Status();
        };
        return make_empty_reply(controller_.update_catalog(update).status());
    }

private:
    Status run_local_command(const ApiRequest& request, absl::FunctionRef<Status()> command) {
        return fence_.run_command(request.base_status_id, std::chrono::steady_clock::now(), command);
    }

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

    // A bucket that only fails to answer can be the array's, and can show that the log devices are old.
    Status wait_for_other_bucket() {
        constexpr int kPollCount = 30;
        for (int poll_index = 0; poll_index < kPollCount; ++poll_index) {
            const ArrayStatus status = controller_.get_view().status;
            const RedundancySummary summary = summarize_redundancy(*status.config, status);
            if (!summary.wrong_bucket_nodes.empty() && !summary.has_verified_drive) return {};
            std::this_thread::sleep_for(100ms);
        }
        return make_error(StatusCode::kFailedPrecondition,
                          "no node has reached a bucket other than the array's; `vdarray status` shows their errors");
    }

    // A drive reports its missing strips with the heartbeat that follows the live sets, so two polls must agree.
    Status wait_for_local_strips() {
        constexpr Duration kTimeout = 10s;
        const Duration interval = 2 * config_.array.heartbeat_interval;
        Status previous = check_local_disks_suffice(controller_.get_view().status);
        for (Duration elapsed{}; previous.ok() || elapsed < kTimeout; elapsed += interval) {
            std::this_thread::sleep_for(interval);
            const Status current = check_local_disks_suffice(controller_.get_view().status);
            if (std::exchange(previous, current).ok() && current.ok()) return {};
        }
        RETURN_IF_ERROR(check_no_outdated_logs(controller_.get_view().status));
        return make_error(
            StatusCode::kFailedPrecondition,
            "the local disks may not hold all data: {}; copy the previous bucket's objects to this one, "
            "repeat this command if the array is still starting, or use --force to give up the missing data",
            get_message(previous));
    }

    // The tokens of the previous bucket prevail while 4 drives read them.
    Status wait_for_verified_drive() {
        constexpr int kPollCount = 70;
        for (int poll_index = 0;; ++poll_index) {
            const ArrayStatus status = controller_.get_view().status;
            const RedundancySummary summary = summarize_redundancy(*status.config, status);
            if (summary.has_verified_drive) return {};
            if (poll_index == kPollCount) {
                return make_error(
                    StatusCode::kFailedPrecondition,
                    "the adoption is stored, but takes effect only once the drives reach this bucket and it "
                    "accepts writes; check the object_store settings of {}",
                    fmt::join(summary.unverified_bucket_nodes, ", "));
            }
            std::this_thread::sleep_for(100ms);
        }
    }

    static Status check_no_outdated_logs(const ArrayStatus& array) {
        const auto check_shard = [](const ShardStatus& shard) {
            const bool is_outdated = !shard.problem.empty() && shard.outage.cause == OutageCause::kOutdatedLogs;
            return is_outdated ? absl::FailedPreconditionError(shard.problem) : Status();
        };
        for (const ShardStatus& shard : array.shards) RETURN_IF_ERROR(check_shard(shard));
        return check_shard(array.catalog_shard);
    }

    Status start_without_bucket(const ArrayStatus& array) {
        RETURN_IF_ERROR(check_no_outdated_logs(array));
        for (size_t index = 0; index < array.drives.size(); ++index) {
            if (array.drives[index].is_responding) continue;
            return make_error(StatusCode::kFailedPrecondition,
                              "{} does not respond; start it, or a blank drive in its place, and repeat this command",
                              array.config->drives[index].name);
        }
        RETURN_IF_ERROR(wait_for_other_bucket());
        controller_.force_takeover({ForceMode::kSkipBucket});
        // Each read waits for a few failure timeouts.
        constexpr int kAttemptCount = 3;
        for (int attempt_count = 1;; ++attempt_count) {
            Status status = controller_.read_catalog().status();
            RETURN_IF_ERROR(check_no_outdated_logs(controller_.get_view().status));
            if (status.ok() || attempt_count == kAttemptCount) return status;
        }
    }

    const Config& config_;
    const ControllerIndex index_;
    BlockingController& controller_;
    RequestFence fence_{uint64_t{std::random_device()()} << 32, std::chrono::steady_clock::now()};
};

struct Route {
    HttpMethod method;
    const char* path;
    Precondition precondition;
    Result<Json> (ControllerApi::*handler)(const ApiRequest&);
};

constexpr Route kRoutes[] = {
    {HttpMethod::kGet, "/v1/status", Precondition::kNone, &ControllerApi::get_status},
    {HttpMethod::kGet, "/v1/config", Precondition::kNone, &ControllerApi::get_config},
    {HttpMethod::kGet, "/v1/hosts", Precondition::kNone, &ControllerApi::list_hosts},
    {HttpMethod::kGet, "/v1/hosts/{name}", Precondition::kNone, &ControllerApi::get_host},
    {HttpMethod::kGet, "/v1/verifications/{name}", Precondition::kNone, &ControllerApi::get_verification},
    {HttpMethod::kGet, "/v1/nbd-sessions", Precondition::kNone, &ControllerApi::list_sessions},
    {HttpMethod::kPost, "/v1/holds", Precondition::kNone, &ControllerApi::add_hold},
    {HttpMethod::kDelete, "/v1/holds/{name}", Precondition::kBaseVersion, &ControllerApi::release_hold},
    {HttpMethod::kPost, "/v1/array/expand", Precondition::kBaseVersion, &ControllerApi::expand_array},
    {HttpMethod::kPost, "/v1/array/upgrade/finalize", Precondition::kBaseVersion, &ControllerApi::finalize_upgrade},
};

// The failover of a database needs the changes of hosts and grants.
constexpr Route kRecoveryRoutes[] = {
    {HttpMethod::kPost, "/v1/hosts", Precondition::kNone, &ControllerApi::add_host},
    {HttpMethod::kDelete, "/v1/hosts/{name}", Precondition::kBaseVersion, &ControllerApi::remove_host},
    {HttpMethod::kPost, "/v1/hosts/{name}/grant", Precondition::kBaseVersion, &ControllerApi::set_grants<true>},
    {HttpMethod::kPost, "/v1/hosts/{name}/revoke", Precondition::kBaseVersion, &ControllerApi::set_grants<false>},
    {HttpMethod::kPatch, "/v1/hosts/{name}", Precondition::kBaseVersion, &ControllerApi::change_host},
    {HttpMethod::kPost, "/v1/nbd-sessions/clear", Precondition::kBaseVersion, &ControllerApi::clear_sessions},
    {HttpMethod::kPost, "/v1/requests/expire", Precondition::kNone, &ControllerApi::expire_requests},
    {HttpMethod::kPost, "/v1/verifications", Precondition::kNone, &ControllerApi::start_verification},
    {HttpMethod::kPost, "/v1/array/adopt-bucket", Precondition::kBaseVersionAndStatus, &ControllerApi::adopt_bucket},
    {HttpMethod::kPost, "/v1/controller/drain", Precondition::kBaseStatus, &ControllerApi::set_draining<true>},
    {HttpMethod::kPost, "/v1/controller/resume", Precondition::kBaseStatus, &ControllerApi::set_draining<false>},
    {HttpMethod::kPost, "/v1/controller/force-takeover", Precondition::kBaseStatus, &ControllerApi::force_takeover},
};

}  // namespace

void add_controller_routes(HttpServer& server, const Config& config, ControllerIndex index,
                           BlockingController& controller, Metrics& metrics) {
    const auto api = std::make_shared<ControllerApi>(config, index, controller);
    for (const Route& route : kRoutes) {
        server.add_api_route(route.method, route.path, route.precondition, std::bind_front(route.handler, api));
    }
    for (const Route& route : kRecoveryRoutes)
        server.add_recovery_route(route.method, route.path, route.precondition, std::bind_front(route.handler, api));
    const auto events = std::make_shared<EventService>(config, index, controller);
    server.set_access_control(std::bind_front(find_token_user, std::ref(controller)), events);
    server.add_api_route(HttpMethod::kGet, "/v1/events", Precondition::kNone,
                         std::bind_front(&EventService::list_events, events));
    server.add_collection_routes("/v1/holds", "hold", std::bind_front(&ControllerApi::list_holds, api));
    add_label_routes(server, controller);
    add_apply_route(server, controller);
    add_volume_routes(server, config, controller);
    add_volume_group_routes(server, controller);
    add_snapshot_routes(server, controller);
    add_host_secret_routes(server, controller);
    add_reservation_routes(server, controller);
    add_token_routes(server, controller);
    add_maintenance_routes(server, controller);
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
        export_status_metrics(status, extra);
        if (is_authenticated) export_volume_metrics(controller, index, view, extra);
    });
}

}  // namespace vdarray
