// Reads runs of records from the logs on a background thread, over connections that carry no appends.
#pragma once

#include <atomic>
#include <map>
#include <variant>

#include "log/record_reader.h"

namespace vdarray {

class BulkLogReader {
public:
    struct LostRecord {
        Sequence sequence = 0;
    };

    // The promise is that of a drive that rejected the reader's epoch.
    template <typename Value>
    using Outcome = std::variant<Value, ShardPromise, LostRecord>;

    BulkLogReader(const Runtime& runtime, const Config& config) : runtime_(runtime), config_(config) {}

    // Both cover every record of source.holders, and retry until they succeed, are rejected or find a lost record.
    Task<Outcome<std::vector<Record>>> read_records(size_t drive_group, RecordSource source, RecordRun run);
    Task<Outcome<Unit>> scan_headers(size_t drive_group, RecordSource source, HeaderConsumer consumer);
    // By drive group.
    std::vector<SlotMask> get_unreachable_slots() const;
    // About how much read_records has received so far, also for unfinished runs. Any thread may call this.
    uint64_t get_received_bytes() const { return received_bytes_.load(std::memory_order_relaxed); }

private:
    struct Connections {
        Connections(const Runtime& runtime, const Config& config, size_t drive_group);

        DriveGroup drives;
        Instant connect_deadline;
        Duration reply_latency{};
    };

    // Runs the task that `start(RecordReader&, run)` returns.
    template <typename Value>
    Task<Outcome<Value>> run_reader(size_t drive_group, RecordSource source, RecordRun run, auto start);

    Runtime runtime_;
    const Config& config_;
    std::map<size_t, Connections> connections_;  // By drive group, from its first use.
    std::atomic<uint64_t> received_bytes_ = 0;
};

}  // namespace vdarray
