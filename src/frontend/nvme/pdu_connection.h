// The framing of NVMe/TCP: connection initialization, digests and fatal errors.
#pragma once

#include "frontend/client_connection.h"
#include "frontend/nvme/protocol.h"

namespace vdarray::nvme {

// The outcome of connection initialization.
struct TransportSettings {
    bool is_initialized = false;
    uint8_t digests = 0;
    uint32_t data_alignment = 4;  // Of PDUs sent to the host, in bytes.
};

size_t get_total_size(std::span<const Buffer> buffers);

class PduConnection : public ClientConnection {
public:
    PduConnection(ConnectionContext context, TransportSettings settings);

protected:
    // These return the destination of the `data_size` bytes that follow the header, or call terminate().
    virtual MutableByteSpan on_command_header(const Command& command, uint32_t data_size) = 0;
    virtual MutableByteSpan on_data_header(const TransferPdu& pdu, uint32_t data_size) = 0;
    // Ends each PDU whose header was accepted. `is_data_intact` is false if its data digest is wrong.
    virtual void on_pdu_end(bool is_data_intact) = 0;

    void send_response(const Completion& completion);
    void send_ready_to_transfer(uint16_t command_id, uint16_t transfer_tag, uint32_t length);
    void send_data(uint16_t command_id, std::span<const Buffer> data);
    // Reports `error` to the host and closes the connection.
    void terminate(FatalError error);

    const TransportSettings& get_transport_settings() const { return settings_; }

private:
    enum class Input { kCommonHeader, kHeader, kData, kDataDigest };

    void on_input() final;
    void expect_pdu();
    void handle_common_header();
    void handle_header();
    void handle_initialize_request();
    void end_pdu(bool is_data_intact);
    template <typename Pdu>
    void send_pdu(PduType type, Pdu pdu, std::span<const Buffer> data = {});

    size_t get_digest_size(uint8_t digest) const { return (settings_.digests & digest) != 0 ? kDigestSize : 0; }

    TransportSettings settings_;

    // The PDU being received.
    Input input_ = Input::kCommonHeader;
    std::array<uint8_t, 256> header_bytes_{};  // Everything before the data, whose offset is an 8-bit field.
    uint32_t data_size_ = 0;
    MutableByteSpan data_;
    uint32_t data_digest_ = 0;
};

}  // namespace vdarray::nvme
