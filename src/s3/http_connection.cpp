#include "s3/http_connection.h"

#include "common/bytes.h"

namespace vdarray {

HttpConnection::HttpConnection(std::unique_ptr<Connection> connection) : connection_(std::move(connection)) {
    http_parser_init(&parser_, HTTP_RESPONSE);
    parser_.data = this;
    connection_->start(*this);
}

Future<Result<HttpResponse>> HttpConnection::send_request(std::string_view head, const Buffer& body) {
    has_response_started_ = false;
    connection_->send_copy(get_text_bytes(head));
    connection_->send_pages({&body, 1});
    request_body_ = SentPages(body);
    return response_.emplace().get_future();
}

// A callback that returns a negative value stops the parser with an error.
const http_parser_settings& HttpConnection::get_parser_settings() {
    static constexpr http_parser_settings kSettings{
        .on_message_begin = [](http_parser* parser) { return get_self(parser).response_ ? 0 : -1; },
        .on_header_field =
            [](http_parser* parser, const char* text, size_t size) {
                get_self(parser).response_headers_.append_name({text, size});
                return 0;
            },
        .on_header_value =
            [](http_parser* parser, const char* text, size_t size) {
                get_self(parser).response_headers_.append_value({text, size});
                return 0;
            },
        .on_headers_complete = [](http_parser* parser) { return get_self(parser).start_body(); },
        .on_body =
            [](http_parser* parser, const char* text, size_t size) {
                return get_self(parser).response_body_.append(get_text_bytes({text, size})) ? 0 : -1;
            },
        .on_message_complete =
            [](http_parser* parser) {
                get_self(parser).complete_response();
                return 0;
            },
    };
    return kSettings;
}

void HttpConnection::on_receive(ByteSpan bytes) {
    has_response_started_ = true;
    http_parser_execute(&parser_, &get_parser_settings(), reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (const http_errno error = HTTP_PARSER_ERRNO(&parser_); error != HPE_OK) {
        close(make_error(StatusCode::kUnavailable, "invalid HTTP response: {}", http_errno_description(error)));
    }
}

// Empty input tells the parser of the end of the stream, which completes a response without a length. The orderly end
// of a stream is not distinguished from a reset, so callers validate such a body.
void HttpConnection::on_close(const Status& reason) {
    http_parser_execute(&parser_, &get_parser_settings(), nullptr, 0);
    close(reason);
}

Buffer HttpConnection::get_receive_buffer() {
    return has_content_length_ ? response_body_.get_unfilled_part() : Buffer();
}

int HttpConnection::start_body() {
    constexpr int kSkipBody = 1;
    if (parser_.status_code == HTTP_STATUS_NO_CONTENT) return kSkipBody;
    has_content_length_ = (parser_.flags & F_CONTENTLENGTH) != 0;
    return !has_content_length_ || response_body_.reserve(parser_.content_length) ? 0 : -1;
}

void HttpConnection::complete_response() {
    has_content_length_ = false;
    HttpResponse response{static_cast<int>(parser_.status_code), response_headers_.take_headers(),
                          std::exchange(response_body_, {}).get_filled_part()};
    if (parser_.status_code < HTTP_STATUS_OK) return;  // The final response follows.
    request_body_.confirm_receipt();
    std::exchange(response_, std::nullopt)->set_value(std::move(response));
    // A server can refuse a request before it has read the body.
    if (http_should_keep_alive(&parser_) == 0 || connection_->get_queued_bytes() > 0) connection_.reset();
}

void HttpConnection::reset_connection() {
    connection_->enable_output_gate();
    close(absl::UnavailableError("the connection was reset by the client"));
}

void HttpConnection::close(const Status& reason) {
    connection_.reset();
    if (!response_) return;
    const bool is_permanent = absl::IsFailedPrecondition(reason);
    std::exchange(response_, std::nullopt)->set_value(is_permanent ? reason : absl::UnavailableError(reason.message()));
}

}  // namespace vdarray
