#include "store/write_buffer.h"

#include <algorithm>

#include "store/segment_packer.h"

namespace vdarray {
namespace {

constexpr size_t kMinMemtableCount = 3;  // One fills while two are flushed.
// A memtable that overflows its segment causes a nearly empty second one, so the ratio is used with a margin.
constexpr double kCompressionRatioMargin = 0.92;

// Multiples of a shard's share.
constexpr double kMinCapacityScale = 0.25;
// Beyond this, a shard borrows only from shards without unflushed data, so that a bulk writer does not use up the
// memory with which the others outlast a bucket outage, and only if the pool has room for that much new data.
constexpr double kBurstCapacityScale = 4;
constexpr double kCapacityScaleStep = 1.0 / 16;
// A falling limit raises a shard's fill to at most this fraction of it, which throttles its writes without a stall.
constexpr double kMaxFillAfterShrinking = 0.85;
// A shard above its granted limit may refill only the rest of what it flushes, so that the lenders get their memory
// back.
constexpr double kReturnedShareOfFlush = 0.5;

}  // namespace

// Every shard keeps room to double before the next heartbeat. A throttled shard is above half of the limit, so the
// limit does not follow its size, and the loop through the heartbeats cannot oscillate.
double compute_write_buffer_scale(std::span<const double> fills) {
    const double active_count = std::ranges::count_if(fills, [](double fill) { return fill > 0; });
    double scale = std::max(kBurstCapacityScale, fills.size() - std::max(0.0, active_count - 1));
    for (; scale > kMinCapacityScale; scale -= kCapacityScaleStep * std::ceil(scale / kBurstCapacityScale)) {
        double total = 0;
        for (const double fill : fills) {
            total += std::max(fill / kMaxFillAfterShrinking, std::min(scale, 2 * fill + kMinCapacityScale));
        }
        if (total <= fills.size()) break;
    }
    return scale;
}

WriteBuffer::WriteBuffer(const StoreOptions& options, JobRunner& jobs)
    : clock_(options.runtime.executor),
      jobs_(jobs),
      capacity_(options.write_buffer_size),
      segment_block_capacity_(get_segment_block_capacity(options.config.store.strip_size)) {
    set_compression_ratio(1);
}

WriteBuffer::~WriteBuffer() { jobs_.dispose_value(std::move(memtables_)); }

void WriteBuffer::set_compression_ratio(double ratio) {
    limits_.block_count = segment_block_capacity_ *
                          std::clamp<double>(kCompressionRatioMargin * ratio, 1, Memtable::kMaxCompressionRatio);
    // Overwrites add no blocks but still occupy memory and the log, so they too must lead to a flush.
    limits_.size = std::min(2 * limits_.block_count * kBlockSize, capacity_ / kMinMemtableCount);
}

void WriteBuffer::set_pool_space(const PoolSpace& pool) {
    const double free_bytes = 1.0 * pool.capacity_bytes - pool.usage.live_bytes - pool.usage.unmerged_bytes;
    granted_scale_ = std::min(pool.write_buffer_scale, std::max(kBurstCapacityScale, free_bytes / capacity_));
    capacity_scale_ = std::max(granted_scale_, std::min(capacity_scale_, get_fill() / kMaxFillAfterShrinking));
}

void WriteBuffer::add_record(Record record) {
    if (record.header.operation != Operation::kWrite) changed_.notify_all();
    record.payload = payloads_.store_payload(std::move(record.payload));
    insert_record(std::move(record), active_, memtables_.size());
}

void WriteBuffer::add_recovered_header(const RecordHeader& header) {
    const size_t previous_count = memtables_.size();
    const uint64_t previous_size = size_;
    insert_record({.header = header}, recovering_, recovered_memtable_count_);
    recovered_memtable_count_ += memtables_.size() - previous_count;
    backlog_allowance_ += size_ - previous_size;
    missing_payload_bytes_ += header.get_payload_size();
}

void WriteBuffer::insert_record(Record record, Memtable*& current, size_t position) {
    if (current == nullptr || !current->can_add_record(record.header)) {
        const auto memtable = std::make_shared<Memtable>(limits_, clock_.get_time());
        memtables_.insert(memtables_.begin() + position, memtable);
        current = memtable.get();
        changed_.notify_all();
    }
    size_ -= current->get_size();
    current->add_record(std::move(record));
    size_ += current->get_size();
    if (current->is_full()) {
        current = nullptr;
        changed_.notify_all();
    }
}

Memtable* WriteBuffer::find_memtable(Sequence sequence) const {
    const auto next = std::ranges::upper_bound(memtables_, sequence, {}, &Memtable::get_first_sequence);
    return next == memtables_.begin() ? nullptr : std::prev(next)->get();
}

size_t WriteBuffer::get_missing_payload_size(Sequence sequence) const {
    const Memtable* memtable = find_memtable(sequence);
    return memtable == nullptr ? 0 : memtable->get_missing_payload_size(sequence);
}

bool WriteBuffer::is_memtable_loaded(Sequence sequence) const {
    const Memtable* memtable = find_memtable(sequence);
    return memtable == nullptr || memtable->has_all_payloads();
}

void WriteBuffer::set_recovered_payload(Record record) {
    const size_t size = get_missing_payload_size(record.header.sequence);
    if (size == 0) return;
    Memtable& memtable = *find_memtable(record.header.sequence);
    memtable.set_missing_payload(std::move(record));
    missing_payload_bytes_ -= size;
    if (memtable.has_all_payloads()) changed_.notify_all();
}

std::vector<Sequence> WriteBuffer::fill_blocks(BlockKey first_key, std::span<BlockImage> images,
                                               Sequence last_sequence) const {
    std::vector<Sequence> missing_payloads;
    for (auto memtable = memtables_.rbegin(); memtable != memtables_.rend(); ++memtable) {
        if ((*memtable)->get_last_sequence() > last_sequence) continue;
        for (size_t index = 0; index < images.size(); ++index) {
            if (images[index].missing_sectors == 0) continue;
            (*memtable)->fill_block(first_key + index, images[index], missing_payloads);
        }
    }
    std::ranges::sort(missing_payloads);
    missing_payloads.erase(std::unique(missing_payloads.begin(), missing_payloads.end()), missing_payloads.end());
    return missing_payloads;
}

void WriteBuffer::remove_oldest_memtable() {
    const uint64_t flushed_size = memtables_.front()->get_size();
    size_ -= flushed_size;
    capacity_scale_ = std::max(granted_scale_, capacity_scale_ - kReturnedShareOfFlush * flushed_size / capacity_);
    backlog_allowance_ = size_ < capacity_ / 2 ? 0 : std::min(backlog_allowance_, size_);
    jobs_.dispose_value(std::move(memtables_.front()));
    memtables_.pop_front();
}

double WriteBuffer::get_backpressure() const {
    return std::clamp((get_fill() / capacity_scale_ - kSlowdownWriteBufferFill) / (1 - kSlowdownWriteBufferFill), 0.0,
                      1.0);
}

}  // namespace vdarray
