#include "tls/tls_stream.h"

#include <openssl/err.h>

namespace vdarray {
namespace {

// RFC 8446, section 5.5, limits an AES-GCM key to 2^24.5 records.
constexpr uint64_t kRecordsPerKey = uint64_t{1} << 20;

// The count belongs to the session, which can outlive a stream.
uint64_t& get_sent_record_count(SSL* session) {
    static const int index = SSL_get_ex_new_index(
        0, nullptr, nullptr, nullptr,
        [](void*, void* count, CRYPTO_EX_DATA*, int, long, void*) { delete static_cast<uint64_t*>(count); });
    if (SSL_get_ex_data(session, index) == nullptr) SSL_set_ex_data(session, index, new uint64_t(0));
    return *static_cast<uint64_t*>(SSL_get_ex_data(session, index));
}

// TLS 1.2 has no key update.
bool try_update_sending_key(SSL* session) {
    return SSL_version(session) < TLS1_3_VERSION ||
           (SSL_key_update(session, SSL_KEY_UPDATE_NOT_REQUESTED) == 1 && SSL_do_handshake(session) == 1);
}

}  // namespace

TlsStream::TlsStream(std::shared_ptr<SSL> session, std::unique_ptr<Connection> transport, OutputQueue plaintext)
    : transport_(std::move(transport)), session_(std::move(session)), plaintext_(std::move(plaintext)) {
    static BIO_METHOD* const method = make_transport_method();
    if (SSL_get_rbio(session_.get()) == nullptr) {
        BIO* stream = BIO_new(method);
        SSL_set_bio(session_.get(), stream, stream);
    }
    BIO_set_data(SSL_get_rbio(session_.get()), this);
}

BIO_METHOD* TlsStream::make_transport_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "transport");
    BIO_meth_set_read(method, [](BIO* stream, char* destination, int capacity) {
        size_t size = 0;
        fill_from_stream(static_cast<TlsStream*>(BIO_get_data(stream))->ciphertext_,
                         MutableByteSpan(reinterpret_cast<uint8_t*>(destination), capacity), size);
        size > 0 ? BIO_clear_retry_flags(stream) : BIO_set_retry_read(stream);
        return size > 0 ? static_cast<int>(size) : -1;
    });
    BIO_meth_set_write(method, [](BIO* stream, const char* bytes, int size) {
        Connection& transport = *static_cast<TlsStream*>(BIO_get_data(stream))->transport_;
        transport.send_copy(ByteSpan(reinterpret_cast<const uint8_t*>(bytes), size));
        return size;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return long{command == BIO_CTRL_FLUSH}; });
    return method;
}

void TlsStream::send_copy(ByteSpan bytes) { send_buffer(Buffer::copy_from(bytes)); }

void TlsStream::send_buffer(Buffer buffer) {
    if (is_closing_ || is_output_ending_) return;
    plaintext_.append_buffer(std::move(buffer));
    encrypt_output();
}

void TlsStream::close_after_send() {
    is_closing_ = true;
    encrypt_output();
}

void TlsStream::shut_down_output() {
    is_output_ending_ = true;
    encrypt_output();
}

// Encrypts only as much as makes the transport call on_drain. That bounds the duration of one call, and the ciphertext
// is still in the CPU's cache when the kernel copies it.
void TlsStream::encrypt_output() {
    SSL* session = session_.get();
    while (plaintext_.get_size() > 0 && transport_->get_queued_bytes() <= kDrainThreshold &&
           SSL_is_init_finished(session) == 1) {
        plaintext_.gather(vectors_, kRecordSize);
        const int size = SSL_write(session, vectors_[0].iov_base, static_cast<int>(vectors_[0].iov_len));
        if (size <= 0) return transport_->close_after_send();
        plaintext_.consume(size);
        if (++get_sent_record_count(session) % kRecordsPerKey == 0 && !try_update_sending_key(session))
            return transport_->close_after_send();
    }
    if (plaintext_.get_size() > 0 || (!is_closing_ && !is_output_ending_)) return;
    if (SSL_is_init_finished(session) == 1 && (SSL_get_shutdown(session) & SSL_SENT_SHUTDOWN) == 0) {
        SSL_shutdown(session);
        ERR_clear_error();
    }
    is_closing_ ? transport_->close_after_send() : transport_->shut_down_output();
}

void TlsStream::on_close(const Status& reason) {
    if (handler_ != nullptr) std::exchange(handler_, nullptr)->on_close(reason);
}

void TlsStream::on_drain() {
    if (handler_ == nullptr) return;
    encrypt_output();
    if (get_queued_bytes() <= kDrainThreshold) handler_->on_drain();
}

}  // namespace vdarray
