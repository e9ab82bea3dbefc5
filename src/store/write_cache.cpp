#include "store/write_cache.h"

#include <cmath>

#include "common/mutation.h"
#include "store/write_buffer.h"

namespace vdarray {
namespace {

// Fractions of the capacity. A running flush also holds a segment of 7/5 of its size, which takes the remainder.
constexpr double kRecordMemoryFraction = 0.82;
constexpr double kRunningFlushFraction = 0.125;
constexpr double kMaxLentFraction = 0.9;
// Memtables are loaded in rounds, so that a drive gets the requests of all shards for one part of its ring together.
constexpr uint64_t kRoundsPerMemoryLimit = 8;
constexpr uint64_t kMaxRoundSize = 256 * kMiB;
// A load evicts newer records, which must then be loaded too, only if flush needs it within this many rounds.
constexpr uint64_t kReadAheadRoundCount = 3;
constexpr Duration kReplayProgressTimeout = 1s;
constexpr Duration kLoadSpacing = 100us;  // Starting a whole round in one step would delay requests.
constexpr uint64_t kMinIndexLimit = 2 * kMiB;

}  // namespace

template <typename Getter>
uint64_t WriteCache::sum_buffers(Getter getter) const {
    uint64_t sum = 0;
    for (const WriteBuffer* buffer : buffers_) sum += std::invoke(getter, buffer);
    return sum;
}

void WriteCache::remove_buffer(WriteBuffer& buffer) {
    std::erase(buffers_, &buffer);
    notify_waiting_buffers();
}

uint64_t WriteCache::get_capacity() const { return capacity_scale_ * sum_buffers(&WriteBuffer::get_capacity); }

void WriteCache::set_controller_backlog(const ControllerBacklog& backlog) {
    const double shard_share = 1.0 * buffers_.size() / std::max(backlog.shard_count, buffers_.size());
    const double controller_memory = kRecordMemoryFraction * sum_buffers(&WriteBuffer::get_capacity) / shard_share;
    const double lent_fraction = std::min(kMaxLentFraction, backlog.flushable_bytes / controller_memory);
    const uint64_t flushable_size = sum_buffers(&WriteBuffer::get_flushable_size);
    const double backlog_share = flushable_size / (1.0 + std::max(flushable_size, backlog.flushable_bytes));
    capacity_scale_ = std::lerp(1.0, backlog_share / shard_share, lent_fraction);

    const Instant now = clock_.get_time();
    if (std::exchange(replay_remaining_bytes_, backlog.replay_remaining_bytes) != backlog.replay_remaining_bytes) {
        replay_progress_time_ = now;
    }
    replay_age_ = now - replay_progress_time_ < kReplayProgressTimeout ? backlog.replay_age : 0ns;
    balance_memory();
}

void WriteCache::balance_memory() {
    const uint64_t memory_limit = kRecordMemoryFraction * get_capacity();
    evict_memtables(memory_limit, Instant::min());
    load_memtables(memory_limit);
    // The memory can be held by shards that are unable to flush.
    for (WriteBuffer* buffer : buffers_) {
        while (buffer->is_blocked_by_eviction() && is_rule_enabled(Rule::kAlwaysLoadNextMemtable)) {
            buffer->load_next_memtable(load_round_, 0ns);
        }
    }
    const double index_size = sum_buffers(&WriteBuffer::get_evicted_index_size);
    const uint64_t index_limit = kRecordMemoryFraction * sum_buffers(&WriteBuffer::get_capacity);
    backpressure_ = std::clamp(2 * index_size / std::max(index_limit, kMinIndexLimit) - 1, 0.0, 1.0);
}

void WriteCache::evict_memtables(uint64_t memory_limit, Instant time) {
    while (sum_buffers(&WriteBuffer::get_memory_size) > memory_limit) {
        WriteBuffer& newest = *std::ranges::max(buffers_, {}, &WriteBuffer::get_next_eviction_time);
        if (newest.get_next_eviction_time() <= time) return;
        newest.evict_next_memtable();
    }
}

void WriteCache::load_memtables(uint64_t memory_limit) {
    const uint64_t round_size = std::min(memory_limit / kRoundsPerMemoryLimit, kMaxRoundSize);
    while (sum_buffers(&WriteBuffer::get_loading_size) <= round_size) {
        const uint64_t recovered_size = sum_buffers(&WriteBuffer::get_evicted_recovered_size);
        const uint64_t size =
            std::min(round_size, recovered_size > 0 ? recovered_size : sum_buffers(&WriteBuffer::get_evicted_size));
        // A shard whose headers are still being read would miss the round.
        if (size == 0 || sum_buffers(&WriteBuffer::is_recovering) > 0) return;
        const Instant time = std::ranges::min(buffers_, {}, &WriteBuffer::get_next_load_time)->get_next_load_time();
        const uint64_t older_size = sum_buffers([time](const WriteBuffer* buffer) {
            return buffer->get_size() - buffer->get_evicted_size() - buffer->get_evictable_size_after(time);
        });
        // A recovered record can have fewer fragments left than a new one, so memory protects it first.
        if (recovered_size > 0 ||
            older_size + size <= sum_buffers(&WriteBuffer::get_flushing_size) + kReadAheadRoundCount * round_size) {
            evict_memtables(memory_limit - size, time);
        }
        if (sum_buffers(&WriteBuffer::get_memory_size) + size > memory_limit) return;
        ++load_round_;
        Duration delay{};
        for (uint64_t started_size = 0; started_size < size; delay += kLoadSpacing) {
            started_size += std::ranges::min(buffers_, {}, &WriteBuffer::get_next_load_time)
                                ->load_next_memtable(load_round_, delay);
        }
    }
}

bool WriteCache::can_start_flush(const WriteBuffer& buffer) const {
    if (buffer.get_flushing_size() == 0) return true;
    const uint64_t limit = std::max<uint64_t>(kRunningFlushFraction * get_capacity(), buffer.get_pipeline_size());
    return sum_buffers(&WriteBuffer::get_flushing_size) < limit &&
           std::ranges::min(buffers_, {}, &WriteBuffer::get_waiting_flush_time) == &buffer;
}

void WriteCache::record_flush_demand() {
    if (sum_buffers(&WriteBuffer::has_frozen_memtables) == 0) flush_progress_time_ = clock_.get_time();
}

void WriteCache::record_flush_end() {
    flush_progress_time_ = clock_.get_time();
    notify_waiting_buffers();
}

Duration WriteCache::get_flush_delay() const {
    return sum_buffers(&WriteBuffer::has_frozen_memtables) > 0 ? clock_.get_time() - flush_progress_time_ : 0ns;
}

void WriteCache::notify_waiting_buffers() {
    for (WriteBuffer* buffer : buffers_) {
        if (buffer->get_waiting_flush_time() != Instant::max()) buffer->get_change_condition().notify_all();
    }
}

}  // namespace vdarray
