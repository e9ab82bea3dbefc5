// The checks of config_validation.h for a bucket's settings, most of which become part of HTTP requests.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <regex>

#include "common/config_validation.h"

namespace vdarray {
namespace {

template <typename... Arguments>
Status make_setting_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    return make_error(StatusCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

Status validate_characters(const std::string& value, std::string_view key, std::string_view punctuation) {
    const auto is_allowed = [&](char character) {
        return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
    };
    const auto invalid = std::ranges::find_if_not(value, is_allowed);
    if (invalid == value.end()) return {};
    return make_setting_error("{} is {:?}; character {} is not a letter, a digit or one of {}", key, value,
                              invalid - value.begin() + 1, punctuation);
}

Status validate_url(const std::string& url, const std::string& key) {
    // This comes first, because the later messages would print the password.
    if (url.find('@') != std::string::npos) {
        return make_setting_error("{} must not contain user:password@; use {}.credentials_file", key,
                                  key.substr(0, key.find('.')));
    }
    if (!url.starts_with("http://") && !url.starts_with("https://"))
        return make_setting_error("{} is {:?}; it must start with https:// or http://", key, url);
    const size_t host_offset = url.find("//") + 2;
    const std::string authority = url.substr(host_offset, url.find('/', host_offset) - host_offset);
    if (authority.empty() || authority.find_first_of(":?#") == 0)
        return make_setting_error("{} is {:?}; it must name a host, as in https://s3.example.com", key, url);
    RETURN_IF_ERROR(validate_characters(url, key, "-._~:/[]%"));
    std::smatch parts;
    if (!std::regex_match(authority, parts, std::regex(R"((\[[^\[\]]+\]|[\w.-]+)(:(\d+))?)")))
        return make_setting_error("{} is {:?}; {:?} is not HOST, HOST:PORT or [IPV6]:PORT", key, url, authority);
    uint32_t port = 0;
    if (parts[3].matched && (!absl::SimpleAtoi(parts[3].str(), &port) || port == 0 || port > UINT16_MAX))
        return make_setting_error("{} is {:?}; its port must be between 1 and {}", key, url, UINT16_MAX);
    return {};
}

Status validate_bucket_name(const std::string& bucket, const std::string& key) {
    constexpr size_t kMaxSize = 255;
    if (bucket.starts_with("arn:") || bucket.find('/') != std::string::npos)
        return make_setting_error("{} is {:?}; give only the bucket's name, without s3://, an ARN or a path", key,
                                  bucket);
    RETURN_IF_ERROR(validate_characters(bucket, key, "-._:"));  // Ceph has TENANT:BUCKET.
    if (bucket.size() > kMaxSize || bucket.starts_with('.'))
        return make_setting_error("{} is {:?}; it must have at most {} characters, and not start with a dot", key,
                                  bucket, kMaxSize);
    return {};
}

Status validate_credential_source(const Config::ObjectStore& settings, const std::string& prefix) {
    std::vector<std::string> source_keys;
    for (const auto& [name, value] : {std::pair("credentials_file", &settings.credentials_file),
                                      {"credential_process", &settings.credential_process},
                                      {"instance_metadata_endpoint", &settings.instance_metadata_endpoint},
                                      {"web_identity_token_file", &settings.web_identity_token_file}}) {
        if (!value->empty()) source_keys.push_back(prefix + name);
    }
    if (source_keys.size() > 1)
        return make_setting_error("{} and {} are both set; remove one", source_keys[0], source_keys[1]);
    const bool has_web_identity = !settings.web_identity_token_file.empty();
    if (has_web_identity == settings.role_arn.empty() || has_web_identity == settings.sts_endpoint.empty())
        return make_setting_error("set {0}web_identity_token_file, {0}role_arn and {0}sts_endpoint, or none", prefix);
    if (!settings.instance_metadata_endpoint.empty())
        return validate_url(settings.instance_metadata_endpoint, prefix + "instance_metadata_endpoint");
    if (!has_web_identity) return {};
    RETURN_IF_ERROR(validate_characters(settings.role_arn, prefix + "role_arn", "-._:/+=,@"));
    return validate_url(settings.sts_endpoint, prefix + "sts_endpoint");
}

}  // namespace

Status validate_object_store(const Config::ObjectStore& settings, std::string_view table) {
    const std::string prefix = fmt::format("{}.", table);
    static constexpr char kMissingKeyFormat[] = "{}{} is missing; `vdarray config keys` describes it";
    if (settings.endpoint.empty()) return make_setting_error(kMissingKeyFormat, prefix, "endpoint");
    RETURN_IF_ERROR(validate_url(settings.endpoint, prefix + "endpoint"));
    if (settings.bucket.empty()) return make_setting_error(kMissingKeyFormat, prefix, "bucket");
    RETURN_IF_ERROR(validate_bucket_name(settings.bucket, prefix + "bucket"));
    RETURN_IF_ERROR(validate_characters(settings.region, prefix + "region", "-._:"));
    RETURN_IF_ERROR(validate_characters(settings.kms_key_id, prefix + "kms_key_id", "-._:/+=@"));
    const std::string& encryption = settings.server_side_encryption;
    if (!encryption.empty() && encryption != "AES256" && encryption != "aws:kms") {
        return make_setting_error("{}server_side_encryption is {:?}; it must be empty, AES256 or aws:kms", prefix,
                                  encryption);
    }
    if (!settings.kms_key_id.empty() && encryption != "aws:kms")
        return make_setting_error("{0}kms_key_id needs {0}server_side_encryption = \"aws:kms\"", prefix);
    return validate_credential_source(settings, prefix);
}

}  // namespace vdarray
