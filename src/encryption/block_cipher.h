// AES-256-GCM for blocks and parts of blocks. docs/formats/encryption.md has the layout, and journal/encryption.md the
// reasons for it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <openssl/types.h>

#include <memory>

#include "encryption/data_keys.h"
#include "format/record.h"

namespace vdarray {

// Tells an encrypted whole block from each form of a plaintext one. `block` is not empty.
bool is_encrypted_block(ByteSpan block);

// The mark of an encrypted whole block that was not compressed, but probably compresses.
void mark_compression_deferred(uint8_t* encrypted_block);
bool is_compression_deferred(ByteSpan block);

// Where a plaintext belongs. It is authenticated as it is laid out in memory.
struct BlockPosition {
    uint64_t block_offset = 0;  // In the volume.
    FamilyId family{};
    uint32_t sector_mask = 0xff;  // Bit `index` is set if the plaintext has sector `index` of the block.
};

// Belongs to one thread. It encrypts under a session key that it derives from the active data key and a random salt,
// and counts its nonces in memory, so their uniqueness depends on no stored state, epoch or array id.
//
// No output may overlap its input.
class BlockCipher {
public:
    BlockCipher(const KeyRing& keys, Random& random) : keys_(keys), random_(random) {}

    DataKeyNumber get_active_key_number() const { return keys_.get_active_number(); }
    // Once true, it stays true.
    bool is_active() const { return get_active_key_number() != 0; }
    // False once every block and record is encrypted. Plaintext would then bypass authentication.
    bool accepts_plaintext() const { return keys_.accepts_plaintext(); }
    // Writes kEncryptionOverhead bytes more than `plaintext` has. Requires is_active().
    void encrypt_block(ByteSpan plaintext, BlockPosition position, uint8_t* destination);
    // Writes kEncryptionOverhead bytes fewer than `encrypted` has. The only error is kDataLoss.
    Status decrypt_block(ByteSpan encrypted, BlockPosition position, uint8_t* destination);
    Result<Buffer> decrypt_block(ByteSpan encrypted, BlockPosition position);

private:
    // The number of the data key in 2 bytes, most significant first, and the salt.
    using SessionId = std::array<uint8_t, 12>;
    struct ContextDeleter {
        void operator()(EVP_CIPHER_CTX* context) const;
    };
    using Context = std::unique_ptr<EVP_CIPHER_CTX, ContextDeleter>;
    struct BlockHeader {
        SessionId session;
        uint32_t counter;
    };

    static DataKeyNumber get_data_key_number(const SessionId& session) { return session[0] << 8 | session[1]; }
    void start_session();
    // These two return null if the session's data key is unknown.
    Context make_context(const SessionId& session) const;
    EVP_CIPHER_CTX* find_decryption_context(const SessionId& session);

    const KeyRing& keys_;
    Random& random_;
    BlockHeader next_header_{};
    uint64_t key_change_count_ = 0;  // Of `keys_`, when the session started.
    Context encryption_context_;
    absl::flat_hash_map<SessionId, Context> decryption_contexts_;
};

}  // namespace vdarray
