#pragma once

#include <absl/container/node_hash_map.h>
#include <curl/curl.h>

#include "io/descriptor_poller.h"
#include "io/reactor.h"

namespace vdarray {

// Runs libcurl transfers on a reactor, over a pool of keep-alive connections.
class CurlDriver {
public:
    explicit CurlDriver(Reactor& reactor);
    CurlDriver(const CurlDriver&) = delete;
    ~CurlDriver();

    // Lets `configure` set the options of a handle, and performs the transfer. Returns the HTTP status code.
    // Cancelling the task aborts the transfer. A transport error is kUnavailable unless a setting causes it.
    Task<Result<int>> perform_transfer(Callback<CURL*> configure);

private:
    static int update_socket(CURL* handle, curl_socket_t socket, int action, void* driver, void* socket_data);
    static int update_timer(CURLM* multi, long timeout_ms, void* driver);
    void handle_event(curl_socket_t socket, int events);
    CURL* acquire_handle();

    Reactor& reactor_;
    Timer timer_;
    absl::node_hash_map<curl_socket_t, DescriptorPoller::Watch> watches_;
    std::vector<CURL*> idle_handles_;  // Each keeps its upload buffer.
    CURLM* multi_;
};

}  // namespace vdarray
