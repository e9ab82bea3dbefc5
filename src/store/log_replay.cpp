#include "store/log_replay.h"

#include <spdlog/spdlog.h>

namespace vdarray {
namespace {

constexpr Duration kMaxBacklogAge = 1h;

// Returns too much if the shard was idle after its last flush.
Duration estimate_backlog_age(const StoreOptions& options) {
    const uint64_t now_ms = options.runtime.executor.get_unix_time_ms();
    const uint64_t age_ms = now_ms - std::min(now_ms, options.checkpoint.restore_point_ms);
    return std::chrono::milliseconds(std::min<uint64_t>(age_ms, kMaxBacklogAge / 1ms));
}

struct MemtableBuilder {
    void add_header(const RecordHeader& header) {
        if (memtables.empty() || memtables.back()->is_full() || !memtables.back()->can_add_record(header)) {
            finish_last_memtable();
            // Records have no time. The backlog is assumed to have grown steadily, and for the order in the log, over
            // the same period in all shards.
            const auto estimate_time = [this](Duration period) {
                return takeover_time -
                       std::chrono::duration_cast<Duration>((1 - 1.0 * indexed_count / record_count) * period);
            };
            memtables.push_back(
                std::make_shared<Memtable>(limits, estimate_time(backlog_age), estimate_time(kMaxBacklogAge)));
        }
        memtables.back()->index_record(header);
        lost_sectors.update_sectors(get_record_range(header), header.operation == Operation::kLostWrite);
        if (++indexed_count == record_count) finish_last_memtable();
    }
    void finish_last_memtable() const {
        if (!memtables.empty()) memtables.back()->finish_index();
    }

    Memtable::Limits limits;
    Instant takeover_time;
    Duration backlog_age;
    uint64_t record_count = 0;
    uint64_t indexed_count = 0;
    WriteBuffer::MemtableQueue memtables;
    LostSectorSet lost_sectors;
};

}  // namespace

LogReplay::LogReplay(const StoreOptions& options, WriteBuffer& buffer)
    : log_(options.log),
      buffer_(buffer),
      record_count_(options.last_recovered_sequence - options.checkpoint.flushed_sequence),
      scope_(options.runtime.executor) {
    scope_.spawn(load_headers(options.address.shard, estimate_backlog_age(options)));
}

Task<> LogReplay::wait_for_headers() {
    while (!has_all_headers_) co_await progressed_.wait();
}

void LogReplay::record_overwrite(const RecordHeader& header) {
    if (!has_all_headers_) return early_overwrites_.push_back(get_record_range(header));
    lost_sectors_.update_sectors(get_record_range(header), /*is_lost=*/false);
}

Task<> LogReplay::load_headers(ShardId shard, Duration backlog_age) {
    const Instant start_time = scope_.get_executor().get_time();
    // The log may not be usable until the constructor of the store's owner has returned.
    co_await sleep_for(0ns);
    const auto builder = std::make_shared<MemtableBuilder>(
        MemtableBuilder{buffer_.get_memtable_limits(), start_time, backlog_age, record_count_});
    co_await log_.scan_recovered_headers(std::bind_front(&MemtableBuilder::add_header, builder));
    ASSERT_INVARIANT(builder->indexed_count == record_count_, "indexed_count={} record_count={}",
                     builder->indexed_count, record_count_);
    buffer_.add_recovered_memtables(std::exchange(builder->memtables, {}));
    lost_sectors_ = std::move(builder->lost_sectors);
    for (const VolumeRange& range : std::exchange(early_overwrites_, {}))
        lost_sectors_.update_sectors(range, /*is_lost=*/false);
    has_all_headers_ = true;
    progressed_.notify_all();
    if (record_count_ == 0) co_return;
    spdlog::info("shard {}: indexed {} recovered records in {} ms", shard, record_count_,
                 (scope_.get_executor().get_time() - start_time) / 1ms);
}

}  // namespace vdarray
