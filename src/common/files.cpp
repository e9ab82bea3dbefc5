#include "common/files.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>

namespace vdarray {

Status sync_directory(const std::filesystem::path& directory) {
    const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0) return make_system_error(errno, "cannot open {}", directory.string());
    const absl::Cleanup closer = [descriptor] { close(descriptor); };
    return fsync(descriptor) == 0 ? Status() : make_system_error(errno, "cannot sync {}", directory.string());
}

Status create_private_directory(const std::filesystem::path& directory) {
    std::error_code error;
    if (std::filesystem::create_directories(directory, error)) {
        std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
    }
    return absl::ErrnoToStatus(error.value(), "cannot create the directory " + directory.string());
}

Result<std::string> read_whole_file(const std::filesystem::path& path) {
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return make_system_error(errno, "cannot open {}", path.string());
    const absl::Cleanup closer = [descriptor] { close(descriptor); };
    std::string content;
    std::array<char, 16384> chunk{};
    while (const ssize_t size = read(descriptor, chunk.data(), chunk.size())) {
        if (size < 0) return make_system_error(errno, "cannot read {}", path.string());
        content.append(chunk.data(), size);
    }
    return content;
}

Status write_whole_file(const std::filesystem::path& path, std::string_view content) {
    const std::string temporary_path = path.string() + ".tmp";
    const int descriptor = open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (descriptor < 0) return make_system_error(errno, "cannot create {}", path.string());
    const absl::Cleanup closer = [descriptor] { close(descriptor); };
    while (!content.empty()) {
        const ssize_t size = write(descriptor, content.data(), content.size());
        if (size < 0) return make_system_error(errno, "cannot write {}", path.string());
        content.remove_prefix(size);
    }
    if (fsync(descriptor) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0) {
        return make_system_error(errno, "cannot write {}", path.string());
    }
    return sync_directory(std::filesystem::absolute(path).parent_path());
}

Result<std::string> read_text_file(const std::filesystem::path& path) {
    const Result<std::string> text = read_whole_file(path);
    RETURN_IF_ERROR(text.status());
    if (text->find('\0') == std::string::npos) return std::string(absl::StripPrefix(*text, "\uFEFF"));
    return make_error(StatusCode::kInvalidArgument, "{} has zero bytes, as UTF-16 does; save it as UTF-8",
                      path.string());
}

Result<std::string> read_secret_file(const std::filesystem::path& path) {
    constexpr size_t kMinSecretLength = 16;
    Result<std::string> secret = read_text_file(path);
    RETURN_IF_ERROR(secret.status());
    absl::StrReplaceAll({{kNonBreakingSpace, " "}}, &*secret);
    absl::StripAsciiWhitespace(&*secret);
    const auto invalid_byte = std::ranges::find_if_not(*secret, absl::ascii_isgraph);
    if (secret->size() >= kMinSecretLength && invalid_byte == secret->end()) return secret;
    const std::string cause =
        invalid_byte == secret->end()
            ? fmt::format("it has {}", secret->size())
            : fmt::format("character {} is {}", invalid_byte - secret->begin() + 1,
                          absl::ascii_isspace(*invalid_byte) ? "a space or a line break" : "not printable ASCII");
    return make_error(StatusCode::kInvalidArgument,
                      "{} must hold one word of at least {} printable ASCII characters, but {}; generate one with "
                      "`openssl rand -hex 32`",
                      path.string(), kMinSecretLength, cause);
}

}  // namespace vdarray
