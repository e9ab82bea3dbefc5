#include "rpc/handshake.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

namespace vdarray {

Handshake::Handshake(ChannelRole role, const ChannelOptions& options, const Runtime& runtime)
    : role_(role),
      clock_(runtime.executor),
      secret_(options.secret),
      directory_(options.directory),
      server_index_(options.server.index),
      on_served_array_id_(options.on_served_array_id),
      own_hello_{options.server_name, {runtime.random.generate_uint64(), runtime.random.generate_uint64()}} {
    if (role != ChannelRole::kServer || !directory_) return;
    for (ControllerIndex index = 0; index < kControllerCount; ++index) {
        if (directory_->has_running_controller(index, clock_.get_time()))
            own_hello_.served_array_id = directory_->get_identity().array_id;
    }
}

Status Handshake::handle_message(Channel& channel, const Message& message) {
    if (!peer_hello_ && message.type == Hello::kType) return handle_hello(channel, message.body);
    if (peer_hello_ && message.type == Authenticate::kType) return handle_authenticate(channel, message.body);
    return make_error(StatusCode::kUnauthenticated, "unexpected message type {} before authentication",
                      static_cast<uint16_t>(message.type));
}

Status Handshake::handle_hello(Channel& channel, ByteSpan body) {
    Result<Hello> hello = decode<Hello>(body);
    RETURN_IF_ERROR(hello.status());
    if (on_served_array_id_) {
        on_served_array_id_(hello->served_array_id);
        return {};
    }
    if (hello->server_name != own_hello_.server_name) {
        const bool is_client = role_ == ChannelRole::kClient;
        return make_error(StatusCode::kFailedPrecondition,
                          "the client expected node '{}' but reached node '{}'; check the hosts and ports in the "
                          "configuration file",
                          absl::CHexEscape((is_client ? own_hello_ : *hello).server_name),
                          absl::CHexEscape((is_client ? *hello : own_hello_).server_name));
    }
    peer_hello_ = *std::move(hello);
    if (role_ == ChannelRole::kClient) channel.send(make_proof());
    return {};
}

Status Handshake::handle_authenticate(Channel& channel, ByteSpan body) {
    const Result<Authenticate> received = decode<Authenticate>(body);
    RETURN_IF_ERROR(received.status());
    const Authenticate expected =
        sign_message(role_ == ChannelRole::kClient ? ChannelRole::kServer : ChannelRole::kClient, *received);
    if (CRYPTO_memcmp(received->proof.data(), expected.proof.data(), expected.proof.size()) != 0) {
        return make_error(StatusCode::kUnauthenticated,
                          "wrong array secret on a connection to node '{}'; give every node the same array.secret_file",
                          own_hello_.server_name);
    }
    peer_ = received->identity.value_or(NodeIdentity{});
    if (role_ == ChannelRole::kServer) {
        if (directory_ && received->identity) {
            RETURN_IF_ERROR(directory_->admit_client(peer_, received->server_index, clock_.get_time()));
        }
        channel.send(make_proof());
    }
    is_complete_ = true;
    return {};
}

Status Handshake::check_peer() const {
    return is_complete_ && directory_ && peer_.role != ProcessRole::kTool ? directory_->check_peer(peer_) : Status();
}

Authenticate Handshake::make_proof() const {
    Authenticate message{.server_index = server_index_};
    if (directory_) message.identity = directory_->get_identity();
    return sign_message(role_, std::move(message));
}

Authenticate Handshake::sign_message(ChannelRole sender, Authenticate message) const {
    const bool is_client = role_ == ChannelRole::kClient;
    Bytes transcript;
    Encoder encoder(transcript);
    encoder(sender, is_client ? own_hello_ : *peer_hello_, is_client ? *peer_hello_ : own_hello_, message.identity,
            message.server_index);
    const uint8_t* digest = HMAC(EVP_sha256(), secret_.data(), static_cast<int>(secret_.size()), transcript.data(),
                                 transcript.size(), message.proof.data(), nullptr);
    ASSERT_INVARIANT(digest != nullptr, "OpenSSL provides no HMAC-SHA256");
    return message;
}

}  // namespace vdarray
