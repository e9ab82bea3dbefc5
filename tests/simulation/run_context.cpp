#include "simulation/run_context.h"

#include <spdlog/spdlog.h>

namespace vdarray {
namespace {

// About 100 times what an ordinary run needs.
constexpr uint64_t kMaxEventCount = 30'000'000;

Tunables make_tunables(uint64_t seed, SimulationRandom& random, const RunContext::TunablesEditor& edit_tunables) {
    Tunables tunables = generate_tunables(random);
    tunables.workload.is_compressible = seed % 4 == 0;
    tunables.workload.uses_nvme = seed % 7 < 2;
    if (seed % 5 == 0) add_bucket_outages(tunables);
    if (edit_tunables) edit_tunables(tunables);
    return tunables;
}

}  // namespace

RunContext::RunContext(uint64_t seed, const TunablesEditor& edit_tunables)
    : simulation(seed), tunables(make_tunables(seed, random, edit_tunables)) {
    network.options = tunables.network;
    simulation.get_bucket().latency = tunables.bucket_latency;
    simulation.get_bucket().page_size = tunables.listing_page_size;
}

void RunContext::report_violation(std::string_view check, std::string_view detail) {
    if (std::ranges::count(inapplicable_checks, check) > 0) return;
    if (violation_) return;
    violation_ = fmt::format("{}: {} (at {} ms)", check, detail, get_time() / 1ms);
    spdlog::error("violation of {}", *violation_);
}

void RunContext::abort_run(std::string_view check, std::string_view detail) {
    report_violation(check, detail);
    throw ViolationReported{};
}

bool RunContext::wait_until(absl::FunctionRef<bool()> predicate, Duration timeout) {
    const Scheduler& scheduler = simulation.get_scheduler();
    const auto is_livelocked = [&] { return scheduler.get_event_count() > kMaxEventCount; };
    const bool is_satisfied =
        simulation.run_until([&] { return violation_ || is_livelocked() || predicate(); }, timeout);
    if (is_livelocked()) abort_run("livelock", fmt::format("event_count exceeds {}", kMaxEventCount));
    if (violation_) throw ViolationReported{};
    return is_satisfied;
}

void RunContext::wait_for(Duration duration) {
    wait_until([] { return false; }, duration);
}

}  // namespace vdarray
