#include "encryption/key_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/files.h"
#include "common/shell_command.h"

namespace vdarray {
namespace {

constexpr size_t kDigitCount = 2 * sizeof(EncryptionKey);
constexpr size_t kMaxFileSize = 64 * kKiB;

Status make_format_error(std::string_view cause) {
    return make_error(StatusCode::kInvalidArgument,
                      "{}; each key is one line of {} hexadecimal digits, as `openssl rand -hex 32` prints", cause,
                      kDigitCount);
}

absl::string_view strip_comment_and_quotes(absl::string_view line) {
    line = absl::StripAsciiWhitespace(line.substr(0, line.find('#')));
    const bool is_quoted = line.size() >= 2 && line.front() == line.back() && (line[0] == '"' || line[0] == '\'');
    return is_quoted ? line.substr(1, line.size() - 2) : line;
}

Result<KeyList> read_keys(const std::filesystem::path& path) {
    std::error_code error;
    const uintmax_t size = std::filesystem::file_size(path, error);
    if (error == std::errc::not_supported) return absl::InvalidArgumentError("it is not a regular file");
    if (error) return make_system_error(error.value(), "cannot read it");
    if (size > kMaxFileSize) return make_format_error(fmt::format("its {} bytes exceed {}", size, kMaxFileSize));
    const Result<std::string> text = read_text_file(path);
    RETURN_IF_ERROR(text.status());
    return parse_key_file(*text);
}

}  // namespace

Result<KeyList> parse_key_file(const std::string& text) {
    // Files that are concatenated can each have a byte order mark.
    const std::string cleaned = absl::StrReplaceAll(text, {{kNonBreakingSpace, " "}, {"\uFEFF", ""}, {"\r\n", "\n"}});
    KeyList keys;
    size_t line_number = 0;
    for (const absl::string_view line : absl::StrSplit(cleaned, absl::ByAnyChar("\r\n"))) {
        ++line_number;
        const absl::string_view digits = strip_comment_and_quotes(line);
        if (digits.empty()) continue;
        if (const auto invalid = std::ranges::find_if_not(digits, absl::ascii_isxdigit); invalid != digits.end()) {
            return make_format_error(fmt::format("character {} of line {} is not a hexadecimal digit",
                                                 invalid - line.begin() + 1, line_number));
        }
        if (digits.size() != kDigitCount) {
            return make_format_error(fmt::format("line {} has {} digits", line_number, digits.size()));
        }
        keys.push_back(load_object<EncryptionKey>(get_text_bytes(absl::HexStringToBytes(digits))));
    }
    if (keys.empty()) return make_format_error("it has no key");
    return keys;
}

Result<KeyList> read_key_file(const std::filesystem::path& path) {
    Result<KeyList> keys = read_keys(path);
    if (keys.ok()) return keys;
    return make_error(keys.status().code(), "encryption.key_file {}: {}", std::filesystem::absolute(path).string(),
                      get_message(keys.status()));
}

Result<KeyList> read_configured_keys(const Config::Encryption& settings) {
    if (settings.key_command.empty()) return read_key_file(settings.key_file);
    const Result<std::string> output = read_command_output(settings.key_command);
    Result<KeyList> keys = output.ok() ? parse_key_file(*output) : output.status();
    if (keys.ok()) return keys;
    return make_error(keys.status().code(), "{}encryption.key_command: {}", output.ok() ? "the output of " : "",
                      get_message(keys.status()));
}

// The hash is that of the line as `openssl rand -hex 32` prints it, so `sha256sum` identifies a copy of one key.
KeyId compute_key_id(const EncryptionKey& key) {
    const std::string line = fmt::format("{:02x}\n", fmt::join(key, ""));
    std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
    SHA256(get_text_bytes(line).data(), line.size(), digest.data());
    return __builtin_bswap64(load_object<KeyId>(digest));
}

std::vector<KeyId> compute_key_ids(const KeyList& keys) {
    std::vector<KeyId> ids(keys.size());
    std::ranges::transform(keys, ids.begin(), compute_key_id);
    return ids;
}

std::string format_key_id(KeyId id) { return fmt::format("{:016x}", id); }

const char* describe_key_source(const Config::Encryption& settings) {
    return settings.key_command.empty() ? "encryption.key_file" : "the output of encryption.key_command";
}

}  // namespace vdarray
