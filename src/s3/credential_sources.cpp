#include "s3/credential_sources.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>

#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "common/files.h"
#include "common/shell_command.h"
#include "s3/http_route.h"
#include "s3/url_encoding.h"

namespace vdarray {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr size_t kMaxResponseSize = 64 * kKiB;

struct ServiceRequest {
    std::string method;
    std::string url;
    std::string header;
    std::string body;
    std::string ca_file;
    bool uses_proxy = false;
};

size_t append_response_bytes(const char* bytes, size_t /*element_size*/, size_t size, std::string* body) {
    return body->append(bytes, size).size() <= kMaxResponseSize ? size : 0;
}

// Returns the body of a response with status 200. Redirects are not followed.
Result<std::string> send_service_request(const ServiceRequest& request) {
    const std::unique_ptr<CURL, void (*)(CURL*)> handle(curl_easy_init(), curl_easy_cleanup);
    const std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(curl_slist_append(nullptr, request.header.c_str()),
                                                                     curl_slist_free_all);
    std::string body;
    curl_easy_setopt(handle.get(), CURLOPT_URL, request.url.c_str());
    curl_easy_setopt(handle.get(), CURLOPT_CUSTOMREQUEST, request.method.c_str());
    curl_easy_setopt(handle.get(), CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(handle.get(), CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle.get(), CURLOPT_TIMEOUT_MS, kRequestTimeout / 1ms);
    curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, append_response_bytes);
    curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &body);
    if (request.method != "GET") curl_easy_setopt(handle.get(), CURLOPT_POSTFIELDS, request.body.c_str());
    if (!request.ca_file.empty()) curl_easy_setopt(handle.get(), CURLOPT_CAINFO, request.ca_file.c_str());
    if (!request.uses_proxy) curl_easy_setopt(handle.get(), CURLOPT_NOPROXY, "*");
    if (const CURLcode code = curl_easy_perform(handle.get()))
        return make_error(StatusCode::kUnavailable, "{} {}: {}", request.method, request.url, curl_easy_strerror(code));
    int64_t status_code = 0;
    curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &status_code);
    if (status_code == 200) return body;
    pugi::xml_document document;
    document.load_string(body.c_str());
    std::string error_code = document.child("ErrorResponse").child("Error").child_value("Code");
    std::erase_if(error_code, [](char character) { return !absl::ascii_isalnum(character); });
    return make_error(StatusCode::kUnavailable, "{} {}: status {} {:.64}", request.method, request.url, status_code,
                      error_code);
}

bool is_header_value(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isgraph); }

// `get_field` returns an empty string for an absent field.
Result<TemporaryCredentials> parse_credentials(const std::function<std::string(const char*)>& get_field,
                                               const char* token_name) {
    TemporaryCredentials result;
    for (const auto& [name, value] : {std::pair("AccessKeyId", &result.credentials.access_key_id),
                                      {"SecretAccessKey", &result.credentials.secret_access_key},
                                      {token_name, &result.credentials.session_token}}) {
        *value = get_field(name);
        if (value->empty() && name != token_name)
            return make_error(StatusCode::kInvalidArgument, "the response has no {}", name);
        if (!is_header_value(*value))
            return make_error(StatusCode::kInvalidArgument, "{} has a space, or is not printable ASCII", name);
    }
    const std::string expiration = get_field("Expiration");
    if (!expiration.empty() && !absl::ParseTime(absl::RFC3339_full, expiration, &result.expiration, nullptr))
        return absl::InvalidArgumentError("Expiration is not an RFC 3339 time, such as 2030-01-31T12:00:00Z");
    return result;
}

Result<TemporaryCredentials> parse_json_credentials(const Result<std::string>& text, const char* token_name) {
    RETURN_IF_ERROR(text.status());
    const nlohmann::json document = nlohmann::json::parse(*text, nullptr, /*allow_exceptions=*/false);
    if (!document.is_object()) return absl::InvalidArgumentError("the response is not a JSON object");
    if (document.contains("Version") && document["Version"] != 1)
        return absl::InvalidArgumentError("the response has a Version other than 1");
    const auto get_field = [&](const char* name) {
        if (!document.contains(name) || document[name].is_null()) return std::string();
        return document[name].is_string() ? document[name].get<std::string>() : document[name].dump();
    };
    return parse_credentials(get_field, token_name);
}

Result<TemporaryCredentials> fetch_instance_role_credentials(const std::string& endpoint) {
    const std::string base_url = std::string(absl::StripSuffix(endpoint, "/")) + "/latest/";
    const Result<std::string> token =
        send_service_request({"PUT", base_url + "api/token", "X-aws-ec2-metadata-token-ttl-seconds: 60"});
    RETURN_IF_ERROR(token.status());
    if (!is_header_value(*token)) return absl::InvalidArgumentError("the session token is not printable ASCII");
    ServiceRequest request{"GET", base_url + "meta-data/iam/security-credentials/",
                           "X-aws-ec2-metadata-token: " + *token};
    const Result<std::string> roles = send_service_request(request);
    if (!roles.ok()) {
        return make_error(roles.status().code(), "cannot find the instance's role: {}", get_message(roles.status()));
    }
    request.url += roles->substr(0, roles->find_first_of("\r\n"));
    return parse_json_credentials(send_service_request(request), "Token");
}

// The token file is read each time, because its issuer replaces it.
Result<TemporaryCredentials> fetch_web_identity_credentials(const Config::ObjectStore& config) {
    const Result<std::string> token = read_text_file(config.web_identity_token_file);
    RETURN_IF_ERROR(token.status());
    const Result<HttpRoute> route = find_http_route(config.sts_endpoint);
    RETURN_IF_ERROR(route.status());
    const std::string form = fmt::format(
        "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleSessionName=vdarray&RoleArn={}&WebIdentityToken={}",
        encode_url_component(config.role_arn), encode_url_component(std::string(absl::StripAsciiWhitespace(*token))));
    const Result<std::string> response =
        send_service_request({"POST", config.sts_endpoint, "Content-Type: application/x-www-form-urlencoded", form,
                              config.ca_file, route->proxy.has_value()});
    RETURN_IF_ERROR(response.status());
    pugi::xml_document document;
    document.load_string(response->c_str());
    const pugi::xml_node credentials =
        document.first_element_by_path("AssumeRoleWithWebIdentityResponse/AssumeRoleWithWebIdentityResult/Credentials");
    return parse_credentials([&](const char* name) { return credentials.child_value(name); }, "SessionToken");
}

Result<TemporaryCredentials> add_key_to_error(std::string_view key, Result<TemporaryCredentials> result) {
    if (result.ok()) return result;
    return make_error(StatusCode::kUnavailable, "no credentials from {}: {}", key, get_message(result.status()));
}

}  // namespace

bool has_temporary_credentials(const Config::ObjectStore& config) {
    return !config.credential_process.empty() || !config.instance_metadata_endpoint.empty() ||
           !config.web_identity_token_file.empty();
}

Result<TemporaryCredentials> fetch_temporary_credentials(const Config::ObjectStore& config) {
    if (!config.credential_process.empty()) {
        return add_key_to_error("credential_process",
                                parse_json_credentials(read_command_output(config.credential_process), "SessionToken"));
    }
    if (!config.instance_metadata_endpoint.empty()) {
        return add_key_to_error("instance_metadata_endpoint",
                                fetch_instance_role_credentials(config.instance_metadata_endpoint));
    }
    return add_key_to_error("web_identity_token_file", fetch_web_identity_credentials(config));
}

}  // namespace vdarray
