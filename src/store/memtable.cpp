#include "store/memtable.h"

#include <algorithm>

#include "common/assert.h"
#include "common/bytes.h"
#include "encryption/block_cipher.h"
#include "format/compression.h"

namespace vdarray {
namespace {

constexpr size_t kMaxRehashedBlockCount = 256;

size_t get_block_index(const RecordHeader& header, BlockKey key) {
    return key - make_block_key(header.branch, header.offset);
}

void fill_from_record(BlockKey key, FamilyId family, const Record& record, SectorMask sectors, BlockCipher& cipher,
                      BlockImage& image) {
    if (record.header.operation == Operation::kLostWrite) return image.mark_sectors_lost(sectors);
    if (record.payload.empty()) return image.fill_zeros(sectors);
    const RecordHeader& header = record.header;
    if (!header.is_encrypted && !cipher.accepts_plaintext()) return image.mark_sectors_lost(sectors);
    const BlockPosition position{get_block_offset(key), family, get_record_range(header).get_sectors(key)};
    const size_t block_index = get_block_index(header, key);
    const std::optional<PayloadPart> part = find_payload_part(record, block_index);
    if (!part) return image.mark_sectors_lost(sectors);
    Result<Buffer> data =
        header.is_encrypted ? cipher.decrypt_block(ByteSpan(record.payload).subspan(part->offset, part->size), position)
                            : record.payload.get_slice(part->offset, part->size);
    if (data.ok() && part->is_compressed) data = decompress_block(*data);
    // The catalog of a forced takeover can lack the data key.
    if (!data.ok()) return image.mark_sectors_lost(sectors);
    image.fill_sectors(sectors, *data, block_index == 0 ? header.offset % kBlockSize / kSectorSize : 0);
}

}  // namespace

VolumeRange get_record_range(const RecordHeader& header) {
    if (header.operation == Operation::kDropVolume) return {header.branch, 0, kMaxAddressableVolumeSize};
    return {header.branch, header.offset, header.length};
}

Memtable::Memtable(Limits limits, Instant creation_time, Instant log_time)
    : limits_(limits), creation_time_(creation_time), log_time_(log_time) {
    blocks_.reserve(std::min<size_t>(limits.block_count, limits.size / kSectorSize) + kMaxBlocksPerRecord);
}

bool Memtable::can_add_record(const RecordHeader& header) const {
    if (record_count_ == 0 || !header.is_write()) return true;
    return blocks_.size() + get_record_range(header).get_overlapped_keys().get_block_count() <= limits_.block_count;
}

uint64_t Memtable::add_record(Record record) {
    if (record_count_ % records_per_chunk_ == 0) record_chunks_.emplace_back().reserve(records_per_chunk_);
    return index_record(record_chunks_.back().emplace_back(std::move(record)).header);
}

uint64_t Memtable::index_record(const RecordHeader& header) {
    const RecordNumber number = ++record_count_;
    if (number == 1) first_sequence_ = header.sequence;
    payload_bytes_ += header.get_data_size();
    const uint64_t size =
        sizeof(Record) + std::max(header.get_payload_size(), header.get_data_size() / kMaxCompressionRatio);
    size_ += size;

    if (header.is_marker()) {
        marker_generation_ = header.get_marker_generation();
        // Snapshots during an outage of the bucket leave many small memtables.
        if (blocks_.size() <= kMaxRehashedBlockCount) blocks_.rehash(0);
        return size;
    }
    highest_branch_ = std::max(highest_branch_, header.branch);
    if (header.operation == Operation::kDropVolume) dropped_families_.insert(get_first_branch_family(header.branch));
    if (header.operation == Operation::kZeroRange) discarded_bytes_ += header.length;
    const VolumeRange range = get_record_range(header);
    if (range.length == 0) return size;
    if (header.is_write()) {
        has_zero_ranges_ |= header.operation == Operation::kLostWrite;  // It has no payload either.
        const KeyRange keys = range.get_overlapped_keys();
        for (BlockKey key = keys.begin; key < keys.end; ++key) index_sectors(range, key, number);
    } else {
        index_zero_range(range, number);
    }
    return size;
}

Memtable::SectorRecords Memtable::get_sector_records(BlockRecords block) const {
    if (block >= kMixedBlockFlag) return mixed_blocks_[block - kMixedBlockFlag];
    SectorRecords numbers;
    numbers.fill(block);
    return numbers;
}

void Memtable::index_sectors(const VolumeRange& range, BlockKey key, RecordNumber record) {
    const SectorMask sectors = range.get_sectors(key);
    BlockRecords& block = blocks_[key];
    if (sectors == kAllSectors) {
        block = record;
        return;
    }
    if (block == 0) partial_keys_.push_back(key);
    if (block < kMixedBlockFlag) {
        mixed_blocks_.push_back(get_sector_records(block));
        block = kMixedBlockFlag + mixed_blocks_.size() - 1;
    }
    SectorRecords& numbers = mixed_blocks_[block - kMixedBlockFlag];
    for (size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
        if ((sectors >> sector & 1) != 0) numbers[sector] = record;
    }
}

void Memtable::index_zero_range(const VolumeRange& range, RecordNumber record) {
    has_zero_ranges_ = true;
    KeyRange keys = range.get_overlapped_keys();
    if (range.get_sectors(keys.begin) != kAllSectors) index_sectors(range, keys.begin++, record);
    if (keys.begin < keys.end && range.get_sectors(keys.end - 1) != kAllSectors) {
        index_sectors(range, --keys.end, record);
    }
    if (keys.begin >= keys.end) return;
    discarded_block_count_ += keys.get_block_count();
    has_records() ? index_discarded_blocks(keys, record) : unindexed_discards_.push_back({keys, record});
}

// Insertions in key order miss the CPU's cache far less. Only overlapping discards need the order of their records.
void Memtable::finish_index() {
    std::vector<Discard> discards = std::exchange(unindexed_discards_, {});
    std::ranges::sort(discards, {}, [](const Discard& discard) { return discard.keys.begin; });
    for (auto first = discards.begin(); first != discards.end();) {
        auto last = first;
        for (BlockKey end = first->keys.end; last != discards.end() && last->keys.begin < end; ++last) {
            end = std::max(end, last->keys.end);
        }
        std::ranges::sort(first, last, {}, &Discard::record);
        discards_.emplace_hint(discards_.end(), first->keys.begin, DiscardedRange{first->keys.end, first->record});
        while (++first != last) index_discarded_blocks(first->keys, first->record);
    }
}

void Memtable::index_discarded_blocks(KeyRange keys, RecordNumber record) {
    auto next = discards_.lower_bound(keys.begin);
    DiscardedRange last_range;  // The last one that begins below keys.end.
    if (next != discards_.begin()) {
        DiscardedRange& previous = std::prev(next)->second;
        last_range = previous;
        previous.end = std::min(previous.end, keys.begin);
    }
    for (; next != discards_.end() && next->first < keys.end; next = discards_.erase(next)) last_range = next->second;
    if (last_range.end > keys.end) next = discards_.emplace_hint(next, keys.end, last_range);
    discards_.emplace_hint(next, keys.begin, DiscardedRange{keys.end, record});
}

Memtable::RecordNumber Memtable::find_discard(BlockKey key) const {
    const auto next = discards_.upper_bound(key);
    if (next == discards_.begin()) return 0;
    const DiscardedRange& range = std::prev(next)->second;
    return key < range.end ? range.record : 0;
}

uint64_t Memtable::get_index_size() const {
    constexpr size_t kMapNodeSize = 64;
    return sizeof(Memtable) + blocks_.capacity() * (sizeof(*blocks_.begin()) + 1) +
           mixed_blocks_.capacity() * sizeof(SectorRecords) + partial_keys_.capacity() * sizeof(BlockKey) +
           discards_.size() * kMapNodeSize;
}

void Memtable::set_records(std::vector<Record> records) {
    ASSERT_INVARIANT(!has_records() && records.size() == record_count_, "loaded {} records, expected record_count={}",
                     records.size(), record_count_);
    records_per_chunk_ = record_count_;
    record_chunks_.push_back(std::move(records));
}

const Record* Memtable::find_record(RecordNumber number, FetchedRecords& fetched) const {
    if (has_records()) return &get_record(number);
    const Sequence sequence = first_sequence_ + number - 1;
    if (const auto record = fetched.records.find(sequence); record != fetched.records.end()) return &record->second;
    fetched.missing_sequences.push_back(sequence);
    return nullptr;
}

void Memtable::fill_block(BlockKey key, FamilyId family, BlockImage& image, FetchedRecords& fetched,
                          BlockCipher& cipher) const {
    const RecordNumber discard = find_discard(key);
    if (const auto block = blocks_.find(key); block != blocks_.end()) {
        const SectorRecords numbers = get_sector_records(block->second);
        for (size_t first = 0; first < kSectorsPerBlock; ++first) {
            if (numbers[first] <= discard || (image.missing_sectors >> first & 1) == 0) continue;
            SectorMask sectors = 0;
            for (size_t sector = first; sector < kSectorsPerBlock; ++sector) {
                if (numbers[sector] == numbers[first]) sectors |= 1U << sector;
            }
            const Record* record = find_record(numbers[first], fetched);
            record == nullptr ? image.fill_zeros(sectors)
                              : fill_from_record(key, family, *record, sectors, cipher, image);
        }
    }
    if (discard != 0) image.fill_zeros();
}

std::optional<BlockView> Memtable::find_whole_block(BlockKey key) const {
    const auto block = blocks_.find(key);
    if (block == blocks_.end()) return std::nullopt;
    const RecordNumber number = block->second;
    if (number >= kMixedBlockFlag || number <= find_discard(key)) return std::nullopt;
    const Record& record = get_record(number);
    if (record.payload.empty()) return std::nullopt;
    const std::optional<PayloadPart> part = find_payload_part(record, get_block_index(record.header, key));
    if (!part) return std::nullopt;
    return BlockView{
        ByteSpan(record.payload).subspan(part->offset, part->size),
        part->size == record.payload.size() ? std::optional(record.header.payload_checksum) : std::nullopt};
}

SectorMask Memtable::get_unchanged_sectors(BlockKey key) const {
    if (find_discard(key) != 0) return 0;
    const SectorRecords numbers = get_sector_records(blocks_.at(key));
    SectorMask sectors = 0;
    for (size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
        if (numbers[sector] == 0) sectors |= 1U << sector;
    }
    return sectors;
}

void Memtable::prefetch_records() const {
    for (const std::vector<Record>& chunk : record_chunks_) {
        prefetch_bytes({reinterpret_cast<const uint8_t*>(chunk.data()), chunk.size() * sizeof(Record)});
    }
}

EntryList Memtable::collect_entries(KeyRange& range, size_t max_count) const {
    const auto get_version = [this](BlockKey key) { return make_block_version(get_block_branch(key), generation_); };
    EntryList tombstones;
    auto discard = discards_.upper_bound(range.begin);
    if (discard != discards_.begin()) --discard;
    for (; discard != discards_.end() && discard->first < range.end; ++discard) {
        if (tombstones.size() == max_count) range.end = discard->first;
        tombstones.push_back({.keys = {discard->first, discard->second.end}, .version = get_version(discard->first)});
    }

    std::vector<BlockKey> keys;
    for (const auto& [key, block] : blocks_) {
        if (key >= range.begin && key < range.end && std::ranges::max(get_sector_records(block)) > find_discard(key))
            keys.push_back(key);
    }
    if (keys.size() > max_count) {
        std::ranges::nth_element(keys, keys.begin() + max_count);
        range.end = keys[max_count];
        keys.resize(max_count);
    }
    std::ranges::sort(keys);

    std::vector<EntryList> lists(2);
    lists.front().reserve(keys.size());
    for (const BlockKey key : keys) lists.front().push_back({{key, key + 1}, {.length = kBlockSize}, get_version(key)});
    lists.back() = clip_entries(tombstones, range);
    return overlay_entries(std::move(lists));
}

uint64_t Memtable::count_surviving_payload_bytes() const {
    uint64_t sector_count = 0;
    for (const auto& [key, block] : blocks_) {
        const RecordNumber discard = find_discard(key);
        sector_count += std::ranges::count_if(get_sector_records(block), [&](RecordNumber number) {
            return number > discard && (!has_zero_ranges_ || !get_record(number).payload.empty());
        });
    }
    return sector_count * kSectorSize;
}

}  // namespace vdarray
