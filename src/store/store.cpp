#include "store/store.h"

#include "store/compactor.h"
#include "store/flusher.h"
#include "store/group_space.h"

namespace vdarray {
namespace {

class ShardStore final : public Store {
public:
    explicit ShardStore(const StoreOptions& options)
        : applied_sequence_(options.last_recovered_sequence),
          jobs_(options),
          buffer_(options, jobs_),
          replay_(options, buffer_),
          manifest_(options, jobs_),
          reader_(options, jobs_.get_metrics(), buffer_, replay_, manifest_),
          deleter_(options, jobs_, manifest_),
          flusher_(options, jobs_, buffer_, manifest_, reader_),
          compactor_(options, jobs_, manifest_, deleter_),
          scope_(options.runtime.executor) {
        scope_.spawn(run_background_work());
    }

    void apply(Record record) override {
        ASSERT_INVARIANT(record.header.sequence == applied_sequence_ + 1, "sequence={} does not follow {}",
                         record.header.sequence, applied_sequence_);
        ++applied_sequence_;
        buffer_.add_record(std::move(record));
    }
    Task<Result<Buffer>> read(VolumeId volume, uint64_t offset, uint32_t length) override {
        return reader_.read_range({volume, offset, length});
    }
    Task<Result<std::vector<AllocationExtent>>> get_allocation(VolumeId volume, uint64_t offset,
                                                               uint64_t length) override {
        return reader_.get_allocation({volume, offset, length});
    }
    void request_flush() override { flusher_.request_flush(applied_sequence_); }

    double get_backpressure() const override { return std::max(buffer_.get_backpressure(), space_backpressure_); }
    bool is_full() const override { return is_full_; }
    void set_group_space(const GroupSpace& space) override {
        is_full_ = is_group_full(space);
        space_backpressure_ = get_space_backpressure(space);
        buffer_.set_capacity_scale(space.write_buffer_scale);
        flusher_.set_group_space(space);
        compactor_.update_conditions(space, applied_sequence_);
    }

    StoreStatus get_status() const override {
        StoreStatus status{.usage = {.stored_bytes = compactor_.get_stored_bytes(),
                                     .live_bytes = manifest_.get_usage().live_bytes,
                                     .unflushed_bytes = buffer_.get_size() + replay_.estimate_unindexed_bytes()},
                           .replay_remaining_bytes = replay_.get_remaining_bytes(),
                           .write_buffer_fill = buffer_.get_fill(),
                           .is_full = is_full_};
        if (const auto& memtables = buffer_.get_memtables(); !memtables.empty()) {
            status.oldest_unflushed_age = scope_.get_executor().get_time() - memtables.front()->get_creation_time();
        }
        return status;
    }

private:
    Task<> run_background_work() {
        co_await replay_.wait_for_headers();
        flusher_.start_flushing();
        co_await manifest_.wait_until_open();
        compactor_.start_compacting();
        co_await deleter_.sweep_orphans();
    }

    Sequence applied_sequence_;
    bool is_full_ = false;
    double space_backpressure_ = 0;
    JobRunner jobs_;
    WriteBuffer buffer_;
    LogReplay replay_;
    Manifest manifest_;
    BlockReader reader_;
    SegmentDeleter deleter_;
    Flusher flusher_;
    Compactor compactor_;
    TaskScope scope_;
};

}  // namespace

std::unique_ptr<Store> make_store(StoreOptions options) { return std::make_unique<ShardStore>(options); }

}  // namespace vdarray
