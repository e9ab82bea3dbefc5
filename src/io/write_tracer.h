// Measures by stage where a sample of client writes spends its time. See journal/write-stages.md.
//
// Each function acts on the calling thread's WriteTracer, and does nothing without one. Requests carry no trace state:
// a trace is found by the write's offset.
#pragma once

#include <array>
#include <string_view>

#include "common/types.h"

namespace vdarray {

class Metrics;

// In the order in which a write passes them. kForwarding replaces the five before it if another thread owns the shard.
enum class WriteStage : uint8_t {
    kSocket,
    kScheduling,
    kBatch,
    kLogTransport,
    kLogDrive,
    kOrdering,
    kForwarding,
    kConfirmation,
    kReply
};
constexpr auto kWriteStageNames = std::to_array<std::string_view>(
    {"socket", "scheduling", "batch", "log_transport", "log_drive", "ordering", "forwarding", "confirmation", "reply"});

using WriteTraceId = uint32_t;  // 0 if the write is not traced.

// `tag` distinguishes concurrent writes to `offset`. `arrival_time` is when the last bytes reached the socket.
void start_write_trace(uint64_t offset, uint64_t tag, Instant arrival_time);
// Ends kScheduling.
WriteTraceId trace_log_append(uint64_t offset);
// Ends `stage`, unless it has ended. The end of kLogDrive also ends kLogTransport, earlier by the last drive latency.
void trace_stage_end(WriteTraceId id, WriteStage stage);
// Reports the time that a drive took for the append whose reply the calling thread handles next.
void trace_drive_latency(Duration latency);
// Ends kConfirmation.
void trace_write_result(uint64_t offset, uint64_t tag);
// Ends kReply of the writes that have a result.
void trace_sent_replies(Instant now);

// Adds the totals of all threads of this process.
void collect_write_stages(Metrics& metrics);

// Traces the writes of the thread that constructs it.
class WriteTracer {
public:
    static constexpr uint32_t kSampleInterval = 17;  // A prime, so that no position in a client's batches is favored.

    WriteTracer();
    WriteTracer(const WriteTracer&) = delete;
    ~WriteTracer();
};

}  // namespace vdarray
