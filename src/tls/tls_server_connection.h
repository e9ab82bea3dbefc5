// The server's side of TLS for a client port. Unlike the result of accept_tls, it keeps all of Connection's contract
// for pauses, final input and truncation, and can move between threads.
#pragma once

#include <functional>

#include "common/bytes.h"
#include "tls/tls_context.h"
#include "tls/tls_stream.h"

namespace vdarray {

struct TlsHandshakeOptions {
    // Returns the pre-shared key of `identity`, or nothing if it is unknown. Null: no such key is accepted.
    std::function<std::optional<std::array<uint8_t, 32>>(const std::string& identity)> find_key;
    std::function<void(const Status&)> on_failure;
};

class TlsServerConnection final : public TlsStream {
public:
    // Everything but the transport.
    struct State {
        std::shared_ptr<SSL> session;
        OutputQueue output;
        std::vector<uint8_t> input;  // Decrypted, and not yet delivered.
        size_t decrypted_size = 0;   // Of the prefix of the transport's undelivered input that OpenSSL has read.
    };

    TlsServerConnection(const TlsContext& context, std::unique_ptr<Connection> transport, TlsHandshakeOptions options);
    // Continues a session whose handshake is complete.
    TlsServerConnection(State state, std::unique_ptr<Connection> transport);

    // Empty unless the client has proved that it has this identity's key, by TLS 1.3.
    std::string get_key_identity() const;
    // Call once `detach` has given the transport. Only destruction may follow.
    State take_state();

    void start(ConnectionHandler& handler) override;
    void mark_output_as_bulk() override { transport_->mark_output_as_bulk(); }
    size_t get_sending_size() const override { return transport_->get_queued_bytes(); }
    bool try_truncate_output(size_t kept_size) override;
    SendState get_send_state() const override { return transport_->get_send_state(); }
    ReceiveState get_receive_state() const override { return transport_->get_receive_state(); }
    bool is_closed_by_peer() const override { return transport_->is_closed_by_peer(); }
    void enable_arrival_times() override { transport_->enable_arrival_times(); }
    std::optional<Instant> get_arrival_time() const override { return transport_->get_arrival_time(); }
    void set_half_close_allowed(bool is_allowed) override;
    Future<std::unique_ptr<DetachedConnection>> detach() override;

private:
    static unsigned copy_key(SSL* session, const char* identity, uint8_t* destination, unsigned capacity);

    void on_receive(ByteSpan bytes) override;
    bool is_final_input_needed(ByteSpan bytes) const override;
    // `bytes` starts at the transport's first undelivered byte.
    void decrypt_input(ByteSpan bytes);

    TlsHandshakeOptions options_;
    std::string key_identity_;
    std::vector<uint8_t> input_;  // See State.
    size_t decrypted_size_ = 0;
    Status error_;
    bool is_handshake_complete_ = false;
    bool is_half_close_allowed_ = false;
};

}  // namespace vdarray
