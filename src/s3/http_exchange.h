#pragma once

#include <curl/curl.h>

#include <memory>

#include "s3/response_body.h"

namespace vdarray {

// The request and the response body of one libcurl transfer. Must outlive the transfer.
class HttpExchange {
public:
    explicit HttpExchange(HttpRequest request) : request_(std::move(request)) {}

    void configure_handle(CURL* handle);
    Buffer get_response_body() const { return response_body_.get_filled_part(); }

private:
    static size_t read_request_body(char* destination, size_t item_size, size_t item_count, void* exchange);
    static int seek_request_body(void* exchange, curl_off_t offset, int origin);
    static size_t append_response_body(char* bytes, size_t item_size, size_t item_count, void* exchange);

    const HttpRequest request_;
    std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers_{nullptr, curl_slist_free_all};
    CURL* handle_ = nullptr;
    size_t request_offset_ = 0;
    ResponseBody response_body_;
};

}  // namespace vdarray
