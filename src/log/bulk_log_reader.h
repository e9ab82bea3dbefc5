// Reads runs of records from the logs on a background thread, over connections that carry no appends.
#pragma once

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
};

}  // namespace vdarray
