#include "tls/tls_server_connection.h"

#include <openssl/err.h>

namespace vdarray {

TlsServerConnection::TlsServerConnection(const TlsContext& context, std::unique_ptr<Connection> transport,
                                         TlsHandshakeOptions options)
    : TlsStream({SSL_new(context.get()), SSL_free}, std::move(transport)), options_(std::move(options)) {
    SSL_set_accept_state(session_.get());
    SSL_set_app_data(session_.get(), this);
    if (options_.find_key) SSL_set_psk_server_callback(session_.get(), copy_key);
}

TlsServerConnection::TlsServerConnection(State state, std::unique_ptr<Connection> transport)
    : TlsStream(std::move(state.session), std::move(transport), std::move(state.output)),
      input_(std::move(state.input)),
      decrypted_size_(state.decrypted_size),
      is_handshake_complete_(true) {}

unsigned TlsServerConnection::copy_key(SSL* session, const char* identity, uint8_t* destination, unsigned capacity) {
    auto& connection = *static_cast<TlsServerConnection*>(SSL_get_app_data(session));
    const auto key = identity != nullptr ? connection.options_.find_key(identity) : std::nullopt;
    if (!key || key->size() > capacity) return 0;
    connection.key_identity_ = identity;
    std::ranges::copy(*key, destination);
    return key->size();
}

// The context issues no tickets, so only a pre-shared key makes a session count as reused.
std::string TlsServerConnection::get_key_identity() const {
    return is_handshake_complete_ && SSL_session_reused(session_.get()) == 1 ? key_identity_ : "";
}

TlsServerConnection::State TlsServerConnection::take_state() {
    SSL_set_psk_server_callback(session_.get(), nullptr);
    return {std::move(session_), std::exchange(plaintext_, {}), std::move(input_), decrypted_size_};
}

void TlsServerConnection::start(ConnectionHandler& handler) {
    handler_ = &handler;
    transport_->start(*this);
    encrypt_output();
}

bool TlsServerConnection::try_truncate_output(size_t kept_size) {
    if (kept_size < get_sending_size()) return false;
    plaintext_.truncate_to_size(kept_size - get_sending_size());
    return true;
}

void TlsServerConnection::set_half_close_allowed(bool is_allowed) {
    is_half_close_allowed_ = is_allowed;
    transport_->set_half_close_allowed(is_allowed);
}

Future<std::unique_ptr<DetachedConnection>> TlsServerConnection::detach() {
    handler_ = nullptr;
    return error_.ok() ? transport_->detach() : make_ready_future(std::unique_ptr<DetachedConnection>());
}

void TlsServerConnection::decrypt_input(ByteSpan bytes) {
    ciphertext_ = bytes.subspan(std::min(decrypted_size_, bytes.size()));
    decrypted_size_ = std::max(decrypted_size_, bytes.size());
    if (input_.empty()) input_.reserve(bytes.size());
    std::array<uint8_t, kRecordSize> record;
    ERR_clear_error();
    while (error_.ok()) {
        const int size = SSL_read(session_.get(), record.data(), record.size());
        is_handshake_complete_ |= SSL_is_init_finished(session_.get()) == 1;
        if (size > 0) {
            input_.insert(input_.end(), record.begin(), record.begin() + size);
            continue;
        }
        const int error = SSL_get_error(session_.get(), size);
        if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_ZERO_RETURN) break;
        error_ = make_tls_error(StatusCode::kUnavailable,
                                is_handshake_complete_ ? "read a TLS record" : "complete the TLS handshake");
        if (!is_handshake_complete_) options_.on_failure(error_);
    }
    ciphertext_ = {};
}

// All the plaintext goes to the handler in one call, so a pause holds none here.
void TlsServerConnection::on_receive(ByteSpan bytes) {
    if (handler_ == nullptr) return;
    decrypt_input(bytes);
    decrypted_size_ -= bytes.size();
    if (!input_.empty()) {
        const std::weak_ptr<SSL> session = session_;  // Expires if the handler destroys this connection.
        handler_->on_receive(std::exchange(input_, {}));
        if (session.expired() || handler_ == nullptr) return;
    }
    // The alert tells the client why its handshake has failed.
    if (!error_.ok()) return is_handshake_complete_ ? on_close(Status(error_)) : transport_->close_after_send();
    if ((SSL_get_shutdown(session_.get()) & SSL_RECEIVED_SHUTDOWN) != 0 && !is_half_close_allowed_)
        on_close(absl::UnavailableError("the peer closed the TLS session"));
}

// Decrypting ahead changes nothing that the handler receives.
bool TlsServerConnection::is_final_input_needed(ByteSpan bytes) const {
    if (handler_ == nullptr) return true;
    const_cast<TlsServerConnection*>(this)->decrypt_input(bytes);
    return handler_->is_final_input_needed(input_);
}

}  // namespace vdarray
