#include "cli/restore_command.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include "catalog/nbd_sessions.h"
#include "cli/output.h"
#include "common/unix_time.h"
#include "local/array_setup.h"

namespace vdarray {
namespace {

constexpr std::string_view kSeparateInstantsWarning =
    "volumes of different shards do not share an instant, so a database that spans them can be inconsistent";

std::string format_id(uint64_t id) { return fmt::format("{:016x}", id); }

Json describe_hold(const RestorePoint& point) { return point.hold ? Json(point.hold->get_qualified_name()) : Json(); }

Json describe_instant(const RestorePoint& point) {
    return point.instant_ms ? Json(format_unix_time(*point.instant_ms)) : Json();
}

Json describe_volumes(const RestorePoint& point) {
    Json volumes = Json::array();
    for (const InspectedVolume& volume : point.list_volumes()) {
        volumes.push_back(
            {{"name", volume.name},
             {"restore_point", volume.restore_point_ms == 0 ? Json() : Json(format_unix_time(volume.restore_point_ms))},
             {"data", volume.is_unreadable ? "missing"
                      : volume.is_degraded ? "degraded"
                                           : "complete"}});
    }
    return volumes;
}

void print_volumes(const RestorePoint& point) {
    Table table = {{"VOLUME", "RESTORE POINT", "DATA"}};
    for (const Json& volume : describe_volumes(point)) {
        table.push_back({volume.at("name"), format_cell(volume.at("restore_point")), volume.at("data")});
    }
    print_table(table);
    if (const std::vector<std::string>& names = point.omitted_datasets.snapshot_names; !names.empty()) {
        fmt::print("Snapshots that are not in the restore point: {}\n", fmt::join(names, ", "));
    }
    if (const std::vector<std::string>& names = point.omitted_datasets.volume_names; !names.empty()) {
        fmt::print("Volumes that are not in the restore point: {}\n", fmt::join(names, ", "));
    }
    if (point.instant_ms) {
        fmt::print("\nAll volumes are from one instant, {}.\n", format_unix_time(*point.instant_ms));
    } else {
        fmt::print("\nNote that {}.\n", kSeparateInstantsWarning);
    }
}

std::vector<std::string> list_token_names(const Catalog& catalog) {
    std::vector<std::string> names;
    names.reserve(catalog.tokens.size());
    for (const auto& [name, token] : catalog.tokens) names.push_back(name);
    return names;
}

std::set<std::string> list_fenced_nbd_hosts(const Catalog& catalog) {
    std::set<std::string> names;
    for (const auto& [key, sessions] : catalog.nbd_sessions) {
        for (const NbdSession& session : sessions) {
            if (is_session_outdated(catalog, key, session))
                names.insert(session.host_name.empty() ? session.address : session.host_name);
        }
    }
    return names;
}

Json describe_restored_array(const RestoredArray& array) {
    Json shards = Json::array();
    for (const InspectedShard& shard : array.source.shards) {
        shards.push_back({{"shard", shard.root.shard}, {"sequence", shard.root.checkpoint.flushed_sequence}});
    }
    return {{"array_id", format_id(array.catalog.array_id)},
            {"source_array_id", format_id(array.catalog.restore.source_id)},
            {"source_bucket", array.source.bucket},
            {"hold", describe_hold(array.source)},
            {"timeline_id", format_id(array.source.timeline_id)},
            {"instant", describe_instant(array.source)},
            {"has_later_shards", array.source.has_later_shards},
            {"is_drill", array.catalog.restore.is_drill},
            {"is_source_running", array.is_source_running},
            {"missing_strip_count", array.source.count_missing_strips()},
            {"volumes", describe_volumes(array.source)},
            {"snapshot_count", array.catalog.snapshots.get_member_count()},
            {"omitted_snapshots", array.source.omitted_datasets.snapshot_names},
            {"omitted_volumes", array.source.omitted_datasets.volume_names},
            {"removed_hosts", array.host_changes.removed_names},
            {"locked_out_hosts", array.host_changes.locked_out_names},
            {"hosts_with_outdated_sessions", list_fenced_nbd_hosts(array.catalog)},
            {"tokens", list_token_names(array.catalog)},
            {"shards", shards}};
}

void print_restored_array(const RestoredArray& array, const ArraySelection& selection) {
    const RestoreRecord& restore = array.catalog.restore;
    print_volumes(array.source);
    fmt::print("\nRestored array {:016x} as the new array {:016x}. Start the controllers.\n", restore.source_id,
               array.catalog.array_id);
    std::string newest_state = array.source.instant_ms ? "the newest restore point" : "each shard's newest root";
    if (selection.max_time_ms) newest_state += " up to " + format_unix_time(*selection.max_time_ms);
    fmt::print("The data is that of {} in the bucket of [{}].\n",
               array.source.hold ? "hold " + array.source.hold->get_qualified_name() : newest_state,
               array.source.bucket);
    if (array.source.has_later_shards) {
        fmt::print(
            "Some shards have later writes. To get them, although the volumes then do not share an instant,\n"
            "repeat this command with --newest-shards before you start the controllers.\n");
    }
    if (!restore.needed_source_ids.empty()) {
        fmt::print(
            "Keep the objects of array {:016x} until `vdarray status` says that the source is no longer needed.\n",
            fmt::join(restore.needed_source_ids, ", "));
    }
    if (array.is_source_running && selection.max_time_ms) {
        fmt::print("The source can delete that restore point once its replica.retention has passed since {}.\n",
                   format_unix_time(*selection.max_time_ms));
    }
    if (const std::set<std::string> names = list_fenced_nbd_hosts(array.catalog); !names.empty()) {
        fmt::print("Stop the earlier NBD clients of these hosts, and then run `vdarray host clear-sessions HOST`: {}\n",
                   fmt::join(names, ", "));
    }
    if (restore.is_drill) {
        fmt::print("This is a drill, whose volumes have new NVMe identifiers.\n");
    } else {
        fmt::print(
            "The volumes keep their NVMe identifiers. If the source is to run again, repeat this command with\n"
            "--drill in place of --replace-source before you start the controllers.\n");
    }
}

Status restore_array_from_file(const std::string& config_path, const RestoreOptions& options, bool is_json) {
    const Result<Config> config = load_controller_config(config_path);
    RETURN_IF_ERROR(config.status());
    const Result<RestoredArray> array = run_restore_array(*config, options);
    RETURN_IF_ERROR(array.status());
    if (!array->source.omission.ok()) fmt::print(stderr, "warning: {}\n", get_message(array->source.omission));
    if (is_json && !array->source.instant_ms) fmt::print(stderr, "warning: {}\n", kSeparateInstantsWarning);
    if (!array->catalog.tokens.empty()) {
        fmt::print(stderr,
                   "warning: the new array accepts these tokens, even one whose revocation the bucket lacks: {}\n",
                   fmt::join(list_token_names(array->catalog), ", "));
    }
    if (const std::vector<std::string>& names = array->host_changes.removed_names; !names.empty()) {
        fmt::print(stderr, "warning: these hosts were removed after the restore point, and have no grants: {}\n",
                   fmt::join(names, ", "));
    }
    if (const std::vector<std::string>& names = array->host_changes.locked_out_names; !names.empty()) {
        fmt::print(stderr,
                   "warning: the secrets of these hosts need a data key that the new array lacks; replace them with "
                   "`vdarray host add-secret`: {}\n",
                   fmt::join(names, ", "));
    }
    const auto is_newer_than_catalog = [&](const InspectedShard& shard) {
        return shard.root.checkpoint.catalog_version > array->source.catalog.version;
    };
    if (!array->source.instant_ms && std::ranges::any_of(array->source.shards, is_newer_than_catalog)) {
        fmt::print(stderr,
                   "warning: the bucket lacks the source's last catalog, so its last new volumes, sizes and grants can "
                   "be missing\n");
    }
    for (const InspectedShard& shard : array->source.shards) {
        if (!shard.is_root_copy_absent) continue;
        fmt::print(stderr,
                   "warning: the bucket lacks the root copy of shard {}, whose volumes are restored from the last "
                   "restore point or hold, as of {}\n",
                   shard.root.shard, format_unix_time(shard.root.checkpoint.restore_point_ms));
    }
    is_json ? fmt::print("{}\n", format_json(describe_restored_array(*array)))
            : print_restored_array(*array, options.source);
    return {};
}

Status check_is_whole(const RestorePoint& point) {
    if (const auto names = point.list_volume_names(&InspectedVolume::is_unreadable); !names.empty()) {
        return make_error(StatusCode::kDataLoss, "volumes of array {:016x} with missing data: {}",
                          point.catalog.array_id, fmt::join(names, ", "));
    }
    RETURN_IF_ERROR(point.omission);
    for (const InspectedShard& shard : point.shards) {
        if (!shard.is_root_copy_absent) continue;
        return make_error(StatusCode::kDataLoss, "array {:016x} lacks the root copy of shard {}",
                          point.catalog.array_id, shard.root.shard);
    }
    if (point.count_missing_strips() == 0) return {};
    return make_error(StatusCode::kDataLoss,
                      "array {:016x} lacks {} strip(s) but no data; volumes with missing redundancy: {}",
                      point.catalog.array_id, point.count_missing_strips(),
                      format_cell(point.list_volume_names(&InspectedVolume::is_degraded)));
}

// A copy that has not received the last hold of a name cannot show that it lacks one.
Status check_hold_name_is_qualified(const std::string& name) {
    if (name.empty() || name.find('@') != std::string::npos) return {};
    return make_error(StatusCode::kInvalidArgument,
                      "--hold {0} could verify an earlier hold of that name in an outdated copy; use --hold {0}@TIME, "
                      "the qualified name that `vdarray array hold` printed and `vdarray array holds --json` lists",
                      name);
}

Json describe_verification(const RestorePoint& point) {
    uint64_t segment_count = 0;
    for (const InspectedShard& shard : point.shards) segment_count += shard.segment_count;
    Json source_ids = Json::array();
    for (const ArrayId array_id : point.list_array_ids()) {
        if (array_id != point.catalog.array_id) source_ids.push_back(format_id(array_id));
    }
    return {{"array_id", format_id(point.catalog.array_id)},
            {"bucket", point.bucket},
            {"hold", describe_hold(point)},
            {"timeline_id", format_id(point.timeline_id)},
            {"instant", describe_instant(point)},
            {"segment_count", segment_count},
            {"missing_strip_count", point.count_missing_strips()},
            {"needed_source_ids", source_ids},
            {"volumes", describe_volumes(point)}};
}

void print_verification(const RestorePoint& point) {
    const Json result = describe_verification(point);
    print_table({{"Array", result.at("array_id")},
                 {"Bucket", fmt::format("[{}]", point.bucket)},
                 {"Hold", format_cell(result.at("hold"))},
                 {"Timeline", result.at("timeline_id")},
                 {"Live segments", format_cell(result.at("segment_count"))},
                 {"Missing strips", format_cell(result.at("missing_strip_count"))},
                 {"Needs the objects of", format_cell(result.at("needed_source_ids"))}});
    fmt::print("\n");
    print_volumes(point);
    fmt::print("\n");
}

void add_array_id_option(CLI::App& command, const std::string& name,
                         const std::shared_ptr<std::optional<ArrayId>>& array_id, const std::string& description) {
    const auto parse_array_id = [array_id](const std::string& text) {
        if (absl::SimpleHexAtoi(text, &array_id->emplace())) return;
        throw CLI::ValidationError(fmt::format(
            "array id {:?} is not valid; use the 16 hexadecimal digits that start its keys in the bucket", text));
    };
    command.add_option_function<std::string>(name, parse_array_id, description)->type_name("ID");
}

}  // namespace

std::shared_ptr<ArraySelection> add_selection_options(CLI::App& command) {
    auto selection = std::make_shared<ArraySelection>();
    add_array_id_option(command, "--array-id", {selection, &selection->array_id},
                        "Needed if the bucket holds several arrays");
    command.add_option("--hold", selection->hold_name, "Use the restore point of this hold instead of the newest")
        ->type_name("NAME")
        ->check(make_non_empty_check());
    command.add_option("--bucket", selection->bucket, "Search only the bucket of this table of the configuration file")
        ->type_name("TABLE")
        ->check(CLI::IsMember({"object_store", "restore_source", "replica"}));
    const auto parse_timeline_id = [selection](const std::string& text) {
        if (absl::SimpleHexAtoi(text, &selection->timeline_id.emplace())) return;
        throw CLI::ValidationError(fmt::format(
            "timeline id {:?} is not valid; use the 16 hexadecimal digits that the command lists without --timeline",
            text));
    };
    command
        .add_option_function<std::string>("--timeline", parse_timeline_id,
                                          "Needed if the bucket holds forks of the array")
        ->type_name("ID");
    command
        .add_flag("--newest-shards", selection->uses_newest_shards,
                  "Use each shard's newest state; the volumes then do not share an instant")
        ->excludes("--hold");
    command
        .add_flag("--newest-complete", selection->skips_incomplete_points,
                  "Use the newest restore point that lacks no data, however old")
        ->excludes("--hold", "--newest-shards");
    const auto parse_time = [selection](const std::string& text) {
        absl::Time time;
        if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) || time < absl::UnixEpoch())
            throw CLI::ValidationError(
                fmt::format("time {:?} is not valid; write it as in 2027-01-08T06:31:00Z", text));
        selection->max_time_ms = absl::ToUnixMillis(time);
    };
    command.add_option_function<std::string>("--before", parse_time, "Use the newest restore point that is not later")
        ->type_name("TIME")
        ->excludes("--hold", "--newest-shards", "--newest-complete");
    return selection;
}

Status verify_bucket(const std::string& config_path, const ArraySelection& selection, bool reads_data, bool is_json) {
    RETURN_IF_ERROR(check_hold_name_is_qualified(selection.hold_name));
    const Result<std::vector<RestorePoint>> points = run_inspect_bucket(config_path, selection, reads_data);
    RETURN_IF_ERROR(points.status());
    Status status;
    Json arrays = Json::array();
    for (const RestorePoint& point : *points) {
        status.Update(check_is_whole(point));
        is_json ? arrays.push_back(describe_verification(point)) : print_verification(point);
    }
    if (is_json) fmt::print("{}\n", format_json({{"is_whole", status.ok()}, {"arrays", arrays}}));
    if (!is_json && status.ok()) fmt::print("Every live segment is whole.\n");
    return status;
}

void add_restore_command(CLI::App& parent) {
    CLI::App& command =
        *parent.add_subcommand("restore", "Format blank drives as a new array with the volumes of one in a bucket");
    command.footer("The source is only read. Writes after its newest restore point are not restored.");
    const auto config_path = std::make_shared<std::string>();
    add_config_option(command, *config_path);
    const auto selection = add_selection_options(command);
    const auto accepts_data_loss =
        add_flag(command, "--accept-data-loss",
                 "Continue if data is missing, or the source runs without --hold; reads of lost ranges then fail");
    const auto is_drill = add_flag(command, "--drill", "Give the volumes new NVMe identifiers, so the source can run");
    const auto replaces_source =
        add_flag(command, "--replace-source", "Keep the NVMe identifiers; the source must never run again");
    command.get_option("--drill")->excludes("--replace-source");
    const auto accepts_retired_key =
        add_flag(command, "--accept-retired-key", "Continue with the restore point's key if the current one is lost");
    const auto credentials_array_id = std::make_shared<std::optional<ArrayId>>();
    add_array_id_option(command, "--credentials-from", credentials_array_id,
                        "Needed if earlier restores of the source have other hosts, tokens or keys");
    const auto is_json = add_flag(command, "--json", "Print the result as JSON");
    set_action(command, [=] {
        if (!*is_drill && !*replaces_source) {
            return make_error(StatusCode::kInvalidArgument,
                              "add --replace-source if the source will never run again, which keeps its NVMe "
                              "identifiers, or --drill, which gives the volumes new ones");
        }
        return restore_array_from_file(
            *config_path, {*selection, *accepts_data_loss, *is_drill, *accepts_retired_key, *credentials_array_id},
            *is_json);
    });
}

}  // namespace vdarray
