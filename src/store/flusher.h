#pragma once

#include "store/block_reader.h"
#include "store/flush_job.h"

namespace vdarray {

// Writes the oldest memtables concurrently, and adds their runs to the manifest in order.
class Flusher {
public:
    Flusher(const StoreOptions& options, JobRunner& jobs, WriteBuffer& buffer, Manifest& manifest, BlockReader& reader);

    // Requires every recovered header to be in the write buffer.
    void start_flushing();
    // Flushes the records up to `sequence` without waiting for a full memtable.
    void request_flush(Sequence sequence);
    // Sets how much may be flushed until the next call. With `may_exceed_credit`, flush slows down without free space,
    // but does not stop.
    void set_pool_space(const PoolSpace& pool, bool may_exceed_credit);
    // These two describe the memtables that only the local checkpoint covers. An earlier owner's are estimated.
    uint64_t get_local_bytes() const { return local_bytes_; }
    Instant get_oldest_local_time() const {
        return local_flushes_.empty() ? Instant::max() : local_flushes_.front().creation_time;
    }

private:
    struct LocalFlush {
        Sequence last_sequence = 0;
        uint64_t size = 0;
        Instant creation_time;
    };
    struct Flush {
        Flush(Manifest& manifest, std::shared_ptr<const Memtable> memtable, uint64_t expected_size)
            : pin(std::in_place, manifest, expected_size), memtable(std::move(memtable)) {}

        std::optional<Manifest::JobPin> pin;
        std::shared_ptr<const Memtable> memtable;
        std::optional<FlushOutput> output;
    };

    Task<> start_flushes();
    Instant get_flush_deadline(const Memtable& memtable) const;
    Task<> run_flush(Flush& flush);
    Task<EarlierBlocks> read_earlier_blocks(const Memtable& memtable);
    void advance_restore_point(size_t flushed_count);
    Task<> commit_flushes();
    Task<> follow_durable_checkpoint();
    void forget_durable_flushes();

    const StoreLog& log_;
    JobRunner& jobs_;
    WriteBuffer& buffer_;
    Manifest& manifest_;
    BlockReader& reader_;
    const Sequence last_recovered_sequence_;
    const Duration flush_age_;
    const uint64_t strip_size_;
    uint64_t segment_size_;
    const size_t max_flush_count_;
    Sequence requested_sequence_ = 0;
    // A flush starts only while this is positive, and subtracts its size.
    int64_t space_credit_ = std::numeric_limits<int64_t>::max();
    uint64_t blocked_heartbeat_count_ = 0;
    bool is_pool_full_ = false;
    std::deque<Flush> flushes_;  // Element `index` is for memtable `index` of the write buffer.
    size_t running_count_ = 0;   // The elements of `flushes_` without output.
    std::deque<LocalFlush> local_flushes_;
    uint64_t local_bytes_ = 0;
    Condition flush_finished_;
    TaskScope scope_;
};

}  // namespace vdarray
