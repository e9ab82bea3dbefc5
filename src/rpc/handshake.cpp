#include "rpc/handshake.h"

#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

namespace vdarray {

Handshake::Handshake(ChannelRole role, const ChannelOptions& options, const Runtime& runtime)
    : role_(role),
      clock_(runtime.executor),
      secrets_(options.directory ? options.directory->get_secrets() : std::vector{options.secret}),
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
    if (role_ == ChannelRole::kClient) send_proofs(channel);
    return {};
}

Status Handshake::handle_authenticate(Channel& channel, ByteSpan body) {
    const Result<Authenticate> received = decode<Authenticate>(body);
    RETURN_IF_ERROR(received.status());
    peer_message_ = *received;
    RETURN_IF_ERROR(check_peer_secret());
    const auto identity = decode<std::optional<NodeIdentity>>(received->identity);
    RETURN_IF_ERROR(identity.status());
    peer_ = identity->value_or(NodeIdentity{});
    if (role_ == ChannelRole::kServer) {
        if (directory_ && identity->has_value()) {
            RETURN_IF_ERROR(directory_->admit_client(peer_, received->server_index, clock_.get_time()));
        }
        send_proofs(channel);
    }
    is_complete_ = true;
    return {};
}

Status Handshake::check_peer() const {
    return is_complete_ && directory_ && peer_.role != ProcessRole::kTool ? directory_->check_peer(peer_) : Status();
}

Status Handshake::check_peer_secret() const {
    const ChannelRole peer_role = role_ == ChannelRole::kClient ? ChannelRole::kServer : ChannelRole::kClient;
    for (const std::string& secret : secrets_) {
        const Authenticate::Proof expected = compute_proof(peer_role, peer_message_, secret);
        for (const Authenticate::Proof& proof : peer_message_.proofs) {
            if (CRYPTO_memcmp(proof.data(), expected.data(), expected.size()) == 0) return {};
        }
    }
    return make_error(StatusCode::kUnauthenticated,
                      "wrong array secret on a connection to node {}; give every node the same array.secret_file",
                      own_hello_.server_name);
}

void Handshake::update_secrets(Channel& channel) {
    std::vector<std::string> secrets = directory_->get_secrets();
    if (secrets == secrets_) return;
    secrets_ = std::move(secrets);
    if (own_message_) send_proofs(channel);
}

void Handshake::handle_renewed_proofs(ByteSpan body) {
    peer_message_.proofs = decode<Authenticate>(body).value_or(Authenticate()).proofs;
}

void Handshake::send_proofs(Channel& channel) {
    if (!own_message_) {
        own_message_ = {.identity = encode(directory_ ? std::optional(directory_->get_identity()) : std::nullopt),
                        .server_index = server_index_};
    }
    own_message_->proofs.resize(secrets_.size());
    for (size_t index = 0; index < secrets_.size(); ++index) {
        own_message_->proofs[index] = compute_proof(role_, *own_message_, secrets_[index]);
    }
    channel.send(*own_message_);
}

Authenticate::Proof Handshake::compute_proof(ChannelRole sender, const Authenticate& message,
                                             const std::string& secret) const {
    const bool is_client = role_ == ChannelRole::kClient;
    Bytes transcript;
    Encoder encoder(transcript);
    encoder(sender, is_client ? own_hello_ : *peer_hello_, is_client ? *peer_hello_ : own_hello_, message.identity,
            message.server_index);
    Authenticate::Proof proof{};
    const uint8_t* digest = HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), transcript.data(),
                                 transcript.size(), proof.data(), nullptr);
    ASSERT_INVARIANT(digest != nullptr, "OpenSSL provides no HMAC-SHA256");
    return proof;
}

}  // namespace vdarray
