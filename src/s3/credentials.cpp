#include "s3/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <cstdlib>

#include "common/files.h"

namespace vdarray {
namespace {

std::string get_environment_variable(const char* name, const char* default_value = "") {
    const char* value = std::getenv(name);
    return value != nullptr && *value != '\0' ? value : default_value;
}

S3Credentials parse_profile(const std::string& text, const std::string& profile) {
    S3Credentials credentials;
    bool is_in_profile = false;
    for (const absl::string_view line : absl::StrSplit(text, '\n')) {
        auto [key, value] = std::pair<std::string, std::string>(absl::StrSplit(line, absl::MaxSplits('=', 1)));
        absl::StripAsciiWhitespace(&key);
        absl::StripAsciiWhitespace(&value);
        if (key.starts_with('[')) is_in_profile = key == '[' + profile + ']';
        if (!is_in_profile) continue;
        if (key == "aws_access_key_id") credentials.access_key_id = value;
        if (key == "aws_secret_access_key") credentials.secret_access_key = value;
        if (key == "aws_session_token") credentials.session_token = value;
    }
    return credentials;
}

Result<S3Credentials> read_credentials_file(const std::string& path) {
    const Result<std::string> text = read_whole_file(path);
    RETURN_IF_ERROR(text.status());
    const std::string profile = get_environment_variable("AWS_PROFILE", "default");
    S3Credentials credentials = parse_profile(*text, profile);
    if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
        return make_error(StatusCode::kInvalidArgument,
                          "{} needs a section [{}] with aws_access_key_id and aws_secret_access_key", path, profile);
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
