#include "s3/plain_http_client.h"

#include "io/async.h"
#include "s3/http_connection.h"
#include "s3/inactivity_timer.h"

namespace vdarray {
namespace {

constexpr std::string_view kScheme = "http://";
constexpr uint16_t kDefaultPort = 80;

std::string format_request_head(const HttpRequest& request) {
    const std::string_view url = std::string_view(request.url).substr(kScheme.size());
    const size_t path_offset = url.find('/');
    std::string head = fmt::format("{} {} HTTP/1.1\r\n", request.method, url.substr(path_offset));
    const auto output = std::back_inserter(head);
    if (!request.headers.contains("host")) fmt::format_to(output, "host: {}\r\n", url.substr(0, path_offset));
    if (request.has_body()) fmt::format_to(output, "content-length: {}\r\n", request.body.size());
    for (const auto& [name, value] : request.headers) fmt::format_to(output, "{}: {}\r\n", name, value);
    return head + "\r\n";
}

class PlainHttpClient final : public HttpClient {
public:
    PlainHttpClient(Network& network, Address address, Duration request_timeout)
        : network_(network), address_(std::move(address)), request_timeout_(request_timeout) {}

    Task<Result<HttpResponse>> send_request(HttpRequest request) override {
        const std::string head = format_request_head(request);
        std::unique_ptr<HttpConnection> connection = take_idle_connection();
        bool has_timed_out = false;
        const InactivityTimer timer(
            co_await GetExecutor{}, request_timeout_,
            [&] { return connection ? connection->count_transferred_bytes() : 0; },
            [&] {
                has_timed_out = true;
                if (connection) connection->close(make_inactivity_error(request_timeout_));
            });
        // The server may have closed an idle connection just now. All requests are idempotent, so this one is resent.
        if (connection) {
            Result<HttpResponse> response = co_await connection->send_request(head, request.body);
            if (has_timed_out || connection->has_response_started())
                co_return finish_exchange(std::move(connection), std::move(response));
        }
        auto stream = co_await await_with_timeout(network_.connect(address_, TrafficClass::kBulk), connect_timeout_);
        if (!stream || has_timed_out)
            co_return make_error(StatusCode::kUnavailable, "no connection within {} ms", connect_timeout_ / 1ms);
        CO_RETURN_IF_ERROR(stream->status());
        connection = std::make_unique<HttpConnection>(**std::move(stream));
        Result<HttpResponse> response = co_await connection->send_request(head, request.body);
        co_return finish_exchange(std::move(connection), std::move(response));
    }

private:
    // Prefers the most recently used one, whose congestion window is still open.
    std::unique_ptr<HttpConnection> take_idle_connection() {
        while (!idle_connections_.empty()) {
            std::unique_ptr<HttpConnection> connection = std::move(idle_connections_.back());
            idle_connections_.pop_back();
            if (connection->is_open()) return connection;
        }
        return nullptr;
    }

    Result<HttpResponse> finish_exchange(std::unique_ptr<HttpConnection> connection, Result<HttpResponse> response) {
        if (connection->is_open()) idle_connections_.push_back(std::move(connection));
        return response;
    }

    Network& network_;
    const Address address_;
    const Duration request_timeout_;
    const Duration connect_timeout_ = std::min(kConnectTimeout, request_timeout_);
    std::vector<std::unique_ptr<HttpConnection>> idle_connections_;
};

}  // namespace

std::unique_ptr<HttpClient> make_plain_http_client(Network& network, const Config::ObjectStore& config) {
    const std::string& endpoint = config.endpoint;
    http_parser_url url{};
    const auto has_field = [&](http_parser_url_fields field) { return (url.field_set >> field & 1) != 0; };
    if (!endpoint.starts_with(kScheme) || http_parser_parse_url(endpoint.data(), endpoint.size(), 0, &url) != 0) {
        return nullptr;
    }
    Address address{endpoint.substr(url.field_data[UF_HOST].off, url.field_data[UF_HOST].len),
                    has_field(UF_PORT) ? url.port : kDefaultPort};
    return std::make_unique<PlainHttpClient>(network, std::move(address), config.request_timeout);
}

}  // namespace vdarray
