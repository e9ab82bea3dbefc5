#include "io/write_tracer.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <vector>

#include "common/metrics.h"

namespace vdarray {
namespace {

constexpr size_t kStageCount = kWriteStageNames.size();
constexpr int kIndexBitCount = 9;
constexpr size_t kTraceCount = size_t{1} << kIndexBitCount;
constexpr uint64_t kNoOffset = UINT64_MAX;
constexpr Duration kTraceTimeout = 30s;  // The write of a closed connection has no result.
constexpr auto kLatencyBounds = std::to_array<Duration>(
    {0us, 125us, 250us, 375us, 500us, 625us, 750us, 875us, 1ms, 1250us, 1500us, 2ms, 4ms, 10ms, 30ms, 100ms, 1s});

struct Trace {
    WriteTraceId id = 0;
    uint32_t weight = 0;  // The number of writes that it represents.
    uint64_t tag = 0;
    Instant arrival_time;
    std::array<Instant, kStageCount> end_times{};

    Instant& get_end_time(WriteStage stage) { return end_times[static_cast<size_t>(stage)]; }
};

struct ThreadTraces {
    uint32_t untraced_count = 0;
    uint32_t started_count = 0;
    Duration drive_latency{};
    std::vector<Trace> answered_traces;
    // Apart from `traces`, because every write reads one.
    std::vector<uint64_t> offsets = std::vector(kTraceCount, kNoOffset);
    std::array<Trace, kTraceCount> traces;
};

// Of the writes whose latency is between one element of kLatencyBounds and the next.
struct LatencyClass {
    std::atomic<uint64_t> write_count;
    std::array<std::atomic<double>, kStageCount> stage_seconds;
};

std::array<LatencyClass, kLatencyBounds.size()> latency_classes;
thread_local ThreadTraces* current = nullptr;

size_t get_trace_index(uint64_t offset) { return offset * 0x9E3779B97F4A7C15 >> (64 - kIndexBitCount); }

Trace* find_trace(uint64_t offset) {
    const size_t index = get_trace_index(offset);
    return current != nullptr && current->offsets[index] == offset ? &current->traces[index] : nullptr;
}

void add_to_totals(const Trace& trace) {
    const Duration latency = std::max(trace.end_times.back() - trace.arrival_time, 0ns);
    LatencyClass& totals =
        latency_classes[std::ranges::upper_bound(kLatencyBounds, latency) - kLatencyBounds.begin() - 1];
    totals.write_count.fetch_add(trace.weight, std::memory_order_relaxed);
    Instant start_time = trace.arrival_time;
    for (size_t stage = 0; stage < kStageCount; ++stage) {
        if (trace.end_times[stage] <= start_time) continue;
        const Duration duration = trace.end_times[stage] - std::exchange(start_time, trace.end_times[stage]);
        totals.stage_seconds[stage].fetch_add(trace.weight * (duration / 1.0s), std::memory_order_relaxed);
    }
}

}  // namespace

WriteTracer::WriteTracer() { current = new ThreadTraces; }

WriteTracer::~WriteTracer() { delete std::exchange(current, nullptr); }

void start_write_trace(uint64_t offset, uint64_t tag, Instant arrival_time) {
    if (current == nullptr || ++current->untraced_count < WriteTracer::kSampleInterval) return;
    const size_t index = get_trace_index(offset);
    Trace& trace = current->traces[index];
    if (current->offsets[index] != kNoOffset && arrival_time - trace.arrival_time < kTraceTimeout) return;
    current->offsets[index] = offset;
    const auto id = static_cast<WriteTraceId>(++current->started_count << kIndexBitCount | index);
    trace = {id, std::exchange(current->untraced_count, 0), tag, arrival_time, {std::chrono::steady_clock::now()}};
}

WriteTraceId trace_log_append(uint64_t offset) {
    Trace* trace = find_trace(offset);
    if (trace == nullptr || trace->get_end_time(WriteStage::kScheduling) != Instant()) return 0;
    trace_stage_end(trace->id, WriteStage::kScheduling);
    return trace->id;
}

void trace_stage_end(WriteTraceId id, WriteStage stage) {
    if (id == 0 || current == nullptr) return;
    Trace& trace = current->traces[id % kTraceCount];
    if (trace.id != id || trace.get_end_time(stage) != Instant()) return;
    const Instant now = trace.get_end_time(stage) = std::chrono::steady_clock::now();
    if (stage == WriteStage::kLogDrive) trace.get_end_time(WriteStage::kLogTransport) = now - current->drive_latency;
}

void trace_drive_latency(Duration latency) {
    if (current != nullptr) current->drive_latency = latency;
}

void trace_write_result(uint64_t offset, uint64_t tag) {
    Trace* trace = find_trace(offset);
    if (trace == nullptr || trace->tag != tag) return;
    const bool is_local = trace->get_end_time(WriteStage::kScheduling) != Instant();
    trace_stage_end(trace->id, is_local ? WriteStage::kConfirmation : WriteStage::kForwarding);
    current->answered_traces.push_back(*trace);
    current->offsets[get_trace_index(offset)] = kNoOffset;
}

void trace_sent_replies(Instant now) {
    if (current == nullptr) return;
    for (Trace& trace : current->answered_traces) {
        trace.get_end_time(WriteStage::kReply) = now;
        add_to_totals(trace);
    }
    current->answered_traces.clear();
}

void collect_write_stages(Metrics& metrics) {
    if (std::ranges::all_of(latency_classes, [](const LatencyClass& totals) { return totals.write_count == 0; }))
        return;
    uint64_t write_count = 0;
    std::array<double, kStageCount> stage_seconds{};
    for (size_t index = kLatencyBounds.size(); index-- > 0;) {
        const std::string bound = fmt::format("{}", kLatencyBounds[index] / 1.0s);
        write_count += latency_classes[index].write_count;
        metrics
            .get_counter("traced_writes_total",
                         "Client writes that took at least min_latency seconds, estimated from a sample.",
                         {{"min_latency", bound}})
            .Increment(write_count);
        for (size_t stage = 0; stage < kStageCount; ++stage) {
            stage_seconds[stage] += latency_classes[index].stage_seconds[stage];
            metrics
                .get_counter("write_stage_seconds_total",
                             "Time that the writes of vdarray_traced_writes_total spent in a stage.",
                             {{"min_latency", bound}, {"stage", std::string(kWriteStageNames[stage])}})
                .Increment(stage_seconds[stage]);
        }
    }
}

}  // namespace vdarray
