// The controller's side of one DH-HMAC-CHAP transaction.
#pragma once

#include <openssl/types.h>

#include "catalog/catalog.h"
#include "encryption/host_secrets.h"

namespace vdarray::nvme {

class DhchapTransaction {
public:
    struct Options {
        std::string host_nqn;
        std::string subsystem_nqn;
        std::map<HostSecretId, HostKeys> keys;  // The host can use any of them.
    };

    DhchapTransaction(Options options, Random& random) : options_(std::move(options)), random_(random) {}

    // Takes the data of an Authentication Send command.
    void handle_message(ByteSpan message);
    // Returns the data for an Authentication Receive command.
    Bytes take_message();
    // Set once no message remains to be exchanged. The value is the secret that the host has proved.
    std::optional<Result<HostSecretId>> get_outcome() const { return output_.empty() ? outcome_ : std::nullopt; }

private:
    enum class Step { kNegotiate, kReply, kSuccess2 };
    enum class FailureReason : uint8_t;

    void handle_negotiate(ByteSpan message);
    void handle_reply(ByteSpan message);
    void fail_transaction(FailureReason reason, std::string_view description);
    // `names` are the role of the responder, its NQN, and the NQN of its peer.
    Bytes compute_response(const EncryptionKey& key, ByteSpan challenge, uint32_t sequence_number,
                           const std::array<std::string_view, 3>& names) const;

    const Options options_;
    Random& random_;
    Step step_ = Step::kNegotiate;
    uint16_t transaction_id_ = 0;
    const EVP_MD* hash_ = nullptr;
    Bytes challenge_;
    uint32_t sequence_number_ = 0;
    std::shared_ptr<EVP_PKEY> private_key_;  // Null with the NULL group.
    Bytes session_key_;
    HostSecretId secret_id_ = 0;
    Bytes output_;
    std::optional<Result<HostSecretId>> outcome_;
};

}  // namespace vdarray::nvme
