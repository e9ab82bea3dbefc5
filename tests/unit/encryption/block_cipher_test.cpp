#include "encryption/block_cipher.h"

#include <gmock/gmock.h>
#include <openssl/evp.h>

#include <algorithm>
#include <set>

#include "format/compression.h"
#include "io/system_random.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

constexpr BlockPosition kPosition{.block_offset = 5 * kBlockSize, .family = FamilyId{7}};
constexpr EncryptionKey kFirstKey{1, 2, 3};
constexpr EncryptionKey kSecondKey{4, 5, 6};

Bytes encrypt_bytes(BlockCipher& cipher, ByteSpan plaintext) {
    Bytes encrypted(plaintext.size() + kEncryptionOverhead);
    cipher.encrypt_block(plaintext, kPosition, encrypted.data());
    return encrypted;
}

// Follows docs/formats/encryption.md with OpenSSL's default provider.
std::optional<Bytes> decrypt_as_documented(const EncryptionKey& data_key, Bytes block) {
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
    EVP_CIPHER_CTX* context = owner.get();
    std::array<uint8_t, 16> counter{};
    std::copy_n(block.data(), 12, counter.data());
    EncryptionKey session_key{};
    int size = 0;
    EVP_EncryptInit(context, EVP_aes_256_ctr(), data_key.data(), counter.data());
    EVP_EncryptUpdate(context, session_key.data(), &size, session_key.data(), 32);

    Bytes plaintext(block.size() - 32);
    EVP_DecryptInit(context, EVP_aes_256_gcm(), session_key.data(), &block[4]);
    const Bytes additional_data{0, 0x50, 0, 0, 0, 0, 0, 0, 7, 0, 0, 0, 0xff, 0, 0, 0};
    EVP_DecryptUpdate(context, nullptr, &size, additional_data.data(), 16);
    EVP_DecryptUpdate(context, plaintext.data(), &size, &block[16], static_cast<int>(plaintext.size()));
    EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, 16, &block[block.size() - 16]);
    return EVP_DecryptFinal(context, counter.data(), &size) == 1 ? std::optional(plaintext) : std::nullopt;
}

class BlockCipherTest : public testing::Test {
protected:
    BlockCipherTest() { keys.set_keys({kFirstKey}, 1); }

    KeyRing keys;
    SystemRandom random;
    BlockCipher cipher{keys, random};
    const Buffer block = make_random_buffer(kBlockSize, 1);
};

TEST_F(BlockCipherTest, WritesTheDocumentedFormatForEveryLength) {
    const Buffer data = make_random_buffer(kBlockSize + 1, 2);
    BlockCipher other_cipher(keys, random);
    for (size_t size = 1; size <= data.size(); ++size) {
        const Bytes plaintext(data.begin(), data.begin() + size);
        const Bytes encrypted = encrypt_bytes(cipher, plaintext);
        ASSERT_EQ(decrypt_as_documented(kFirstKey, encrypted), plaintext);
        ASSERT_TRUE(std::ranges::equal(other_cipher.decrypt_block(encrypted, kPosition).value(), plaintext));
    }
}

// The ciphers stand for the threads of an array, its restarts, and its restored or cloned copies.
TEST_F(BlockCipherTest, NeverRepeatsAKeyStreamUnderOneDataKey) {
    constexpr size_t kCipherCount = 1500;  // More than a cipher keeps contexts for.
    const Bytes zeros(16);
    std::set<Bytes> key_streams;
    for (size_t index = 0; index < kCipherCount; ++index) {
        BlockCipher other_cipher(keys, random);
        for (int count = 0; count < 3; ++count) {
            const Bytes encrypted = encrypt_bytes(other_cipher, zeros);
            ASSERT_TRUE(key_streams.emplace(&encrypted[16], &encrypted[32]).second);
            ASSERT_TRUE(std::ranges::equal(cipher.decrypt_block(encrypted, kPosition).value(), zeros));
        }
    }
}

TEST_F(BlockCipherTest, RejectsAChangedTruncatedOrMovedBlock) {
    Bytes encrypted = encrypt_bytes(cipher, block);
    for (size_t index = 0; index < encrypted.size(); ++index) {
        encrypted[index] ^= 1;
        ASSERT_TRUE(absl::IsDataLoss(cipher.decrypt_block(encrypted, kPosition).status())) << index;
        encrypted[index] ^= 1;
        ASSERT_TRUE(absl::IsDataLoss(cipher.decrypt_block(ByteSpan(encrypted).first(index), kPosition).status()));
    }
    std::array positions{kPosition, kPosition, kPosition};
    positions[0].block_offset += kBlockSize;
    positions[1].family = {};
    positions[2].sector_mask = 0x0f;
    for (const BlockPosition& position : positions)
        EXPECT_TRUE(absl::IsDataLoss(cipher.decrypt_block(encrypted, position).status()));
    EXPECT_TRUE(cipher.decrypt_block(encrypted, kPosition).ok());
}

TEST_F(BlockCipherTest, UsesANewDataKeyOnlyOnceItIsActive) {
    keys.set_keys({kFirstKey, kSecondKey}, 1);
    const Bytes old_block = encrypt_bytes(cipher, block);
    keys.set_keys({kFirstKey, kSecondKey}, 2);
    const Bytes new_block = encrypt_bytes(cipher, block);
    EXPECT_TRUE(decrypt_as_documented(kFirstKey, old_block));
    EXPECT_FALSE(decrypt_as_documented(kFirstKey, new_block));
    EXPECT_TRUE(decrypt_as_documented(kSecondKey, new_block));
    EXPECT_TRUE(cipher.decrypt_block(old_block, kPosition).ok());
}

TEST_F(BlockCipherTest, StopsUsingADataKeyThatWasReplacedUnderItsNumber) {
    encrypt_bytes(cipher, block);
    keys.set_keys({kSecondKey}, 1);
    EXPECT_TRUE(decrypt_as_documented(kSecondKey, encrypt_bytes(cipher, block)));
}

TEST_F(BlockCipherTest, EveryStoredFormIsRecognized) {
    keys.set_keys(KeyList(kMaxDataKeyCount), kMaxDataKeyCount);
    for (size_t zero_count = 1024; zero_count <= kBlockSize; zero_count += 64) {
        std::fill_n(block.begin(), zero_count, 0);
        Bytes compressed(kBlockSize);
        compressed.resize(compress_block(block, compressed.data()));
        for (const Bytes& plaintext : {compressed, Bytes(block.begin(), block.end()), Bytes(kBlockSize + 1)}) {
            if (plaintext.empty()) continue;
            EXPECT_FALSE(is_encrypted_block(plaintext)) << plaintext.size();
            EXPECT_TRUE(is_encrypted_block(encrypt_bytes(cipher, plaintext))) << plaintext.size();
            EXPECT_FALSE(is_compression_deferred(encrypt_bytes(cipher, plaintext)));
        }
    }
}

}  // namespace
}  // namespace vdarray
