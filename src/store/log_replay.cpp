#include "store/log_replay.h"

#include <algorithm>

namespace vdarray {
namespace {

constexpr size_t kBlocksIndexedPerStep = 512;
constexpr size_t kFetchSize = 512 * kKiB;
constexpr size_t kMaxSequencesPerFetch = 256;
constexpr size_t kConcurrentFetchCount = 3;

}  // namespace

LogReplay::LogReplay(const StoreOptions& options, WriteBuffer& buffer)
    : log_(options.log),
      buffer_(buffer),
      last_sequence_(options.last_recovered_sequence),
      last_header_sequence_(options.checkpoint.flushed_sequence),
      next_payload_sequence_(last_header_sequence_ + 1),
      scope_(options.runtime.executor) {
    scope_.spawn(load_headers());
}

Task<> LogReplay::wait_for_headers() {
    while (!has_all_headers_) co_await progressed_.wait();
}

Task<> LogReplay::load_headers() {
    // The log may not be usable until the constructor of the store's owner has returned.
    co_await sleep_for(0ns);
    size_t block_count = 0;
    for (auto headers = co_await log_.read_next_headers(); !headers.empty();
         headers = co_await log_.read_next_headers()) {
        for (const RecordHeader& header : headers) {
            buffer_.add_recovered_header(header);
            last_header_sequence_ = header.sequence;
            block_count += 1 + header.get_payload_size() / kBlockSize;
            if (block_count < kBlocksIndexedPerStep) continue;
            block_count = 0;
            co_await sleep_for(0ns);
        }
    }
    ASSERT_INVARIANT(last_header_sequence_ == last_sequence_, "the headers end at sequence={}, expected {}",
                     last_header_sequence_, last_sequence_);
    has_all_headers_ = true;
    progressed_.notify_all();
    for (size_t count = 0; count < kConcurrentFetchCount; ++count) scope_.spawn(load_remaining_payloads());
}

Task<> LogReplay::load_remaining_payloads() {
    while (next_payload_sequence_ <= last_sequence_) {
        std::vector<Sequence> sequences;
        size_t size = 0;
        const Sequence end = std::min(last_sequence_ + 1, next_payload_sequence_ + kMaxSequencesPerFetch);
        for (; next_payload_sequence_ < end && size < kFetchSize; ++next_payload_sequence_) {
            const size_t payload_size = buffer_.get_missing_payload_size(next_payload_sequence_);
            if (payload_size > 0) sequences.push_back(next_payload_sequence_);
            size += payload_size;
        }
        co_await (sequences.empty() ? sleep_for(0ns) : load_payloads(std::move(sequences)));
    }
}

Task<> LogReplay::load_payloads(std::vector<Sequence> sequences) {
    size_t count = 0;
    for (size_t size = 0; count < sequences.size() && size < kFetchSize; ++count) {
        size += buffer_.get_missing_payload_size(sequences[count]);
    }
    sequences.resize(count);
    // Other fetches can load some of these records, which can then be flushed. A fetch that includes a flushed record
    // never returns, so it is replaced by one for the records that are still missing.
    while (!sequences.empty()) {
        TaskScope fetch_scope(scope_.get_executor());
        fetch_scope.spawn(fetch_payloads(sequences));
        while (!buffer_.is_memtable_loaded(sequences.front()) && fetch_scope.get_task_count() > 0) {
            co_await progressed_.wait();
        }
        std::erase_if(sequences, [this](Sequence sequence) { return buffer_.get_missing_payload_size(sequence) == 0; });
    }
}

Task<> LogReplay::fetch_payloads(std::vector<Sequence> sequences) {
    std::vector<Record> records = co_await log_.read_records(std::move(sequences));
    for (Record& record : records) buffer_.set_recovered_payload(std::move(record));
    progressed_.notify_all();
}

}  // namespace vdarray
