// Blocking access to small files, for start-up and command-line code.
#pragma once

#include <filesystem>
#include <string>

#include "common/status.h"

namespace vdarray {

// Text that is pasted from a web page can have these in place of spaces.
constexpr const char* kNonBreakingSpace = "\u00A0";

// Creates `directory` with mode 0700, and its parents, if it is missing.
Status create_private_directory(const std::filesystem::path& directory);

Status sync_directory(const std::filesystem::path& directory);

Result<std::string> read_whole_file(const std::filesystem::path& path);
// Returns the content of a UTF-8 file without its byte order mark.
Result<std::string> read_text_file(const std::filesystem::path& path);
// Replaces the file atomically and durably. Only the owner can read it.
Status write_whole_file(const std::filesystem::path& path, std::string_view content);
// Returns the content without surrounding white space. Refuses a secret that is too short.
Result<std::string> read_secret_file(const std::filesystem::path& path);

}  // namespace vdarray
