#include "cli/verify_command.h"

#include <fmt/format.h>

#include <thread>

#include "cli/api_command.h"
#include "cli/progress_bar.h"
#include "cli/restore_command.h"
#include "common/units.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr int kMaxOwnerPollCount = 15;

// A verification makes the owners check their root copies, which count as absent until that has finished.
bool may_await_owners(const Json& result) {
    const Json& redundancy = result.at("redundancy");
    return !result.at("is_whole") && result.at("errors").empty() && redundancy.at("unreadable_volumes").empty() &&
           redundancy.at("absent_object_count") == 0 && redundancy.at("lost_strip_count") == 0;
}

Result<Json> run_verification(const AdminClient& client, bool is_quick, bool shows_progress) {
    Result<Json> result = client.call("POST", "/v1/verifications", {{"is_quick", is_quick}});
    ProgressBar progress_bar;
    uint64_t total_bytes = 0;
    for (int owner_poll_count = 0; result.ok();) {
        if (!result->at("is_running")) {
            if (!may_await_owners(*result) || owner_poll_count == kMaxOwnerPollCount) break;
            ++owner_poll_count;
        }
        const uint64_t remaining_bytes = result->at("remaining_bytes");
        total_bytes = std::max(total_bytes, remaining_bytes);
        if (shows_progress && remaining_bytes > 0) {
            progress_bar.show_progress(1 - static_cast<double>(remaining_bytes) / total_bytes,
                                       fmt::format("{} to verify", format_approximate_size(remaining_bytes)));
        }
        std::this_thread::sleep_for(kPollInterval);
        result = client.call("GET", "/v1/verifications/" + result->at("id").get<std::string>());
    }
    return result;
}

void print_verification(const Json& result) {
    const Json& redundancy = result.at("redundancy");
    for (const std::string& error : result.at("errors").get<std::vector<std::string>>()) fmt::print("{}\n", error);
    fmt::print("Repaired copies: {}\nStrips not in the bucket: {}\nStrips without any copy: {}\n",
               result.at("repaired_copy_count").get<uint64_t>(), redundancy.at("absent_object_count").get<uint64_t>(),
               redundancy.at("lost_strip_count").get<uint64_t>());
    if (result.at("is_whole")) fmt::print("Every live segment is whole.\n");
}

Status verify_running_array(const AdminClient& client, bool is_quick, bool is_json) {
    const Result<Json> result = run_verification(client, is_quick, !is_json);
    RETURN_IF_ERROR(result.status());
    is_json ? fmt::print("{}\n", format_json(*result)) : print_verification(*result);
    if (result->at("is_whole")) return {};
    const std::vector<std::string> unreadable_volumes = result->at("redundancy").at("unreadable_volumes");
    const std::vector<std::string> degraded_volumes = result->at("redundancy").at("degraded_volumes");
    if (!unreadable_volumes.empty()) {
        return make_error(StatusCode::kDataLoss, "volumes with unreadable data: {}",
                          fmt::join(unreadable_volumes, ", "));
    }
    if (!degraded_volumes.empty()) {
        return make_error(StatusCode::kDataLoss, "volumes with missing redundancy: {}",
                          fmt::join(degraded_volumes, ", "));
    }
    if (const Json& errors = result->at("errors"); !errors.empty()) {
        return make_error(StatusCode::kUnavailable, "the verification is incomplete, so repeat it: {}",
                          errors.front().get<std::string>());
    }
    return make_error(StatusCode::kUnavailable, "not every live segment was found whole; see `vdarray status`");
}

}  // namespace

void add_verify_command(CLI::App& parent) {
    CLI::App& command =
        *parent.add_subcommand("verify", "Check that every live segment is whole, and name the volumes affected");
    command.footer("The drives read both copies of every strip, at the refill rate, and repair what they can.");
    const auto is_quick = add_flag(command, "--quick", "Compare only the names and sizes of the copies");
    const auto is_json = add_flag(command, "--json", "Print the result as JSON");
    const auto is_bucket_only =
        add_flag(command, "--bucket-only", "Check a restore point in the bucket, without any node and without repairs");
    const auto selection = add_selection_options(command);
    for (const char* name :
         {"--array-id", "--hold", "--bucket", "--timeline", "--newest-shards", "--newest-complete", "--before"})
        command.get_option(name)->needs("--bucket-only");
    const auto target = std::make_shared<ArrayTarget>();
    add_target_options(command, *target);
    command.get_option("--endpoint")->excludes("--bucket-only");
    set_action(command, [=] {
        if (*is_bucket_only) return verify_bucket(target->get_config_path(), *selection, !*is_quick, *is_json);
        const Result<AdminClient> client = make_admin_client(*target);
        return client.ok() ? verify_running_array(*client, *is_quick, *is_json) : client.status();
    });
}

void add_adopt_bucket_command(CLI::App& parent) {
    CLI::App& command = *parent.add_subcommand(
        "adopt-bucket", "Accept the empty bucket that every node reaches, and upload the data to it");
    const auto is_forced = add_flag(command, "--force", "Adopt it although the local disks lack data");
    const auto request = [is_forced](const AdminClient& client) -> Result<Json> {
        const Result<Json> result =
            client.call("POST", fmt::format("/v1/array/adopt-bucket?force={}", *is_forced), Json::object());
        RETURN_IF_ERROR(result.status());
        return Json{{"holds_in_previous_bucket", client.call("GET", "/v1/holds").value_or(Json::array())}};
    };
    set_api_request(command, request, [](const Json& result) {
        fmt::print("The drives upload their strips; `vdarray status` shows the progress.\n");
        for (const Json& hold : result.at("holds_in_previous_bucket")) {
            fmt::print(
                "Hold {0} stays in the previous bucket. Copy that bucket's objects, or run `vdarray array release "
                "{0}`.\n",
                hold.at("name").get<std::string>());
        }
    });
}

}  // namespace vdarray
