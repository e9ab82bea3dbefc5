#include "s3/proxy_tunnel.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include "common/bytes.h"
#include "io/async.h"

namespace vdarray {
namespace {

constexpr size_t kMaxResponseSize = 64 * kKiB;

// The client speaks first in HTTP and TLS, so all input during the handshake is the proxy's own.
class ProxyHandshake final : private ConnectionHandler {
public:
    explicit ProxyHandshake(Connection& connection) : connection_(connection) { connection.start(*this); }

    // A connection reports its close only once, so the next handler would not learn of it.
    const Status& get_close_error() const { return error_; }

    Task<Status> connect_by_http(const ServerUrl& proxy, const Address& server) {
        const std::string host = absl::StrContains(server.host, ':') ? '[' + server.host + ']' : server.host;
        CO_RETURN_IF_ERROR(co_await send_request(fmt::format("CONNECT {0}:{1} HTTP/1.1\r\nhost: {0}:{1}\r\n{2}\r\n",
                                                             host, server.port, format_proxy_authorization(proxy)),
                                                 1));
        while (!absl::StrContains(response_, "\r\n\r\n"))
            CO_RETURN_IF_ERROR(co_await wait_for_bytes(response_.size() + 1));
        if (response_.starts_with("HTTP/1.1 2") || response_.starts_with("HTTP/1.0 2")) co_return Status();
        co_return make_error(StatusCode::kUnavailable, "the proxy answered CONNECT with {:?}",
                             response_.substr(0, response_.find('\r')));
    }

    // RFC 1928, and RFC 1929 for the password.
    Task<Status> connect_by_socks(const ServerUrl& proxy, const Address& server) {
        constexpr char kVersion = 5;
        constexpr char kPasswordMethod = 2;
        constexpr char kPasswordVersion = 1;
        constexpr char kConnectCommand = 1;
        constexpr char kIpv4AddressType = 1;
        constexpr char kNameAddressType = 3;
        const auto encode_text = [](const std::string& text) { return static_cast<char>(text.size()) + text; };
        const std::string methods = proxy.user.empty() ? std::string{'\0'} : std::string{0, kPasswordMethod};
        CO_RETURN_IF_ERROR(co_await send_request(kVersion + encode_text(methods), 2));
        if (response_[1] == kPasswordMethod) {
            CO_RETURN_IF_ERROR(
                co_await send_request(kPasswordVersion + encode_text(proxy.user) + encode_text(proxy.password), 2));
        }
        CO_RETURN_IF_ERROR(check_socks_reply("authentication"));
        const std::string command{kVersion, kConnectCommand, 0, kNameAddressType};
        const std::string port{static_cast<char>(server.port >> 8), static_cast<char>(server.port)};
        CO_RETURN_IF_ERROR(co_await send_request(command + encode_text(server.host) + port, command.size() + 1));
        CO_RETURN_IF_ERROR(check_socks_reply("connection"));
        size_t address_size = response_[3] == kIpv4AddressType ? 4 : 16;
        if (response_[3] == kNameAddressType) address_size = 1 + static_cast<uint8_t>(response_[4]);
        co_return co_await wait_for_bytes(command.size() + address_size + port.size());
    }

private:
    Task<Status> send_request(const std::string& request, size_t min_response_size) {
        response_.clear();
        connection_.send_copy(get_text_bytes(request));
        return wait_for_bytes(min_response_size);
    }

    Task<Status> wait_for_bytes(size_t size) {
        while (response_.size() < size && error_.ok()) co_await changed_.wait();
        co_return response_.size() < size ? error_ : Status();
    }

    Status check_socks_reply(std::string_view request_name) const {
        if (response_[1] == 0) return {};
        return make_error(StatusCode::kUnavailable, "the SOCKS proxy refused the {} with code {}", request_name,
                          static_cast<uint8_t>(response_[1]));
    }

    void on_receive(ByteSpan bytes) override {
        if (response_.size() > kMaxResponseSize) return on_close(absl::UnavailableError("its response is too long"));
        response_ += get_bytes_as_text(bytes);
        changed_.notify_all();
    }

    void on_close(const Status& reason) override {
        // kFailedPrecondition means that the proxy's certificate is not trusted.
        const StatusCode code = absl::IsFailedPrecondition(reason) ? reason.code() : StatusCode::kUnavailable;
        error_ = make_error(code, "the proxy opened no tunnel: {}", get_message(reason));
        changed_.notify_all();
    }

    Connection& connection_;
    std::string response_;
    Status error_;
    Condition changed_;
};

}  // namespace

std::string format_proxy_authorization(const ServerUrl& proxy) {
    if (proxy.user.empty()) return "";
    return fmt::format("proxy-authorization: Basic {}\r\n", absl::Base64Escape(proxy.user + ':' + proxy.password));
}

Task<Result<std::unique_ptr<Connection>>> open_proxy_tunnel(std::unique_ptr<Connection> connection,
                                                            const HttpRoute& route) {
    std::unique_ptr<Connection> tunnel = std::move(connection);  // A parameter would outlive its handler.
    ProxyHandshake handshake(*tunnel);
    const auto connect = route.proxy->is_socks() ? &ProxyHandshake::connect_by_socks : &ProxyHandshake::connect_by_http;
    CO_RETURN_IF_ERROR(co_await (handshake.*connect)(*route.proxy, route.server.address));
    CO_RETURN_IF_ERROR(handshake.get_close_error());
    co_return tunnel;
}

}  // namespace vdarray
