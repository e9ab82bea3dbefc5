// Blocking access to small files, for start-up and command-line code.
#pragma once

#include <filesystem>
#include <string>

#include "common/status.h"

namespace vdarray {

// Creates `directory` with mode 0700, and its parents, if it is missing.
Status create_private_directory(const std::filesystem::path& directory);

Result<std::string> read_whole_file(const std::filesystem::path& path);
// Replaces the file atomically and durably. Only the owner can read it.
Status write_whole_file(const std::filesystem::path& path, std::string_view content);
// Returns the content without surrounding white space. Refuses a secret that is too short.
Result<std::string> read_secret_file(const std::filesystem::path& path);

}  // namespace vdarray
