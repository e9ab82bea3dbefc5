#include "cli/command.h"

#include <fmt/format.h>

#include <csignal>
#include <filesystem>
#include <iostream>

#include "admin/json.h"
#include "common/error_code.h"
#include "common/units.h"

namespace vdarray {
namespace {

constexpr int kAlreadyAppliedExitStatus = 3;

// Also flushes the output. The libraries for files, JSON and formatting report errors by exceptions.
Status run_action(const std::function<Status()>& action) {
    try {
        RETURN_IF_ERROR(action());
        if (std::fflush(stdout) != 0) throw fmt::system_error(errno, "cannot write to standard output");
        return {};
    } catch (const std::filesystem::filesystem_error& error) {
        return make_error(StatusCode::kInternal, "cannot use {}: {}", error.path1().string(), error.code().message());
    } catch (const std::system_error& error) {
        // A reader such as `head` has exited. SIGPIPE, which main() ignores, would give this exit status.
        if (error.code() == std::errc::broken_pipe) throw CLI::RuntimeError(128 + SIGPIPE);
        return make_error(StatusCode::kInternal, "{}", error.what());
    } catch (const Json::exception& error) {
        return make_error(StatusCode::kInternal, "unexpected reply: {}; use the array's version of vdarray",
                          error.what());
    }
}

CLI::Validator make_unit_parser(std::function<Result<uint64_t>(std::string_view)> parse) {
    const auto convert = [parse = std::move(parse)](std::string& text) {
        const Result<uint64_t> value = parse(text);
        if (value.ok()) text = std::to_string(*value);
        return std::string(get_message(value.status()));
    };
    return {convert, ""};
}

}  // namespace

std::string format_error(const Status& error, bool is_json) {
    if (!is_json) return fmt::format("{}: {}\n", is_already_applied(error) ? "unchanged" : "error", get_message(error));
    const Json description = {{"error", get_message(error)}, {"code", get_error_code(error)}};
    return description.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

void set_action(CLI::App& command, std::function<Status()> action) {
    command.callback([&command, action = std::move(action)] {
        const Status status = run_action(action);
        if (status.ok()) return;
        const CLI::Option* json_flag = command.get_option_no_throw("--json");
        std::cerr << format_error(status, json_flag != nullptr && json_flag->count() > 0);
        throw CLI::RuntimeError(is_already_applied(status) ? kAlreadyAppliedExitStatus : 1);
    });
}

CLI::Validator make_size_parser() { return make_unit_parser(parse_size); }

CLI::Validator make_duration_parser() {
    return make_unit_parser([](std::string_view text) -> Result<uint64_t> {
        const Result<Duration> duration = parse_duration(text);
        RETURN_IF_ERROR(duration.status());
        return duration->count();
    });
}

CLI::Validator make_non_empty_check() {
    return {[](const std::string& text) { return text.empty() ? "the value is empty" : ""; }, ""};
}

std::shared_ptr<bool> add_flag(CLI::App& command, const std::string& name, const std::string& description) {
    auto value = std::make_shared<bool>();
    command.add_flag(name, *value, description);
    return value;
}

void add_config_option(CLI::App& command, std::string& path) {
    path = kDefaultConfigPath;
    command.add_option("--config", path, "Configuration file")
        ->type_name("FILE")
        ->check(make_non_empty_check())
        ->capture_default_str();
}

}  // namespace vdarray
