#include "cli/maintenance_window_command.h"

#include "cli/api_command.h"
#include "common/units.h"

namespace vdarray {

void add_maintenance_window_command(CLI::App& array) {
    CLI::App& parent = *array.add_subcommand("maintenance", "Keep spares from replacing drives during planned work");
    parent.require_subcommand(1);

    CLI::App& start = *parent.add_subcommand("start", "Announce maintenance, or change when it expires");
    const auto set_duration =
        add_seconds_option(start, "--duration", "duration_seconds", "Time until it expires, such as 2h");
    start.get_option("--duration")->required();
    const auto request_start = [set_duration](const AdminClient& client) {
        Json body;
        set_duration(body);
        return client.call("POST", "/v1/array/maintenance", body);
    };
    set_api_request(start, request_start, [](const Json& result) {
        fmt::print("No spare replaces a drive for {}, or until `vdarray array maintenance end`.\n",
                   format_duration(result.at("maintenance_remaining_seconds").get<int64_t>() * 1s));
    });

    set_api_request(
        *parent.add_subcommand("end", "End announced maintenance before it expires"),
        [](const AdminClient& client) { return client.call("DELETE", "/v1/array/maintenance"); },
        [](const Json&) { fmt::print("Spares replace failed drives again, after drive.spare_timeout.\n"); });
}

}  // namespace vdarray
