#pragma once

#include <absl/container/node_hash_map.h>
#include <curl/curl.h>

#include "io/descriptor_poller.h"
#include "io/reactor.h"
#include "s3/http_client.h"

namespace vdarray {

// The HttpClient for HTTPS and proxies. Runs libcurl transfers on a reactor.
class CurlDriver final : public HttpClient {
public:
    // `config` must outlive this object.
    CurlDriver(Reactor& reactor, const Config::ObjectStore& config);
    CurlDriver(const CurlDriver&) = delete;
    ~CurlDriver() override;

    Task<Result<HttpResponse>> send_request(HttpRequest request) override;

private:
    static int update_socket(CURL* handle, curl_socket_t socket, int action, void* driver, void* socket_data);
    static int update_timer(CURLM* multi, long timeout_ms, void* driver);
    void handle_event(curl_socket_t socket, int events);
    CURL* acquire_handle();
    void configure_handle(CURL* handle) const;

    Reactor& reactor_;
    const Config::ObjectStore& config_;
    Timer timer_;
    absl::node_hash_map<curl_socket_t, DescriptorPoller::Watch> watches_;
    std::vector<CURL*> idle_handles_;  // Each keeps its upload buffer.
    CURLM* multi_;
};

}  // namespace vdarray
