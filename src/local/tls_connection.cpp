#include "local/tls_connection.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>

#include "common/files.h"

namespace vdarray {
namespace {

Status make_tls_error(std::string_view action) {
    std::array<char, 256> reason{};
    ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
    ERR_clear_error();
    return make_error(StatusCode::kInvalidArgument, "cannot {}: {}", action, reason.data());
}

std::string_view get_contents(BIO* memory) {
    char* data = nullptr;
    const size_t size = BIO_get_mem_data(memory, &data);
    return {data, size};
}

class TlsConnection final : public Connection, private ConnectionHandler {
public:
    TlsConnection(const TlsContext& context, std::unique_ptr<Connection> transport)
        : transport_(std::move(transport)), session_(SSL_new(context.get()), SSL_free) {
        SSL_set0_wbio(session_.get(), BIO_new(BIO_s_mem()));
        SSL_set_accept_state(session_.get());
    }

    void start(ConnectionHandler& handler) override {
        handler_ = &handler;
        transport_->start(*this);
    }
    void send_copy(ByteSpan bytes) override {
        constexpr size_t kChunkSize = 64 * kKiB;  // Keeps the ciphertext in the CPU's cache until it is copied.
        for (size_t offset = 0; offset < bytes.size(); offset += kChunkSize) {
            SSL_write(session_.get(), bytes.data() + offset, std::min(kChunkSize, bytes.size() - offset));
            send_ciphertext();
        }
    }
    void send_buffer(Buffer buffer) override { send_copy(buffer.get_span()); }
    size_t get_queued_bytes() const override { return transport_->get_queued_bytes(); }
    // Records that were already received are still delivered.
    void set_receive_paused(bool is_paused) override { transport_->set_receive_paused(is_paused); }
    void enable_output_gate() override { transport_->enable_output_gate(); }
    void close_after_send() override { transport_->close_after_send(); }
    Future<std::unique_ptr<DetachedConnection>> detach() override {
        return make_ready_future(std::unique_ptr<DetachedConnection>());
    }
    Address get_local_address() const override { return transport_->get_local_address(); }
    Address get_peer_address() const override { return transport_->get_peer_address(); }

private:
    void on_receive(ByteSpan bytes) override {
        BIO* input = BIO_new_mem_buf(bytes.data(), bytes.size());
        BIO_set_mem_eof_return(input, -1);
        SSL_set0_rbio(session_.get(), input);
        const std::weak_ptr<SSL> session = session_;  // Expires if the handler destroys this connection.
        std::array<uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> record;
        while (!session.expired()) {
            const MutableByteSpan destination = handler_->get_receive_buffer().get_span();
            const MutableByteSpan plaintext = destination.empty() ? MutableByteSpan(record) : destination;
            const int size = SSL_read(session_.get(), plaintext.data(), plaintext.size());
            if (size > 0) {
                handler_->on_receive(plaintext.first(size));
            } else if (SSL_get_error(session_.get(), size) == SSL_ERROR_WANT_READ) {
                return send_ciphertext();
            } else {
                transport_->set_receive_paused(true);
                return on_close(make_tls_error("read a TLS record"));
            }
        }
    }
    void on_close(const Status& reason) override { handler_->on_close(reason); }
    void on_drain() override { handler_->on_drain(); }

    void send_ciphertext() {
        BIO* output = SSL_get_wbio(session_.get());
        if (BIO_ctrl_pending(output) == 0) return;
        Buffer ciphertext = Buffer::allocate(BIO_ctrl_pending(output));
        BIO_read(output, ciphertext.data(), ciphertext.size());
        transport_->send_buffer(std::move(ciphertext));
    }

    const std::unique_ptr<Connection> transport_;
    const std::shared_ptr<SSL> session_;
    ConnectionHandler* handler_ = nullptr;
};

}  // namespace

Status create_certificate(const std::string& host, const std::string& certificate_path, const std::string& key_path) {
    const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
    const std::shared_ptr<X509> owner(X509_new(), X509_free);
    const std::shared_ptr<X509_EXTENSION> address(
        X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, ("IP:" + host).c_str()), X509_EXTENSION_free);
    const std::shared_ptr<BIO> key_text(BIO_new(BIO_s_mem()), BIO_free);
    const std::shared_ptr<BIO> certificate_text(BIO_new(BIO_s_mem()), BIO_free);
    X509* certificate = owner.get();
    X509_NAME* name = X509_get_subject_name(certificate);
    X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>(host.c_str()), -1, -1, 0);
    X509_set_issuer_name(certificate, name);
    X509_set_version(certificate, X509_VERSION_3);
    ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1);
    X509_gmtime_adj(X509_getm_notBefore(certificate), -24h / 1s);
    X509_gmtime_adj(X509_getm_notAfter(certificate), std::chrono::years(10) / 1s);
    if (!key || !address || X509_set_pubkey(certificate, key.get()) != 1 ||
        X509_add_ext(certificate, address.get(), -1) != 1 || X509_sign(certificate, key.get(), EVP_sha256()) == 0 ||
        PEM_write_bio_X509(certificate_text.get(), certificate) != 1 ||
        PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1) {
        return make_tls_error("create a certificate for " + host);
    }
    RETURN_IF_ERROR(write_whole_file(key_path, get_contents(key_text.get())));
    return write_whole_file(certificate_path, get_contents(certificate_text.get()));
}

Result<TlsContext> load_tls_context(const std::string& certificate_path, const std::string& key_path) {
    TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
    SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
    if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_path.c_str()) != 1 ||
        SSL_CTX_use_PrivateKey_file(context.get(), key_path.c_str(), SSL_FILETYPE_PEM) != 1) {
        return make_tls_error(fmt::format("load the certificate {} with the key {}", certificate_path, key_path));
    }
    return context;
}

std::unique_ptr<Connection> accept_tls(const TlsContext& context, std::unique_ptr<Connection> transport) {
    return std::make_unique<TlsConnection>(context, std::move(transport));
}

}  // namespace vdarray
