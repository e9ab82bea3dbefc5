// Mutual challenge-response authentication. Each side sends Hello at once. The client then sends its proof, and the
// server sends its own only after it has verified the client's and admitted the client.
//
// A side proves each of its secrets, and accepts a proof of any of them. When its secrets change, it sends its proofs
// again on the open channel, so a rotation closes only the channels to peers that lack the new secret.
#pragma once

#include "rpc/channel.h"

namespace vdarray {

enum class ChannelRole : uint8_t { kClient = 1, kServer = 2 };

struct Hello {
    static constexpr MessageType kType = MessageType::kHello;

    std::string server_name;
    std::array<uint64_t, 2> nonce{};
    ArrayId served_array_id = 0;  // Of a server to which a running controller is connected.

    VDARRAY_FIELDS(server_name, nonce, served_array_id)
};

struct Authenticate {
    static constexpr MessageType kType = MessageType::kAuthenticate;

    using Proof = std::array<uint8_t, 32>;

    // For each secret, HMAC-SHA256 of the sender's role, the client's Hello, the server's Hello and the other members.
    std::vector<Proof> proofs;
    // An optional NodeIdentity. It stays encoded, because the proofs also cover the fields of later releases.
    Bytes identity;
    uint16_t server_index = 0;

    VDARRAY_FIELDS(proofs, identity, server_index)
};

// True if a channel closed because the two nodes disagree or one is a duplicate, which no retry corrects.
inline bool is_handshake_refusal(const Status& reason) {
    return absl::IsUnauthenticated(reason) || absl::IsFailedPrecondition(reason) || absl::IsAlreadyExists(reason) ||
           absl::IsPermissionDenied(reason);
}

class Handshake {
public:
    Handshake(ChannelRole role, const ChannelOptions& options, const Runtime& runtime);

    const Hello& get_hello() const { return own_hello_; }
    // Processes the peer's next message, and sends the answer on `channel` if one is due.
    Status handle_message(Channel& channel, const Message& message);
    bool is_complete() const { return is_complete_; }
    const NodeIdentity& get_peer() const { return peer_; }
    // Gives an error if the directory no longer admits the peer of a complete handshake.
    Status check_peer() const;
    // Sends new proofs if the directory's secrets have changed.
    void update_secrets(Channel& channel);
    // Takes the body of an Authenticate that arrives after the handshake.
    void handle_renewed_proofs(ByteSpan body);
    // Gives an error unless the peer's last proofs include a current secret.
    Status check_peer_secret() const;

private:
    Status handle_hello(Channel& channel, ByteSpan body);
    Status handle_authenticate(Channel& channel, ByteSpan body);
    void send_proofs(Channel& channel);
    Authenticate::Proof compute_proof(ChannelRole sender, const Authenticate& message, const std::string& secret) const;

    ChannelRole role_;
    const Clock& clock_;
    std::vector<std::string> secrets_;
    std::shared_ptr<NodeDirectory> directory_;
    uint16_t server_index_;
    NodeIdentity peer_;
    std::function<void(ArrayId)> on_served_array_id_;
    Hello own_hello_;
    std::optional<Hello> peer_hello_;
    Authenticate peer_message_;
    std::optional<Authenticate> own_message_;  // Only its proofs change once it is sent.
    bool is_complete_ = false;
};

}  // namespace vdarray
