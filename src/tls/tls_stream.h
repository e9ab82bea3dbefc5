// The part of a TLS connection that does not depend on how it delivers input.
#pragma once

#include <openssl/ssl.h>

#include "io/network.h"
#include "io/output_queue.h"

namespace vdarray {

class TlsStream : public Connection, protected ConnectionHandler {
public:
    // `plaintext` is output that an earlier stream of `session` has not encrypted.
    TlsStream(std::shared_ptr<SSL> session, std::unique_ptr<Connection> transport, OutputQueue plaintext = {});

    void send_copy(ByteSpan bytes) override;
    void send_buffer(Buffer buffer) override;
    size_t get_queued_bytes() const override { return plaintext_.get_size() + transport_->get_queued_bytes(); }
    uint64_t count_transferred_bytes() const override { return transport_->count_transferred_bytes(); }
    void set_receive_paused(bool is_paused) override { transport_->set_receive_paused(is_paused); }
    void enable_output_gate() override { transport_->enable_output_gate(); }
    void close_after_send() override;
    void shut_down_output() override;
    Address get_local_address() const override { return transport_->get_local_address(); }
    Address get_peer_address() const override { return transport_->get_peer_address(); }

protected:
    static constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;

    void encrypt_output();
    void on_close(const Status& reason) override;
    void on_drain() override;

    const std::unique_ptr<Connection> transport_;
    std::shared_ptr<SSL> session_;
    ConnectionHandler* handler_ = nullptr;  // Null after on_close.
    ByteSpan ciphertext_;                   // The input that OpenSSL has not read yet.
    OutputQueue plaintext_;

private:
    static BIO_METHOD* make_transport_method();

    std::vector<iovec> vectors_;
    bool is_closing_ = false;
    bool is_output_ending_ = false;
};

}  // namespace vdarray
