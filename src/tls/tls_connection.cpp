#include "tls/tls_connection.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

#include "common/assert.h"
#include "io/output_queue.h"

namespace vdarray {
namespace {

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kReceiveSize = 256 * kKiB;

class TlsConnection final : public Connection, private ConnectionHandler {
public:
    // Takes ownership of `session`.
    TlsConnection(SSL* session, std::unique_ptr<Connection> transport)
        : transport_(std::move(transport)), session_(session, SSL_free) {
        static BIO_METHOD* const method = make_transport_method();
        BIO* stream = BIO_new(method);
        BIO_set_data(stream, this);
        SSL_set_bio(session, stream, stream);
    }

    void start(ConnectionHandler& handler) override {
        handler_ = &handler;
        transport_->start(*this);
        SSL_do_handshake(session_.get());
    }
    void send_copy(ByteSpan bytes) override { send_buffer(Buffer::copy_from(bytes)); }
    void send_buffer(Buffer buffer) override {
        if (is_closing_) return;
        plaintext_.append_buffer(std::move(buffer));
        encrypt_output();
    }
    size_t get_queued_bytes() const override { return plaintext_.get_size() + transport_->get_queued_bytes(); }
    uint64_t count_transferred_bytes() const override { return transport_->count_transferred_bytes(); }
    // Records that were already received are still delivered.
    void set_receive_paused(bool is_paused) override { transport_->set_receive_paused(is_paused); }
    void enable_output_gate() override { transport_->enable_output_gate(); }
    void close_after_send() override {
        is_closing_ = true;
        encrypt_output();
    }
    Future<std::unique_ptr<DetachedConnection>> detach() override {
        return make_ready_future(std::unique_ptr<DetachedConnection>());
    }
    Address get_local_address() const override { return transport_->get_local_address(); }
    Address get_peer_address() const override { return transport_->get_peer_address(); }

private:
    static BIO_METHOD* make_transport_method() {
        BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "transport");
        BIO_meth_set_read(method, [](BIO* stream, char* destination, int capacity) {
            size_t size = 0;
            fill_from_stream(static_cast<TlsConnection*>(BIO_get_data(stream))->ciphertext_,
                             MutableByteSpan(reinterpret_cast<uint8_t*>(destination), capacity), size);
            size > 0 ? BIO_clear_retry_flags(stream) : BIO_set_retry_read(stream);
            return size > 0 ? static_cast<int>(size) : -1;
        });
        BIO_meth_set_write(method, [](BIO* stream, const char* bytes, int size) {
            Connection& transport = *static_cast<TlsConnection*>(BIO_get_data(stream))->transport_;
            transport.send_copy(ByteSpan(reinterpret_cast<const uint8_t*>(bytes), size));
            return size;
        });
        BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return long{command == BIO_CTRL_FLUSH}; });
        return method;
    }

    // Encrypts only as much as makes the transport call on_drain. That bounds the duration of one call, and the
    // ciphertext is still in the CPU's cache when the kernel copies it.
    void encrypt_output() {
        while (plaintext_.get_size() > 0 && transport_->get_queued_bytes() <= kDrainThreshold &&
               SSL_is_init_finished(session_.get()) == 1) {
            plaintext_.gather(vectors_, kRecordSize);
            const int size = SSL_write(session_.get(), vectors_[0].iov_base, static_cast<int>(vectors_[0].iov_len));
            if (size <= 0) return transport_->close_after_send();
            plaintext_.consume(size);
        }
        if (is_closing_ && plaintext_.get_size() == 0) transport_->close_after_send();
    }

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

    void on_close(const Status& reason) override {
        if (handler_ != nullptr) std::exchange(handler_, nullptr)->on_close(reason);
    }

    void on_drain() override {
        if (handler_ == nullptr) return;
        encrypt_output();
        if (get_queued_bytes() <= kDrainThreshold) handler_->on_drain();
    }

    const std::unique_ptr<Connection> transport_;
    const std::shared_ptr<SSL> session_;
    ConnectionHandler* handler_ = nullptr;  // Null after on_close.
    ByteSpan ciphertext_;                   // The input that OpenSSL has not read yet.
    OutputQueue plaintext_;
    std::vector<iovec> vectors_;
    bool is_closing_ = false;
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
