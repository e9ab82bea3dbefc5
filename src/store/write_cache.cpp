#include "store/write_cache.h"

#include "common/mutation.h"
#include "store/write_buffer.h"

namespace vdarray {
namespace {

// Fractions of the capacity. A running flush also holds a segment of 7/5 of its size, which takes the remainder.
constexpr double kRecordMemoryFraction = 0.72;
constexpr double kRunningFlushFraction = 0.2;
// Memtables are loaded in rounds, so that a drive gets the requests of all shards for one part of its ring together.
constexpr uint64_t kRoundsPerMemoryLimit = 4;
constexpr uint64_t kMaxRoundSize = 256 * kMiB;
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

void WriteCache::balance_memory() {
    const uint64_t memory_limit = kRecordMemoryFraction * sum_buffers(&WriteBuffer::get_capacity);
    evict_memtables(memory_limit);
    load_memtables(memory_limit);
    // The memory can be held by shards that are unable to flush.
    for (WriteBuffer* buffer : buffers_) {
        while (buffer->is_blocked_by_eviction() && is_rule_enabled(Rule::kAlwaysLoadNextMemtable)) {
            buffer->load_next_memtable(load_round_, 0ns);
        }
    }
    const double index_size = sum_buffers(&WriteBuffer::get_evicted_index_size);
    backpressure_ = std::clamp(2 * index_size / std::max(memory_limit, kMinIndexLimit) - 1, 0.0, 1.0);
}

void WriteCache::evict_memtables(uint64_t memory_limit) {
    if (sum_buffers(&WriteBuffer::get_size) <= memory_limit) return;
    while (true) {
        WriteBuffer& newest = *std::ranges::max(buffers_, {}, &WriteBuffer::get_next_eviction_time);
        const Instant time = newest.get_next_eviction_time();
        const auto has_older_claim = [&](const WriteBuffer* buffer) { return buffer->get_next_load_time() < time; };
        if (time == Instant::min() || (sum_buffers(&WriteBuffer::get_memory_size) <= memory_limit &&
                                       std::ranges::none_of(buffers_, has_older_claim))) {
            return;
        }
        newest.evict_next_memtable();
    }
}

void WriteCache::load_memtables(uint64_t memory_limit) {
    const uint64_t round_size = std::min(memory_limit / kRoundsPerMemoryLimit, kMaxRoundSize);
    while (sum_buffers(&WriteBuffer::get_loading_size) <= round_size) {
        const uint64_t size = std::min(round_size, sum_buffers(&WriteBuffer::get_evicted_size));
        if (size == 0 || sum_buffers(&WriteBuffer::get_memory_size) + size > memory_limit) return;
        // A shard whose headers are still being read would miss the round.
        if (sum_buffers(&WriteBuffer::is_recovering) > 0) return;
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
    const uint64_t limit =
        std::max<uint64_t>(kRunningFlushFraction * sum_buffers(&WriteBuffer::get_capacity), buffer.get_pipeline_size());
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
