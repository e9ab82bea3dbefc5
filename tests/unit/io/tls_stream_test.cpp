#include <openssl/ssl.h>

#include "local/certificate.h"
#include "support/system_test.h"
#include "support/test_data.h"
#include "tls/tls_connection.h"
#include "tls/tls_server_connection.h"

namespace vdarray {
namespace {

struct CountingHandler final : ConnectionHandler {
    void on_receive(ByteSpan bytes) override { received_size += bytes.size(); }
    void on_close(const Status& reason) override { close_reason = reason; }

    size_t received_size = 0;
    std::optional<Status> close_reason;
};

void count_key_updates(int is_sent, int, int content_type, const void* message, size_t, SSL*, void* count) {
    if (is_sent == 0 && content_type == SSL3_RT_HANDSHAKE &&
        *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE)
        ++*static_cast<int*>(count);
}

using TlsStreamTest = ReactorFixture;

TEST_F(TlsStreamTest, SendingKeyIsUpdatedAfterItsRecordLimit) {
    const TemporaryDirectory directory;
    const Config::Nbd settings{directory.get_path("certificate"), directory.get_path("key")};
    ASSERT_EQ(create_certificate("localhost", settings.tls_certificate_file, settings.tls_key_file), Status());
    const TlsContext server_context = load_client_port_context(settings).value();
    const TlsContext client_context = load_tls_client_context(settings.tls_certificate_file).value();
    int key_update_count = 0;
    SSL_CTX_set_msg_callback(client_context.get(), count_key_updates);
    SSL_CTX_set_msg_callback_arg(client_context.get(), &key_update_count);

    CountingHandler server_handler;
    CountingHandler client_handler;
    std::unique_ptr<Connection> server;
    const Address address = find_unused_address();
    const auto listener = reactor->get_network().listen(address, TrafficClass::kBulk, [&](auto accepted) {
        server = std::make_unique<TlsServerConnection>(server_context, std::move(accepted),
                                                       TlsHandshakeOptions{.on_failure = [](const Status&) {}});
        server->start(server_handler);
    });
    const std::unique_ptr<Connection> client =
        connect_tls(client_context,
                    wait_for_result(reactor->get_network().connect(address, TrafficClass::kBulk)).value(), "localhost");
    client->start(client_handler);
    const auto try_receive = [&](const CountingHandler& handler, size_t size) {
        while (handler.received_size < size && !client_handler.close_reason) run_iterations(1);
        return handler.received_size == size;
    };
    const Buffer byte = make_random_buffer(1, 1);
    client->send_buffer(byte);
    ASSERT_TRUE(try_receive(server_handler, 1));

    // A batch is below kDrainThreshold, so each byte is one record.
    constexpr size_t kBatchSize = 1024;
    for (size_t sent_size = 0; sent_size <= size_t{1} << 20; sent_size += kBatchSize) {
        for (size_t index = 0; index < kBatchSize; ++index) server->send_buffer(byte);
        ASSERT_TRUE(try_receive(client_handler, sent_size + kBatchSize));
    }
    EXPECT_EQ(key_update_count, 1);
    client->send_buffer(byte);
    EXPECT_TRUE(try_receive(server_handler, 2));
}

}  // namespace
}  // namespace vdarray
