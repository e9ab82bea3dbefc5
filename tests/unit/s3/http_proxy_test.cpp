// The HTTP client against a scripted proxy, which then acts as the server too.
#include <absl/strings/ascii.h>
#include <gmock/gmock.h>

#include <deque>

#include "common/bytes.h"
#include "local/certificate.h"
#include "s3/http_client.h"
#include "s3/http_route.h"
#include "support/system_test.h"
#include "tls/tls_connection.h"

namespace vdarray {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

constexpr const char* kResponse = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
constexpr const char* kAuthorization = "proxy-authorization: Basic dTpwQA==\r\n";

class HttpProxyTest : public ReactorFixture, public ConnectionHandler {
protected:
    struct Exchange {
        std::string expected_request;
        std::string response;
        bool starts_tls = false;
        bool breaks_tls_session = false;
    };

    static void clear_variables() {
        for (const char* name : {"http_proxy", "https_proxy", "all_proxy", "no_proxy"}) {
            ::unsetenv(name);
            ::unsetenv(absl::AsciiStrToUpper(name).c_str());
        }
    }
    void SetUp() override {
        clear_variables();
        ASSERT_EQ(create_certificate("localhost", certificate_path, directory.get_path("key")), Status());
    }
    void TearDown() override { clear_variables(); }
    void set_proxy(const char* variable, const std::string& scheme) {
        has_proxy_tls = scheme == "https";
        ::setenv(variable, fmt::format("{}://u:p%40@{}", scheme, authority).c_str(), 1);
    }
    void start_connection(bool has_tls) {
        const TlsContext context = load_tls_server_context(certificate_path, directory.get_path("key")).value();
        if (has_tls) connection = accept_tls(context, std::move(connection));
        connection->start(*this);
    }
    void on_receive(ByteSpan bytes) override {
        request += get_text(bytes);
        if (script.empty() || request.size() < script.front().expected_request.size()) return;
        EXPECT_EQ(std::exchange(request, ""), script.front().expected_request);
        connection->send_copy(get_text_bytes(script.front().response));
        if (script.front().starts_tls) start_connection(true);
        if (script.front().breaks_tls_session) transport->send_copy(get_text_bytes("not a TLS record"));
        script.pop_front();
    }
    void on_close(const Status&) override {}
    Exchange make_connect_exchange(const std::string& status) const {
        return {fmt::format("CONNECT {0} HTTP/1.1\r\nhost: {0}\r\n{1}\r\n", authority, kAuthorization),
                "HTTP/1.1 " + status + "\r\nVia: proxy\r\n\r\n", true};
    }
    Exchange make_put_exchange(const std::string& target = "/key", const std::string& headers = "") const {
        return {fmt::format("PUT {} HTTP/1.1\r\n{}host: {}\r\ncontent-length: {}\r\n\r\n{}", target, headers, authority,
                            body.size(), body),
                kResponse};
    }
    Status send_put(const std::string& scheme) {
        const Config::ObjectStore config{.endpoint = scheme + "://" + authority, .ca_file = certificate_path};
        const auto client = make_http_client(reactor->get_network(), config).value();
        const HttpRequest put{"PUT", config.endpoint + "/key", {}, Buffer::copy_from(get_text_bytes(body))};
        Status status = wait_for_result(client->send_request(put)).status();
        EXPECT_TRUE(script.empty());
        return status;
    }

    const TemporaryDirectory directory;
    const std::string certificate_path = directory.get_path("certificate");
    const Address address = find_unused_address();
    const std::string authority = fmt::format("localhost:{}", address.port);
    const std::string body = std::string(kMiB, 'b');
    bool has_proxy_tls = false;
    std::deque<Exchange> script;
    std::string request;
    std::unique_ptr<Connection> connection;
    Connection* transport = nullptr;  // The TCP connection below `connection`.
    const Result<std::unique_ptr<Listener>> listener =
        reactor->get_network().listen(address, TrafficClass::kBulk, [this](auto accepted) {
            connection = std::move(accepted);
            transport = connection.get();
            start_connection(has_proxy_tls);
        });
};

TEST_F(HttpProxyTest, PlainRequestGoesToTheProxyWithItsWholeUrl) {
    set_proxy("http_proxy", "http");
    script = {make_put_exchange("http://" + authority + "/key", kAuthorization)};
    EXPECT_EQ(send_put("http"), Status());
}

TEST_F(HttpProxyTest, HttpsRequestUsesATunnel) {
    for (const char* scheme : {"http", "https"}) {
        set_proxy("HTTPS_PROXY", scheme);
        script = {make_connect_exchange("200 OK"), make_put_exchange()};
        EXPECT_EQ(send_put("https"), Status()) << scheme;
    }
}

TEST_F(HttpProxyTest, TunnelThatFailsWithItsConnectResponseCausesNoTimeout) {
    set_proxy("HTTPS_PROXY", "https");
    script = {make_connect_exchange("200 OK")};
    script.front().starts_tls = false;
    script.front().breaks_tls_session = true;
    const Status status = send_put("https");
    EXPECT_TRUE(absl::IsUnavailable(status));
    EXPECT_THAT(get_message(status), HasSubstr("read a TLS record"));
}

TEST_F(HttpProxyTest, SocksProxyGetsThePasswordAndTheHostName) {
    set_proxy("all_proxy", "socks5h");
    const std::string port{static_cast<char>(address.port >> 8), static_cast<char>(address.port)};
    script = {{"\5\2\0\2"s, "\5\2"},
              {"\1\1u\2p@", "\1\0"s},
              {"\5\1\0\3\11localhost"s + port, "\5\0\0\1\0\0\0\0\0\0"s, true},
              make_put_exchange()};
    EXPECT_EQ(send_put("https"), Status());
}

TEST_F(HttpProxyTest, RefusalNamesTheProxy) {
    set_proxy("all_proxy", "http");
    script = {make_connect_exchange("407 Authentication Required")};
    EXPECT_THAT(get_message(send_put("https")), AllOf(HasSubstr("proxy"), HasSubstr("407")));
    set_proxy("all_proxy", "socks5");
    script = {{"\5\2\0\2"s, "\5\377"}};
    EXPECT_THAT(get_message(send_put("http")), HasSubstr("SOCKS proxy refused the authentication"));
    set_proxy("all_proxy", "socks4");
    EXPECT_THAT(get_message(find_http_route("http://localhost").status()), HasSubstr("all_proxy has the scheme"));
}

TEST_F(HttpProxyTest, NoProxyMatchesDomainsAndNetworks) {
    ::setenv("all_proxy", "proxy.test", 1);
    ::setenv("no_proxy", ".A.test, b.test,192.0.2.0/25,2001:db8::/32", 1);
    for (const char* host : {"a.test", "s3.a.test", "s3.b.test:9000", "192.0.2.127", "[2001:db8::1]", "127.0.0.2"}) {
        EXPECT_FALSE(find_http_route("https://"s + host).value().proxy) << host;
    }
    for (const char* host : {"ab.test", "b.test.example", "192.0.2.128", "[::2]"}) {
        EXPECT_EQ(find_http_route("https://"s + host).value().proxy.value().address, (Address{"proxy.test", 1080}))
            << host;
    }
    EXPECT_EQ(find_http_route("https://[::2]").value().server.address, (Address{"::2", 443}));
}

}  // namespace
}  // namespace vdarray
