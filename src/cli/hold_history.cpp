#include "cli/hold_history.h"

#include "common/files.h"

namespace vdarray {
namespace {

Result<std::filesystem::path> get_history_path(const std::string& array_id, const std::string& name) {
    const std::filesystem::path suffix = fmt::format("vdarray/holds/{}-{}", array_id, name);
    if (const char* directory = std::getenv("XDG_STATE_HOME"); directory != nullptr && *directory != 0)
        return directory / suffix;
    if (const char* directory = std::getenv("HOME")) return directory / (".local/state" / suffix);
    return absl::NotFoundError("neither XDG_STATE_HOME nor HOME is set");
}

}  // namespace

Status record_last_hold(const std::string& array_id, const std::string& name, const std::string& qualified_name) {
    const Result<std::filesystem::path> path = get_history_path(array_id, name);
    RETURN_IF_ERROR(path.status());
    RETURN_IF_ERROR(create_private_directory(path->parent_path()));
    return write_whole_file(*path, qualified_name);
}

std::string find_last_hold(const std::string& array_id, const std::string& name) {
    const Result<std::filesystem::path> path = get_history_path(array_id, name);
    return path.ok() ? read_whole_file(*path).value_or("") : "";
}

}  // namespace vdarray
