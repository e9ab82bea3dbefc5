#include "admin/admin_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <curl/curl.h>
#include <fmt/format.h>

#include <list>
#include <random>
#include <thread>

#include "admin/http_transport.h"
#include "common/error_code.h"

namespace vdarray {
namespace {

constexpr std::chrono::milliseconds kStatusTimeout = 3s;
constexpr std::chrono::milliseconds kCallTimeout = 30s;
constexpr std::chrono::milliseconds kExpiryTimeout = 10s;
constexpr std::chrono::milliseconds kMaxConflictDelay = 250ms;

class HttpRequest {
public:
    HttpRequest(const AdminEndpoints& endpoints, std::string url, std::chrono::milliseconds timeout)
        : url_(std::move(url)) {
        curl_easy_setopt(handle_, CURLOPT_URL, url_.c_str());
        curl_easy_setopt(handle_, CURLOPT_PROTOCOLS_STR, "http,https");
        curl_easy_setopt(handle_, CURLOPT_NOPROXY, "*");
        curl_easy_setopt(handle_, CURLOPT_NOSIGNAL, 1L);
        curl_easy_setopt(handle_, CURLOPT_TIMEOUT_MS, static_cast<long>(timeout.count()));
        curl_easy_setopt(handle_, CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
        curl_easy_setopt(handle_, CURLOPT_XOAUTH2_BEARER, endpoints.token.c_str());
        curl_easy_setopt(handle_, CURLOPT_HTTPHEADER, headers_);
        if (!endpoints.ca_file.empty()) curl_easy_setopt(handle_, CURLOPT_CAINFO, endpoints.ca_file.c_str());
        curl_easy_setopt(handle_, CURLOPT_WRITEDATA, &response_);
        curl_easy_setopt(handle_, CURLOPT_WRITEFUNCTION, append_response);
    }
    HttpRequest(const HttpRequest&) = delete;
    ~HttpRequest() {
        curl_easy_cleanup(handle_);
        curl_slist_free_all(headers_);
    }

    CURL* get_handle() const { return handle_; }
    // The list is not empty, so its head stays the one that `handle_` has.
    void add_header(const std::string& line) { curl_slist_append(headers_, line.c_str()); }

    Result<std::string> perform(const std::string& method, const std::string& body) {
        if (method != "GET") curl_easy_setopt(handle_, CURLOPT_COPYPOSTFIELDS, body.c_str());
        curl_easy_setopt(handle_, CURLOPT_CUSTOMREQUEST, method.c_str());
        return get_result(curl_easy_perform(handle_));
    }

    // True if the request was sent and the reply is not the array's, so the network or a proxy can still deliver it.
    bool is_outcome_unknown() const {
        long request_size = 0;
        long http_status = 0;
        curl_easy_getinfo(handle_, CURLINFO_REQUEST_SIZE, &request_size);
        curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &http_status);
        return request_size > 0 && (http_status < 200 || http_status >= 500) &&
               !Json::parse(response_, nullptr, false).contains("error");
    }

    Result<std::string> get_result(CURLcode code) const {
        if (code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE) {
            return make_error(StatusCode::kFailedPrecondition,
                              "{}: {}; give --ca-file with the issuer of the node's certificate, and use a host that "
                              "the certificate names",
                              url_, curl_easy_strerror(code));
        }
        if (code != CURLE_OK) return make_error(StatusCode::kUnavailable, "{}: {}", url_, curl_easy_strerror(code));
        long http_status = 0;
        curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &http_status);
        if (http_status == 200) return response_;
        const StatusCode status_code = http_status == 503   ? StatusCode::kUnavailable
                                       : http_status == 412 ? StatusCode::kAborted
                                                            : StatusCode::kFailedPrecondition;
        const Json error = Json::parse(response_, nullptr, false);
        if (error.contains("error") && error["error"].is_string()) {
            // Callers fail over on kUnavailable, whatever the cause.
            const bool has_code = http_status != 503 && error.contains("code") && error["code"].is_string();
            return make_error_from_code(has_code ? error["code"].get<std::string>() : "", status_code, error["error"]);
        }
        return make_error(status_code, "{}: HTTP status {}", url_, http_status);
    }

private:
    static size_t append_response(char* data, size_t /*item_size*/, size_t size, void* response) {
        static_cast<std::string*>(response)->append(data, size);
        return size;
    }

    std::string url_;
    std::string response_;
    CURL* handle_ = curl_easy_init();
    curl_slist* headers_ = curl_slist_append(nullptr, "Content-Type: application/json");
};

std::string format_body(const Json& body) {
    return body.is_null() ? "{}" : body.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Result<Json> parse_response(const Result<std::string>& response, const std::string& url) {
    RETURN_IF_ERROR(response.status());
    Json body = Json::parse(*response, nullptr, false);
    if (body.is_structured()) return body;
    return make_error(StatusCode::kFailedPrecondition, "{} did not return JSON; use a controller's admin port", url);
}

// Passes each request's index and result to `consume` as it completes, until that returns true.
void perform_concurrently(std::list<HttpRequest>& requests, auto consume) {
    CURLM* multi = curl_multi_init();
    for (HttpRequest& request : requests) curl_multi_add_handle(multi, request.get_handle());
    const absl::Cleanup cleanup = [&] {
        for (HttpRequest& request : requests) curl_multi_remove_handle(multi, request.get_handle());
        curl_multi_cleanup(multi);
    };
    for (int running_count = 1; running_count > 0;) {
        curl_multi_perform(multi, &running_count);
        int queued_count = 0;
        while (const CURLMsg* message = curl_multi_info_read(multi, &queued_count)) {
            const auto request = std::ranges::find(requests, message->easy_handle, &HttpRequest::get_handle);
            if (consume(std::distance(requests.begin(), request), request->get_result(message->data.result))) return;
        }
        if (running_count > 0) curl_multi_poll(multi, nullptr, 0, kStatusTimeout.count(), nullptr);
    }
}

// A status has the scheme with which its controller started, which must not make a TLS client send the token by HTTP.
std::string apply_client_scheme(const AdminEndpoints& endpoints, std::string url) {
    const size_t scheme_size = url.find("://");
    if (endpoints.urls.empty() || scheme_size == std::string::npos) return url;
    const auto uses_tls = [](const std::string& endpoint) { return absl::StartsWithIgnoreCase(endpoint, "https:"); };
    return url.replace(0, scheme_size, std::ranges::any_of(endpoints.urls, uses_tls) ? "https" : "http");
}

}  // namespace

Result<AdminClient::StatusReply> AdminClient::select_controller() const {
    std::list<HttpRequest> requests;
    for (const std::string& url : endpoints_.urls)
        requests.emplace_back(endpoints_, url + "/v1/status", kStatusTimeout);
    std::optional<StatusReply> selected;
    Status refusal;
    std::vector<std::string> failures;
    perform_concurrently(requests, [&](size_t index, const Result<std::string>& response) {
        Result<Json> status = parse_response(response, endpoints_.urls[index]);
        if (status.ok()) {
            selected = {endpoints_.urls[index], *std::move(status)};
            return selected->status.contains("is_serving") && selected->status["is_serving"] == true;
        }
        if (!absl::IsUnavailable(status.status())) refusal = status.status();
        failures.emplace_back(get_message(status.status()));
        return false;
    });
    if (selected) return *std::move(selected);
    RETURN_IF_ERROR(refusal);
    // A fallback to HTTP would let anyone on the path obtain the token.
    const auto lacks_tls = [](const std::string& failure) {
        return failure.ends_with(curl_easy_strerror(CURLE_SSL_CONNECT_ERROR));
    };
    if (std::ranges::any_of(failures, lacks_tls)) {
        return make_error(StatusCode::kUnavailable,
                          "no controller completes a TLS handshake ({}); install the configuration file with "
                          "admin.tls_certificate_file, the certificate and its key on the controllers",
                          fmt::join(failures, "; "));
    }
    return make_error(StatusCode::kUnavailable, "no controller responds ({}); check that the array is running",
                      fmt::join(failures, "; "));
}

Result<Json> AdminClient::get_status() const {
    Result<StatusReply> reply = select_controller();
    RETURN_IF_ERROR(reply.status());
    return std::move(reply->status);
}

Result<Json> AdminClient::call(const std::string& method, const std::string& path, const Json& body) const {
    const std::string text = format_body(body);
    const auto deadline = std::chrono::steady_clock::now() + kCallTimeout;
    for (std::chrono::milliseconds max_delay = 2ms;; max_delay = std::min(2 * max_delay, kMaxConflictDelay)) {
        const Result<StatusReply> controller = select_controller();
        RETURN_IF_ERROR(controller.status());
        HttpRequest request(endpoints_, controller->url + path, kCallTimeout);
        for (const auto& [header, field] :
             {std::pair(kBaseVersionHeader, "catalog_version"), std::pair(kBaseStatusHeader, "status_id")}) {
            if (const auto value = controller->status.find(field); value != controller->status.end())
                request.add_header(fmt::format("{}: {}", header, value->dump()));
        }
        const Result<std::string> response = request.perform(method, text);
        if (method != "GET" && request.is_outcome_unknown()) {
            return make_error(response.status().code(), "{}; the change may have been applied, {}",
                              get_message(response.status()),
                              expire_requests().ok() ? "and cannot apply later" : "or can apply within 30 s");
        }
        if (!absl::IsAborted(response.status()) || std::chrono::steady_clock::now() > deadline)
            return parse_response(response, controller->url);
        std::this_thread::sleep_for(std::chrono::milliseconds(std::random_device()()) % max_delay);
    }
}

Status AdminClient::expire_requests() const {
    const Result<StatusReply> controller = select_controller();
    RETURN_IF_ERROR(controller.status());
    return HttpRequest(endpoints_, controller->url + "/v1/requests/expire", kExpiryTimeout)
        .perform("POST", format_body(nullptr))
        .status();
}

Result<Json> AdminClient::call_node(const std::string& url, const std::string& method, const std::string& path,
                                    const Json& body) const {
    HttpRequest request(endpoints_, apply_client_scheme(endpoints_, url) + path, kCallTimeout);
    return parse_response(request.perform(method, format_body(body)), url);
}

Result<std::string> AdminClient::fetch_text(const std::string& url) const {
    return HttpRequest(endpoints_, apply_client_scheme(endpoints_, url), kStatusTimeout).perform("GET", "");
}

AdminClient AdminClient::restrict_to(std::string url) const {
    return AdminClient({{apply_client_scheme(endpoints_, std::move(url))}, endpoints_.token, endpoints_.ca_file});
}

}  // namespace vdarray
