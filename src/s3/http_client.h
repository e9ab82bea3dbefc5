#pragma once

#include <map>
#include <string>

#include "common/buffer.h"
#include "common/status.h"
#include "io/task.h"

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
    Buffer body;
};

// One thread's pool of keep-alive connections to object_store.endpoint.
class HttpClient {
public:
    static constexpr size_t kMaxConnectionCount = 256;  // Further requests wait.
    static constexpr size_t kMaxResponseSize = kGiB;
    static constexpr Duration kConnectTimeout = 3s;

    virtual ~HttpClient() = default;

    // Gives up after object_store.request_timeout. Cancelling the task aborts the transfer. A transport error is
    // kUnavailable unless a setting causes it.
    virtual Task<Result<HttpResponse>> send_request(HttpRequest request) = 0;
};

}  // namespace vdarray
