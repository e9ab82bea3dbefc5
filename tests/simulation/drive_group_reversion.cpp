#include "simulation/drive_group_reversion.h"

#include <spdlog/spdlog.h>

namespace vdarray {
namespace {

constexpr Duration kRootCopyTimeout = 5s;
constexpr Duration kMaxFaultDuration = 6s;

// Stops the drives from `first_drive` on, and exchanges their log devices with `devices`.
std::vector<FaultInjector::FaultId> exchange_log_devices(Scenario& scenario, size_t first_drive,
                                                         std::span<SimulatedDevice::Contents> devices) {
    spdlog::warn("exchanging the log devices of drive group {}", first_drive / kDriveGroupSize);
    std::vector<FaultInjector::FaultId> crashes;
    for (size_t slot = 0; slot < devices.size(); ++slot) {
        crashes.push_back(scenario.injector.crash_drive(first_drive + slot, CrashMode::kKill));
        std::swap(scenario.array.drives[first_drive + slot].device.contents, devices[slot]);
    }
    return crashes;
}

}  // namespace

void revert_drive_group(Scenario& scenario, RandomFaults& faults) {
    RunContext& context = scenario.context;
    SimulationRandom& random = context.random;
    FaultInjector& injector = scenario.injector;
    const size_t first_drive =
        context.get_drive_group(random.generate_below(context.config.array.shard_count)) * kDriveGroupSize;
    std::array<SimulatedDevice::Contents, kDriveGroupSize> devices;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot)
        devices[slot] = scenario.array.drives[first_drive + slot].device.contents;
    scenario.expect_progress();
    // Otherwise only the running controllers know of the later state, so they must stay reachable.
    const bool has_bucket_evidence = random.generate_bool(0.6);
    context.wait_for(has_bucket_evidence ? context.config.store.flush_age + kRootCopyTimeout
                                         : random.generate_log_duration(1ms, 3s));

    scenario.live_data_monitor.stop_checks();
    std::vector<FaultInjector::FaultId> crashes = exchange_log_devices(scenario, first_drive, devices);
    for (ControllerIndex index = 0; has_bucket_evidence && index < kControllerCount; ++index) {
        if (random.generate_bool(0.7)) crashes.push_back(injector.crash_controller(index, CrashMode::kPowerLoss));
    }
    for (const FaultInjector::FaultId crash : crashes)
        injector.heal_after(crash, random.generate_log_duration(100us, 3s));
    for (uint64_t count = has_bucket_evidence ? random.generate_below(4) : 0; count > 0; --count) {
        faults.inject_connectivity_fault(kMaxFaultDuration);
        context.wait_for(random.generate_log_duration(1ms, 2s));
    }
    context.wait_for(kMaxFaultDuration);

    exchange_log_devices(scenario, first_drive, devices);
    for (ControllerIndex index = 0; index < kControllerCount; ++index)
        injector.crash_controller(index, CrashMode::kKill);
    injector.heal_all();
    scenario.expect_progress();
    scenario.expect_recovery();
}

}  // namespace vdarray
