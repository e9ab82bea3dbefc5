#include "local/object_session.h"

#include "common/bytes.h"
#include "local/latency_model.h"

namespace vdarray {
namespace {

constexpr uint64_t kMaxObjectSize = kGiB;

std::string parse_access_key_id(std::string_view authorization) {
    constexpr std::string_view kLabel = "Credential=";
    const size_t offset = authorization.find(kLabel);
    if (offset == std::string_view::npos) return {};
    authorization.remove_prefix(offset + kLabel.size());
    return std::string(authorization.substr(0, authorization.find('/')));
}

}  // namespace

ObjectSession::ObjectSession(const Context& context, std::unique_ptr<Connection> connection)
    : context_(context), connection_(std::move(connection)), response_timer_(context.executor) {
    http_parser_init(&parser_, HTTP_REQUEST);
    parser_.data = this;
    connection_->start(*this);
}

// A receive into an incomplete body can still be in flight.
ObjectSession::~ObjectSession() {
    if (request_.upload.ok() && request_.upload->allocation) request_.upload->allocation->forbid_reuse();
}

const http_parser_settings& ObjectSession::get_parser_settings() {
    static constexpr http_parser_settings kSettings{
        .on_message_begin = [](http_parser* parser) { return get_session(parser).is_response_pending_ ? -1 : 0; },
        .on_url =
            [](http_parser* parser, const char* text, size_t size) {
                get_session(parser).request_.target.append(text, size);
                return 0;
            },
        .on_header_field =
            [](http_parser* parser, const char* text, size_t size) {
                get_session(parser).headers_.append_name({text, size});
                return 0;
            },
        .on_header_value =
            [](http_parser* parser, const char* text, size_t size) {
                get_session(parser).headers_.append_value({text, size});
                return 0;
            },
        .on_headers_complete =
            [](http_parser* parser) {
                get_session(parser).start_body();
                return 0;
            },
        .on_body =
            [](http_parser* parser, const char* text, size_t size) {
                get_session(parser).append_body(get_text_bytes({text, size}));
                return 0;
            },
        .on_message_complete =
            [](http_parser* parser) {
                get_session(parser).handle_request();
                return 0;
            },
    };
    return kSettings;
}

void ObjectSession::on_receive(ByteSpan bytes) {
    const auto* text = reinterpret_cast<const char*>(bytes.data());
    http_parser_execute(&parser_, &get_parser_settings(), text, bytes.size());
    if (HTTP_PARSER_ERRNO(&parser_) != HPE_OK) context_.destroy_session(*this);
}

void ObjectSession::on_close(const Status&) { context_.destroy_session(*this); }

void ObjectSession::start_body() {
    sent_body_.confirm_receipt();
    request_.method = http_method_str(static_cast<http_method>(parser_.method));
    std::map<std::string, std::string> headers = headers_.take_headers();
    request_.range = headers["range"];
    request_.crc32c = headers["x-amz-checksum-crc32c"];
    request_.md5 = headers["content-md5"];
    request_.access_key_id = parse_access_key_id(headers["authorization"]);
    if (headers.contains("expect")) connection_->send_copy(get_text_bytes("HTTP/1.1 100 Continue\r\n\r\n"));
    const bool is_put = parser_.method == HTTP_PUT;
    if ((!is_put && parser_.method != HTTP_POST) || (parser_.flags & F_CONTENTLENGTH) == 0) return;
    if (parser_.content_length > kMaxObjectSize) {
        request_.upload = make_error(StatusCode::kInvalidArgument, "Content-Length exceeds {}", kMaxObjectSize);
        return;
    }
    request_.upload = is_put ? context_.api.get_directory().start_upload(parser_.content_length)
                             : ObjectDirectory::Upload{Buffer::allocate(parser_.content_length)};
    if (request_.upload.ok()) unfilled_body_ = request_.upload->body;
}

void ObjectSession::append_body(ByteSpan bytes) {
    body_size_ += bytes.size();
    size_t filled_size = 0;
    const bool is_full = fill_from_stream(bytes, unfilled_body_.get_span(), filled_size);
    unfilled_body_ = is_full ? Buffer() : unfilled_body_.get_slice(filled_size, unfilled_body_.size() - filled_size);
}

void ObjectSession::handle_request() {
    const Config::Injection& injection = context_.injection;
    const ObjectRequest request = std::exchange(request_, {});
    const uint64_t request_size = std::exchange(body_size_, 0);
    unfilled_body_ = {};
    is_response_pending_ = true;
    if (sample_event(injection.object_timeout_probability)) return;

    ObjectResponse response = execute_or_fail(request);
    if (response.is_withheld) return;
    if (request.method != "GET" && sample_event(injection.object_lost_reply_probability)) {
        return connection_->close_after_send();
    }
    const Duration stall = sample_event(injection.object_stall_probability) ? injection.object_stall_duration : 0s;
    const Duration delay = injection.object_latency + stall + sample_jitter(context_.random, injection.object_jitter) +
                           get_transfer_duration(request_size + response.body.size(), injection.object_bandwidth);
    response_timer_.start(delay, [this, response = std::move(response)] { send_response(response); });
}

ObjectResponse ObjectSession::execute_or_fail(const ObjectRequest& request) {
    if (sample_event(context_.injection.object_error_probability)) {
        return make_error_response(503, "SlowDown", "injection.object_error_probability");
    }
    if (request.is_listing() && sample_event(context_.injection.object_listing_error_probability)) {
        return make_error_response(500, "InternalError", "injection.object_listing_error_probability");
    }
    return context_.api.execute_request(request);
}

void ObjectSession::send_response(const ObjectResponse& response) {
    const Buffer& body = response.body;
    connection_->send_copy(get_text_bytes(
        fmt::format("HTTP/1.1 {} {}\r\nContent-Length: {}\r\n{}\r\n", response.status_code,
                    http_status_str(static_cast<http_status>(response.status_code)), body.size(), response.headers)));
    const bool is_truncated = !body.empty() && sample_event(context_.injection.object_truncation_probability);
    connection_->send_pages(std::array{is_truncated ? body.get_slice(0, body.size() / 2) : body});
    sent_body_ = SentPages(body);
    if (is_truncated || http_should_keep_alive(&parser_) == 0) return connection_->close_after_send();
    is_response_pending_ = false;
}

}  // namespace vdarray
