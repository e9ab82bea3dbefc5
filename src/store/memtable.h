#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <set>

#include "format/record.h"
#include "io/executor.h"
#include "store/map_entry.h"

namespace vdarray {

class BlockCipher;

VolumeRange get_record_range(const RecordHeader& header);

// The evicted records that one read has fetched from the log, and those that it still needs.
struct FetchedRecords {
    absl::flat_hash_map<Sequence, Record> records;
    std::vector<Sequence> missing_sequences;
};

// Consecutive records of a shard, about one segment's worth, indexed by block. An evicted memtable has only the index.
// A marker ends a memtable, so all its other records have one generation.
// While a memtable is being flushed it does not change, and any thread may read it.
class Memtable {
public:
    // A record that compresses better counts as if it had this ratio, which bounds the memory of the indexes.
    static constexpr size_t kMaxCompressionRatio = 4;

    struct Limits {
        size_t block_count = 0;
        uint64_t size = 0;
    };

    // Chunks of equal capacity, so that no insertion moves the records and few allocate.
    using RecordChunks = std::vector<std::vector<Record>>;

    Memtable(Limits limits, Instant creation_time, Instant log_time);

    // True if the record fits within the limits. The first record always fits.
    bool can_add_record(const RecordHeader& header) const;
    // These two return the increase of get_size(). A memtable takes all its records through the same one.
    uint64_t add_record(Record record);
    uint64_t index_record(const RecordHeader& header);
    // Call after the last index_record(), and before any look-up.
    void finish_index();
    bool is_full() const {
        return blocks_.size() >= limits_.block_count || size_ >= limits_.size || marker_generation_ != 0;
    }

    // A recovered memtable can precede this one later, so the write buffer provides the generation.
    void set_generation(Generation generation) { generation_ = generation; }
    Generation get_generation() const { return generation_; }
    Generation get_next_generation() const { return std::max(generation_, marker_generation_); }
    BranchId get_highest_branch() const { return highest_branch_; }
    const std::set<FamilyId>& get_dropped_families() const { return dropped_families_; }
    // The sum of the lengths of its Operation::kZeroRange records.
    uint64_t get_discarded_bytes() const { return discarded_bytes_; }

    bool has_records() const { return !record_chunks_.empty(); }
    RecordChunks evict_records() { return std::exchange(record_chunks_, {}); }
    // Takes all the records of an evicted memtable.
    void set_records(std::vector<Record> records);

    // Fills the missing sectors of `image` that these records wrote or zeroed. If that needs an evicted record that
    // `fetched` lacks, adds it to fetched.missing_sequences, and `image` must be discarded.
    void fill_block(BlockKey key, FamilyId family, BlockImage& image, FetchedRecords& fetched,
                    BlockCipher& cipher) const;
    // Returns the block if a single write record supplies all of it. Unlike fill_block, changes no reference count.
    std::optional<BlockView> find_whole_block(BlockKey key) const;
    // Spares find_whole_block a cache miss per block, on a thread other than the one that added the records.
    void prefetch_records() const;
    // Returns the entries of `range`, without locations. Lowers range.end so that there are at most `max_count` blocks
    // and `max_count` discarded ranges.
    EntryList collect_entries(KeyRange& range, size_t max_count) const;
    // Includes every block that these records cover only in part.
    const std::vector<BlockKey>& get_partial_keys() const { return partial_keys_; }
    // Returns the sectors of `key`, which is a partial key, that these records leave unchanged.
    SectorMask get_unchanged_sectors(BlockKey key) const;
    // Returns the payload bytes that no later record of this memtable replaces.
    uint64_t count_surviving_payload_bytes() const;

    Sequence get_first_sequence() const { return first_sequence_; }
    Sequence get_last_sequence() const { return first_sequence_ + record_count_ - 1; }
    Instant get_creation_time() const { return creation_time_; }
    uint64_t get_size() const { return size_; }                    // Payloads and per-record overhead.
    uint64_t get_payload_bytes() const { return payload_bytes_; }  // Before compression.
    // Orders the memtables of different shards as their records lie in the log.
    Instant get_log_time() const { return log_time_; }
    uint64_t get_index_size() const;
    uint64_t get_discarded_block_count() const { return discarded_block_count_; }

private:
    // A record's position, counted from 1. A higher one is newer, and 0 means no record.
    using RecordNumber = uint32_t;
    using SectorRecords = std::array<RecordNumber, kSectorsPerBlock>;
    struct DiscardedRange {
        BlockKey end = 0;
        RecordNumber record = 0;
    };
    struct Discard {
        KeyRange keys;
        RecordNumber record = 0;
    };

    // A RecordNumber for the whole block, or kMixedBlockFlag plus an index into `mixed_blocks_`.
    using BlockRecords = uint32_t;
    static constexpr BlockRecords kMixedBlockFlag = 1U << 31;

    const Record& get_record(RecordNumber number) const {
        return record_chunks_[(number - 1) / records_per_chunk_][(number - 1) % records_per_chunk_];
    }
    const Record* find_record(RecordNumber number, FetchedRecords& fetched) const;
    SectorRecords get_sector_records(BlockRecords block) const;
    void index_sectors(const VolumeRange& range, BlockKey key, RecordNumber record);
    void index_zero_range(const VolumeRange& range, RecordNumber record);
    void index_discarded_blocks(KeyRange keys, RecordNumber record);
    RecordNumber find_discard(BlockKey key) const;

    const Limits limits_;
    const Instant creation_time_;
    const Instant log_time_;
    Sequence first_sequence_ = 0;
    RecordChunks record_chunks_;
    RecordNumber records_per_chunk_ = 256;
    RecordNumber record_count_ = 0;
    // The newest record for each sector, unless `discards_` has a newer one. Reserved up front, so it never rehashes.
    absl::flat_hash_map<BlockKey, BlockRecords> blocks_;
    std::vector<SectorRecords> mixed_blocks_;
    absl::btree_map<BlockKey, DiscardedRange> discards_;  // Disjoint ranges of whole blocks, by first key.
    std::vector<Discard> unindexed_discards_;             // Between index_record() and finish_index().
    std::vector<BlockKey> partial_keys_;
    uint64_t size_ = 0;
    uint64_t payload_bytes_ = 0;
    uint64_t discarded_block_count_ = 0;
    bool has_zero_ranges_ = false;
    Generation generation_ = 0;
    Generation marker_generation_ = 0;
    BranchId highest_branch_ = kNoBranch;
    std::set<FamilyId> dropped_families_;
    uint64_t discarded_bytes_ = 0;
};

}  // namespace vdarray
