#include "io/write_tracer.h"

#include <gmock/gmock.h>

#include <thread>

#include "bench/write_stages.h"
#include "common/metrics.h"

namespace vdarray {
namespace {

StageTotals collect_totals(const std::string& min_latency) {
    Metrics metrics;
    collect_write_stages(metrics);
    StageTotals totals{metrics.get_counter("traced_writes_total", "", {{"min_latency", min_latency}}).Value()};
    for (const std::string_view name : kWriteStageNames) {
        const std::string stage(name);
        totals.seconds[stage] =
            metrics.get_counter("write_stage_seconds_total", "", {{"min_latency", min_latency}, {"stage", stage}})
                .Value();
    }
    return totals;
}

TEST(WriteTracerTest, AttributesDelaysToTheirStages) {
    const WriteTracer tracer;
    const StageSample before{{0, collect_totals("1")}};
    constexpr uint64_t kWriteCount = 2UL * WriteTracer::kSampleInterval;
    for (uint64_t tag = 0; tag < kWriteCount; ++tag) {
        start_write_trace(kBlockSize, tag, std::chrono::steady_clock::now() - 1s);
        const WriteTraceId id = trace_log_append(kBlockSize);
        EXPECT_EQ(trace_log_append(kBlockSize), 0) << "a second write to the offset must not share the trace";
        trace_stage_end(id, WriteStage::kBatch);
        std::this_thread::sleep_for(3ms);
        trace_write_result(kBlockSize, tag + 1);
        trace_drive_latency(2ms);
        trace_stage_end(id, WriteStage::kLogDrive);
        trace_stage_end(id, WriteStage::kOrdering);
        trace_write_result(kBlockSize, tag);
        trace_sent_replies(std::chrono::steady_clock::now());
    }
    const StageSample after{{0, collect_totals("1")}};
    EXPECT_EQ(after.at(0).write_count - before.at(0).write_count, kWriteCount);
    const Json stages = describe_write_stages(before, after, 1);
    EXPECT_GE(stages.at("socket").get<int>(), 1'000'000);
    EXPECT_GE(stages.at("log_transport").get<int>(), 1000);
    EXPECT_EQ(stages.at("log_drive").get<int>(), 2000);
    EXPECT_EQ(stages.at("forwarding").get<int>(), 0);
}

TEST(WriteTracerTest, SlowestShareIncludesAPartOfTheBoundaryClass) {
    const StageSample sample{{0, {1000, {{"batch", 0.1}, {"socket", 0.01}}}},
                             {0.001, {5, {{"batch", 0.0005}, {"socket", 0.01}}}}};
    const Json stages = describe_write_stages({}, sample, 0.01);
    EXPECT_EQ(stages.at("batch").get<int>(), 100);
    EXPECT_EQ(stages.at("socket").get<int>(), 1000);
    EXPECT_TRUE(describe_write_stages(sample, sample, 0.01).is_null());
}

}  // namespace
}  // namespace vdarray
