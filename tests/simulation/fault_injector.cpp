#include "simulation/fault_injector.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace vdarray {
namespace {

std::string_view get_name(CrashMode mode) { return mode == CrashMode::kKill ? "kill" : "power loss"; }
std::string_view get_name(ClockMode mode) { return mode == ClockMode::kFrozen ? "frozen clock" : "running clock"; }
std::string_view get_name(LogDamage damage) {
    return std::array{"intact", "blank", "old", "damaged"}[static_cast<size_t>(damage)];
}

std::string describe_partition(const std::vector<std::string>& hosts, LinkDirection direction) {
    return fmt::format("partition {} {}", std::array{"<->", "->", "<-"}[static_cast<size_t>(direction)],
                       fmt::join(hosts, ", "));
}

Callback<> pause_thread(SimulatedNode& node, size_t thread) {
    SimulatedExecutor& executor = node.get_process().get_thread(thread).executor;
    executor.pause();
    return [&executor] { executor.resume(); };
}

}  // namespace

LogLoss get_log_loss(LogDamage damage) {
    if (damage == LogDamage::kNone) return LogLoss::kNone;
    return damage == LogDamage::kBlank ? LogLoss::kDetectable : LogLoss::kUndetectable;
}

FaultInjector::FaultInjector(RunContext& context, SimulatedArray& array, FailureBudget& budget,
                             StallMonitor& stall_monitor, DepositionMonitor& deposition_monitor)
    : context_(context),
      array_(array),
      budget_(budget),
      stall_monitor_(stall_monitor),
      deposition_monitor_(deposition_monitor),
      saved_logs_(array.drives.size()) {}

FaultInjector::FaultId FaultInjector::crash_controller(ControllerIndex index, CrashMode mode) {
    Fault& fault = add_controller_fault(index, get_name(mode));
    keep_down(fault, array_.controllers[index], mode);
    watch_deposition(fault, index, /*is_suspended=*/false);
    return last_id_;
}

FaultInjector::FaultId FaultInjector::pause_controller(ControllerIndex index, ClockMode clock_mode) {
    Fault& fault = add_controller_fault(index, fmt::format("pause with a {}", get_name(clock_mode)));
    if (!pause_process(fault, array_.controllers[index], clock_mode)) return last_id_;
    watch_deposition(fault, index, clock_mode == ClockMode::kRunning);
    return last_id_;
}

FaultInjector::FaultId FaultInjector::pause_controller_thread(ControllerIndex index, size_t thread) {
    Fault& fault = add_controller_fault(index, fmt::format("pause of thread {}", thread));
    fault.undo_steps.push_back(pause_thread(array_.controllers[index], thread));
    return last_id_;
}

FaultInjector::FaultId FaultInjector::partition_controller(ControllerIndex index, std::vector<std::string> hosts,
                                                           LinkDirection direction) {
    Fault& fault = add_controller_fault(index, describe_partition(hosts, direction));
    block_links(fault, array_.controllers[index].get_host(), hosts, direction);
    if (std::ranges::count(hosts, array_.controllers[1 - index].get_host()) > 0) {
        if (direction != LinkDirection::kOutbound) watch_deposition(fault, index, /*is_suspended=*/false);
        if (direction != LinkDirection::kInbound) watch_deposition(fault, 1 - index, /*is_suspended=*/false);
    }
    return last_id_;
}

FaultInjector::FaultId FaultInjector::drop_large_controller_packets(ControllerIndex index,
                                                                    const std::vector<std::string>& hosts,
                                                                    LinkDirection direction) {
    Fault& fault = add_controller_fault(index, "large packet " + describe_partition(hosts, direction));
    drop_large_packets(fault, array_.controllers[index].get_host(), hosts, direction);
    return last_id_;
}

FaultInjector::FaultId FaultInjector::impair_controller_links(ControllerIndex index, SimulatedInterface faults) {
    Fault& fault = add_controller_fault(
        index, fmt::format("loss_probability={} bandwidth={}", faults.loss_probability, faults.bandwidth));
    const std::string& host = array_.controllers[index].get_host();
    context_.network.set_interface_faults(host, faults);
    fault.undo_steps.emplace_back([this, host] { context_.network.set_interface_faults(host, {}); });
    return last_id_;
}

FaultInjector::FaultId FaultInjector::crash_drive(size_t index, CrashMode mode, LogDamage damage) {
    Fault& fault = add_drive_fault(index, fmt::format("{}, log {}", get_name(mode), get_name(damage)));
    budget_.record_drive_restart(index);
    keep_down(fault, array_.drives[index], mode);
    record_drive_outage(fault, index);
    damage_log(index, damage);
    return last_id_;
}

FaultInjector::FaultId FaultInjector::pause_drive(size_t index, ClockMode clock_mode) {
    Fault& fault = add_drive_fault(index, fmt::format("pause with a {}", get_name(clock_mode)));
    if (pause_process(fault, array_.drives[index], clock_mode)) record_drive_outage(fault, index);
    return last_id_;
}

FaultInjector::FaultId FaultInjector::pause_drive_thread(size_t index, size_t thread) {
    Fault& fault = add_drive_fault(index, fmt::format("pause of thread {}", thread));
    fault.undo_steps.push_back(pause_thread(array_.drives[index], thread));
    return last_id_;
}

FaultInjector::FaultId FaultInjector::partition_drive(size_t index, std::vector<std::string> hosts,
                                                      LinkDirection direction) {
    Fault& fault = add_drive_fault(index, describe_partition(hosts, direction));
    block_links(fault, array_.drives[index].get_host(), hosts, direction);
    return last_id_;
}

FaultInjector::FaultId FaultInjector::drop_large_drive_packets(size_t index, const std::vector<std::string>& hosts,
                                                               LinkDirection direction) {
    Fault& fault = add_drive_fault(index, "large packet " + describe_partition(hosts, direction));
    drop_large_packets(fault, array_.drives[index].get_host(), hosts, direction);
    return last_id_;
}

FaultInjector::FaultId FaultInjector::fail_log_writes(size_t index) {
    Fault& fault = add_drive_fault(index, "log writes fail");
    budget_.record_drive_restart(index);
    SimulatedDrive& drive = array_.drives[index];
    drive.device.write_error = absl::InternalError("injected write error");
    fault.undo_steps.emplace_back([this, &drive] {
        drive.device.write_error = {};
        restart(drive);
    });
    return last_id_;
}

FaultInjector::FaultId FaultInjector::corrupt_log_device(size_t index) {
    Fault& fault = add_drive_fault(index, "bits flip on the log device");
    budget_.record_drive_restart(index);
    damage_log(index, LogDamage::kFlippedBit);
    // Only a restart examines the whole device, so the drive cannot count as recovered before one.
    fault.undo_steps.emplace_back([this, index] { restart(array_.drives[index]); });
    return last_id_;
}

FaultInjector::FaultId FaultInjector::deny_controller_access(ControllerIndex index, SimulatedBucket::Denial denial) {
    denial.host = array_.controllers[index].get_host();
    add_denial(add_controller_fault(index, "no bucket access"), denial);
    return last_id_;
}

FaultInjector::FaultId FaultInjector::deny_drive_access(size_t index, SimulatedBucket::Denial denial) {
    denial.host = array_.drives[index].get_host();
    add_denial(add_fault(denial.host + ": no bucket access"), denial);
    return last_id_;
}

void FaultInjector::add_denial(Fault& fault, const SimulatedBucket::Denial& denial) {
    std::vector<SimulatedBucket::Denial>& denials = context_.simulation.get_bucket().faults.denials;
    spdlog::warn("denying {} to {}, is_silent={}", denial.operation ? get_name(*denial.operation) : "all", denial.host,
                 denial.is_silent);
    denials.push_back(denial);
    fault.undo_steps.emplace_back([&denials, denial] { denials.erase(std::ranges::find(denials, denial)); });
}

FaultInjector::FaultId FaultInjector::add_tolerated_fault(std::string description, Callback<> undo) {
    add_fault(std::move(description)).undo_steps.push_back(std::move(undo));
    return last_id_;
}

FaultInjector::FaultId FaultInjector::add_transient_fault(std::string description, Callback<> undo) {
    faults_.at(add_tolerated_fault(std::move(description), std::move(undo))).kind = Kind::kTransient;
    return last_id_;
}

FaultInjector::FaultId FaultInjector::add_bucket_outage(std::string description, Callback<> undo) {
    faults_.at(add_tolerated_fault(std::move(description), std::move(undo))).kind = Kind::kBucketOutage;
    return last_id_;
}

FaultInjector::FaultId FaultInjector::partition_clients(ControllerIndex index, LinkDirection direction) {
    const std::vector<std::string> hosts = {array_.controllers[index].get_host()};
    Fault& fault = add_fault("clients: " + describe_partition(hosts, direction));
    fault.kind = Kind::kTransient;
    block_links(fault, kClientHost, hosts, direction);
    return last_id_;
}

FaultInjector::FaultId FaultInjector::drain_controller(ControllerIndex index) {
    SimulatedController& controller = array_.controllers[index];
    Fault& fault = add_fault(controller.get_host() + ": drain");
    controller.post([](ControllerNode& node) { std::ignore = node.set_draining(true); });
    fault.undo_steps.emplace_back(
        [&controller] { controller.post([](ControllerNode& node) { std::ignore = node.set_draining(false); }); });
    return last_id_;
}

void FaultInjector::heal(FaultId id) {
    const auto entry = faults_.extract(id);
    if (entry.empty()) return;
    spdlog::warn("healing fault {}: {}", id, entry.mapped().description);
    last_change_time_ = context_.get_time();
    for (Callback<>& step : entry.mapped().undo_steps) step();
}

void FaultInjector::heal_after(FaultId id, Duration delay) {
    context_.simulation.get_scheduler().schedule(delay, [this, id] { heal(id); });
}

void FaultInjector::heal_faults(Kind kind) {
    for (const FaultId id : list_faults()) {
        if (faults_.contains(id) && faults_.at(id).kind == kind) heal(id);
    }
}

FaultInjector::FaultId FaultInjector::mark_as_unbudgeted(FaultId id) {
    faults_.at(id).kind = Kind::kUnbudgeted;
    return id;
}

void FaultInjector::heal_transient_faults() {
    heal_faults(Kind::kTransient);
    for (const FaultId id : list_faults()) {
        if (faults_.at(id).kind == Kind::kUnbudgeted && budget_.are_both_controllers_failed()) heal(id);
    }
}

void FaultInjector::heal_all() {
    for (const FaultId id : list_faults()) heal(id);
}

bool FaultInjector::has_bucket_outage() const {
    return std::ranges::any_of(faults_, [](const auto& entry) { return entry.second.kind == Kind::kBucketOutage; });
}

std::string FaultInjector::describe_faults() const {
    std::string description;
    for (const auto& [id, fault] : faults_) description += fmt::format("[fault {}: {}]", id, fault.description);
    return description;
}

std::vector<FaultInjector::FaultId> FaultInjector::list_faults() const {
    std::vector<FaultId> ids;
    ids.reserve(faults_.size());
    for (const auto& [id, fault] : faults_) ids.push_back(id);
    return ids;
}

FaultInjector::Fault& FaultInjector::add_fault(std::string description) {
    spdlog::warn("injecting fault {}: {}", ++last_id_, description);
    last_change_time_ = context_.get_time();
    return faults_[last_id_] = {.description = std::move(description)};
}

FaultInjector::Fault& FaultInjector::add_controller_fault(ControllerIndex index, std::string_view description) {
    Fault& fault = add_fault(fmt::format("{}: {}", array_.controllers[index].get_host(), description));
    budget_.begin_controller_fault(index);
    fault.undo_steps.emplace_back([this, index] { budget_.end_controller_fault(index); });
    return fault;
}

FaultInjector::Fault& FaultInjector::add_drive_fault(size_t index, std::string_view description) {
    Fault& fault = add_fault(fmt::format("{}: {}", array_.drives[index].get_host(), description));
    budget_.begin_drive_fault(index);
    count_drive_fault(fault, index, drive_fault_counts_, std::bind_front(&FailureBudget::end_drive_fault, &budget_));
    return fault;
}

void FaultInjector::count_drive_fault(Fault& fault, size_t index, DriveCounts& counts,
                                      std::function<void(size_t)> on_end) {
    const SimulatedDrive* node = array_.slot_holders[index];
    ++counts[node];
    fault.undo_steps.emplace_back([&holders = array_.slot_holders, &counts, node, on_end = std::move(on_end)] {
        --counts[node];
        if (const auto holder = std::ranges::find(holders, node); holder != holders.end())
            on_end(holder - holders.begin());
    });
}

void FaultInjector::assign_slot(size_t index, SimulatedDrive& node) {
    const SimulatedDrive* previous = std::exchange(array_.slot_holders[index], &node);
    budget_.begin_drive_fault(index);
    budget_.record_drive_restart(index);
    for (int count = drive_fault_counts_[&node]; count > 0; --count) budget_.begin_drive_fault(index);
    for (int count = drive_fault_counts_[previous] + 1; count > 0; --count) budget_.end_drive_fault(index);
    for (int count = drive_outage_counts_[previous]; count > 0; --count) stall_monitor_.end_drive_outage(index);
    for (int count = drive_outage_counts_[&node]; count > 0; --count) stall_monitor_.begin_drive_outage(index);
    save_log_device(index);
}

void FaultInjector::watch_deposition(Fault& fault, ControllerIndex index, bool is_suspended) {
    auto scope = std::make_unique<TaskScope>(context_.client.executor);
    scope->spawn(deposition_monitor_.watch_isolated_controller(index, is_suspended));
    fault.undo_steps.emplace_back([scope = std::move(scope)] { scope->cancel_all(); });
}

void FaultInjector::record_drive_outage(Fault& fault, size_t index) {
    stall_monitor_.begin_drive_outage(index);
    count_drive_fault(fault, index, drive_outage_counts_,
                      std::bind_front(&StallMonitor::end_drive_outage, &stall_monitor_));
}

void FaultInjector::keep_down(Fault& fault, SimulatedNode& node, CrashMode mode) {
    node.crash(mode);
    ++crash_counts_[node.get_host()];
    fault.undo_steps.emplace_back([this, &node] {
        --crash_counts_[node.get_host()];
        restart(node);
    });
}

bool FaultInjector::pause_process(Fault& fault, SimulatedNode& node, ClockMode clock_mode) {
    if (!node.is_running() || faults_.contains(pause_ids_[node.get_host()])) return false;
    pause_ids_[node.get_host()] = last_id_;
    node.get_process().pause(clock_mode);
    fault.undo_steps.emplace_back([&process = node.get_process()] { process.resume(); });
    return true;
}

void FaultInjector::restart(SimulatedNode& node) {
    if (crash_counts_[node.get_host()] > 0) return;
    node.crash(CrashMode::kKill);
    // The monitors must not take the new process for the paused one.
    heal(pause_ids_[node.get_host()]);
    node.start();
}

void FaultInjector::block_links(Fault& fault, const std::string& host, const std::vector<std::string>& others,
                                LinkDirection direction) {
    NetworkFabric& network = context_.network;
    const bool resets_on_heal = context_.random.generate_bool(0.5);
    for (const std::string& other : others) {
        if (direction != LinkDirection::kInbound) network.block_link(host, other);
        if (direction != LinkDirection::kOutbound) network.block_link(other, host);
        fault.undo_steps.emplace_back([=, &network] {
            if (resets_on_heal) network.reset_connections(host, other);
            if (direction != LinkDirection::kInbound) network.unblock_link(host, other);
            if (direction != LinkDirection::kOutbound) network.unblock_link(other, host);
        });
    }
}

void FaultInjector::drop_large_packets(Fault& fault, const std::string& host, const std::vector<std::string>& others,
                                       LinkDirection direction) {
    const auto limit_link = [&](const std::string& source, const std::string& destination) {
        context_.network.block_large_packets(source, destination);
        fault.undo_steps.emplace_back([=, this] { context_.network.unblock_large_packets(source, destination); });
    };
    for (const std::string& other : others) {
        if (direction != LinkDirection::kInbound) limit_link(host, other);
        if (direction != LinkDirection::kOutbound) limit_link(other, host);
    }
}

void FaultInjector::damage_log(size_t index, LogDamage damage) {
    SimulatedDrive& drive = array_.drives[index];
    budget_.record_log_loss(index, get_log_loss(damage));
    if (damage == LogDamage::kBlank) {
        drive.device.contents.clear();
        drive.directory.files.clear();
    } else if (damage == LogDamage::kOld) {
        drive.device.contents = saved_logs_[index];
    } else if (damage == LogDamage::kFlippedBit) {
        for (int count = context_.random.choose_from({1, 3, 20}); count > 0; --count) drive.device.flip_random_bit();
    }
}

}  // namespace vdarray
