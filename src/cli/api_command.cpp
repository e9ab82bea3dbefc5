#include "cli/api_command.h"

#include "common/names.h"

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
