// Decides which unflushed records of one worker's shards are in memory, and in which order they are flushed. The newest
// are evicted first. The oldest are flushed first, because a log is trimmed only behind its slowest shard.
// See journal/write-cache.md.
#pragma once

#include <vector>

#include "io/executor.h"
#include "store/pool_space.h"

namespace vdarray {

class WriteBuffer;

// Its capacity is the sum of its buffers' capacities, plus what it borrows from the controller's other workers.
class WriteCache {
public:
    // Flush first counts as stalled when none has finished for this long.
    static constexpr Duration kFlushStallTimeout = 500ms;

    explicit WriteCache(const Clock& clock) : clock_(clock) {}

    void add_buffer(WriteBuffer& buffer) { buffers_.push_back(&buffer); }
    void remove_buffer(WriteBuffer& buffer);

    // Lends or borrows memory, in proportion to the backlogs of the workers.
    void set_controller_backlog(const ControllerBacklog& backlog);
    // Returns ControllerBacklog::replay_age, or 0 if the replay makes no progress.
    Duration get_replay_age() const { return replay_age_; }
    // Evicts the records that exceed the capacity, or starts to load evicted ones into free memory.
    void balance_memory();
    // True if it is the turn of `buffer`, which is waiting to flush.
    bool can_start_flush(const WriteBuffer& buffer) const;
    // Called before a buffer freezes a memtable, or adds frozen ones.
    void record_flush_demand();
    // Called before a buffer counts the flush as running or as finished.
    void record_flush_start() { notify_waiting_buffers(); }
    void record_flush_end();
    // Returns how long there have been frozen memtables without a flush finishing.
    Duration get_flush_delay() const;
    // Rises from 0 to 1 as the indexes of evicted records grow from half of the memory to all of it.
    double get_backpressure() const { return backpressure_; }

private:
    template <typename Getter>
    uint64_t sum_buffers(Getter getter) const;
    uint64_t get_capacity() const;
    // Evicts only memtables that are newer than `time`.
    void evict_memtables(uint64_t memory_limit, Instant time);
    void load_memtables(uint64_t memory_limit);
    void notify_waiting_buffers();

    const Clock& clock_;
    std::vector<WriteBuffer*> buffers_;
    Instant flush_progress_time_;
    size_t load_round_ = 0;
    uint64_t replay_remaining_bytes_ = 0;
    Instant replay_progress_time_;
    Duration replay_age_{};
    double capacity_scale_ = 1;
    double backpressure_ = 0;
};

}  // namespace vdarray
