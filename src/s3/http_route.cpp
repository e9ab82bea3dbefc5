#include "s3/http_route.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>
#include <curl/curl.h>

namespace vdarray {
namespace {

constexpr uint16_t kHttpPort = 80;
constexpr uint16_t kHttpsPort = 443;
constexpr uint16_t kProxyPort = 1080;

// The error does not quote `text`, which can contain a password.
Result<ServerUrl> parse_url(const std::string& text, uint16_t default_port, std::string_view description) {
    const std::unique_ptr<CURLU, void (*)(CURLU*)> parsed(curl_url(), curl_url_cleanup);
    if (const CURLUcode code = curl_url_set(parsed.get(), CURLUPART_URL, text.c_str(), CURLU_NON_SUPPORT_SCHEME)) {
        return make_error(StatusCode::kInvalidArgument, "{} is not a valid URL: {}", description,
                          curl_url_strerror(code));
    }
    const auto get_part = [&](CURLUPart part) {
        char* value = nullptr;
        curl_url_get(parsed.get(), part, &value, CURLU_URLDECODE);
        const std::unique_ptr<char, void (*)(void*)> owner(value, curl_free);
        return std::string(value == nullptr ? "" : value);
    };
    ServerUrl url{
        get_part(CURLUPART_SCHEME), {get_part(CURLUPART_HOST)}, get_part(CURLUPART_USER), get_part(CURLUPART_PASSWORD)};
    std::erase_if(url.address.host, [](char character) { return character == '[' || character == ']'; });
    const std::string port = get_part(CURLUPART_PORT);
    if (url.has_tls()) default_port = kHttpsPort;
    url.address.port = port.empty() ? default_port : std::stoi(port);
    return url;
}

// By convention HTTP_PROXY is not read, because a CGI server sets it from a request header.
std::string get_proxy_variable(const std::string& name) {
    const char* value = std::getenv(name.c_str());
    if (value == nullptr && name != "http_proxy") value = std::getenv(absl::AsciiStrToUpper(name).c_str());
    return value == nullptr ? "" : value;
}

bool is_in_network(const std::string& host, absl::string_view network) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(network, '/');
    const int family = absl::StrContains(host, ':') ? AF_INET6 : AF_INET;
    std::array<uint8_t, sizeof(in6_addr)> address{};
    std::array<uint8_t, sizeof(in6_addr)> prefix{};
    size_t bit_count = 0;
    if (::inet_pton(family, host.c_str(), address.data()) != 1 ||
        ::inet_pton(family, parts.first.c_str(), prefix.data()) != 1 || !absl::SimpleAtoi(parts.second, &bit_count)) {
        return false;
    }
    for (size_t bit = 0; bit < std::min(bit_count, 8 * address.size()); ++bit) {
        if (((address[bit / 8] ^ prefix[bit / 8]) & (0x80 >> bit % 8)) != 0) return false;
    }
    return true;
}

bool is_exempt_from_proxy(const std::string& host) {
    if (is_in_network(host, "127.0.0.0/8")) return true;
    const std::string patterns = get_proxy_variable("no_proxy");
    for (const absl::string_view pattern : absl::StrSplit(patterns, absl::ByAnyChar(", "), absl::SkipEmpty())) {
        const std::string domain(absl::StripPrefix(absl::StripSuffix(pattern, "."), "."));
        if (pattern == "*" || absl::EndsWithIgnoreCase('.' + host, '.' + domain) || is_in_network(host, pattern)) {
            return true;
        }
    }
    return false;
}

}  // namespace

Result<HttpRoute> find_http_route(const std::string& endpoint) {
    const Result<ServerUrl> server = parse_url(endpoint, kHttpPort, fmt::format("the endpoint {:?}", endpoint));
    RETURN_IF_ERROR(server.status());
    for (const std::string& name : {server->scheme + "_proxy", std::string("all_proxy")}) {
        const std::string value = get_proxy_variable(name);
        if (value.empty() || is_exempt_from_proxy(server->address.host)) continue;
        const Result<ServerUrl> proxy =
            parse_url(absl::StrContains(value, "://") ? value : "http://" + value, kProxyPort, name);
        RETURN_IF_ERROR(proxy.status());
        if (proxy->scheme == "http" || proxy->has_tls() || proxy->is_socks()) return HttpRoute{*server, *proxy};
        return make_error(StatusCode::kInvalidArgument, "{} has the scheme {:?}; use http, https, socks5 or socks5h",
                          name, proxy->scheme);
    }
    return HttpRoute{*server};
}

}  // namespace vdarray
