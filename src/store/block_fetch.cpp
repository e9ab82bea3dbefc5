#include "store/block_fetch.h"

#include <algorithm>

#include "encryption/block_cipher.h"
#include "io/async.h"
#include "store/block_codec.h"

namespace vdarray {
namespace {

constexpr size_t kBlocksPerStep = 64;

bool is_encrypted_uncompressed_block(ByteSpan encoded) {
    return encoded.size() == kBlockSize + kEncryptionOverhead && is_encrypted_block(encoded);
}

}  // namespace

Task<Result<BlockFetch::Images>> fetch_images(const ChunkReader& reader, BlockCipher& cipher, BlockFetch fetch) {
    if (fetch.identities.empty()) co_return std::move(fetch.images);
    const Result<std::vector<Chunk>> chunks = co_await reader.read_chunks(fetch.identities);
    CO_RETURN_IF_ERROR(chunks.status());
    for (size_t index = 0; index < chunks->size(); ++index) {
        if ((index + 1) % kBlocksPerStep == 0) co_await sleep_for(0ns);
        CO_RETURN_IF_ERROR(decode_block(fetch.identities[index].key, (*chunks)[index].bytes, cipher,
                                        fetch.images[fetch.image_indexes[index]]));
    }
    co_return std::move(fetch.images);
}

Task<Result<Buffer>> fetch_range(const ChunkReader& reader, BlockCipher& cipher, BlockFetch fetch, VolumeRange range) {
    Result<std::vector<Chunk>> chunks = std::vector<Chunk>();
    const BlockKey first_key =
        fetch.identities.empty() ? 0 : fetch.identities.front().key - fetch.image_indexes.front();
    if (!fetch.identities.empty()) chunks = co_await reader.read_chunks(std::move(fetch.identities));
    CO_RETURN_IF_ERROR(chunks.status());
    const Buffer blocks = Buffer::allocate(fetch.images.size() * kBlockSize);
    for (size_t index = 0, chunk_index = 0; index < fetch.images.size(); ++index) {
        if ((index + 1) % kBlocksPerStep == 0) co_await sleep_for(0ns);
        BlockImage& image = fetch.images[index];
        uint8_t* destination = blocks.data() + index * kBlockSize;
        if (chunk_index < chunks->size() && fetch.image_indexes[chunk_index] == index) {
            const Buffer& encoded = (*chunks)[chunk_index++].bytes;
            const BlockKey key = first_key + index;
            if (image.missing_sectors == kAllSectors && is_encrypted_uncompressed_block(encoded)) {
                CO_RETURN_IF_ERROR(cipher.decrypt_block(encoded, get_block_position(key), destination));
                continue;
            }
            CO_RETURN_IF_ERROR(decode_block(key, encoded, cipher, image));
        }
        if (image.missing_sectors != 0 || image.lost_sectors != 0) co_return Buffer();
        image.data.empty() ? std::fill_n(destination, kBlockSize, 0)
                           : std::copy_n(image.data.data(), kBlockSize, destination);
    }
    co_return blocks.get_slice(range.offset % kBlockSize, range.length);
}

}  // namespace vdarray
