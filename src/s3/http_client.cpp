#include "s3/http_client.h"

#include "io/async.h"
#include "io/name_resolver.h"
#include "s3/http_connection.h"
#include "s3/inactivity_timer.h"
#include "s3/proxy_tunnel.h"
#include "tls/tls_connection.h"

namespace vdarray {
namespace {

constexpr Duration kConnectTimeout = 3s;
constexpr Duration kCertificateReloadInterval = 10s;
constexpr size_t kMaxFailedHostCount = 64;

std::string format_request_head(const HttpRequest& request, const HttpRoute& route) {
    const std::string_view url = std::string_view(request.url).substr(request.url.find("//") + 2);
    const size_t path_offset = url.find('/');
    std::string head =
        route.proxy && !route.has_tunnel()
            ? fmt::format("{} {} HTTP/1.1\r\n{}", request.method, request.url, format_proxy_authorization(*route.proxy))
            : fmt::format("{} {} HTTP/1.1\r\n", request.method, url.substr(path_offset));
    const auto output = std::back_inserter(head);
    if (!request.headers.contains("host")) fmt::format_to(output, "host: {}\r\n", url.substr(0, path_offset));
    if (request.has_body()) fmt::format_to(output, "content-length: {}\r\n", request.body.size());
    for (const auto& [name, value] : request.headers) fmt::format_to(output, "{}: {}\r\n", name, value);
    return head + "\r\n";
}

class HttpConnectionPool final : public HttpClient {
public:
    HttpConnectionPool(Network& network, HttpRoute route, const Config::ObjectStore& config)
        : network_(network),
          route_(std::move(route)),
          ca_file_(config.ca_file),
          request_timeout_(config.request_timeout) {}

    Task<Result<HttpResponse>> send_request(HttpRequest request, std::optional<ConnectionCheck> check) override {
        Executor& executor = co_await GetExecutor{};
        std::unique_ptr<HttpConnection> connection = take_idle_connection();
        bool has_timed_out = false;
        const InactivityTimer timer(
            executor, request_timeout_, [&] { return connection ? connection->count_transferred_bytes() : 0; },
            [&] {
                has_timed_out = true;
                if (!connection) return;
                record_server_failure(connection->get_server_host());
                connection->close(make_error(StatusCode::kUnavailable, "no bytes were transferred for {} ms",
                                             request_timeout_ / 1ms));
            });
        // The server may have closed an idle connection just now. All requests are idempotent, so this one is resent.
        if (connection) {
            // A firewall may have dropped its state. TCP's acknowledgment takes no longer than a new connection.
            Timer acknowledgment_timer(executor);
            acknowledgment_timer.start(kConnectTimeout, [&, byte_count = connection->count_transferred_bytes()] {
                if (!connection->is_open() || connection->count_transferred_bytes() != byte_count) return;
                record_server_failure(connection->get_server_host());
                connection->reset_connection();
            });
            Result<HttpResponse> response = co_await send_checked_request(*connection, request, check);
            if (has_timed_out || connection->has_response_started())
                co_return finish_exchange(std::move(connection), std::move(response));
        }
        std::string server_host;
        auto opened = co_await await_with_timeout(open_connection(server_host), connect_timeout_);
        if (!opened || has_timed_out) {
            record_server_failure(server_host);
            co_return make_error(StatusCode::kUnavailable, "no connection within {} ms", connect_timeout_ / 1ms);
        }
        expire_tls_context(opened->status(), executor.get_time());
        CO_RETURN_IF_ERROR(opened->status());
        connection = **std::move(opened);
        Result<HttpResponse> response = co_await send_checked_request(*connection, request, check);
        expire_tls_context(response.status(), executor.get_time());
        co_return finish_exchange(std::move(connection), std::move(response));
    }

private:
    Task<Result<HttpResponse>> send_checked_request(HttpConnection& connection, const HttpRequest& request,
                                                    const std::optional<ConnectionCheck>& check) {
        if (check && !connection.is_checked()) {
            const Result<HttpResponse> response =
                co_await connection.send_request(format_request_head(check->request, route_), check->request.body);
            CO_RETURN_IF_ERROR(response.status());
            if (const Status status = check->check_response(*response); !status.ok()) {
                connection.close(status);
                co_return status;
            }
            // A server without keep-alive allows no check of the request's own connection.
            if (!connection.is_open()) co_return co_await send_request(request, std::nullopt);
            connection.mark_checked();
        }
        co_return co_await connection.send_request(format_request_head(request, route_), request.body);
    }

    // The operator may have added the authority of a new certificate.
    void expire_tls_context(const Status& status, Instant now) {
        if (absl::IsFailedPrecondition(status) && now >= tls_reload_time_) tls_context_ = TlsContext();
    }

    void record_server_failure(const std::string& server_host) {
        std::erase(failed_hosts_, server_host);
        failed_hosts_.push_back(server_host);
        if (failed_hosts_.size() > kMaxFailedHostCount) failed_hosts_.erase(failed_hosts_.begin());
        std::erase_if(idle_connections_, [&](const auto& idle) { return idle->get_server_host() == server_host; });
    }

    // Tries the addresses of `peer`, and the one that failed most recently last. `server_host` is the current one.
    Task<Result<std::unique_ptr<Connection>>> connect_to_server(Address peer, std::string& server_host) {
        Result<std::vector<SocketAddress>> resolved = co_await NameResolver::get_process_resolver().resolve(peer);
        CO_RETURN_IF_ERROR(resolved.status());
        std::vector<Address> servers;
        for (SocketAddress& address : *resolved) servers.push_back(address.format_numeric_address());
        for (const std::string& host : failed_hosts_) {
            const auto server = std::ranges::find(servers, host, &Address::host);
            if (server != servers.end()) std::rotate(server, server + 1, servers.end());
        }
        Result<std::unique_ptr<Connection>> stream;
        for (const Address& server : servers) {
            server_host = server.host;
            stream = co_await network_.connect(server, TrafficClass::kBulk);
            if (stream.ok()) break;
        }
        co_return stream;
    }

    Task<Result<std::unique_ptr<HttpConnection>>> open_connection(std::string& server_host) {
        const ServerUrl& peer = route_.proxy ? *route_.proxy : route_.server;
        if ((peer.has_tls() || route_.server.has_tls()) && !tls_context_.value_or(nullptr)) {
            tls_context_ = load_tls_client_context(ca_file_);
            tls_reload_time_ = (co_await GetExecutor{}).get_time() + kCertificateReloadInterval;
        }
        CO_RETURN_IF_ERROR(tls_context_.status());
        const TlsContext context = *tls_context_;
        Result<std::unique_ptr<Connection>> stream = co_await connect_to_server(peer.address, server_host);
        CO_RETURN_IF_ERROR(stream.status());
        if (peer.has_tls()) stream = connect_tls(context, *std::move(stream), peer.address.host);
        if (route_.has_tunnel()) {
            stream = co_await open_proxy_tunnel(*std::move(stream), route_);
            CO_RETURN_IF_ERROR(stream.status());
            if (route_.server.has_tls()) stream = connect_tls(context, *std::move(stream), route_.server.address.host);
        }
        co_return std::make_unique<HttpConnection>(*std::move(stream));
    }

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
    const HttpRoute route_;
    const std::string ca_file_;
    const Duration request_timeout_;
    const Duration connect_timeout_ = std::min(kConnectTimeout, request_timeout_);
    Result<TlsContext> tls_context_ = TlsContext();
    Instant tls_reload_time_;
    std::vector<std::string> failed_hosts_;  // Numeric addresses that timed out, the most recent last.
    std::vector<std::unique_ptr<HttpConnection>> idle_connections_;
};

}  // namespace

Result<std::unique_ptr<HttpClient>> make_http_client(Network& network, const Config::ObjectStore& config) {
    Result<HttpRoute> route = find_http_route(config.endpoint);
    RETURN_IF_ERROR(route.status());
    return std::make_unique<HttpConnectionPool>(network, *std::move(route), config);
}

}  // namespace vdarray
