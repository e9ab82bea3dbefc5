#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "format/record.h"
#include "io/executor.h"
#include "store/map_entry.h"

namespace vdarray {

// Consecutive records of a shard, about one segment's worth, indexed by block. A recovered write record is added
// without its payload. Once it is frozen and has every payload, a memtable never changes and any thread may read it.
class Memtable {
public:
    // A record that compresses better counts as if it had this ratio, which bounds the memory of the indexes.
    static constexpr size_t kMaxCompressionRatio = 4;

    struct Limits {
        size_t block_count = 0;
        uint64_t size = 0;
    };

    Memtable(Limits limits, Instant creation_time);

    // True if the record fits within the limits. The first record always fits.
    bool can_add_record(const RecordHeader& header) const;
    void add_record(Record record);
    bool is_full() const { return blocks_.size() >= limits_.block_count || size_ >= limits_.size; }

    // Returns the size of the record's payload if it has not been loaded, and otherwise 0.
    size_t get_missing_payload_size(Sequence sequence) const;
    void set_missing_payload(Record record);
    bool has_all_payloads() const { return missing_payload_count_ == 0; }

    // Fills the missing sectors of `image` that these records wrote or zeroed. If that needs a payload that has not
    // been loaded, adds its sequence to `missing_payloads`, and `image` must be discarded.
    void fill_block(BlockKey key, BlockImage& image, std::vector<Sequence>& missing_payloads) const;
    // Returns the block if a single write record supplies all of it. Unlike fill_block, changes no reference count.
    std::optional<BlockView> find_whole_block(BlockKey key) const;
    // Spares find_whole_block a cache miss per block, on a thread other than the one that added the records.
    void prefetch_records() const;
    // Returns the entries of `range`, without locations. Lowers range.end so that there are at most `max_count` blocks
    // and `max_count` discarded ranges.
    EntryList collect_entries(KeyRange& range, size_t max_count) const;
    // Includes every block that these records cover only in part.
    const std::vector<BlockKey>& get_partial_keys() const { return partial_keys_; }
    // Returns the payload bytes that no later record of this memtable replaces.
    uint64_t count_surviving_payload_bytes() const;

    Sequence get_first_sequence() const { return first_sequence_; }
    Sequence get_last_sequence() const { return first_sequence_ + record_count_ - 1; }
    Instant get_creation_time() const { return creation_time_; }
    uint64_t get_size() const { return size_; }                    // Payloads and per-record overhead.
    uint64_t get_payload_bytes() const { return payload_bytes_; }  // Before compression.
    uint64_t get_discarded_block_count() const { return discarded_block_count_; }

private:
    // A record's position, counted from 1. A higher one is newer, and 0 means no record.
    using RecordNumber = uint32_t;
    using SectorRecords = std::array<RecordNumber, kSectorsPerBlock>;
    struct DiscardedRange {
        BlockKey end = 0;
        RecordNumber record = 0;
    };

    static constexpr size_t kRecordsPerChunk = 256;

    const Record& get_record(RecordNumber number) const {
        return record_chunks_[(number - 1) / kRecordsPerChunk][(number - 1) % kRecordsPerChunk];
    }
    void index_sectors(const VolumeRange& range, BlockKey key, RecordNumber record);
    void index_zero_range(const VolumeRange& range, RecordNumber record);
    void index_discarded_blocks(KeyRange keys, RecordNumber record);
    RecordNumber find_discard(BlockKey key) const;
    void fill_from_record(BlockKey key, const Record& record, SectorMask sectors, BlockImage& image) const;

    const Limits limits_;
    const Instant creation_time_;
    Sequence first_sequence_ = 0;
    // Chunks of kRecordsPerChunk, so that no insertion moves the records and few allocate.
    std::vector<std::vector<Record>> record_chunks_;
    RecordNumber record_count_ = 0;
    // The newest record for each sector, unless `discards_` has a newer one. Reserved up front, so it never rehashes.
    absl::flat_hash_map<BlockKey, SectorRecords> blocks_;
    std::map<BlockKey, DiscardedRange> discards_;  // Disjoint ranges of whole blocks, by first key.
    std::vector<BlockKey> partial_keys_;
    uint64_t size_ = 0;
    uint64_t payload_bytes_ = 0;
    uint64_t discarded_block_count_ = 0;
    size_t missing_payload_count_ = 0;
    bool has_zero_ranges_ = false;
};

}  // namespace vdarray
