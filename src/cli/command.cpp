#include "cli/command.h"

#include <filesystem>

#include "admin/json.h"
#include "common/units.h"

namespace vdarray {
namespace {

// The libraries for files and JSON report errors by exceptions.
Status catch_exceptions(const std::function<Status()>& action) {
    try {
        return action();
    } catch (const std::filesystem::filesystem_error& error) {
        return make_error(StatusCode::kInternal, "cannot use {}: {}", error.path1().string(), error.code().message());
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

void set_action(CLI::App& command, std::function<Status()> action) {
    command.callback([action = std::move(action)] {
        const Status status = catch_exceptions(action);
        if (status.ok()) return;
        fmt::print(stderr, "error: {}\n", get_message(status));
        throw CLI::RuntimeError(1);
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

std::shared_ptr<bool> add_flag(CLI::App& command, const std::string& name, const std::string& description) {
    auto value = std::make_shared<bool>();
    command.add_flag(name, *value, description);
    return value;
}

void add_config_option(CLI::App& command, std::string& path) {
    path = kDefaultConfigPath;
    command.add_option("--config", path, "Configuration file")->type_name("FILE")->capture_default_str();
}

}  // namespace vdarray
