#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "common/buffer.h"
#include "common/status.h"
#include "io/network.h"

namespace vdarray {

struct HttpRequest {
    std::string method;
    std::string url;
    std::map<std::string, std::string> headers;  // By lower-case name.
    Buffer body;

    bool has_body() const { return method == "PUT" || method == "POST"; }
};

struct HttpResponse {
    int status_code = 0;
    std::map<std::string, std::string> headers;  // By lower-case name.
    Buffer body;

    // Empty if the header is absent.
    std::string get_header(const std::string& name) const { return headers.contains(name) ? headers.at(name) : ""; }
};

// A request that precedes another on its connection, unless an earlier one has passed there.
struct ConnectionCheck {
    HttpRequest request;
    std::function<Status(const HttpResponse&)> check_response;
};

// One thread's pool of keep-alive connections to object_store.endpoint.
class HttpClient {
public:
    static constexpr size_t kMaxConnectionCount = 256;  // The caller has at most this many requests in flight.
    static constexpr size_t kMaxResponseSize = kGiB;

    virtual ~HttpClient() = default;

    // Gives up once no byte has been transferred for object_store.request_timeout. A limit on the total time would fail
    // every one of many transfers that share a slow link, and their retries too. Cancelling the task aborts the
    // transfer. A transport error is kUnavailable unless a setting causes it. A connection that fails `check` is
    // closed.
    virtual Task<Result<HttpResponse>> send_request(HttpRequest request, std::optional<ConnectionCheck> check = {}) = 0;
};

Result<std::unique_ptr<HttpClient>> make_http_client(Network& network, const Config::ObjectStore& config);

}  // namespace vdarray
