#include "cli/api_command.h"
#include "cli/output.h"
#include "common/units.h"
#include "local/wait.h"

namespace vdarray {
namespace {

std::shared_ptr<uint64_t> add_timeout_option(CLI::App& command, Duration default_timeout) {
    auto timeout = add_value<uint64_t>(command, "--timeout", "DURATION",
                                       "Time to wait for completion; default " + format_duration(default_timeout));
    *timeout = default_timeout.count();
    command.get_option("--timeout")->transform(make_duration_parser());
    return timeout;
}

// Returns the hold with this name or qualified name once it has left `state`, or null once it does not exist. Tolerates
// a failover.
Result<Json> wait_for_state_change(const AdminClient& client, const std::string& name, const std::string& state,
                                   Duration timeout) {
    Json hold;
    const auto has_changed = [&] {
        const Result<Json> holds = client.call("GET", "/v1/holds");
        if (!holds.ok()) return false;
        const auto entry = std::ranges::find_if(
            *holds, [&](const Json& item) { return item.at("name") == name || item.at("qualified_name") == name; });
        hold = entry == holds->end() ? Json() : *entry;
        return hold.is_null() || hold.at("state") != state;
    };
    if (wait_until(has_changed, timeout, 50ms)) return hold;
    return make_error(StatusCode::kDeadlineExceeded,
                      "hold {} is still {} after {}; the array continues, and `vdarray status` gives the cause", name,
                      state, format_duration(timeout));
}

Result<Json> create_hold(const AdminClient& client, const std::string& name, Duration timeout) {
    const Result<Json> holds = client.call("POST", "/v1/holds", {{"name", name}});
    RETURN_IF_ERROR(holds.status());
    const Json& added =
        *std::find_if(holds->rbegin(), holds->rend(), [&](const Json& item) { return item.at("name") == name; });
    Result<Json> hold = wait_for_state_change(client, added.at("qualified_name"), "pending", timeout);
    if (!hold.ok() || (!hold->is_null() && hold->at("state") == "active")) return hold;
    if (!hold->is_null() && hold->at("state") == "partial") {
        if (hold->value("is_verification_cancelled", false)) {
            return make_error(
                StatusCode::kAborted,
                "hold {0} is partial, because the array became full and could not wait for its checksums. "
                "Check it with `vdarray array verify --bucket-only --hold {0}`, or take another",
                format_cell(hold->at("qualified_name")));
        }
        return make_error(StatusCode::kDataLoss,
                          "hold {} is partial, because the array has lost data of the volumes that `vdarray status` "
                          "names. It keeps all other data until `vdarray array release {}`",
                          format_cell(hold->at("qualified_name")), name);
    }
    return make_error(StatusCode::kAborted, "hold {} was released before it became active", name);
}

Result<Json> release_hold(const AdminClient& client, const std::string& name, Duration timeout) {
    RETURN_IF_ERROR(call_resource(client, "DELETE", "hold", name).status());
    RETURN_IF_ERROR(wait_for_state_change(client, name, "releasing", timeout).status());
    return Json::object();
}

}  // namespace

void add_hold_commands(CLI::App& parent) {
    CLI::App& hold = *parent.add_subcommand("hold", "Flush, and keep that restore point's objects in the bucket");
    const auto name = add_value<std::string>(hold, "name", "NAME", "Name of the new hold");
    const auto timeout = add_timeout_option(hold, 24h);  // It reads every object.
    set_api_request(
        hold, [=](const AdminClient& client) { return create_hold(client, *name, Duration(*timeout)); },
        [=](const Json& result) {
            fmt::print(
                "Hold {0} has every write that was acknowledged before {1}.\n"
                "The bucket keeps its objects until `vdarray array release {0}`.\n"
                "To verify it, or to select it in a copy of the bucket, use --hold {2}\n",
                *name, format_cell(result.at("creation_time")), format_cell(result.at("qualified_name")));
        });

    CLI::App& release = *parent.add_subcommand("release", "End a hold, and delete the objects that only it kept");
    const auto released_name = add_value<std::string>(release, "name", "NAME", "Name of the hold");
    const auto release_timeout = add_timeout_option(release, 10min);
    set_api_request(
        release,
        [=](const AdminClient& client) { return release_hold(client, *released_name, Duration(*release_timeout)); },
        [=](const Json&) { fmt::print("Released hold {}.\n", *released_name); });

    set_api_request(
        *parent.add_subcommand("holds", "List the holds"),
        [](const AdminClient& client) { return client.call("GET", "/v1/holds"); }, print_holds);
}

}  // namespace vdarray
