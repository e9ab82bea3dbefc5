#pragma once

#include <http_parser.h>

#include <optional>

#include "s3/header_collector.h"
#include "s3/response_body.h"

namespace vdarray {

// One HTTP/1.1 client connection, with at most one request in flight. It does not copy bodies.
class HttpConnection final : private ConnectionHandler {
public:
    explicit HttpConnection(std::unique_ptr<Connection> connection);

    // False once the connection has failed, or the server has closed it or announced that it will.
    bool is_open() const { return connection_ != nullptr; }
    // True if any byte of a response to the latest request has arrived.
    bool has_response_started() const { return has_response_started_; }
    // `head` is the request line and the headers, with the empty line. Requires is_open().
    Future<Result<HttpResponse>> send_request(std::string_view head, const Buffer& body);
    uint64_t count_transferred_bytes() const { return is_open() ? connection_->count_transferred_bytes() : 0; }
    std::string get_server_host() const { return is_open() ? connection_->get_peer_address().host : ""; }
    // Fails the request in flight.
    void close(const Status& reason);
    // Also discards the kernel's output, so that the request cannot reach the server after a later one.
    void reset_connection();
    // See ConnectionCheck.
    bool is_checked() const { return is_checked_; }
    void mark_checked() { is_checked_ = true; }

private:
    static const http_parser_settings& get_parser_settings();
    static HttpConnection& get_self(http_parser* parser) { return *static_cast<HttpConnection*>(parser->data); }

    void on_receive(ByteSpan bytes) override;
    void on_close(const Status& reason) override;
    Buffer get_receive_buffer() override;

    int start_body();
    void complete_response();

    std::unique_ptr<Connection> connection_;
    http_parser parser_{};
    std::optional<Promise<Result<HttpResponse>>> response_;  // Set while a request is in flight.
    SentPages request_body_;
    HeaderCollector response_headers_;
    ResponseBody response_body_;
    bool has_response_started_ = false;
    bool has_content_length_ = false;
    bool is_checked_ = false;
};

}  // namespace vdarray
