#include "bench/write_stages.h"

#include <cmath>

#include "io/write_tracer.h"

namespace vdarray {
namespace {

StageTotals subtract_totals(StageTotals totals, const StageTotals& other) {
    totals.write_count -= other.write_count;
    for (const auto& [stage, seconds] : other.seconds) totals.seconds[stage] -= seconds;
    return totals;
}

}  // namespace

Json describe_write_stages(const StageSample& before, const StageSample& after, double share) {
    std::vector<StageTotals> increases;
    for (const auto& [min_latency, totals] : after) {
        increases.push_back(before.contains(min_latency) ? subtract_totals(totals, before.at(min_latency)) : totals);
        if (increases.back().write_count < 0) return nullptr;  // A controller has stopped.
    }
    increases.emplace_back();
    const double write_count = share * increases.front().write_count;
    if (write_count == 0) return nullptr;
    // All of `slower` count, and a part of the latency class below it.
    const auto slower =
        std::ranges::find_if(increases, [&](const StageTotals& totals) { return totals.write_count < write_count; });
    StageTotals boundary = subtract_totals(*std::prev(slower), *slower);
    const double boundary_share = (write_count - slower->write_count) / boundary.write_count;
    Json stages;
    for (const std::string_view name : kWriteStageNames) {
        const std::string stage(name);
        stages[stage] =
            std::llround((slower->seconds[stage] + boundary_share * boundary.seconds[stage]) * 1e6 / write_count);
    }
    return stages;
}

}  // namespace vdarray
