#include "s3/http_exchange.h"

#include <algorithm>

#include "common/bytes.h"
#include "io/socket.h"

namespace vdarray {
namespace {

constexpr long kUploadBufferSize = 256 * kKiB;
constexpr long kDownloadBufferSize = 256 * kKiB;

int configure_socket(void*, curl_socket_t socket, curlsocktype) {
    set_tcp_options(socket);
    return CURL_SOCKOPT_OK;
}

}  // namespace

void HttpExchange::configure_handle(CURL* handle) {
    handle_ = handle;
    headers_.reset(curl_slist_append(nullptr, "Expect:"));  // 100-continue would add a round trip to each PUT.
    for (const auto& [name, value] : request_.headers)
        curl_slist_append(headers_.get(), fmt::format("{}: {}", name, value).c_str());
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers_.get());
    curl_easy_setopt(handle, CURLOPT_URL, request_.url.c_str());
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request_.method.c_str());
    curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, configure_socket);
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response_body);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, this);
    if (request_.method == "GET") curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kDownloadBufferSize);
    if (!request_.has_body()) return;
    curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
    curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kUploadBufferSize);
    curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request_.body.size()));
    curl_easy_setopt(handle, CURLOPT_READFUNCTION, read_request_body);
    curl_easy_setopt(handle, CURLOPT_READDATA, this);
    curl_easy_setopt(handle, CURLOPT_SEEKFUNCTION, seek_request_body);
    curl_easy_setopt(handle, CURLOPT_SEEKDATA, this);
}

size_t HttpExchange::read_request_body(char* destination, size_t item_size, size_t item_count, void* exchange) {
    auto& self = *static_cast<HttpExchange*>(exchange);
    const size_t size = std::min(item_size * item_count, self.request_.body.size() - self.request_offset_);
    std::copy_n(self.request_.body.data() + self.request_offset_, size, reinterpret_cast<uint8_t*>(destination));
    self.request_offset_ += size;
    return size;
}

// libcurl rewinds the body when a keep-alive connection turns out to be closed.
int HttpExchange::seek_request_body(void* exchange, curl_off_t offset, int) {
    static_cast<HttpExchange*>(exchange)->request_offset_ = offset;
    return CURL_SEEKFUNC_OK;
}

size_t HttpExchange::append_response_body(char* bytes, size_t item_size, size_t item_count, void* exchange) {
    auto& self = *static_cast<HttpExchange*>(exchange);
    const size_t size = item_size * item_count;
    curl_off_t content_length = -1;
    curl_easy_getinfo(self.handle_, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &content_length);
    const bool is_stored = self.response_body_.reserve(std::max<curl_off_t>(content_length, 0)) &&
                           self.response_body_.append(get_text_bytes({bytes, size}));
    return is_stored ? size : CURL_WRITEFUNC_ERROR;
}

}  // namespace vdarray
