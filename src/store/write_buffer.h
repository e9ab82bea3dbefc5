#pragma once

#include <deque>

#include "store/job_runner.h"
#include "store/memtable.h"
#include "store/payload_arena.h"
#include "store/write_throttle.h"

namespace vdarray {

// The unflushed records of a shard, as a queue of memtables in sequence order. The WriteCache decides which memtables
// have their records in memory. Recovered ones start as evicted, in front of the new ones, which can arrive first.
class WriteBuffer {
public:
    using MemtableQueue = std::deque<std::shared_ptr<Memtable>>;

    WriteBuffer(const StoreOptions& options, JobRunner& jobs);
    WriteBuffer(const WriteBuffer&) = delete;
    ~WriteBuffer();

    void add_record(Record record);
    // Makes the next record start a new memtable.
    void end_active_memtable() {
        if (active_ != nullptr) freeze_active_memtable();
    }
    // Called once, before any flush starts.
    void add_recovered_memtables(const MemtableQueue& memtables);
    Memtable::Limits get_memtable_limits() const { return limits_; }

    // That of the next record. Requires the recovered memtables.
    Generation get_generation() const { return generation_; }

    // Fills `images`, the blocks that `filter` sees from `offset` on, from the memtables that end at or before
    // `last_sequence`. If that adds to fetched.missing_sequences, `images` is invalid.
    void fill_blocks(const VersionFilter& filter, uint64_t offset, std::span<BlockImage> images, Sequence last_sequence,
                     FetchedRecords& fetched) const;
    // Reads the missing records from the log, but can omit any once one is flushed. Clears fetched.missing_sequences.
    Task<> fetch_missing_records(FetchedRecords& fetched);

    const MemtableQueue& get_memtables() const { return memtables_; }
    bool is_flushed(Sequence sequence) const {
        return memtables_.empty() || memtables_.front()->get_first_sequence() > sequence;
    }
    // The memtable that takes new records, or null. All others are frozen.
    const Memtable* get_active_memtable() const { return active_; }
    // The oldest memtable whose flush has not started, or null.
    std::shared_ptr<const Memtable> get_next_memtable() const {
        return started_flush_count_ < memtables_.size() ? memtables_[started_flush_count_] : nullptr;
    }
    // True while get_next_memtable() leaves CPU time and memory to the replay of older records. Ends at a heartbeat.
    bool is_flush_deferred() const;
    // Waits for this shard's turn, then freezes get_next_memtable(), which must have its records, and keeps them.
    Task<> start_flush();
    void finish_flush(const Memtable& memtable);
    void remove_oldest_memtable();
    // Sizes the next memtables so that they fill a segment at this ratio of input to output bytes.
    void set_compression_ratio(double ratio);
    void set_pool_space(const PoolSpace& pool);

    // Notified when a memtable is created, frozen by its limits, loaded or given a discard.
    Condition& get_change_condition() { return changed_; }
    uint64_t get_size() const { return size_; }  // Evicted or not.
    uint64_t get_flushable_size() const { return is_flush_deferred() ? flushing_size_ : size_; }
    uint64_t get_unloaded_recovered_bytes() const { return unloaded_recovered_bytes_; }
    uint64_t get_outage_bytes() const { return throttle_.get_outage_bytes(); }
    bool is_near_limit() const { return throttle_.get_backpressure() > 0; }
    double get_backpressure() const { return std::max(throttle_.get_backpressure(), cache_.get_backpressure()); }

    // The rest is for WriteCache. A time is a Memtable::get_log_time(). Sizes are as in Memtable::get_size().
    uint64_t get_capacity() const { return capacity_; }
    uint64_t get_pipeline_size() const { return pipeline_size_; }
    uint64_t get_memory_size() const { return size_ - evicted_size_ + evicted_index_size_; }
    uint64_t get_evicted_size() const { return evicted_size_; }  // Without the memtables that are being loaded.
    uint64_t get_evicted_recovered_size() const { return evicted_recovered_size_; }
    uint64_t get_evicted_index_size() const { return evicted_index_size_; }
    uint64_t get_loading_size() const { return loading_size_; }
    bool has_frozen_memtables() const { return !memtables_.empty() && memtables_.front().get() != active_; }
    uint64_t get_flushing_size() const { return flushing_size_; }
    bool is_recovering() const { return is_recovering_; }
    // These two return Instant::max() if there is no such memtable.
    Instant get_waiting_flush_time() const;
    Instant get_next_load_time() const;
    // Returns Instant::min() if no memtable can be evicted.
    Instant get_next_eviction_time() const;
    uint64_t get_evictable_size_after(Instant time) const;
    // True if the memtables ahead of the oldest evicted one are too small to keep flush busy.
    bool is_blocked_by_eviction() const;
    // Loads the oldest evicted memtable after `delay`, and returns its size.
    uint64_t load_next_memtable(size_t round, Duration delay);
    void evict_next_memtable();

private:
    Instant get_time() const { return loads_.get_executor().get_time(); }
    Memtable& insert_memtable(size_t index, Instant log_time);
    void freeze_active_memtable();
    void add_evicted_memtable(Memtable& memtable);
    Task<> load_memtable(Memtable& memtable, size_t round, Duration delay);
    Task<> fetch_records(std::vector<Sequence> sequences, FetchedRecords& fetched);
    Task<> wait_until_flushed(Sequence sequence);

    StoreLog& log_;
    BlockCipher& cipher_;
    WriteCache& cache_;
    JobRunner& jobs_;
    const uint64_t capacity_;
    const uint64_t pipeline_size_;
    const size_t strip_block_capacity_;
    const size_t injected_flush_block_count_;
    size_t data_strip_count_ = kNarrowDataStripCount;
    double compression_ratio_ = 1;
    const Sequence last_recovered_sequence_;
    const Duration flush_age_;
    Memtable::Limits limits_;
    PayloadArena payloads_;

    MemtableQueue memtables_;
    Memtable* active_ = nullptr;
    Generation generation_;
    bool is_recovering_;
    size_t started_flush_count_ = 0;   // A prefix of `memtables_`.
    size_t finished_flush_count_ = 0;  // Those of them that await their commit.
    Instant commit_progress_time_;
    bool is_waiting_to_flush_ = false;
    std::deque<Memtable*> evictable_;        // Frozen, never evicted, and not being flushed. Ascending.
    std::map<Sequence, Memtable*> evicted_;  // By first sequence. Without those that are being loaded.

    uint64_t size_ = 0;
    uint64_t evicted_size_ = 0;
    uint64_t evicted_recovered_size_ = 0;
    uint64_t evicted_index_size_ = 0;
    uint64_t loading_size_ = 0;
    uint64_t flushing_size_ = 0;
    uint64_t unloaded_recovered_bytes_ = 0;
    WriteThrottle throttle_;
    Condition changed_;
    Condition memtable_removed_;
    TaskScope loads_;
};

}  // namespace vdarray
