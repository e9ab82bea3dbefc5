#pragma once

#include <curl/curl.h>

#include <map>
#include <memory>
#include <string>

#include "common/buffer.h"

namespace vdarray {

struct HttpRequest {
    std::string method;
    std::string url;
    std::map<std::string, std::string> headers;  // By lower-case name.
    Buffer body;                                 // Sent with PUT only.
};

// The request and the response body of one libcurl transfer. Must outlive the transfer.
class HttpExchange {
public:
    explicit HttpExchange(HttpRequest request) : request_(std::move(request)) {}

    void configure_handle(CURL* handle);
    Buffer get_response_body() const { return response_.get_slice(0, response_size_); }

private:
    static size_t read_request_body(char* destination, size_t item_size, size_t item_count, void* exchange);
    static int seek_request_body(void* exchange, curl_off_t offset, int origin);
    static size_t append_response_body(char* bytes, size_t item_size, size_t item_count, void* exchange);
    bool reserve_response(size_t size);

    const HttpRequest request_;
    std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers_{nullptr, curl_slist_free_all};
    CURL* handle_ = nullptr;
    size_t request_offset_ = 0;
    Buffer response_;
    size_t response_size_ = 0;
};

}  // namespace vdarray
