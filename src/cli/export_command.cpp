#include "cli/output.h"
#include "cli/progress_bar.h"
#include "cli/restore_command.h"
#include "common/units.h"
#include "common/unix_time.h"
#include "export/volume_export.h"
#include "local/array_setup.h"

namespace vdarray {
namespace {

Result<ExportReport> write_image(const std::string& config_path, ExportOptions options,
                                 const std::filesystem::path& path, bool may_replace) {
    const Result<Config> config = load_bucket_config(config_path);
    RETURN_IF_ERROR(config.status());
    const Result<std::unique_ptr<ImageFile>> file = ImageFile::create(path, may_replace);
    RETURN_IF_ERROR(file.status());
    ProgressBar progress_bar;
    options.on_progress = [&](double fraction, uint64_t read_bytes) {
        progress_bar.show_progress(fraction, fmt::format("{} read", format_approximate_size(read_bytes)));
    };
    Result<ExportReport> report =
        export_volume(std::bind_front(run_bucket_task, std::cref(*config)), *config, options, **file);
    if (report.ok()) RETURN_IF_ERROR((*file)->commit_file());
    return report;
}

Json describe_export(const std::string& name, const std::filesystem::path& path, const ExportReport& report) {
    Json lost_ranges = Json::array();
    for (const auto& [offset, size] : report.lost_ranges)
        lost_ranges.push_back({{"offset", offset}, {"size_bytes", size}});
    return {{"name", name},
            {"path", path.string()},
            {"array_id", fmt::format("{:016x}", report.array_id)},
            {"bucket", report.bucket},
            {"hold", report.hold_name.empty() ? Json() : Json(report.hold_name)},
            {"time", report.time_ms == 0 ? Json() : Json(format_unix_time(report.time_ms))},
            {"is_deleted", report.is_deleted},
            {"size_bytes", report.size_bytes},
            {"data_bytes", report.data_bytes},
            {"read_bytes", report.read_bytes},
            {"request_count", report.request_count},
            {"lost_ranges", lost_ranges}};
}

void print_export(const Json& result) {
    print_table(
        {{"Exported", format_cell(result.at("name")) + (result.at("is_deleted") == true ? " (a deleted volume)" : "")},
         {"Image", result.at("path")},
         {"Contents as of", format_cell(result.at("time"))},
         {"Array", fmt::format("{} in [{}]", format_cell(result.at("array_id")), format_cell(result.at("bucket")))},
         {"Hold", format_cell(result.at("hold"))},
         {"Size", fmt::format("{}, with {} of data", format_size(result.at("size_bytes")),
                              format_size_cell(result.at("data_bytes")))}});
    for (const Json& range : result.at("lost_ranges")) {
        fmt::print(stderr, "warning: the image has zeros for {} lost bytes at offset {}\n",
                   range.at("size_bytes").dump(), range.at("offset").dump());
    }
}

}  // namespace

void add_volume_export_command(CLI::App& parent) {
    CLI::App& command =
        *parent.add_subcommand("export", "Write a volume or snapshot from the bucket as a sparse raw image");
    command.footer("It needs no running node. The configuration file needs only [object_store] and [encryption].");
    const auto name = add_value<std::string>(command, "name", "NAME", "Name of the volume, or VOLUME@SNAPSHOT");
    const auto file_name = add_value<std::string>(command, "file", "FILE", "The image, which is not encrypted");
    command.get_option("file")->check(make_non_empty_check());
    const auto config_path = std::make_shared<std::string>();
    add_config_option(command, *config_path);
    const auto selection = add_selection_options(command);
    const auto volume_id =
        add_value<std::optional<VolumeId>>(command, "--id", "ID", "Id of the volume, if a deleted one has its name");
    command.get_option("--id")->check(make_non_empty_check());
    const auto may_replace = add_flag(command, "--force", "Replace FILE if it exists");
    const auto skips_lost_sectors =
        add_flag(command, "--skip-lost-sectors", "Write zeros for the sectors that the array has lost, and list them");
    const auto is_json = add_flag(command, "--json", "Print the result as JSON");
    set_action(command, [=] {
        if (*file_name == "-")
            return absl::InvalidArgumentError("the blocks arrive out of order, so FILE cannot be standard output");
        // Loading the configuration changes the working directory.
        const std::filesystem::path path = std::filesystem::absolute(*file_name);
        const Result<ExportReport> report =
            write_image(*config_path, {*name, *selection, *volume_id, *skips_lost_sectors}, path, *may_replace);
        RETURN_IF_ERROR(report.status());
        const Json result = describe_export(*name, path, *report);
        *is_json ? fmt::print("{}\n", format_json(result)) : print_export(result);
        return Status();
    });
}

}  // namespace vdarray
