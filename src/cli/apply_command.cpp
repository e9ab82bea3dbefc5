#include "cli/api_command.h"
#include "cli/output.h"
#include "cli/state_file.h"
#include "common/files.h"

namespace vdarray {
namespace {

void print_plan(const Json& result) {
    const Json& changes = result.at("changes");
    if (changes.empty()) return fmt::print("No changes: the array is in the listed state.\n");
    Table table = {{"ACTION", "KIND", "NAME", "DETAILS"}};
    for (const Json& change : changes)
        table.push_back({change.at("action"), change.at("kind"), change.at("name"), format_cell(change.at("details"))});
    print_table(table);
    if (result.at("dry_run") == true)
        return fmt::print("\nDry run: {} change(s) planned, and none made.\n", changes.size());
    fmt::print("\nMade {} change(s).\n", changes.size());
}

}  // namespace

void add_apply_command(CLI::App& app) {
    CLI::App& command =
        *app.add_subcommand("apply", "Make the volumes, hosts, grants, limits and schedules that a TOML file lists");
    command.footer(R"(It makes all changes or none. A file has tables such as these:
[[volumes]]    name, size, group, iops, bandwidth, quota, reserve, labels
[[groups]]     name, quota, reserve
[[hosts]]      name, nqn, addresses, multi_conn, volumes, labels
[[schedules]]  name, every, keep, lock, labels, and one of volumes, group and all)");
    const auto path = add_value<std::string>(command, "file", "FILE", "The desired state; - for standard input");
    const auto is_dry_run = add_flag(command, "--dry-run", "Check the file and show the changes, without making them");
    const auto should_prune =
        add_flag(command, "--prune", "Also delete the volumes, hosts, schedules, grants and labels that it omits");
    const auto is_forced = add_flag(command, "--force", "Delete volumes although clients are attached");
    command.get_option("--force")->needs("--prune");
    const auto request = [=](const AdminClient& client) -> Result<Json> {
        const Result<std::string> text = read_text_file(*path == "-" ? "/dev/stdin" : *path);
        RETURN_IF_ERROR(text.status());
        Result<StateFile> file = parse_state_file(*text, *path);
        RETURN_IF_ERROR(file.status());
        file->request.update({{"dry_run", *is_dry_run}, {"prune", *should_prune}});
        Result<Json> result = client.call("POST", *is_forced ? "/v1/apply?force=true" : "/v1/apply", file->request);
        if (result.ok()) return result;
        return file->locate_error(result.status());
    };
    set_api_request(command, request, print_plan);
}

}  // namespace vdarray
