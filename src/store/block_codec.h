// The stored form of a block. The length of its plaintext tells the encoding:
//   below kBlockSize   LZ4
//   kBlockSize         uncompressed
//   kBlockSize + 1     uncompressed, then the mask of the sectors that it lacks (see IncompleteBlock)
// Each of them can be encrypted, which is_encrypted_block() tells.
#pragma once

#include <array>

#include "common/status.h"
#include "encryption/block_cipher.h"
#include "store/chunk.h"

namespace vdarray {

// `key` is that of the block map.
inline BlockPosition get_block_position(BlockKey key) { return {get_block_offset(key), get_block_family(key)}; }

constexpr size_t kMaxPlaintextBlockSize = kBlockSize + 1;
constexpr size_t kMaxEncodedBlockSize = kMaxPlaintextBlockSize + kEncryptionOverhead;

struct EncodedBlock {
    ByteSpan bytes;
    uint32_t checksum = 0;  // CRC32C of `bytes`.
};

// A result is valid until the next call, and for as long as the input exists. It is in plaintext, unless it is the
// unchanged input.
class BlockEncoder {
public:
    explicit BlockEncoder(BlockCipher& cipher) : cipher_(cipher) {}

    EncodedBlock encode_block(BlockKey key, const BlockView& block);
    EncodedBlock encode_block(const BlockImage& image);

private:
    std::optional<EncodedBlock> try_compress_block(ByteSpan block);

    BlockCipher& cipher_;
    std::array<uint8_t, kMaxPlaintextBlockSize> scratch_;
};

// Fills the missing sectors of `image` that `encoded`, the stored form of block `key`, holds.
Status decode_block(BlockKey key, const Buffer& encoded, BlockCipher& cipher, BlockImage& image);
// Does the same with a stored chunk.
Task<Status> fill_from_chunk(const ChunkReader& reader, ChunkIdentity identity, BlockCipher& cipher, BlockImage& image);

}  // namespace vdarray
