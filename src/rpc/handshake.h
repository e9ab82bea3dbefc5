// Mutual challenge-response authentication. Each side sends Hello at once. The client then sends its proof, and the
// server sends its own only after it has verified the client's.
#pragma once

#include "rpc/channel.h"

namespace vdarray {

enum class ChannelRole : uint8_t { kClient = 1, kServer = 2 };

struct Hello {
    static constexpr MessageType kType = MessageType::kHello;

    std::string server_name;
    std::array<uint64_t, 2> nonce{};

    VDARRAY_FIELDS(server_name, nonce)
};

struct Authenticate {
    static constexpr MessageType kType = MessageType::kAuthenticate;

    std::array<uint8_t, 32> proof{};  // HMAC-SHA256 of the sender's role, the client's Hello and the server's Hello.

    VDARRAY_FIELDS(proof)
};

// True if a channel closed because the two nodes differ in secret, name or version, which no retry corrects.
inline bool is_handshake_refusal(const Status& reason) {
    return absl::IsUnauthenticated(reason) || absl::IsFailedPrecondition(reason);
}

class Handshake {
public:
    Handshake(ChannelRole role, const ChannelOptions& options, Random& random);

    const Hello& get_hello() const { return own_hello_; }
    // Processes the peer's next message, and sends the answer on `channel` if one is due.
    Status handle_message(Channel& channel, const Message& message);
    bool is_complete() const { return is_complete_; }

private:
    Status handle_hello(Channel& channel, ByteSpan body);
    Status handle_authenticate(Channel& channel, ByteSpan body);
    Authenticate make_proof(ChannelRole sender) const;

    ChannelRole role_;
    std::string secret_;
    Hello own_hello_;
    std::optional<Hello> peer_hello_;
    bool is_complete_ = false;
};

}  // namespace vdarray
