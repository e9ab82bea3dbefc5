#include "simulation/random_faults.h"

#include <spdlog/spdlog.h>

#include "simulation/extra_nodes.h"

namespace vdarray {

constexpr Duration kMaxExtraDelay = 200ms;

RandomFaults::RandomFaults(Scenario& scenario)
    : scenario_(scenario),
      context_(scenario.context),
      random_(context_.random),
      array_(scenario.array),
      budget_(scenario.budget),
      injector_(scenario.injector),
      bucket_damage_(scenario) {
    const std::initializer_list<std::pair<Generator, size_t>> weights = {
        {&RandomFaults::crash_controller, 4},
        {&RandomFaults::pause_controller, 4},
        {&RandomFaults::partition_controller, 4},
        {&RandomFaults::drain_controller, 1},
        {&RandomFaults::crash_drive, 5},
        {&RandomFaults::pause_drive, 2},
        {&RandomFaults::partition_drive, 2},
        {&RandomFaults::break_log_device, 1},
        {&RandomFaults::fail_many_drives, 2},
        {&RandomFaults::cut_power, 2},
        {&RandomFaults::reset_connections, 2},
        {&RandomFaults::delay_link, 2},
        {&RandomFaults::partition_clients, 1},
        {&RandomFaults::slow_down_thread, 1},
        {&RandomFaults::break_local_disk, 1},
        {&RandomFaults::break_object_store, 2},
        {&RandomFaults::slow_down_log_devices, 2},
        {&RandomFaults::deny_bucket_access, 3},
        {&RandomFaults::damage_bucket, 2},
        {&RandomFaults::misdirect_node, 2},
        {&RandomFaults::start_extra_node, 2},
        {&RandomFaults::delay_controller, 2},
        {&RandomFaults::impair_controller_links, 2},
        {&RandomFaults::partition_both_controllers, 3},
        {&RandomFaults::drop_large_packets, 3},
        {&RandomFaults::stall_connections, 3},
        {&RandomFaults::fail_single_bucket_requests, 3}};
    while (generators_.empty()) {
        for (const auto& [generator, weight] : weights) {
            if (random_.generate_bool(0.5)) generators_.insert(generators_.end(), weight, generator);
        }
    }
}

void RandomFaults::inject_fault(Duration max_duration, bool must_heal) {
    if (random_.generate_bool(0.3)) injector_.save_log_device(random_.generate_below(array_.drives.size()));
    if (random_.generate_bool(0.3)) bucket_damage_.save_copy();
    const FaultIds ids = (this->*generators_[random_.generate_below(generators_.size())])();
    bucket_damage_.keep_segments_readable(/*excludes_failed_drives=*/false);
    if (!must_heal && random_.generate_bool(0.5)) return;
    const Duration duration = random_.generate_bool(0.5) ? random_.generate_log_duration(100us, max_duration)
                                                         : random_.generate_duration(0ns, max_duration / 2);
    for (const FaultId id : ids) injector_.heal_after(id, random_.generate_duration(duration / 2, duration));
}

void RandomFaults::inject_connectivity_fault(Duration max_duration) {
    const Generator generator = random_.choose_from(
        {&RandomFaults::pause_controller, &RandomFaults::partition_controller, &RandomFaults::pause_drive,
         &RandomFaults::partition_drive, &RandomFaults::partition_both_controllers, &RandomFaults::reset_connections,
         &RandomFaults::break_object_store, &RandomFaults::deny_bucket_access,
         &RandomFaults::fail_single_bucket_requests});
    for (const FaultId id : (this->*generator)())
        injector_.heal_after(id, random_.generate_duration(0ns, max_duration));
}

RandomFaults::FaultIds RandomFaults::crash_controller() {
    const auto index = choose_controller();
    if (!index) return {};
    return {injector_.crash_controller(*index, choose_crash_mode())};
}

RandomFaults::FaultIds RandomFaults::pause_controller() {
    const auto index = choose_controller();
    if (!index) return {};
    if (random_.generate_bool(0.7)) return {injector_.pause_controller(*index, choose_clock_mode())};
    return {injector_.pause_controller_thread(*index,
                                              random_.generate_between(0, context_.config.controller.worker_count))};
}

RandomFaults::FaultIds RandomFaults::partition_controller() {
    const auto index = choose_controller();
    if (!index) return {};
    return {injector_.partition_controller(*index, choose_remote_hosts(*index), choose_direction())};
}

// One controller counts as failed, and so does each drive that the other one does not reach.
RandomFaults::FaultIds RandomFaults::partition_both_controllers() {
    const auto index = choose_controller();
    if (!index) return {};
    const std::string& peer_host = array_.controllers[1 - *index].get_host();
    const bool splits_racks = random_.generate_bool(0.4);
    const LinkDirection direction = splits_racks ? LinkDirection::kBoth : choose_direction();
    FaultIds ids;
    std::vector<std::string> hosts;
    for (size_t drive = 0; drive < array_.drives.size(); ++drive) {
        if (random_.generate_bool(0.3) && budget_.can_fail_drive(drive)) {
            ids.push_back(injector_.partition_drive(drive, {peer_host}, direction));
        } else if (splits_racks || random_.generate_bool(0.4)) {
            hosts.push_back(array_.drives[drive].get_host());
        }
    }
    if (splits_racks) hosts.push_back(peer_host);
    ids.push_back(injector_.partition_controller(*index, hosts, direction));
    return ids;
}

RandomFaults::FaultIds RandomFaults::drop_large_packets() {
    if (random_.generate_bool(0.6)) {
        const auto index = choose_controller();
        if (!index) return {};
        return {injector_.drop_large_controller_packets(*index, choose_remote_hosts(*index), choose_direction())};
    }
    const auto index = choose_drive();
    if (!index) return {};
    return {injector_.drop_large_drive_packets(*index, choose_controller_hosts(), choose_direction())};
}

RandomFaults::FaultIds RandomFaults::drain_controller() {
    return {injector_.drain_controller(random_.generate_below(kControllerCount))};
}

RandomFaults::FaultIds RandomFaults::impair_controller_links() {
    const auto index = choose_controller();
    if (!index) return {};
    return {injector_.impair_controller_links(
        *index, random_.choose_from<SimulatedInterface>(
                    {{.loss_probability = 0.1}, {.loss_probability = 0.3}, {.bandwidth = 2'500'000}}))};
}

RandomFaults::FaultIds RandomFaults::delay_controller() {
    const std::string& host = array_.controllers[random_.generate_below(kControllerCount)].get_host();
    const Duration delay = random_.generate_duration(20ms, kMaxExtraDelay / 2);
    context_.network.set_interface_faults(host, {.delay = delay});
    return {add_latency_fault(fmt::format("{}: delay of {} ms on every link", host, delay / 1ms),
                              [&network = context_.network, host] { network.set_interface_faults(host, {}); })};
}

RandomFaults::FaultIds RandomFaults::crash_drive() {
    const auto index = choose_drive();
    if (!index) return {};
    return {injector_.crash_drive(*index, choose_crash_mode(), choose_log_damage(*index))};
}

RandomFaults::FaultIds RandomFaults::pause_drive() {
    const auto index = choose_drive();
    if (!index) return {};
    if (random_.generate_bool(0.7)) return {injector_.pause_drive(*index, choose_clock_mode())};
    return {injector_.pause_drive_thread(*index, random_.generate_below(2))};
}

RandomFaults::FaultIds RandomFaults::partition_drive() {
    const auto index = choose_drive();
    if (!index) return {};
    return {injector_.partition_drive(*index, choose_controller_hosts(), choose_direction())};
}

RandomFaults::FaultIds RandomFaults::break_log_device() {
    const auto index = choose_drive();
    if (!index) return {};
    if (random_.generate_bool(0.5) && budget_.can_lose_log(*index, LogLoss::kUndetectable)) {
        return {injector_.corrupt_log_device(*index)};
    }
    return {injector_.fail_log_writes(*index)};
}

RandomFaults::FaultIds RandomFaults::slow_down_log_devices() {
    FaultIds ids;
    const double probability = random_.choose_from({0.2, 0.5, 1.0});
    for (SimulatedDrive& drive : array_.drives) {
        if (!random_.generate_bool(probability)) continue;
        drive.device.latency.spike_probability = random_.choose_from({0.3, 1.0});
        drive.device.latency.spike_maximum = kMaxExtraDelay;
        ids.push_back(
            add_latency_fault(drive.get_host() + ": slow log device",
                              [&drive, latency = context_.tunables.disk_latency] { drive.device.latency = latency; }));
    }
    return ids;
}

RandomFaults::FaultIds RandomFaults::fail_many_drives() {
    FaultIds ids;
    const Generator generator = random_.choose_from({&RandomFaults::crash_drive, &RandomFaults::pause_drive});
    for (size_t count = random_.generate_between(2, array_.drives.size()); count > 0; --count) {
        for (const FaultId id : (this->*generator)()) ids.push_back(id);
    }
    return ids;
}

RandomFaults::FaultIds RandomFaults::cut_power() {
    FaultIds ids;
    for (size_t index = 0; index < array_.drives.size(); ++index) {
        const LogDamage damage = random_.generate_bool(0.4) ? choose_log_damage(index) : LogDamage::kNone;
        ids.push_back(injector_.crash_drive(index, CrashMode::kPowerLoss, damage));
        if (random_.generate_bool(0.2)) array_.drives[index].directory.damage_files(random_.choose_from({0.1, 1.0}));
    }
    for (ControllerIndex index = 0; index < kControllerCount; ++index) {
        ids.push_back(injector_.crash_controller(index, CrashMode::kPowerLoss));
    }
    return ids;
}

RandomFaults::FaultIds RandomFaults::reset_connections() {
    for (int count = random_.choose_from({1, 1, 8}); count > 0; --count) {
        const auto [first, second] = choose_link();
        spdlog::warn("resetting connections between {} and {}", first, second);
        context_.network.reset_connections(first, second, random_.choose_from({0.4, 1.0}));
    }
    return {};
}

RandomFaults::FaultIds RandomFaults::delay_link() {
    FaultIds ids;
    for (int count = random_.choose_from({1, 4}); count > 0; --count) {
        auto link = choose_link();
        if (random_.generate_bool(0.5)) std::swap(link.first, link.second);
        const Duration delay = random_.generate_log_duration(1ms, kMaxExtraDelay);
        context_.network.set_extra_delay(link.first, link.second, delay);
        ids.push_back(add_latency_fault(
            fmt::format("delay of {} ms from {} to {}", delay / 1ms, link.first, link.second),
            [&network = context_.network, link] { network.set_extra_delay(link.first, link.second, 0ns); }));
    }
    return ids;
}

// Single connections stall while others overtake them. That also delays the proofs of NVMe hosts.
RandomFaults::FaultIds RandomFaults::stall_connections() {
    auto link = choose_link();
    if (random_.generate_bool(0.5)) link.second = kClientHost;
    if (random_.generate_bool(0.7)) std::swap(link.first, link.second);
    context_.network.set_stall_probability(link.first, link.second, random_.choose_from({0.02, 0.1}));
    return {injector_.add_transient_fault(
        fmt::format("connections from {} to {} stall", link.first, link.second),
        [&network = context_.network, link] { network.set_stall_probability(link.first, link.second, 0); })};
}

RandomFaults::FaultIds RandomFaults::partition_clients() {
    return {injector_.partition_clients(random_.generate_below(kControllerCount), choose_direction())};
}

RandomFaults::FaultIds RandomFaults::slow_down_thread() {
    const ControllerIndex index = random_.generate_below(kControllerCount);
    const size_t thread_count = array_.controllers[index].get_process().get_thread_count();
    const size_t thread = random_.generate_between(1 + context_.config.controller.worker_count, thread_count - 1);
    return {injector_.mark_as_unbudgeted(injector_.pause_controller_thread(index, thread))};
}

RandomFaults::FaultIds RandomFaults::damage_bucket() {
    // Such a run ends with a restore, without time for a repair.
    if (context_.tunables.fault_scope == FaultScope::kDataLoss) return {};
    // The bucket has the only copy of a held segment, and of one that a drill has yet to download.
    if (context_.tunables.has_drill) return {};
    if (random_.generate_bool(0.5)) {
        bucket_damage_.replace_objects(bucket_damage_.get_saved_copy());
    } else {
        bucket_damage_.remove_objects(random_.choose_from({0.05, 0.5, 1.0}));
    }
    return {};
}

RandomFaults::FaultIds RandomFaults::misdirect_node() {
    constexpr size_t kMaxRedirectedNodeCount = 2;
    const SimulatedBucket& bucket = context_.simulation.get_bucket();
    const std::optional<ControllerIndex> controller = random_.generate_bool(0.4) ? choose_controller() : std::nullopt;
    const std::optional<size_t> drive = choose_drive();
    if ((!controller && !drive) || bucket.other_buckets.size() == kMaxRedirectedNodeCount) return {};
    const std::string& host =
        controller ? array_.controllers[*controller].get_host() : array_.drives[*drive].get_host();
    if (bucket.other_buckets.contains(host)) return {};
    const FaultId crash = controller ? injector_.crash_controller(*controller, CrashMode::kKill)
                                     : injector_.crash_drive(*drive, CrashMode::kKill, choose_log_damage(*drive));
    // The node counts as failed for as long as it is misdirected.
    Callback<> correct_endpoint;
    if (!controller) {
        budget_.begin_drive_fault(*drive);
        correct_endpoint = [&budget = budget_, index = *drive] { budget.end_drive_fault(index); };
    } else {
        budget_.begin_controller_fault(*controller);
        // A controller compares its endpoint with the catalog, and reads it only when it starts.
        std::optional<Config>& config = array_.controllers[*controller].own_config;
        if (!config) config = context_.config;
        config->object_store.endpoint = "another endpoint";
        correct_endpoint = [&injector = injector_, &budget = budget_, &node = array_.controllers[*controller],
                            index = *controller, endpoint = context_.config.object_store.endpoint] {
            const FaultId restart = injector.crash_controller(index, CrashMode::kKill);
            node.own_config->object_store.endpoint = endpoint;
            injector.heal(restart);
            budget.end_controller_fault(index);
        };
    }
    const FaultId redirection = bucket_damage_.redirect_host(
        host, random_.choose_from<BucketDamage::Objects>({{}, bucket.objects, bucket_damage_.get_saved_copy()}),
        std::move(correct_endpoint));
    injector_.heal(crash);
    return {redirection};
}

RandomFaults::FaultIds RandomFaults::break_local_disk() {
    FaultIds ids;
    const int kind = random_.choose_from({0, 1, 2});
    for (int count = random_.choose_from({1, 4}); count > 0; --count) {
        SimulatedDrive& drive = array_.drives[random_.generate_below(array_.drives.size())];
        if (kind == 0) drive.directory.damage_files(random_.choose_from({0.2, 1.0}));
        if (kind == 1) drive.directory.capacity = 0;
        if (kind == 2) drive.directory.error = absl::InternalError("injected local disk error");
        const std::string description =
            fmt::format("{}: local disk {}", drive.get_host(), std::array{"damaged", "full", "failing"}[kind]);
        ids.push_back(injector_.add_tolerated_fault(description, [&directory = drive.directory] {
            directory.capacity = UINT64_MAX;
            directory.error = {};
        }));
    }
    return ids;
}

RandomFaults::FaultIds RandomFaults::start_extra_node() {
    // The duplicate of a replaced drive would become a spare that the monitors do not know.
    if (!context_.config.spares.empty()) return {};
    const std::optional<FaultId> id = start_random_extra_node(scenario_);
    return id ? FaultIds{*id} : FaultIds{};
}

RandomFaults::FaultIds RandomFaults::break_object_store() {
    SimulatedBucket::Faults& faults = context_.simulation.get_bucket().faults;
    faults = {.error_probability = random_.choose_from({0.0, 0.2, 1.0}),
              .lost_reply_probability = random_.choose_from({0.0, 0.1}),
              .late_effect_probability = random_.choose_from({0.0, 0.2}),
              .is_unreachable = random_.generate_bool(0.3),
              .denials = faults.denials};
    const std::string description = fmt::format(
        "object store: errors {}, lost replies {}, late effects {}, unreachable {}", faults.error_probability,
        faults.lost_reply_probability, faults.late_effect_probability, faults.is_unreachable);
    return {injector_.add_bucket_outage(description, [&faults] { faults = {.denials = faults.denials}; })};
}

RandomFaults::FaultIds RandomFaults::deny_bucket_access() {
    SimulatedBucket::Denial denial{.is_silent = random_.generate_bool(0.5)};
    if (random_.generate_bool(0.7))
        denial.operation = kObjectOperations[random_.generate_below(kObjectOperations.size())];
    if (random_.generate_bool(0.2)) {
        auto& denials = context_.simulation.get_bucket().faults.denials;
        denials.push_back(denial);
        return {injector_.add_bucket_outage("every node: no bucket access",
                                            [&denials, denial] { denials.erase(std::ranges::find(denials, denial)); })};
    }
    if (random_.generate_bool(0.6)) {
        const auto index = choose_controller();
        if (!index) return {};
        return {injector_.deny_controller_access(*index, denial)};
    }
    FaultIds ids;
    for (int count = random_.choose_from({1, 8}); count > 0; --count) {
        ids.push_back(injector_.deny_drive_access(random_.generate_below(array_.drives.size()), denial));
    }
    return ids;
}

RandomFaults::FaultIds RandomFaults::fail_single_bucket_requests() {
    using enum SimulatedBucket::RequestFault::Kind;
    auto& faults = context_.simulation.get_bucket().request_faults;
    for (int count = random_.choose_from({1, 1, 3}); count > 0; --count) {
        SimulatedBucket::RequestFault fault{
            .kind = random_.choose_from({kHang, kHang, kHangAfterEffect, kNotFound, kShortObject, kWrongBytes}),
            .key_substring = random_.choose_from({"/strips/", "/strips/", "/roots/", "/roots/", "/tokens/", ""})};
        if (fault.kind == kHang || fault.kind == kHangAfterEffect)
            fault.operation = kObjectOperations[random_.generate_below(kObjectOperations.size())];
        faults.push_back(fault);
    }
    return {injector_.add_tolerated_fault("single bucket requests fail", [&faults] { faults.clear(); })};
}

// A client whose request_timeout is below the latency of a request makes no progress, whatever the array does. The
// same holds for the 8 round trips that an NVMe host needs within its connection timeout.
RandomFaults::FaultId RandomFaults::add_latency_fault(std::string description, Callback<> undo) {
    constexpr Duration kMaxRequestLatency = 7 * kMaxExtraDelay;  // Three round trips and a log write.
    const WorkloadOptions& workload = context_.tunables.workload;
    return workload.request_timeout > kMaxRequestLatency && !workload.uses_nvme
               ? injector_.add_tolerated_fault(std::move(description), std::move(undo))
               : injector_.add_transient_fault(std::move(description), std::move(undo));
}

std::optional<ControllerIndex> RandomFaults::choose_controller() {
    const ControllerIndex index = random_.generate_below(kControllerCount);
    return budget_.can_fail_controller(index) ? std::optional(index) : std::nullopt;
}

std::optional<size_t> RandomFaults::choose_drive() {
    const size_t index = random_.generate_below(array_.drives.size());
    return budget_.can_fail_drive(index) ? std::optional(index) : std::nullopt;
}

std::vector<std::string> RandomFaults::choose_remote_hosts(ControllerIndex index) {
    std::vector<std::string> hosts;
    const double drive_probability = random_.choose_from({0.0, 0.0, 0.3, 0.6, 1.0});
    for (const SimulatedDrive& drive : array_.drives) {
        if (random_.generate_bool(drive_probability)) hosts.push_back(drive.get_host());
    }
    if (hosts.empty() || random_.generate_bool(0.5)) hosts.push_back(array_.controllers[1 - index].get_host());
    return hosts;
}

std::vector<std::string> RandomFaults::choose_controller_hosts() {
    std::vector<std::string> hosts = {array_.controllers[0].get_host(), array_.controllers[1].get_host()};
    if (random_.generate_bool(0.5)) hosts.erase(hosts.begin() + random_.choose_from({0, 1}));
    return hosts;
}

LogDamage RandomFaults::choose_log_damage(size_t drive) {
    using enum LogDamage;
    if (context_.tunables.fault_scope == FaultScope::kDataLoss) {
        return random_.generate_bool(0.7) && budget_.can_lose_log(drive, LogLoss::kDetectable) ? kBlank : kNone;
    }
    const LogDamage damage = random_.choose_from({kNone, kNone, kBlank, kBlank, kOld, kOld, kFlippedBit});
    return budget_.can_lose_log(drive, get_log_loss(damage)) ? damage : kNone;
}

std::pair<std::string, std::string> RandomFaults::choose_link() {
    const ControllerIndex controller = random_.generate_below(kControllerCount);
    const std::string& drive = array_.drives[random_.generate_below(array_.drives.size())].get_host();
    return {
        array_.controllers[controller].get_host(),
        random_.choose_from<std::string>({array_.controllers[1 - controller].get_host(), kClientHost, drive, drive})};
}

LinkDirection RandomFaults::choose_direction() {
    using enum LinkDirection;
    return random_.choose_from({kBoth, kBoth, kOutbound, kInbound});
}

}  // namespace vdarray
