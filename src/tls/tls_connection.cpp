#include "tls/tls_connection.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

#include "common/assert.h"
#include "tls/tls_stream.h"

namespace vdarray {
namespace {

constexpr size_t kReceiveSize = 256 * kKiB;

// After a pause, the records that were already received are still delivered.
class TlsConnection final : public TlsStream {
public:
    // Takes ownership of `session`.
    TlsConnection(SSL* session, std::unique_ptr<Connection> transport)
        : TlsStream({session, SSL_free}, std::move(transport)) {}

    void start(ConnectionHandler& handler) override {
        handler_ = &handler;
        transport_->start(*this);
        SSL_do_handshake(session_.get());
    }
    Future<std::unique_ptr<DetachedConnection>> detach() override {
        return make_ready_future(std::unique_ptr<DetachedConnection>());
    }

private:
    // An idle connection holds no buffer.
    Buffer get_receive_buffer() override {
        return handler_ == nullptr || handler_->get_receive_buffer().empty() ? Buffer()
                                                                             : Buffer::allocate(kReceiveSize);
    }

    void on_receive(ByteSpan bytes) override {
        ciphertext_ = bytes;
        const std::weak_ptr<SSL> session = session_;  // Expires if the handler destroys this connection.
        std::array<uint8_t, kRecordSize> record;
        ERR_clear_error();
        while (!session.expired()) {
            const Buffer destination = handler_->get_receive_buffer();
            const MutableByteSpan plaintext = destination.empty() ? MutableByteSpan(record) : destination.get_span();
            const int size = SSL_read(session_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
            if (size <= 0) return finish_input(SSL_get_error(session_.get(), size));
            handler_->on_receive(plaintext.first(size));
        }
    }

    void finish_input(int error) {
        ciphertext_ = {};
        if (error == SSL_ERROR_WANT_READ) return encrypt_output();
        transport_->set_receive_paused(true);
        Status reason = make_tls_error(StatusCode::kUnavailable, "read a TLS record");
        if (error == SSL_ERROR_ZERO_RETURN) reason = absl::UnavailableError("the peer closed the TLS session");
        if (const long result = SSL_get_verify_result(session_.get()); result != X509_V_OK) {
            reason = make_error(StatusCode::kFailedPrecondition, "cannot verify the server's certificate: {}",
                                X509_verify_cert_error_string(result));
        }
        on_close(reason);
    }
};

}  // namespace

std::unique_ptr<Connection> connect_tls(const TlsContext& context, std::unique_ptr<Connection> transport,
                                        const std::string& host) {
    SSL* session = SSL_new(context.get());
    SSL_set_connect_state(session);
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) != 1) {
        const int result = SSL_set1_host(session, host.c_str());
        ASSERT_INVARIANT(result == 1 && !host.empty(), "cannot require a certificate for host={}", host);
        SSL_set_tlsext_host_name(session, host.c_str());
    }
    return std::make_unique<TlsConnection>(session, std::move(transport));
}

std::unique_ptr<Connection> accept_tls(const TlsContext& context, std::unique_ptr<Connection> transport) {
    SSL* session = SSL_new(context.get());
    SSL_set_accept_state(session);
    return std::make_unique<TlsConnection>(session, std::move(transport));
}

}  // namespace vdarray
