#pragma once

#include <deque>

#include "store/job_runner.h"
#include "store/memtable.h"
#include "store/payload_arena.h"

namespace vdarray {

// The unflushed records of a shard, as a queue of memtables in sequence order. Recovered records are inserted in front
// of the new ones, which can arrive first.
class WriteBuffer {
public:
    using MemtableQueue = std::deque<std::shared_ptr<Memtable>>;

    WriteBuffer(const StoreOptions& options, JobRunner& jobs);
    WriteBuffer(const WriteBuffer&) = delete;
    ~WriteBuffer();

    void add_record(Record record);
    void add_recovered_header(const RecordHeader& header);
    // Returns 0 if the record needs no payload, has it, or has been flushed.
    size_t get_missing_payload_size(Sequence sequence) const;
    // True if the record's memtable has every payload, and so can be or has been flushed.
    bool is_memtable_loaded(Sequence sequence) const;
    // Ignores a record whose payload is not missing.
    void set_recovered_payload(Record record);

    // Fills `images`, the blocks from `first_key` on, from the memtables that end at or before `last_sequence`.
    // Returns the ascending sequences of the payloads that must be loaded first; if there are any, `images` is invalid.
    std::vector<Sequence> fill_blocks(BlockKey first_key, std::span<BlockImage> images, Sequence last_sequence) const;

    const MemtableQueue& get_memtables() const { return memtables_; }
    // The memtable that takes new records, or null. All others are frozen once the last recovered header is added.
    const Memtable* get_active_memtable() const { return active_; }
    void freeze_active_memtable() { active_ = nullptr; }
    void remove_oldest_memtable();
    // Sizes the next memtables so that they fill a segment at this ratio of input to output bytes.
    void set_compression_ratio(double ratio);
    void set_pool_space(const PoolSpace& pool);

    // Notified when a memtable is created, frozen by its limits, given its last payload or given a discard.
    Condition& get_change_condition() { return changed_; }
    uint64_t get_size() const { return size_; }
    uint64_t get_missing_payload_bytes() const { return missing_payload_bytes_; }
    double get_fill() const { return static_cast<double>(size_ - backlog_allowance_) / capacity_; }
    double get_backpressure() const;

private:
    // Adds `record` to `current`, or to a new memtable at `position`. Leaves `current` null if the memtable is full.
    void insert_record(Record record, Memtable*& current, size_t position);
    Memtable* find_memtable(Sequence sequence) const;

    const Clock& clock_;
    JobRunner& jobs_;
    const uint64_t capacity_;
    double granted_scale_ = 1;
    double capacity_scale_ = 1;
    const size_t segment_block_capacity_;
    Memtable::Limits limits_;
    PayloadArena payloads_;
    MemtableQueue memtables_;
    Memtable* active_ = nullptr;
    Memtable* recovering_ = nullptr;
    size_t recovered_memtable_count_ = 0;
    uint64_t size_ = 0;
    uint64_t missing_payload_bytes_ = 0;
    // Added to `capacity_` while a recovered backlog drains, so that new writes can use the memory that flush frees.
    uint64_t backlog_allowance_ = 0;
    Condition changed_;
};

}  // namespace vdarray
