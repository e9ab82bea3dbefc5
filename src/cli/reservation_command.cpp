#include "cli/reservation_command.h"

#include "cli/api_command.h"
#include "cli/output.h"

namespace vdarray {
namespace {

void print_reservations(const Json& reservations) {
    Table table = {{"VOLUME", "TYPE", "HOST", "HOST ID", "KEY", "HOLDER"}};
    for (const Json& reservation : reservations) {
        for (const Json& registrant : reservation.at("registrants")) {
            table.push_back({reservation.at("volume"), reservation.at("type"), format_cell(registrant.at("host")),
                             registrant.at("host_id"), registrant.at("key"),
                             registrant.at("is_holder") == true ? "yes" : "no"});
        }
    }
    print_table(table);
}

void print_reservation(const Json& reservation) {
    if (!reservation.at("registrants").empty()) return print_reservations(Json::array({reservation}));
    fmt::print("Volume {} has no reservation and no registrants.\n", format_cell(reservation.at("volume")));
}

Result<Json> get_reservation(const AdminClient& client, const std::string& volume) {
    return call_resource(client, "GET", "volume", volume, "/nvme-reservation");
}

Result<Json> clear_reservation(const AdminClient& client, const std::string& volume) {
    const Result<Json> reservation = get_reservation(client, volume);
    RETURN_IF_ERROR(reservation.status());
    return call_resource(client, "POST", "volume", volume, "/nvme-reservation/clear",
                         {{"generation", reservation->at("generation")}});
}

void add_volume_subcommand(CLI::App& command, Result<Json> (*request)(const AdminClient&, const std::string&)) {
    const auto volume = add_value<std::string>(command, "volume", "VOLUME", "Name of the volume");
    set_api_request(command, [=](const AdminClient& client) { return request(client, *volume); }, print_reservation);
}

}  // namespace

void add_reservation_command(CLI::App& app) {
    CLI::App& parent = *app.add_subcommand("reservation", "Show and clear the NVMe reservations that hosts have made");
    parent.require_subcommand(1);
    set_api_request(
        *parent.add_subcommand("list", "List the registrants of all volumes"),
        [](const AdminClient& client) { return client.call("GET", "/v1/nvme-reservations"); }, print_reservations);
    add_volume_subcommand(*parent.add_subcommand("show", "Show the reservation and registrants of a volume"),
                          get_reservation);
    add_volume_subcommand(*parent.add_subcommand(
                              "clear", "Remove a volume's reservation and registrants, so that fenced hosts can write"),
                          clear_reservation);
}

}  // namespace vdarray
