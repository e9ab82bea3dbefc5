#include "cli/api_command.h"

#include "common/names.h"
#include "local/wait.h"

namespace vdarray {

void set_api_action(CLI::App& command, std::function<Status(const AdminClient&, const ArrayTarget&)> action) {
    const auto target = std::make_shared<ArrayTarget>();
    add_target_options(command, *target);
    set_action(command, [target, action = std::move(action)] {
        const Result<AdminClient> client = make_admin_client(*target);
        RETURN_IF_ERROR(client.status());
        return action(*client, *target);
    });
}

void set_api_request(CLI::App& command, std::function<Result<Json>(const AdminClient&)> request,
                     std::function<void(const Json&)> print_result) {
    set_api_request(
        command,
        [request = std::move(request)](const AdminClient& client, const ArrayTarget&) { return request(client); },
        std::move(print_result));
}

void set_api_request(CLI::App& command, std::function<Result<Json>(const AdminClient&, const ArrayTarget&)> request,
                     std::function<void(const Json&)> print_result) {
    const auto is_json = add_flag(command, "--json", "Print the result as JSON");
    set_api_action(command, [=](const AdminClient& client, const ArrayTarget& target) {
        const Result<Json> result = request(client, target);
        if (result.ok() && *is_json) fmt::print("{}\n", format_json(*result));
        if (result.ok() && !*is_json) print_result(*result);
        return result.status();
    });
}

Result<Json> get_settled_status(const AdminClient& client) {
    constexpr Duration kTimeout = 6s;
    Result<Json> status;
    const auto is_settled = [&] {
        status = client.get_status();
        const auto has_owner = [](const Json& shard) { return !shard.at("owner").is_null(); };
        const auto is_reconciling = [](const Json& drive) { return drive.at("activity") == "reconciling"; };
        return !status.ok() || status->at("health") == "stalled" ||
               (std::ranges::all_of(status->at("shards"), has_owner) &&
                std::ranges::none_of(status->at("drives"), is_reconciling));
    };
    wait_until(is_settled, kTimeout, 50ms);
    return status;
}

std::shared_ptr<std::string> add_volume_group_option(CLI::App& command, const std::string& description) {
    auto volume_group = add_value<std::string>(command, "--group", "GROUP", description);
    command.get_option("--group")->check(make_non_empty_check());
    return volume_group;
}

std::function<void(Json&)> add_seconds_option(CLI::App& command, const std::string& name, const char* field,
                                              const std::string& description) {
    const auto duration_ns = add_value<std::optional<int64_t>>(command, name, "DURATION", description);
    command.get_option(name)->transform(make_duration_parser());
    return [=](Json& body) {
        if (*duration_ns) body[field] = std::chrono::ceil<std::chrono::seconds>(Duration(**duration_ns)).count();
    };
}

Result<Json> call_resource(const AdminClient& client, const std::string& method, const std::string& kind,
                           const std::string& name, const std::string& suffix, const Json& body) {
    if (kind == "volume" && name.find('@') != std::string::npos) {
        return make_error(StatusCode::kInvalidArgument, "{:?} is a snapshot name; see `vdarray snapshot --help`", name);
    }
    RETURN_IF_ERROR(validate_name(name, kind + " name"));
    return client.call(method, fmt::format("/v1/{}s/{}{}", kind, name, suffix), body);
}

}  // namespace vdarray
