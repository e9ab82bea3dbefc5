// The results of a benchmark as JSON, which docs/benchmarking.md describes, and as text.
#pragma once

#include "admin/json.h"
#include "bench/phase_statistics.h"
#include "bench/workload.h"

namespace vdarray {

struct PhaseResult {
    LoadPhase phase;
    std::chrono::system_clock::time_point start_time;
    PhaseStatistics statistics;
    std::map<size_t, uint64_t> unflushed_bytes;  // At the end of each second in which the array reported it.
    std::map<size_t, double> stolen_cpus;        // During each second.
    Json server_usage;
    Json busy_shares;
    Json stall_shares;
    Json write_stages;
};

Json describe_workload(const Workload& workload);
Json describe_phase(const PhaseResult& result, const Workload& workload);
std::string format_report(const Json& report);

}  // namespace vdarray
