#include "frontend/nvme/dhchap.h"

#include <openssl/dh.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "common/assert.h"
#include "common/bytes.h"

namespace vdarray::nvme {

enum class DhchapTransaction::FailureReason : uint8_t {
    kWrongSecret = 1,
    kUnusableProtocol = 2,
    kSecureChannelMismatch = 3,
    kUnusableHash = 4,
    kUnusableGroup = 5,
    kIncorrectPayload = 6,
    kIncorrectMessage = 7,
};

namespace {

// AUTH_ID << 8 | AUTH_TYPE.
enum class DhchapMessageType : uint16_t {
    kNegotiate = 0x0000,
    kChallenge = 0x0101,
    kReply = 0x0201,
    kSuccess1 = 0x0301,
    kSuccess2 = 0x0401,
    kFailure2 = 0xf000,
    kFailure1 = 0xf100,
};

struct DhchapHeader {
    DhchapMessageType type{};
    uint16_t reserved = 0;
    uint16_t transaction_id = 0;
};

// DhchapDescriptors follow.
struct DhchapNegotiate {
    DhchapHeader header;
    uint8_t secure_channel = 0;
    uint8_t descriptor_count = 0;
};

struct DhchapDescriptor {
    uint8_t protocol = 0;
    uint8_t reserved = 0;
    uint8_t hash_count = 0;
    uint8_t group_count = 0;
    std::array<uint8_t, 30> hash_ids{};
    std::array<uint8_t, 30> group_ids{};
};

// Challenge: the challenge and the public value follow. Reply: the response, a challenge and the public value.
// Success1: the response, if `selector` is 1.
struct DhchapExchange {
    DhchapHeader header;
    uint8_t hash_size = 0;
    uint8_t reserved = 0;
    uint8_t selector = 0;  // Challenge: the hash id. Otherwise 1 if the controller authenticates too.
    uint8_t group_id = 0;
    uint16_t public_value_size = 0;
    uint32_t sequence_number = 0;
};

constexpr uint8_t kDhchapProtocol = 1;
constexpr uint8_t kAuthenticationFailure = 1;  // The only reason code.
// By id. The lowest id that the host offers is used. See journal/host-authentication.md.
constexpr std::array<const char*, 4> kHashNames = {nullptr, "SHA256", "SHA384", "SHA512"};
constexpr std::array<const char*, 4> kGroupNames = {nullptr, "ffdhe2048", "ffdhe3072", "ffdhe4096"};

using KeyContext = std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)>;

void append_bytes(Bytes& target, ByteSpan bytes) { target.insert(target.end(), bytes.begin(), bytes.end()); }

// Returns `end_id` if the first `count` of `ids` have none in the range.
size_t find_lowest_id(ByteSpan ids, size_t count, size_t first_id, size_t end_id) {
    const ByteSpan offered_ids = ids.first(std::min(count, ids.size()));
    while (first_id < end_id && std::ranges::count(offered_ids, first_id) == 0) ++first_id;
    return first_id;
}

Bytes compute_hmac(const EVP_MD* hash, ByteSpan key, ByteSpan input) {
    Bytes digest(EVP_MD_get_size(hash));
    const uint8_t* result =
        HMAC(hash, key.data(), static_cast<int>(key.size()), input.data(), input.size(), digest.data(), nullptr);
    ASSERT_INVARIANT(result != nullptr, "OpenSSL provides no HMAC with {}", EVP_MD_get0_name(hash));
    return digest;
}

std::shared_ptr<EVP_PKEY> generate_private_key(const char* group_name) {
    const KeyContext context(EVP_PKEY_CTX_new_from_name(nullptr, "DH", nullptr), EVP_PKEY_CTX_free);
    EVP_PKEY* key = nullptr;
    const bool is_generated = EVP_PKEY_keygen_init(context.get()) == 1 &&
                              EVP_PKEY_CTX_set_group_name(context.get(), group_name) == 1 &&
                              EVP_PKEY_generate(context.get(), &key) == 1;
    ASSERT_INVARIANT(is_generated, "OpenSSL cannot generate a key of group {}", group_name);
    return {key, EVP_PKEY_free};
}

Bytes get_public_value(EVP_PKEY* key) {
    uint8_t* bytes = nullptr;
    const size_t size = EVP_PKEY_get1_encoded_public_key(key, &bytes);
    Bytes value(bytes, bytes + size);
    OPENSSL_free(bytes);
    return value;
}

// Returns the hash of the shared secret, or nothing if `public_value` is invalid. The groups have safe primes, so the
// range check of its import suffices.
Bytes derive_session_key(EVP_PKEY* key, ByteSpan public_value, const EVP_MD* hash) {
    const std::shared_ptr<EVP_PKEY> peer(EVP_PKEY_new(), EVP_PKEY_free);
    const KeyContext context(EVP_PKEY_CTX_new(key, nullptr), EVP_PKEY_CTX_free);
    size_t size = EVP_PKEY_get_size(key);
    Bytes secret(size);
    Bytes digest(EVP_MD_get_size(hash));
    const bool is_derived =
        EVP_PKEY_copy_parameters(peer.get(), key) == 1 &&
        EVP_PKEY_set1_encoded_public_key(peer.get(), public_value.data(), public_value.size()) == 1 &&
        EVP_PKEY_derive_init(context.get()) == 1 && EVP_PKEY_CTX_set_dh_pad(context.get(), 1) == 1 &&
        EVP_PKEY_derive_set_peer_ex(context.get(), peer.get(), /*validate_peer=*/0) == 1 &&
        EVP_PKEY_derive(context.get(), secret.data(), &size) == 1 &&
        EVP_Digest(secret.data(), size, digest.data(), nullptr, hash, nullptr) == 1;
    ERR_clear_error();
    return is_derived ? digest : Bytes();
}

}  // namespace

void DhchapTransaction::handle_message(ByteSpan message) {
    using enum DhchapMessageType;
    if (outcome_) return;
    const auto header = load_object<DhchapHeader>(message);
    if (step_ == Step::kNegotiate) transaction_id_ = header.transaction_id;
    if (header.type == kFailure2) {
        output_.clear();
        outcome_ = absl::UnauthenticatedError("the host reports a failure, such as a wrong --dhchap-ctrl-secret");
        return;
    }
    const DhchapMessageType expected_type = std::array{kNegotiate, kReply, kSuccess2}[static_cast<size_t>(step_)];
    if (header.type != expected_type || header.transaction_id != transaction_id_ || !output_.empty())
        return fail_transaction(FailureReason::kIncorrectMessage, "a DH-HMAC-CHAP message is out of sequence");
    if (step_ == Step::kNegotiate) return handle_negotiate(message);
    if (step_ == Step::kReply) return handle_reply(message);
    outcome_ = secret_id_;
}

Bytes DhchapTransaction::take_message() {
    if (output_.empty()) fail_transaction(FailureReason::kIncorrectMessage, "a DH-HMAC-CHAP message is missing");
    return std::exchange(output_, {});
}

void DhchapTransaction::handle_negotiate(ByteSpan message) {
    const auto negotiate = load_object<DhchapNegotiate>(message);
    if (message.size() < sizeof(negotiate) + negotiate.descriptor_count * sizeof(DhchapDescriptor))
        return fail_transaction(FailureReason::kIncorrectPayload, "the negotiation message is truncated");
    if (negotiate.secure_channel != 0)
        return fail_transaction(FailureReason::kSecureChannelMismatch, "secure channel concatenation is unsupported");
    DhchapDescriptor offer;
    for (size_t index = 0; index < negotiate.descriptor_count && offer.protocol != kDhchapProtocol; ++index)
        offer = load_object<DhchapDescriptor>(message.subspan(sizeof(negotiate) + index * sizeof(offer)));
    if (offer.protocol != kDhchapProtocol)
        return fail_transaction(FailureReason::kUnusableProtocol, "the host does not offer DH-HMAC-CHAP");
    const size_t hash_id = find_lowest_id(offer.hash_ids, offer.hash_count, 1, kHashNames.size());
    if (hash_id == kHashNames.size())
        return fail_transaction(FailureReason::kUnusableHash, "the host offers none of SHA-256, SHA-384 and SHA-512");
    const size_t group_id = find_lowest_id(offer.group_ids, offer.group_count, 0, kGroupNames.size());
    if (group_id == kGroupNames.size())
        return fail_transaction(FailureReason::kUnusableGroup, "the host offers no DH group from NULL to ffdhe4096");

    hash_ = EVP_get_digestbyname(kHashNames[hash_id]);
    while (std::ssize(challenge_) < EVP_MD_get_size(hash_))
        append_bytes(challenge_, get_object_bytes(random_.generate_uint64()));
    sequence_number_ = static_cast<uint32_t>(random_.generate_id());
    if (group_id != 0) private_key_ = generate_private_key(kGroupNames[group_id]);
    const Bytes public_value = private_key_ ? get_public_value(private_key_.get()) : Bytes();
    append_bytes(output_,
                 get_object_bytes(DhchapExchange{.header = {DhchapMessageType::kChallenge, 0, transaction_id_},
                                                 .hash_size = static_cast<uint8_t>(challenge_.size()),
                                                 .selector = static_cast<uint8_t>(hash_id),
                                                 .group_id = static_cast<uint8_t>(group_id),
                                                 .public_value_size = static_cast<uint16_t>(public_value.size()),
                                                 .sequence_number = sequence_number_}));
    append_bytes(output_, challenge_);
    append_bytes(output_, public_value);
    step_ = Step::kReply;
}

void DhchapTransaction::handle_reply(ByteSpan message) {
    const auto reply = load_object<DhchapExchange>(message);
    const size_t size = challenge_.size();
    if (reply.hash_size != size || message.size() < sizeof(reply) + 2 * size + reply.public_value_size)
        return fail_transaction(FailureReason::kIncorrectPayload, "the DH-HMAC-CHAP reply has wrong lengths");
    const ByteSpan values = message.subspan(sizeof(reply));
    if (private_key_) {
        session_key_ = derive_session_key(private_key_.get(), values.subspan(2 * size, reply.public_value_size), hash_);
        if (session_key_.empty())
            return fail_transaction(FailureReason::kIncorrectPayload, "the host's public DH value is invalid");
    }
    const auto entry = std::ranges::find_if(options_.keys, [&](const auto& candidate) {
        const Bytes expected = compute_response(candidate.second.nvme_host_key, challenge_, sequence_number_,
                                                {"HostHost", options_.host_nqn, options_.subsystem_nqn});
        return CRYPTO_memcmp(expected.data(), values.data(), size) == 0;
    });
    if (entry == options_.keys.end()) return fail_transaction(FailureReason::kWrongSecret, "wrong DH-HMAC-CHAP secret");

    secret_id_ = entry->first;
    const bool is_mutual = (reply.selector & 1) != 0;
    append_bytes(output_, get_object_bytes(DhchapExchange{.header = {DhchapMessageType::kSuccess1, 0, transaction_id_},
                                                          .hash_size = reply.hash_size,
                                                          .selector = is_mutual}));
    if (!is_mutual) {
        outcome_ = secret_id_;
        return;
    }
    append_bytes(output_,
                 compute_response(entry->second.nvme_controller_key, values.subspan(size, size), reply.sequence_number,
                                  {"Controller", options_.subsystem_nqn, options_.host_nqn}));
    step_ = Step::kSuccess2;
}

void DhchapTransaction::fail_transaction(FailureReason reason, std::string_view description) {
    output_.clear();
    append_bytes(output_, get_object_bytes(DhchapHeader{DhchapMessageType::kFailure1, 0, transaction_id_}));
    append_bytes(output_, std::array{kAuthenticationFailure, static_cast<uint8_t>(reason)});
    outcome_ = make_error(StatusCode::kUnauthenticated, "{}", description);
}

Bytes DhchapTransaction::compute_response(const EncryptionKey& key, ByteSpan challenge, uint32_t sequence_number,
                                          const std::array<std::string_view, 3>& names) const {
    Bytes input =
        private_key_ ? compute_hmac(hash_, session_key_, challenge) : Bytes(challenge.begin(), challenge.end());
    append_bytes(input, get_object_bytes(sequence_number));
    append_bytes(input, get_object_bytes(transaction_id_));
    input.push_back(0);  // No secure channel.
    append_bytes(input, get_text_bytes(names[0]));
    append_bytes(input, get_text_bytes(names[1]));
    input.push_back(0);
    append_bytes(input, get_text_bytes(names[2]));
    return compute_hmac(hash_, key, input);
}

}  // namespace vdarray::nvme
