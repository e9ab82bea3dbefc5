#include <absl/strings/numbers.h>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/verify_command.h"
#include "local/array_setup.h"

namespace vdarray {
namespace {

Status create_array_from_file(const std::string& config_path) {
    const Result<Config> config = load_node_config(config_path);
    RETURN_IF_ERROR(config.status());
    const Result<ArrayId> array_id = run_create_array(*config);
    if (array_id.ok()) fmt::print("Created array {:016x}. Start the controllers.\n", *array_id);
    return array_id.status();
}

void print_restored_array(const RestoredArray& array, bool is_json) {
    Json shards = Json::array();
    Table table = {{"SHARD", "RESTORED THROUGH SEQUENCE"}};
    for (const RestoredShard& shard : array.shards) {
        shards.push_back({{"shard", shard.shard}, {"sequence", shard.sequence}});
        table.push_back({std::to_string(shard.shard), std::to_string(shard.sequence)});
    }
    const std::string array_id = fmt::format("{:016x}", array.array_id);
    if (is_json) return fmt::print("{}\n", format_json({{"array_id", array_id}, {"shards", shards}}));
    print_table(table);
    fmt::print("\nRestored array {}. Start the controllers; the drives refill in the background.\n", array_id);
}

Status restore_array_from_file(const std::string& config_path, const std::string& array_id_text,
                               bool discard_shards_without_root, bool is_json) {
    std::optional<ArrayId> array_id;
    if (!array_id_text.empty() && !absl::SimpleHexAtoi(array_id_text, &array_id.emplace())) {
        return make_error(StatusCode::kInvalidArgument,
                          "array id {:?} is not valid; use the 16 hexadecimal digits that start its keys in the bucket",
                          array_id_text);
    }
    const Result<Config> config = load_node_config(config_path);
    RETURN_IF_ERROR(config.status());
    const Result<RestoredArray> array = run_restore_array(*config, {array_id, discard_shards_without_root});
    if (array.ok()) print_restored_array(*array, is_json);
    return array.status();
}

}  // namespace

void add_array_command(CLI::App& app) {
    CLI::App& group = *app.add_subcommand("array", "Put an array on blank, running drives");
    group.require_subcommand(1);
    const auto config_path = std::make_shared<std::string>();

    CLI::App& create = *group.add_subcommand("create", "Format the drives as a new, empty array");
    add_config_option(create, *config_path);
    set_action(create, [config_path] { return create_array_from_file(*config_path); });

    CLI::App& restore = *group.add_subcommand("restore", "Rebuild an array from its bucket, without unflushed writes");
    restore.footer(
        "Stop every controller and drive of the old array permanently first. Two arrays that use the same\n"
        "objects delete each other's data.");
    add_config_option(restore, *config_path);
    const auto array_id =
        add_value<std::string>(restore, "--array-id", "ID", "Needed if the bucket holds several arrays");
    const auto discard_shards =
        add_flag(restore, "--discard-shards-without-root",
                 "Restore a shard that has strips but no root copy as empty, and delete its strips");
    const auto is_json = add_flag(restore, "--json", "Print the result as JSON");
    set_action(restore, [=] { return restore_array_from_file(*config_path, *array_id, *discard_shards, *is_json); });

    add_verify_command(group);
    add_adopt_bucket_command(group);
}

}  // namespace vdarray
