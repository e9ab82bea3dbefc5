#include "s3/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <cstdlib>
#include <map>

#include "common/files.h"

namespace vdarray {
namespace {

std::string get_environment_variable(const char* name, const char* default_value = "") {
    const char* value = std::getenv(name);
    return value != nullptr && *value != '\0' ? value : default_value;
}

// Removes a trailing comment and enclosing quotes. Errors do not quote the value, which is a secret.
Result<std::string> parse_value(const std::string& text) {
    absl::string_view value = text;
    if (text.starts_with('"') || text.starts_with('\'')) {
        const size_t end = text.find(text.front(), 1);
        const absl::string_view remainder = absl::StripAsciiWhitespace(value.substr(end + 1));
        if (end == std::string::npos || (!remainder.empty() && remainder.find_first_of("#;") != 0)) {
            return absl::InvalidArgumentError("has quotes that do not enclose the whole value");
        }
        value = value.substr(1, end - 1);
    } else {
        value = absl::StripAsciiWhitespace(value.substr(0, std::min(text.find(" #"), text.find(" ;"))));
        if (absl::StrContains(value, ' '))
            return absl::InvalidArgumentError("has a space; remove it, or quote the value");
    }
    if (std::ranges::all_of(value, absl::ascii_isprint)) return std::string(value);
    return absl::InvalidArgumentError(
        "has a character that is not printable ASCII, such as a typographic quote or an invisible space; type it "
        "again");
}

Result<S3Credentials> parse_profile(const std::string& path, const std::string& text, const std::string& profile) {
    S3Credentials credentials;
    const std::map<std::string, std::string*> fields = {{"aws_access_key_id", &credentials.access_key_id},
                                                        {"aws_secret_access_key", &credentials.secret_access_key},
                                                        {"aws_session_token", &credentials.session_token}};
    const std::string normalized_text =
        absl::StrReplaceAll(text, {{kNonBreakingSpace, " "}, {"\t", " "}, {"\r\n", "\n"}, {"\r", "\n"}});
    bool is_in_profile = false;
    size_t line_number = 0;
    for (const absl::string_view line : absl::StrSplit(normalized_text, '\n')) {
        ++line_number;
        auto [key, value] = std::pair<std::string, std::string>(absl::StrSplit(line, absl::MaxSplits('=', 1)));
        absl::StripAsciiWhitespace(&key);
        absl::StripAsciiWhitespace(&value);
        if (key.starts_with('['))
            is_in_profile = absl::StripAsciiWhitespace(key.substr(1, key.find(']') - 1)) == profile;
        const auto field = fields.find(absl::AsciiStrToLower(key));
        if (!is_in_profile || field == fields.end()) continue;
        Result<std::string> parsed = parse_value(value);
        if (parsed.ok() && !field->second->empty() && *field->second != *parsed) {
            parsed = absl::InvalidArgumentError("is set twice, to different values; remove one");
        }
        if (!parsed.ok()) {
            return make_error(StatusCode::kInvalidArgument, "{}, line {}: {} {}", path, line_number, key,
                              get_message(parsed.status()));
        }
        *field->second = *parsed;
    }
    return credentials;
}

Result<S3Credentials> read_credentials_file(const std::string& path) {
    const Result<std::string> text = read_text_file(path);
    RETURN_IF_ERROR(text.status());
    const std::string profile = get_environment_variable("AWS_PROFILE", "default");
    Result<S3Credentials> credentials = parse_profile(path, *text, profile);
    if (credentials.ok() && (credentials->access_key_id.empty() || credentials->secret_access_key.empty())) {
        return make_error(StatusCode::kInvalidArgument, "{} needs a section [{}] with a value for {}", path, profile,
                          credentials->access_key_id.empty() ? "aws_access_key_id" : "aws_secret_access_key");
    }
    return credentials;
}

}  // namespace

Result<S3Credentials> load_s3_credentials(const std::string& path) {
    if (!path.empty()) return read_credentials_file(path);
    S3Credentials credentials{get_environment_variable("AWS_ACCESS_KEY_ID"),
                              get_environment_variable("AWS_SECRET_ACCESS_KEY"),
                              get_environment_variable("AWS_SESSION_TOKEN")};
    if (credentials.access_key_id.empty() != credentials.secret_access_key.empty()) {
        return absl::InvalidArgumentError("set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither");
    }
    const std::string shared_path = get_environment_variable("AWS_SHARED_CREDENTIALS_FILE");
    if (credentials.access_key_id.empty() && !shared_path.empty()) return read_credentials_file(shared_path);
    return credentials;
}

}  // namespace vdarray
