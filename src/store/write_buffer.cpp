#include "store/write_buffer.h"

#include <algorithm>

#include "common/mutation.h"
#include "store/manifest.h"
#include "store/segment_packer.h"

namespace vdarray {
namespace {

constexpr size_t kMinMemtableCount = 3;  // One fills while two are flushed.
// A memtable that overflows its segment causes a nearly empty second one, so the ratio is used with a margin.
constexpr double kCompressionRatioMargin = 0.92;
constexpr size_t kMaxRecordsPerFetch = 128;
constexpr size_t kConcurrentFetchCount = 4;
// So that the load, the upload and the commit of small memtables overlap, even if their indexes fill the write buffer.
constexpr uint64_t kMinFlushWindowSize = kMinMemtableCount * kMaxRecordPayload;
// Flushes finish out of order under any load, so a shorter wait for a commit is no sign of an outage.
constexpr Duration kCommitStallTimeout = 2s;

}  // namespace

WriteBuffer::WriteBuffer(const StoreOptions& options, JobRunner& jobs)
    : log_(options.log),
      cipher_(options.cipher),
      cache_(options.write_cache),
      jobs_(jobs),
      capacity_(options.write_buffer_size),
      pipeline_size_(get_segment_pipeline_depth(kNarrowDataStripCount * options.config.store.strip_size) *
                     kNarrowDataStripCount * options.config.store.strip_size),
      strip_block_capacity_(get_segment_block_capacity(options.config.store.strip_size, /*data_strip_count=*/1)),
      injected_flush_block_count_(options.config.injection.flush_block_count),
      last_recovered_sequence_(options.last_recovered_sequence),
      flush_age_(options.config.store.flush_age),
      generation_(get_checkpoint_generation(options.checkpoint)),
      is_recovering_(last_recovered_sequence_ > options.checkpoint.flushed_sequence),
      throttle_(capacity_, options.shard_count, size_),
      loads_(options.runtime.executor) {
    set_compression_ratio(1);
    cache_.add_buffer(*this);
}

WriteBuffer::~WriteBuffer() {
    cache_.remove_buffer(*this);
    jobs_.dispose_value(std::move(memtables_));
}

void WriteBuffer::set_compression_ratio(double ratio) {
    compression_ratio_ = ratio;
    limits_.block_count = data_strip_count_ * strip_block_capacity_ *
                          std::clamp<double>(kCompressionRatioMargin * ratio, 1, Memtable::kMaxCompressionRatio);
    // Overwrites add no blocks but still occupy memory and the log, so they too must lead to a flush.
    limits_.size = std::min(2 * limits_.block_count * kBlockSize, capacity_ / kMinMemtableCount);
    if (injected_flush_block_count_ > 0) limits_.block_count = injected_flush_block_count_;
}

void WriteBuffer::set_pool_space(const PoolSpace& pool) {
    data_strip_count_ = pool.get_data_strip_count();
    set_compression_ratio(compression_ratio_);
    // Flushes that finish behind a stuck one free no memory, and so are no progress.
    const Duration commit_delay = finished_flush_count_ > 0 ? get_time() - commit_progress_time_ : 0ns;
    throttle_.update_conditions(
        pool, std::max(cache_.get_flush_delay(), commit_delay >= kCommitStallTimeout ? commit_delay : 0ns));
    cache_.set_controller_backlog(pool.controller_backlog);
}

void WriteBuffer::add_record(Record record) {
    if (record.header.operation != Operation::kWrite) changed_.notify_all();
    // encode_payload has put an encrypted payload into an arena already.
    if (!record.header.is_encrypted) record.payload = payloads_.store_payload(std::move(record.payload));
    if (active_ != nullptr && !active_->can_add_record(record.header)) freeze_active_memtable();
    if (active_ == nullptr) {
        active_ = &insert_memtable(memtables_.size(), get_time());
        active_->set_generation(generation_);
    }
    size_ += active_->add_record(std::move(record));
    if (active_->is_full()) freeze_active_memtable();
}

void WriteBuffer::freeze_active_memtable() {
    // While recovering, `generation_` stays that of the checkpoint.
    if (!is_recovering_) generation_ = active_->get_next_generation();
    cache_.record_flush_demand();
    evictable_.push_back(std::exchange(active_, nullptr));
    changed_.notify_all();
    cache_.balance_memory();
}

Memtable& WriteBuffer::insert_memtable(size_t index, Instant log_time) {
    changed_.notify_all();
    return **memtables_.insert(memtables_.begin() + index, std::make_shared<Memtable>(limits_, get_time(), log_time));
}

void WriteBuffer::add_recovered_memtables(const MemtableQueue& memtables) {
    cache_.record_flush_demand();
    memtables_.insert(memtables_.begin(), memtables.begin(), memtables.end());
    for (const std::shared_ptr<Memtable>& memtable : memtables) {
        size_ += memtable->get_size();
        unloaded_recovered_bytes_ += memtable->get_payload_bytes();
        evicted_recovered_size_ += memtable->get_size();
        throttle_.record_recovered_bytes(memtable->get_size());
        add_evicted_memtable(*memtable);
    }
    if (std::exchange(is_recovering_, false)) {
        for (const std::shared_ptr<Memtable>& memtable : memtables_) {
            memtable->set_generation(generation_);
            generation_ = memtable->get_next_generation();
        }
    }
    cache_.balance_memory();
}

void WriteBuffer::fill_blocks(const VersionFilter& filter, uint64_t offset, std::span<BlockImage> images,
                              Sequence last_sequence, FetchedRecords& fetched) const {
    for (auto memtable = memtables_.rbegin(); memtable != memtables_.rend(); ++memtable) {
        if ((*memtable)->get_last_sequence() > last_sequence) continue;
        if (!(*memtable)->has_records() && !is_rule_enabled(Rule::kReadEvictedRecords)) continue;
        const BranchId branch = filter.find_visible_branch((*memtable)->get_generation());
        if (branch == kNoBranch) continue;
        const BlockKey first_key = make_block_key(branch, offset);
        for (size_t index = 0; index < images.size(); ++index) {
            if (images[index].missing_sectors == 0) continue;
            (*memtable)->fill_block(first_key + index, filter.get_family(), images[index], fetched, cipher_);
        }
    }
}

Task<> WriteBuffer::fetch_missing_records(FetchedRecords& fetched) {
    std::vector<Sequence> sequences = std::exchange(fetched.missing_sequences, {});
    std::ranges::sort(sequences);
    sequences.erase(std::unique(sequences.begin(), sequences.end()), sequences.end());
    // The caller fills all its blocks again after each call, so one call fetches every record.
    for (std::span remaining(sequences); !remaining.empty();) {
        std::vector<Task<>> fetches;
        while (!remaining.empty() && fetches.size() < kConcurrentFetchCount) {
            const std::span batch = remaining.first(std::min(remaining.size(), kMaxRecordsPerFetch));
            remaining = remaining.subspan(batch.size());
            fetches.push_back(fetch_records({batch.begin(), batch.end()}, fetched));
        }
        co_await await_all(std::move(fetches));
    }
}

Task<> WriteBuffer::fetch_records(std::vector<Sequence> sequences, FetchedRecords& fetched) {
    if (is_flushed(sequences.front())) co_return;
    const auto add_records = [&](std::vector<Record> records) {
        for (Record& record : records) fetched.records.emplace(Sequence{record.header.sequence}, std::move(record));
    };
    Task<> fetch = forward_result(log_.read_records(sequences), add_records);
    if (!is_rule_enabled(Rule::kAbandonFetchOfFlushedRecord)) co_return co_await fetch;
    // The drives free a flushed record, and its fetch then never returns.
    co_await await_either(std::move(fetch), wait_until_flushed(sequences.front()));
}

Task<> WriteBuffer::wait_until_flushed(Sequence sequence) {
    while (!is_flushed(sequence)) co_await memtable_removed_.wait();
}

bool WriteBuffer::is_flush_deferred() const {
    if (cache_.get_replay_age() == 0ns || !throttle_.is_catching_up() || log_.is_nearly_full()) return false;
    const std::shared_ptr<const Memtable> memtable = get_next_memtable();
    return memtable && memtable->get_first_sequence() > last_recovered_sequence_ &&
           loads_.get_executor().get_time() - memtable->get_creation_time() <
               std::min(cache_.get_replay_age(), flush_age_);
}

Task<> WriteBuffer::start_flush() {
    is_waiting_to_flush_ = true;
    while (!cache_.can_start_flush(*this)) co_await changed_.wait();
    is_waiting_to_flush_ = false;
    cache_.record_flush_demand();
    const Memtable* memtable = memtables_[started_flush_count_++].get();
    if (memtable == active_) active_ = nullptr;
    if (!evictable_.empty() && evictable_.front() == memtable) evictable_.pop_front();
    cache_.record_flush_start();
    flushing_size_ += memtable->get_size();
}

void WriteBuffer::finish_flush(const Memtable& memtable) {
    cache_.record_flush_end();
    if (finished_flush_count_++ == 0) commit_progress_time_ = get_time();
    flushing_size_ -= memtable.get_size();
    changed_.notify_all();
}

void WriteBuffer::remove_oldest_memtable() {
    const uint64_t flushed_size = memtables_.front()->get_size();
    size_ -= flushed_size;
    throttle_.record_flushed_bytes(flushed_size);
    jobs_.dispose_value(std::move(memtables_.front()));
    memtables_.pop_front();
    --started_flush_count_;
    --finished_flush_count_;
    commit_progress_time_ = get_time();
    memtable_removed_.notify_all();
    cache_.balance_memory();
}

Instant WriteBuffer::get_waiting_flush_time() const {
    return is_waiting_to_flush_ ? memtables_[started_flush_count_]->get_log_time() : Instant::max();
}

Instant WriteBuffer::get_next_load_time() const {
    return evicted_.empty() ? Instant::max() : evicted_.begin()->second->get_log_time();
}

Instant WriteBuffer::get_next_eviction_time() const {
    if (evictable_.empty() || !throttle_.needs_eviction()) return Instant::min();
    const bool is_about_to_flush = evictable_.back() == memtables_[started_flush_count_].get() &&
                                   (is_waiting_to_flush_ || started_flush_count_ < kMinMemtableCount - 1);
    return is_about_to_flush ? Instant::min() : evictable_.back()->get_log_time();
}

uint64_t WriteBuffer::get_evictable_size_after(Instant time) const {
    uint64_t size = 0;
    if (get_next_eviction_time() <= time) return size;
    for (auto memtable = evictable_.rbegin(); memtable != evictable_.rend() && (*memtable)->get_log_time() > time;
         ++memtable) {
        size += (*memtable)->get_size();
    }
    return size;
}

bool WriteBuffer::is_blocked_by_eviction() const {
    if (evicted_.empty()) return false;
    uint64_t older_size = 0;
    for (auto memtable = memtables_.begin(); older_size < kMinFlushWindowSize; ++memtable) {
        if (memtable->get() == evicted_.begin()->second) return true;
        older_size += (*memtable)->get_size();
    }
    return false;
}

void WriteBuffer::add_evicted_memtable(Memtable& memtable) {
    evicted_.emplace(memtable.get_first_sequence(), &memtable);
    evicted_size_ += memtable.get_size();
    evicted_index_size_ += memtable.get_index_size();
}

void WriteBuffer::evict_next_memtable() {
    Memtable& memtable = *evictable_.back();
    evictable_.pop_back();
    jobs_.dispose_value(memtable.evict_records());
    jobs_.get_metrics().evicted_bytes.Increment(memtable.get_payload_bytes());
    add_evicted_memtable(memtable);
}

uint64_t WriteBuffer::load_next_memtable(size_t round, Duration delay) {
    Memtable& memtable = *evicted_.extract(evicted_.begin()).mapped();
    evicted_size_ -= memtable.get_size();
    evicted_index_size_ -= memtable.get_index_size();
    if (memtable.get_last_sequence() <= last_recovered_sequence_) evicted_recovered_size_ -= memtable.get_size();
    loading_size_ += memtable.get_size();
    loads_.spawn(load_memtable(memtable, round, delay));
    return memtable.get_size();
}

Task<> WriteBuffer::load_memtable(Memtable& memtable, size_t round, Duration delay) {
    co_await sleep_for(delay);
    RecordRun run{memtable.get_first_sequence(), memtable.get_last_sequence(), memtable.get_size(), round,
                  PayloadArena::allocate_slabs(memtable.get_size())};
    memtable.set_records(co_await log_.load_records(std::move(run)));
    loading_size_ -= memtable.get_size();
    if (memtable.get_last_sequence() <= last_recovered_sequence_)
        unloaded_recovered_bytes_ -= memtable.get_payload_bytes();
    jobs_.get_metrics().loaded_bytes.Increment(memtable.get_payload_bytes());
    changed_.notify_all();
    cache_.balance_memory();
}

}  // namespace vdarray
