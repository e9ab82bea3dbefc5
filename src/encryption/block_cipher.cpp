#include "encryption/block_cipher.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <cstring>

#include "common/assert.h"
#include "common/bytes.h"
#include "tls/gcm_provider.h"

namespace vdarray {
namespace {

constexpr size_t kHeaderSize = 16;
constexpr size_t kNonceSize = 12;  // The end of the header.
constexpr size_t kTagSize = 16;
static_assert(kHeaderSize + kTagSize == kEncryptionOverhead);

// An LZ4 block starts with at least one literal, whose count is in the high 4 bits of its first byte.
constexpr uint8_t kMinFirstLz4Byte = 0x10;
static_assert(kMaxDataKeyCount >> 8 < kMinFirstLz4Byte);
constexpr uint8_t kDeferredCompressionFlag = 0x80;
constexpr size_t kMaxDecryptionContextCount = 1024;

const EVP_CIPHER* get_gcm_cipher() {
    static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(get_tls_library(), "AES-256-GCM", kPreferredCipherQuery);
    return cipher;
}

const EVP_CIPHER* get_derivation_cipher() {
    static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-256-CTR", nullptr);
    return cipher;
}

std::array<OSSL_PARAM, 2> make_tag_parameters(const uint8_t* tag) {
    return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, const_cast<uint8_t*>(tag), kTagSize), OSSL_PARAM_END}};
}

// Decrypts if `expected_tag` is not null.
bool run_gcm(EVP_CIPHER_CTX* context, ByteSpan header, BlockPosition position, ByteSpan input, uint8_t* output,
             const uint8_t* expected_tag) {
    const bool is_encrypting = expected_tag == nullptr;
    int size = 0;
    return EVP_CipherInit_ex2(context, nullptr, nullptr, header.last(kNonceSize).data(), is_encrypting,
                              is_encrypting ? nullptr : make_tag_parameters(expected_tag).data()) == 1 &&
           EVP_CipherUpdate(context, nullptr, &size, get_object_bytes(position).data(), sizeof(position)) == 1 &&
           EVP_CipherUpdate(context, output, &size, input.data(), static_cast<int>(input.size())) == 1 &&
           EVP_CipherFinal_ex(context, output + input.size(), &size) == 1;
}

}  // namespace

bool is_encrypted_block(ByteSpan block) {
    if (block.size() >= kBlockSize) return block.size() >= kBlockSize + kEncryptionOverhead;
    return block.front() < kMinFirstLz4Byte;
}

void mark_compression_deferred(uint8_t* encrypted_block) { *encrypted_block |= kDeferredCompressionFlag; }

bool is_compression_deferred(ByteSpan block) {
    return block.size() == kBlockSize + kEncryptionOverhead && (block.front() & kDeferredCompressionFlag) != 0;
}

void BlockCipher::ContextDeleter::operator()(EVP_CIPHER_CTX* context) const { EVP_CIPHER_CTX_free(context); }

void BlockCipher::encrypt_block(ByteSpan plaintext, BlockPosition position, uint8_t* destination) {
    static_assert(sizeof(BlockHeader) == kHeaderSize);
    static_assert(std::has_unique_object_representations_v<BlockPosition>);
    if (next_header_.counter == 0 || key_change_count_ != keys_.get_change_count()) start_session();
    std::memcpy(destination, &next_header_, kHeaderSize);
    ++next_header_.counter;
    uint8_t* const ciphertext = destination + kHeaderSize;
    EVP_CIPHER_CTX* const context = encryption_context_.get();
    const bool is_encrypted =
        run_gcm(context, {destination, kHeaderSize}, position, plaintext, ciphertext, nullptr) &&
        EVP_CIPHER_CTX_get_params(context, make_tag_parameters(ciphertext + plaintext.size()).data()) == 1;
    ASSERT_INVARIANT(is_encrypted, "OpenSSL cannot encrypt {} bytes", plaintext.size());
}

Status BlockCipher::decrypt_block(ByteSpan encrypted, BlockPosition position, uint8_t* destination) {
    if (encrypted.size() <= kEncryptionOverhead) {
        return make_error(StatusCode::kDataLoss, "an encrypted block has only {} bytes", encrypted.size());
    }
    auto session = load_object<SessionId>(encrypted);
    session.front() &= ~kDeferredCompressionFlag;
    EVP_CIPHER_CTX* const context = find_decryption_context(session);
    if (context == nullptr) {
        return make_error(StatusCode::kDataLoss, "the block at offset={} needs data key {}, which the catalog lacks",
                          position.block_offset, get_data_key_number(session));
    }
    const ByteSpan ciphertext = encrypted.subspan(kHeaderSize, encrypted.size() - kEncryptionOverhead);
    if (run_gcm(context, encrypted.first(kHeaderSize), position, ciphertext, destination,
                encrypted.last(kTagSize).data())) {
        return {};
    }
    return make_error(StatusCode::kDataLoss, "the block at offset={} fails authentication", position.block_offset);
}

Result<Buffer> BlockCipher::decrypt_block(ByteSpan encrypted, BlockPosition position) {
    Buffer plaintext = Buffer::allocate(encrypted.size() - std::min(encrypted.size(), kEncryptionOverhead));
    RETURN_IF_ERROR(decrypt_block(encrypted, position, plaintext.data()));
    return plaintext;
}

void BlockCipher::start_session() {
    key_change_count_ = keys_.get_change_count();
    const DataKeyNumber number = keys_.get_active_number();
    const std::array salt{random_.generate_uint64(), random_.generate_uint64()};
    next_header_ = {load_object<SessionId>(get_object_bytes(salt)), 0};
    next_header_.session[0] = number >> 8;
    next_header_.session[1] = number;
    encryption_context_ = make_context(next_header_.session);
    ASSERT_INVARIANT(encryption_context_ != nullptr, "the active data key {} is unknown", number);
}

// The session key is the first 32 bytes of the data key's AES-CTR key stream, from the session id and a counter of 0.
BlockCipher::Context BlockCipher::make_context(const SessionId& session) const {
    const std::optional<EncryptionKey> data_key = keys_.find_key(get_data_key_number(session));
    if (!data_key) return nullptr;
    const BlockHeader initial_counter{session, 0};
    const Context derivation(EVP_CIPHER_CTX_new());
    Context context(EVP_CIPHER_CTX_new());
    EncryptionKey session_key{};
    int size = 0;
    const bool is_ready =
        EVP_EncryptInit_ex2(derivation.get(), get_derivation_cipher(), data_key->data(),
                            get_object_bytes(initial_counter).data(), nullptr) == 1 &&
        EVP_EncryptUpdate(derivation.get(), session_key.data(), &size, session_key.data(), session_key.size()) == 1 &&
        EVP_EncryptInit_ex2(context.get(), get_gcm_cipher(), session_key.data(), nullptr, nullptr) == 1;
    ASSERT_INVARIANT(is_ready, "OpenSSL provides no AES-256-CTR or no AES-256-GCM");
    return context;
}

EVP_CIPHER_CTX* BlockCipher::find_decryption_context(const SessionId& session) {
    if (const auto entry = decryption_contexts_.find(session); entry != decryption_contexts_.end()) {
        return entry->second.get();
    }
    Context context = make_context(session);
    if (!context) return nullptr;
    if (decryption_contexts_.size() == kMaxDecryptionContextCount) {
        decryption_contexts_.erase(decryption_contexts_.begin());
    }
    return (decryption_contexts_[session] = std::move(context)).get();
}

}  // namespace vdarray
