#include "drive/log_writer.h"

#include "common/mutation.h"

namespace vdarray {
namespace {

// Leaves room in a device queue of 32 for metadata writes.
constexpr size_t kMaxWritesInFlight = 28;
// Beyond this many writes in flight, each further one must be kMinSizeStep larger to be issued. A busy device then
// gets fewer and larger writes, which lose less of its bandwidth and space to padding.
constexpr size_t kUnrestrictedWriteCount = 4;
constexpr size_t kMinSizeStep = 1 * kKiB;

constexpr size_t kMaxFragmentSize =
    sizeof(FragmentHeader) + (kMaxRecordPayload + kMaxBlocksPerRecord * kEncryptionOverhead) / kDataFragmentCount;

// Above 2,112 bytes, glibc 2.36 copies with REP MOVSB, which is slow on AMD Zen 3. See journal/reference-tail.md.
void copy_in_chunks(ByteSpan source, uint8_t* destination) {
    constexpr size_t kChunkSize = 2 * kKiB;
    for (size_t offset = 0; offset < source.size(); offset += kChunkSize)
        std::memcpy(destination + offset, source.data() + offset, std::min(kChunkSize, source.size() - offset));
}

}  // namespace

LogWriter::LogWriter(Executor& executor, LogRing& ring, LogMetrics& metrics, LogPosition head_position)
    : ring_(ring), metrics_(metrics), durable_position_(head_position), scope_(executor) {}

uint64_t LogWriter::get_required_space(uint64_t fragments_size) {
    constexpr size_t kMinFullWriteSize = kMaxLogWriteSize - sizeof(LogWriteHeader) - kMaxFragmentSize;
    const uint64_t write_count = divide_rounding_up(fragments_size, kMinFullWriteSize) + 1;
    return fragments_size == 0 ? 0 : fragments_size + write_count * (sizeof(LogWriteHeader) + kBlockSize);
}

FragmentLocation LogWriter::append_fragment(const FragmentView& fragment) {
    Write& write = get_open_write(fragment.bytes.size());
    const uint32_t offset = sizeof(LogWriteHeader) + write.header.fragments_size;
    copy_in_chunks(fragment.bytes, write.bytes.data() + offset);
    write.header.add_fragment(fragment);
    schedule_issue();
    return {write.header.position, offset};
}

void LogWriter::append_filler(uint32_t size) {
    if (unissued_count_ > 0) return;
    get_open_write(0).header.size = size;
    schedule_issue();
}

LogWriter::Write& LogWriter::get_open_write(size_t fragment_size) {
    if (unissued_count_ == 0 ||
        sizeof(LogWriteHeader) + writes_.back().header.fragments_size + fragment_size > kMaxLogWriteSize) {
        writes_.push_back({.header = {.position = get_head_position()}, .bytes = Buffer::allocate(kMaxLogWriteSize)});
        ++unissued_count_;
    }
    return writes_.back();
}

void LogWriter::notify_when_durable(LogPosition write_position, Callback<> callback) {
    if (writes_.empty() || write_position >= get_head_position() || !is_rule_enabled(Rule::kSyncLogWrites)) {
        return callback();
    }
    Write& last = writes_.back();
    if (write_position < last.header.position) {
        last.on_prefix_complete.push_back(std::move(callback));
    } else if (last.is_complete) {
        callback();
    } else {
        last.on_complete.push_back(std::move(callback));
    }
}

Future<> LogWriter::wait_until_durable() {
    const Promise<> promise;
    notify_when_durable(durable_position_, [promise] { promise.set_value(); });
    return promise.get_future();
}

// Deferred, so that all the messages of one executor iteration share a write.
void LogWriter::schedule_issue() {
    if (unissued_count_ == 0 || std::exchange(is_issue_scheduled_, true)) return;
    scope_.get_executor().defer([this] { issue_writes(); });
}

void LogWriter::issue_writes() {
    is_issue_scheduled_ = false;
    while (unissued_count_ > 0) {
        Write& write = writes_[writes_.size() - unissued_count_];
        if (!can_issue(write)) return;
        --unissued_count_;
        scope_.spawn(run_write(write));
    }
}

bool LogWriter::can_issue(const Write& write) const {
    if (in_flight_count_ >= kMaxWritesInFlight || write.get_end() > durable_position_ + kLogWriteWindow) return false;
    return write.header.fragments_size + kUnrestrictedWriteCount * kMinSizeStep >= in_flight_count_ * kMinSizeStep;
}

Task<> LogWriter::run_write(Write& write) {
    write.header.durable_position = durable_position_;
    metrics_.record_write(write.header.size, write.header.fragments_size);
    ++in_flight_count_;
    co_await ring_.write(write.header, std::move(write.bytes));
    --in_flight_count_;
    write.is_complete = true;
    for (Callback<>& callback : write.on_complete) callback();
    for (; !writes_.empty() && writes_.front().is_complete; writes_.pop_front()) {
        durable_position_ = writes_.front().get_end();
        for (Callback<>& callback : writes_.front().on_prefix_complete) callback();
    }
    schedule_issue();
}

}  // namespace vdarray
