#include "admin/controller_api.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <random>
#include <set>
#include <thread>

#include "admin/assets.h"
#include "admin/catalog_edits.h"
#include "admin/drive_list.h"
#include "admin/forced_takeover.h"
#include "admin/health.h"
#include "admin/holds.h"
#include "admin/node_routes.h"
#include "admin/redundancy.h"
#include "admin/request_fence.h"
#include "admin/session_commands.h"
#include "admin/status_metrics.h"
#include "admin/status_report.h"
#include "common/config_file.h"
#include "io/system_random.h"

namespace vdarray {
namespace {

// The library would convert a negative or fractional number silently.
Status read_unsigned_field(const Json& body, const char* field, std::optional<uint64_t>& value) {
    if (!body.contains(field)) return {};
    if (!body[field].is_number_unsigned()) {
        return make_error(StatusCode::kInvalidArgument, "{} is {}; use a non-negative integer", field,
                          format_json(body[field]));
    }
    value = body[field].get<uint64_t>();
    return {};
}

// A misspelled optional field would otherwise be ignored.
Status check_field_names(const Json& body, std::initializer_list<std::string_view> names) {
    for (const auto& field : body.items()) {
        if (std::ranges::count(names, field.key()) > 0) continue;
        return make_error(StatusCode::kInvalidArgument, "unknown field {:?}; use {}", field.key(),
                          fmt::join(names, ", "));
    }
    return {};
}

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

    Result<Json> get_config(const ApiRequest& /*request*/) { return Json{{"toml", format_config(config_)}}; }

    Result<Json> list_volumes(const ApiRequest& /*request*/) {
        return describe_volumes(controller_.read_catalog(), [](const Volume&) { return true; });
    }

    Result<Json> create_volumes(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"names", "size_bytes", "group"}));
        const std::vector<std::string> names = request.body.at("names");
        const std::string group = request.body.value("group", "");
        std::optional<uint64_t> size_bytes;
        RETURN_IF_ERROR(read_unsigned_field(request.body, "size_bytes", size_bytes));
        if (names.empty() || !size_bytes) {
            return make_error(StatusCode::kInvalidArgument, "give at least one name in names, and size_bytes");
        }
        const Result<CatalogSnapshot> catalog = update_catalog(
            request, fmt::format("created {} volumes, the first {}", names.size(), names.front()),
            [=](Catalog& catalog) { return vdarray::create_volumes(catalog, names, *size_bytes, group); },
            make_resource_scope(names));
        const std::set<std::string> created_names(names.begin(), names.end());
        return describe_volumes(catalog, [&](const Volume& volume) { return created_names.contains(volume.name); });
    }

    Result<Json> change_volume(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"size_bytes", "iops_limit", "bandwidth_limit"}));
        VolumeChanges changes;
        RETURN_IF_ERROR(read_unsigned_field(request.body, "size_bytes", changes.size_bytes));
        RETURN_IF_ERROR(read_unsigned_field(request.body, "iops_limit", changes.iops_limit));
        RETURN_IF_ERROR(read_unsigned_field(request.body, "bandwidth_limit", changes.bandwidth_limit));
        if (!changes.size_bytes && !changes.iops_limit && !changes.bandwidth_limit) {
            return make_error(StatusCode::kInvalidArgument, "give a new size, IOPS limit or bandwidth limit");
        }
        const Result<CatalogSnapshot> catalog =
            update_catalog(request, "changed volume " + request.name, [name = request.name, changes](Catalog& catalog) {
                return vdarray::change_volume(catalog, name, changes);
            });
        RETURN_IF_ERROR(catalog.status());
        const Result<const Volume*> volume = get_volume(**catalog, request.name);
        RETURN_IF_ERROR(volume.status());
        return describe_volume(config_, controller_.get_view().status, **volume);
    }

    Result<Json> delete_volume(const ApiRequest& request) {
        const Result<CatalogSnapshot> catalog = controller_.read_catalog();
        RETURN_IF_ERROR(catalog.status());
        const Result<const Volume*> volume = get_volume(**catalog, request.name);
        // An earlier deletion can be stored and not in force.
        if (!volume.ok()) RETURN_IF_ERROR(controller_.enforce_catalog(list_volume_shards(**catalog, {request.name})));
        RETURN_IF_ERROR(volume.status());
        if (request.id && *request.id != (*volume)->id) {
            return make_error(StatusCode::kAborted, "volume {} has id {}, not {}; nothing was deleted", request.name,
                              (*volume)->id, *request.id);
        }
        if (!request.is_forced) RETURN_IF_ERROR(check_is_detached(**volume));
        const auto update = [id = (*volume)->id](Catalog& catalog) { return vdarray::delete_volume(catalog, id); };
        const Result<CatalogSnapshot> updated = update_catalog(request, "deleted volume " + request.name, update);
        RETURN_IF_ERROR(updated.status());
        return make_empty_reply(confirm_revocations(*updated, {(*volume)->shard}));
    }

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
        RETURN_IF_ERROR(check_field_names(request.body, {"name", "nqn", "addresses", "multi_conn"}));
        const std::string name = request.body.at("name");
        const std::string nqn = request.body.value("nqn", "");
        const auto addresses = request.body.value("addresses", std::vector<std::string>());
        const bool allows_multi_conn = request.body.value("multi_conn", false);
        const auto update = [=](Catalog& catalog) {
            RETURN_IF_ERROR(vdarray::add_host(catalog, name, nqn, addresses));
            return set_multi_conn(catalog, name, allows_multi_conn);
        };
        return describe_one_host(update_catalog(request, "added host " + name, update, make_resource_scope({name})),
                                 name);
    }

    Result<Json> change_host(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"multi_conn"}));
        const auto update = [name = request.name, is_allowed = request.body.at("multi_conn").get<bool>()](
                                Catalog& catalog) { return set_multi_conn(catalog, name, is_allowed); };
        return describe_one_host(update_catalog(request, "changed host " + request.name, update), request.name);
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
        RETURN_IF_ERROR(
            update_catalog(request, "cleared NBD sessions of " + client, update, make_session_scope(*sessions))
                .status());
        return describe_sessions(**catalog, *sessions);
    }

    Result<Json> remove_host(const ApiRequest& request) {
        const auto start = [name = request.name](Catalog& catalog) { return start_host_removal(catalog, name); };
        const Result<CatalogSnapshot> catalog = update_catalog(request, "removing host " + request.name, start);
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
        return make_empty_reply(
            update_catalog({.name = request.name}, "removed host " + request.name, finish).status());
    }

    template <bool IsGranted>
    Result<Json> set_grants(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"volumes"}));
        const std::vector<std::string> volumes = request.body.at("volumes");
        const auto update = [name = request.name, volumes](Catalog& catalog) {
            return vdarray::set_grants(catalog, name, volumes, IsGranted);
        };
        const Result<CatalogSnapshot> catalog = update_catalog(request, "changed the grants of host " + request.name,
                                                               update, make_grant_scope(request.name, volumes));
        if (!IsGranted && catalog.ok())
            RETURN_IF_ERROR(confirm_revocations(*catalog, list_volume_shards(**catalog, volumes)));
        return describe_one_host(catalog, request.name);
    }

    Result<Json> list_holds(const ApiRequest& /*request*/) { return describe_all_holds(controller_.read_catalog()); }

    Result<Json> add_hold(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"name"}));
        const std::string name = request.body.at("name");
        const auto update = [name, id = SystemRandom().generate_id()](Catalog& catalog) {
            return vdarray::add_hold(catalog, id, name, std::chrono::system_clock::now().time_since_epoch() / 1ms);
        };
        return describe_all_holds(update_catalog(request, "added hold " + name, update, make_resource_scope({name})));
    }

    Result<Json> release_hold(const ApiRequest& request) {
        const auto update = [name = request.name](Catalog& catalog) { return vdarray::release_hold(catalog, name); };
        return make_empty_reply(update_catalog(request, "released hold " + request.name, update).status());
    }

    Result<Json> expand_array(const ApiRequest& request) {
        RETURN_IF_ERROR(check_field_names(request.body, {"drives"}));
        const Result<std::vector<DriveNodeConfig>> drives = parse_drive_list(request.body.at("drives"));
        RETURN_IF_ERROR(drives.status());
        Catalog catalog = *controller_.get_view().catalog;
        RETURN_IF_ERROR(record_name_changes(catalog, {}, request.base_version));
        const Result<size_t> added_count = controller_.expand_array(*drives);
        RETURN_IF_ERROR(added_count.status());
        spdlog::info("admin API: added {} drives", *added_count);
        return Json{{"added_drive_count", *added_count}, {"drive_count", drives->size()}};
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
        if (summarize_redundancy(*status.config, status).has_verified_drive) {
            return make_error(StatusCode::kFailedPrecondition,
                              "some drives reach the array's bucket, so no other bucket can be adopted");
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
        RETURN_IF_ERROR(
            update_catalog(request, "adopted the bucket at " + location, update, make_resource_scope({location}))
                .status());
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

private:
    static Result<Json> make_empty_reply(const Status& status) {
        RETURN_IF_ERROR(status);
        return Json::object();
    }

    Status run_local_command(const ApiRequest& request, absl::FunctionRef<Status()> command) {
        return fence_.run_command(request.base_status_id, std::chrono::steady_clock::now(), command);
    }

    static Result<Json> describe_all_holds(const Result<CatalogSnapshot>& catalog) {
        RETURN_IF_ERROR(catalog.status());
        return describe_holds(**catalog);
    }

    // `description` is logged only after the update has validated the names in it. The default scope is `request.name`.
    Result<CatalogSnapshot> update_catalog(const ApiRequest& request, const std::string& description,
                                           CatalogUpdate update, std::optional<ChangeScope> scope = std::nullopt) {
        if (!scope) scope = make_resource_scope({request.name});
        Result<CatalogSnapshot> catalog =
            controller_.update_catalog([update = std::move(update), scope = *std::move(scope),
                                        base_version = request.base_version](Catalog& edited) {
                RETURN_IF_ERROR(record_name_changes(edited, scope, base_version));
                return update(edited);
            });
        if (catalog.ok()) spdlog::info("admin API: {}", description);
        if (!absl::IsUnavailable(catalog.status())) return catalog;
        return make_error(
            StatusCode::kUnavailable,
            "{}; the change may have been applied, so check `vdarray status` and list before repeating it",
            get_message(catalog.status()));
    }

    // If the confirmation cannot be stored, a later `host remove` only waits for these shards again.
    Status confirm_revocations(const CatalogSnapshot& catalog, const std::set<ShardId>& shards) {
        RETURN_IF_ERROR(controller_.enforce_catalog(shards));
        const auto update = [catalog, shards](Catalog& edited) {
            erase_confirmed_revocations(edited, *catalog, shards);
            return Status();
        };
        controller_.update_catalog(update).IgnoreError();
        return {};
    }

    Result<Json> describe_volumes(const Result<CatalogSnapshot>& catalog,
                                  const std::function<bool(const Volume&)>& is_selected) {
        RETURN_IF_ERROR(catalog.status());
        const ArrayStatus status = controller_.get_view().status;
        Json volumes = Json::array();
        for (const auto& [id, volume] : (*catalog)->volumes) {
            if (is_selected(volume) && !volume.is_deleting) volumes.push_back(describe_volume(config_, status, volume));
        }
        return volumes;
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

    // Allows time for the connections of a client that has just exited to close.
    Status check_is_detached(const Volume& volume) {
        constexpr int kAttemptCount = 10;
        bool is_attached = false;
        for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
            const ArrayStatus status = controller_.get_view().status;
            is_attached = is_volume_attached(status, volume.id);
            if (!is_attached && !status.has_unknown_attachments) return {};
            std::this_thread::sleep_for(100ms);
        }
        if (!is_attached) {
            return make_error(
                StatusCode::kFailedPrecondition,
                "volume {} may be attached through {}, which does not report its clients; wait for it, or use --force",
                volume.name, config_.controllers[1 - index_].name);
        }
        return make_error(StatusCode::kFailedPrecondition,
                          "volume {} is attached; disconnect its clients first, or use --force", volume.name);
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
    {HttpMethod::kGet, "/v1/volumes", Precondition::kNone, &ControllerApi::list_volumes},
    {HttpMethod::kPost, "/v1/volumes", Precondition::kNone, &ControllerApi::create_volumes},
    {HttpMethod::kPatch, "/v1/volumes/{name}", Precondition::kBaseVersion, &ControllerApi::change_volume},
    {HttpMethod::kDelete, "/v1/volumes/{name}", Precondition::kBaseVersionOrId, &ControllerApi::delete_volume},
    {HttpMethod::kGet, "/v1/hosts", Precondition::kNone, &ControllerApi::list_hosts},
    {HttpMethod::kPost, "/v1/hosts", Precondition::kNone, &ControllerApi::add_host},
    {HttpMethod::kGet, "/v1/hosts/{name}", Precondition::kNone, &ControllerApi::get_host},
    {HttpMethod::kPatch, "/v1/hosts/{name}", Precondition::kBaseVersion, &ControllerApi::change_host},
    {HttpMethod::kDelete, "/v1/hosts/{name}", Precondition::kBaseVersion, &ControllerApi::remove_host},
    {HttpMethod::kPost, "/v1/hosts/{name}/grant", Precondition::kBaseVersion, &ControllerApi::set_grants<true>},
    {HttpMethod::kPost, "/v1/hosts/{name}/revoke", Precondition::kBaseVersion, &ControllerApi::set_grants<false>},
    {HttpMethod::kGet, "/v1/nbd-sessions", Precondition::kNone, &ControllerApi::list_sessions},
    {HttpMethod::kPost, "/v1/nbd-sessions/clear", Precondition::kBaseVersion, &ControllerApi::clear_sessions},
    {HttpMethod::kPost, "/v1/verifications", Precondition::kNone, &ControllerApi::start_verification},
    {HttpMethod::kGet, "/v1/verifications/{name}", Precondition::kNone, &ControllerApi::get_verification},
    {HttpMethod::kPost, "/v1/array/adopt-bucket", Precondition::kBaseVersionAndStatus, &ControllerApi::adopt_bucket},
    {HttpMethod::kGet, "/v1/holds", Precondition::kNone, &ControllerApi::list_holds},
    {HttpMethod::kPost, "/v1/holds", Precondition::kNone, &ControllerApi::add_hold},
    {HttpMethod::kDelete, "/v1/holds/{name}", Precondition::kBaseVersion, &ControllerApi::release_hold},
    {HttpMethod::kPost, "/v1/array/expand", Precondition::kBaseVersion, &ControllerApi::expand_array},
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
    for (const Asset& asset : get_assets()) {
        server.add_public_document(asset.path, asset.content_type, [&asset] { return asset.content; });
    }
    add_node_routes(server, metrics, [api](Metrics& extra) { export_status_metrics(*api->get_status({}), extra); });
}

}  // namespace vdarray
