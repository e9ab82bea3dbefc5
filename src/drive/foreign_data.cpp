#include "drive/foreign_data.h"

#include "drive/mirrored_value.h"

namespace vdarray {
namespace {

// Most file systems and volume managers have metadata within this.
constexpr size_t kSignatureAreaSize = 128 * kKiB;
constexpr size_t kScanChunkSize = 4 * kMiB;

struct ForeignSignature {
    size_t offset;
    std::string_view magic;
};
constexpr std::array<ForeignSignature, 9> kForeignSignatures{{
    {510, "\x55\xaa"},  // A partition table, FAT or NTFS.
    {512, "LABELONE"},  // LVM.
    {4086, "SWAPSPACE2"},
    {0, "LUKS\xba\xbe"},
    {0, "XFSB"},
    {1080, "\x53\xef"},          // ext4.
    {0, "\xfc\x4e\x2b\xa9"},     // MD RAID 1.1.
    {4096, "\xfc\x4e\x2b\xa9"},  // MD RAID 1.2.
    {4120, "\xc6\x85\x73\xf6"},  // bcache and bcachefs.
}};

bool is_zero_block(const uint8_t* block) {
    static constexpr std::array<uint8_t, kBlockSize> kZeros{};
    return std::memcmp(block, kZeros.data(), kBlockSize) == 0;
}

// Returns the offset of the first block from `begin` to `end` that is not all zeros.
Task<std::optional<uint64_t>> find_data(FailStopDisk& disk, uint64_t begin, uint64_t end) {
    for (uint64_t offset = begin; offset < end; offset += kScanChunkSize) {
        const Buffer chunk = co_await disk.read(offset, std::min<uint64_t>(kScanChunkSize, end - offset));
        for (size_t index = 0; index < chunk.size(); index += kBlockSize) {
            if (!is_zero_block(chunk.data() + index)) co_return offset + index;
        }
    }
    co_return std::nullopt;
}

// The second copy of every root lies beyond the signature area, so it survives the zeroing of that area.
Task<bool> has_root_image(FailStopDisk& disk) {
    for (size_t index = 0; index <= kMaxShardCount; ++index) {
        const MirroredRegion region = get_shard_region(index == kMaxShardCount ? kCatalogShard : index);
        if (MirroredValue::contains_image(co_await disk.read(region.offset + region.copy_size, kBlockSize)))
            co_return true;
    }
    co_return false;
}

Status make_foreign_data_error(uint64_t offset) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the log device holds data that is not a vdarray log, at offset {}; correct log_path, or if that "
                      "data is not needed, delete the file or fill the device with zeros (`blkdiscard --zeroout`)",
                      offset);
}

}  // namespace

Task<Status> check_no_foreign_data(FailStopDisk& disk) {
    if (disk.get_properties().is_new) co_return Status();
    const Buffer start = co_await disk.read(0, kSignatureAreaSize);
    if (MirroredValue::contains_image(start)) co_return Status();
    // A crash during the first format can leave any bytes in the first block.
    const std::optional<uint64_t> offset = co_await find_data(disk, kBlockSize, disk.get_size());
    if (!offset) co_return Status();
    // Only drive group 0 writes the catalog's region. Whatever has reused a log device would have data there.
    const bool may_be_log =
        *offset >= kSignatureAreaSize || !co_await find_data(disk, kCatalogRegion.offset, kCatalogRegion.get_end());
    if (may_be_log && co_await has_root_image(disk)) co_return Status();
    co_return make_foreign_data_error(*offset);
}

Task<Status> check_no_foreign_signature(FailStopDisk& disk) {
    const Buffer superblocks = co_await disk.read(0, kSuperblockRegion.get_end());
    for (const auto& [offset, magic] : kForeignSignatures) {
        if (std::memcmp(superblocks.data() + offset, magic.data(), magic.size()) != 0) continue;
        const ByteSpan block = superblocks.get_span().subspan(offset / kBlockSize * kBlockSize, kBlockSize);
        if (!MirroredValue::contains_image(Buffer::copy_from(block))) co_return make_foreign_data_error(offset);
    }
    co_return Status();
}

}  // namespace vdarray
