#include "store/flusher.h"

#include "store/collection_policy.h"
#include "store/segment_packer.h"

namespace vdarray {
namespace {

constexpr Duration kDiscardFlushAge = 1s;
constexpr size_t kPartialKeysPerStep = 64;
constexpr size_t kPartialBlocksPerRead = 16'384;
// After one such read has taken this long, the remaining partial blocks are stored incomplete, so that one volume's
// slow reads fill no log.
constexpr Duration kPartialBlockReadTimeout = 2s;
// Without free space an idle flusher still writes one segment in this many heartbeats, in case collection is stuck.
constexpr uint64_t kMaxHeartbeatsPerFlush = 50;
// Flushes commit in order, so one slow upload holds back the finished ones behind it.
constexpr size_t kUncommittedFlushesPerRunningFlush = 4;
// A small segment needs as many requests as a full one. While the bucket lacks this many flushes, further small ones
// only delay them. See journal/small-flushes-under-a-rate-limit.md.
constexpr size_t kBacklogFlushCount = 4;
constexpr Duration kMinBacklogFlushAge = 3s;

}  // namespace

Flusher::Flusher(const StoreOptions& options, JobRunner& jobs, WriteBuffer& buffer, Manifest& manifest,
                 BlockReader& reader)
    : log_(options.log),
      jobs_(jobs),
      buffer_(buffer),
      manifest_(manifest),
      reader_(reader),
      last_recovered_sequence_(options.last_recovered_sequence),
      flush_age_(options.config.store.flush_age),
      strip_size_(options.config.store.strip_size),
      segment_size_(kNarrowDataStripCount * strip_size_),
      max_flush_count_(get_segment_pipeline_depth(segment_size_)),
      scope_(options.runtime.executor) {
    const std::optional<Checkpoint>& durable = options.durable_checkpoint;
    if (durable && durable->flushed_sequence < options.checkpoint.flushed_sequence) {
        local_bytes_ = (options.checkpoint.flushed_sequence - durable->flushed_sequence) * kBlockSize;
        local_flushes_.push_back(
            {options.checkpoint.flushed_sequence, local_bytes_, options.runtime.executor.get_time()});
    }
}

void Flusher::start_flushing() {
    scope_.spawn(start_flushes());
    scope_.spawn(commit_flushes());
    scope_.spawn(follow_durable_checkpoint());
}

void Flusher::request_flush(Sequence sequence) {
    requested_sequence_ = sequence;
    buffer_.get_change_condition().notify_all();
}

void Flusher::set_pool_space(const PoolSpace& pool, bool may_exceed_credit) {
    segment_size_ = pool.get_data_strip_count() * strip_size_;
    is_pool_full_ = is_pool_full(pool);
    const uint64_t credit = get_flush_credit(pool, buffer_.get_size(), segment_size_, log_.is_nearly_full());
    space_credit_ = std::min<int64_t>(space_credit_, 0) + credit;
    blocked_heartbeat_count_ = space_credit_ <= 0 && flushes_.empty() ? blocked_heartbeat_count_ + 1 : 0;
    if (may_exceed_credit && blocked_heartbeat_count_ >= kMaxHeartbeatsPerFlush) space_credit_ = 1;
    buffer_.get_change_condition().notify_all();
}

Task<> Flusher::start_flushes() {
    Condition& changed = buffer_.get_change_condition();
    for (;;) {
        const std::shared_ptr<const Memtable> memtable = buffer_.get_next_memtable();
        if (!memtable || !memtable->has_records() || buffer_.is_flush_deferred() ||
            running_count_ >= max_flush_count_ ||
            flushes_.size() >= kUncommittedFlushesPerRunningFlush * max_flush_count_ || space_credit_ <= 0) {
            co_await changed.wait();
            continue;
        }
        // Freezing only when the flush can start lets a memtable fill up behind a backlog.
        const Duration delay = get_flush_deadline(*memtable) - scope_.get_executor().get_time();
        if (memtable.get() == buffer_.get_active_memtable() && delay > 0ns) {
            co_await changed.wait_for(delay);
            continue;
        }
        co_await buffer_.start_flush();
        const uint64_t expected_size = std::min(memtable->get_size(), segment_size_);
        space_credit_ -= expected_size;
        blocked_heartbeat_count_ = 0;
        ++running_count_;
        scope_.spawn(run_flush(flushes_.emplace_back(manifest_, memtable, expected_size)));
    }
}

Instant Flusher::get_flush_deadline(const Memtable& memtable) const {
    const bool has_backlog = flushes_.size() + local_flushes_.size() >= kBacklogFlushCount;
    const Duration min_age = has_backlog ? kMinBacklogFlushAge : 0ns;
    // The log is trimmed in order, so a request gains nothing until the backlog is uploaded.
    if (memtable.get_first_sequence() <= requested_sequence_) return memtable.get_creation_time() + min_age;
    // Other shards can push this one's limit below the size at which a memtable is full.
    if (flushes_.empty() && buffer_.is_near_limit()) return memtable.get_creation_time();
    const bool can_free_space =
        (is_pool_full_ && memtable.get_discarded_block_count() > 0) ||
        is_discard_significant(memtable.get_discarded_block_count(), manifest_.get_usage().stored_bytes);
    const Duration age = can_free_space ? std::min(flush_age_, kDiscardFlushAge) : flush_age_;
    return memtable.get_creation_time() + std::max(age, min_age);
}

Task<> Flusher::run_flush(Flush& flush) {
    // An earlier owner can have had a later catalog.
    while (!jobs_.get_version_tree()->can_resolve_dataset({flush.memtable->get_highest_branch()})) {
        co_await buffer_.get_change_condition().wait();
    }
    FlushInput input{flush.memtable, co_await read_earlier_blocks(*flush.memtable)};
    std::shared_ptr<const VersionTree> tree = manifest_.get_pruning_tree(flush.memtable->get_last_sequence());
    if (!tree->can_resolve_dataset({flush.memtable->get_highest_branch()})) tree = jobs_.get_version_tree();
    flush.output = co_await jobs_.run_job(
        [input = std::move(input)](const JobContext& context) { return write_memtable(context, input); },
        flush.pin->get_size(), std::move(tree));
    --running_count_;
    buffer_.finish_flush(*flush.memtable);
    flush_finished_.notify_all();
}

Task<EarlierBlocks> Flusher::read_earlier_blocks(const Memtable& memtable) {
    EarlierBlocks blocks;
    for (size_t count = 0; const BlockKey key : memtable.get_partial_keys()) {
        if (const SectorMask sectors = memtable.get_unchanged_sectors(key); sectors != 0) {
            blocks.keys.push_back(key);
            blocks.images.push_back({.missing_sectors = sectors});
        }
        if (++count % kPartialKeysPerStep == 0) co_await sleep_for(0ns);
    }
    for (size_t first = 0; first < blocks.keys.size(); first += kPartialBlocksPerRead) {
        const size_t count = std::min(kPartialBlocksPerRead, blocks.keys.size() - first);
        Task<> read =
            reader_.read_blocks(std::span(blocks.keys).subspan(first, count), memtable.get_first_sequence() - 1,
                                std::span(blocks.images).subspan(first, count));
        if (!co_await await_with_timeout(std::move(read), kPartialBlockReadTimeout)) break;
    }
    co_return blocks;
}

// A write is acknowledged after its memtable is created, unless an earlier owner acknowledged it.
void Flusher::advance_restore_point(size_t flushed_count) {
    const WriteBuffer::MemtableQueue& memtables = buffer_.get_memtables();
    if (memtables[flushed_count - 1]->get_last_sequence() < last_recovered_sequence_) return;
    const Executor& executor = scope_.get_executor();
    const Duration age =
        flushed_count == memtables.size() ? 0ns : executor.get_time() - memtables[flushed_count]->get_creation_time();
    manifest_.set_restore_point(executor.get_unix_time_ms() -
                                std::chrono::ceil<std::chrono::milliseconds>(age).count());
}

Task<> Flusher::commit_flushes() {
    co_await manifest_.wait_until_open();
    for (;;) {
        while (flushes_.empty() || !flushes_.front().output) co_await flush_finished_.wait();
        while (manifest_.get_run_count() >= Manifest::kMaxRunCount) co_await manifest_.get_change_condition().wait();
        size_t count = 0;
        for (; count < std::min(flushes_.size(), max_flush_count_) && flushes_[count].output; ++count) {
            if (count > 0 && manifest_.is_capture_pending(flushes_[count - 1].memtable->get_last_sequence())) break;
            Flush& flush = flushes_[count];
            manifest_.add_flushed_run(flush.output->run, flush.memtable->get_last_sequence(),
                                      flush.memtable->get_next_generation());
            flush.pin.reset();
            if (flush.output->compression_ratio) buffer_.set_compression_ratio(*flush.output->compression_ratio);
        }
        advance_restore_point(count);
        // Until then, reads see these memtables on top of their own runs, which gives the same contents.
        co_await manifest_.commit_changes_locally();
        for (; count > 0; --count) {
            const Memtable& memtable = *flushes_.front().memtable;
            local_flushes_.push_back({memtable.get_last_sequence(), memtable.get_size(), memtable.get_creation_time()});
            local_bytes_ += memtable.get_size();
            flushes_.pop_front();
            buffer_.remove_oldest_memtable();
        }
        forget_durable_flushes();
        buffer_.get_change_condition().notify_all();
    }
}

Task<> Flusher::follow_durable_checkpoint() {
    for (;;) {
        co_await manifest_.wait_for_commit();
        forget_durable_flushes();
    }
}

void Flusher::forget_durable_flushes() {
    while (!local_flushes_.empty() && local_flushes_.front().last_sequence <= manifest_.get_durable_sequence()) {
        local_bytes_ -= local_flushes_.front().size;
        local_flushes_.pop_front();
        if (flushes_.size() + local_flushes_.size() + 1 == kBacklogFlushCount)
            buffer_.get_change_condition().notify_all();
    }
}

}  // namespace vdarray
