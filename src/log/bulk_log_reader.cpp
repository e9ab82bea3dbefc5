#include "log/bulk_log_reader.h"

#include <numeric>

namespace vdarray {
namespace {

// A drive's log thread sends its part of a fetch in one step, and this thread decodes it while it is in the CPU cache.
constexpr uint64_t kFetchSize = 768 * kKiB;
constexpr uint64_t kMaxRecordsPerFetch = 512;
constexpr Duration kConnectTimeout = 50ms;

Task<std::vector<Record>> fetch_records(RecordReader& reader, std::vector<Sequence> sequences, uint64_t size,
                                        std::atomic<uint64_t>& received_bytes) {
    std::vector<Record> records = co_await reader.read_records(std::move(sequences));
    received_bytes.fetch_add(size, std::memory_order_relaxed);
    co_return records;
}

Task<std::vector<Record>> fetch_run(RecordReader& reader, const RecordRun& run, std::atomic<uint64_t>& received_bytes) {
    const uint64_t record_count = run.last_sequence + 1 - run.first_sequence;
    const uint64_t records_per_fetch =
        std::clamp<uint64_t>(record_count * kFetchSize / run.size, 1, kMaxRecordsPerFetch);
    std::vector<Task<std::vector<Record>>> fetches;
    for (uint64_t index = 0; index < record_count; index += records_per_fetch) {
        std::vector<Sequence> sequences(std::min(records_per_fetch, record_count - index));
        std::iota(sequences.begin(), sequences.end(), run.first_sequence + index);
        const uint64_t size = run.size * sequences.size() / record_count;
        fetches.push_back(fetch_records(reader, std::move(sequences), size, received_bytes));
    }
    std::vector<Record> records;
    records.reserve(record_count);
    for (std::vector<Record>& part : co_await await_all(std::move(fetches))) {
        std::ranges::move(part, std::back_inserter(records));
    }
    co_return records;
}

}  // namespace

BulkLogReader::Connections::Connections(const Runtime& runtime, const Config& config, size_t drive_group)
    : drives(runtime, config, drive_group, [] { return DriveHeartbeat{}; }),
      connect_deadline(runtime.executor.get_time() + kConnectTimeout) {}

std::vector<SlotMask> BulkLogReader::get_unreachable_slots() const {
    std::vector<SlotMask> slots(kMaxDriveCount / kDriveGroupSize);
    for (const auto& [group, connections] : connections_) slots[group] = connections.drives.get_unreachable_slots();
    return slots;
}

template <typename Value>
Task<BulkLogReader::Outcome<Value>> BulkLogReader::run_reader(size_t drive_group, RecordSource source, RecordRun run,
                                                              auto start) {
    Executor& executor = runtime_.executor;
    auto& [drives, connect_deadline, reply_latency] =
        connections_.try_emplace(drive_group, runtime_, config_, drive_group).first->second;
    while (drives.get_responding_slots() != kAllSlots && executor.get_time() < connect_deadline) {
        co_await drives.get_changed().wait_for(connect_deadline - executor.get_time());
    }
    const Promise<Outcome<Value>> outcome;
    const auto finish = [&](auto result) { outcome.set_value(std::move(result)); };
    BulkReadState state{run.round, reply_latency, std::move(run.slabs)};
    RecordReader reader(drives, std::move(source), finish, &state);
    reader.set_loss_handler([&](Sequence sequence) { finish(LostRecord{sequence}); }, /*needs_all_drives=*/false);
    TaskScope scope(executor);
    scope.spawn(forward_result(start(reader, run), finish));
    co_return co_await outcome.get_future();
}

Task<BulkLogReader::Outcome<std::vector<Record>>> BulkLogReader::read_records(size_t drive_group, RecordSource source,
                                                                              RecordRun run) {
    return run_reader<std::vector<Record>>(drive_group, std::move(source), std::move(run),
                                           [this](RecordReader& reader, const RecordRun& started_run) {
                                               return fetch_run(reader, started_run, received_bytes_);
                                           });
}

Task<BulkLogReader::Outcome<Unit>> BulkLogReader::scan_headers(size_t drive_group, RecordSource source,
                                                               HeaderConsumer consumer) {
    const Sequence last_sequence = source.holders.get_last_sequence();
    co_return co_await run_reader<Unit>(
        drive_group, std::move(source), {},
        [&](RecordReader& reader, const RecordRun&) { return reader.scan_headers(last_sequence, consumer); });
}

}  // namespace vdarray
