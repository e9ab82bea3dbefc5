#include "s3/request_signature.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

namespace vdarray {
namespace {

std::string compute_sha256(const std::string& text) {
    std::string digest(SHA256_DIGEST_LENGTH, '\0');
    SHA256(reinterpret_cast<const uint8_t*>(text.data()), text.size(), reinterpret_cast<uint8_t*>(digest.data()));
    return digest;
}

std::string compute_hmac(const std::string& key, absl::string_view text) {
    std::string digest(SHA256_DIGEST_LENGTH, '\0');
    HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), reinterpret_cast<const uint8_t*>(text.data()),
         text.size(), reinterpret_cast<uint8_t*>(digest.data()), nullptr);
    return digest;
}

}  // namespace

void sign_request(HttpRequest& request, const S3Credentials& credentials, const std::string& region, std::time_t time) {
    const size_t host_offset = request.url.find("://") + 3;
    const size_t path_offset = request.url.find('/', host_offset);
    const auto [path, query] =
        std::pair<std::string, std::string>(absl::StrSplit(request.url.substr(path_offset), absl::MaxSplits('?', 1)));
    const std::string timestamp = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(time));

    std::map<std::string, std::string>& headers = request.headers;
    headers["host"] = request.url.substr(host_offset, path_offset - host_offset);
    headers["x-amz-date"] = timestamp;
    headers.try_emplace("x-amz-content-sha256", "UNSIGNED-PAYLOAD");
    if (!credentials.session_token.empty()) headers["x-amz-security-token"] = credentials.session_token;

    std::string canonical_headers;
    std::string header_names;
    for (const auto& [name, value] : headers) {
        canonical_headers += fmt::format("{}:{}\n", name, value);
        header_names += (header_names.empty() ? "" : ";") + name;
    }
    const std::string canonical_request = fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, path, query,
                                                      canonical_headers, header_names, headers["x-amz-content-sha256"]);

    const std::string scope = fmt::format("{:.8}/{}/s3/aws4_request", timestamp, region);
    std::string signing_key = "AWS4" + credentials.secret_access_key;
    for (const absl::string_view part : absl::StrSplit(scope, '/')) signing_key = compute_hmac(signing_key, part);
    const std::string string_to_sign = fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope,
                                                   absl::BytesToHexString(compute_sha256(canonical_request)));
    headers["authorization"] =
        fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}", credentials.access_key_id,
                    scope, header_names, absl::BytesToHexString(compute_hmac(signing_key, string_to_sign)));
}

}  // namespace vdarray
