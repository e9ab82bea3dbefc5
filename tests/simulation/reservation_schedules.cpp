#include "simulation/reservation_schedules.h"

#include "bench/nvme_host.h"
#include "bench/nvme_queue.h"
#include "catalog/volume_edits.h"
#include "frontend/nvme/host_setup.h"
#include "simulation/random_schedule.h"

namespace vdarray {
namespace {

using nvme::IoOpcode;

constexpr size_t kHostCount = 2;
constexpr size_t kReportEntrySize = 64;
constexpr size_t kBurstWriteCount = 20;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kIdleWriteInterval = 100ms;
constexpr Duration kCompletionTimeout = 60s;
constexpr uint32_t kWriteExclusiveField = static_cast<uint32_t>(ReservationType::kWriteExclusive) << 8;
constexpr uint32_t kPreemptAndAbort = 2;

// Sends one command at a time. After a failure it connects to a random controller.
class HostPathClient {
public:
    HostPathClient(RunContext& context, VolumeId volume, size_t host_index)
        : context_(context), volume_(volume), nqn_(fmt::format("nqn.2027-01.test:{}-{}", volume, host_index)) {}

    // Returns the data of a successful command.
    Task<std::optional<Buffer>> execute_command(IoOpcode opcode, NvmeRequest request) {
        request.command.opcode = static_cast<uint8_t>(opcode);
        request.command.namespace_id = volume_;
        const auto reply = co_await await_with_timeout(send_command(std::move(request)), kRequestTimeout);
        if (reply && reply->ok()) co_return (*reply)->read_data;
        if (!reply || absl::IsUnavailable(reply->status()) || context_.random.generate_bool(0.02)) client_.reset();
        co_return std::nullopt;
    }

    Task<Buffer> read_with_retries(IoOpcode opcode, NvmeRequest request) {
        while (true) {
            if (const std::optional<Buffer> data = co_await execute_command(opcode, request)) co_return *data;
            co_await sleep_for(kRetryInterval);
        }
    }

private:
    Task<Result<NvmeReply>> send_command(NvmeRequest request) {
        if (!client_) {
            const Config& config = context_.config;
            const ControllerNodeConfig& node = config.controllers[context_.random.generate_below(kControllerCount)];
            host_.emplace(context_.client.network,
                          NvmeHostOptions{{node.host, node.nvme_port}, get_subsystem_nqn(config.array.name), nqn_, 1});
            BlockClientResult client = co_await host_->open_namespace(volume_);
            CO_RETURN_IF_ERROR(client.status());
            client_ = *std::move(client);
        }
        co_return co_await host_->execute_io_command(std::move(request));
    }

    RunContext& context_;
    const VolumeId volume_;
    const std::string nqn_;
    std::optional<NvmeHost> host_;
    std::unique_ptr<BlockClient> client_;  // Keeps the association.
};

// Two hosts take a Write Exclusive reservation from each other in turn. Each keeps writing a counter to its own sector.
class FencingWorkload {
public:
    FencingWorkload(RunContext& context, VolumeId volume) : context_(context), tasks_(context.client.executor) {
        for (size_t index = 0; index < kHostCount; ++index) {
            hosts_.push_back({{context, volume, index}, {context, volume, index}});
            tasks_.spawn(run_writer(index));
        }
        tasks_.spawn(run_preemptions());
    }

    size_t get_round_count() const { return round_count_; }

private:
    struct FencingHost {
        HostPathClient command_path;
        HostPathClient write_path;
        uint64_t submitted_value = 0;
        uint64_t acknowledged_value = 0;
        size_t remaining_burst_count = 0;
        Condition burst_started;
    };

    Task<> run_writer(size_t index) {
        FencingHost& host = hosts_[index];
        while (true) {
            Buffer data = Buffer::allocate_zeroed(kSectorSize);
            std::ranges::copy(get_object_bytes(++host.submitted_value), data.begin());
            const NvmeRequest request{.command = {.dword10 = static_cast<uint32_t>(index)}, .write_data = data};
            if (co_await host.write_path.execute_command(IoOpcode::kWrite, request))
                host.acknowledged_value = host.submitted_value;
            if (host.remaining_burst_count == 0) co_await host.burst_started.wait_for(kIdleWriteInterval);
            if (host.remaining_burst_count > 0) --host.remaining_burst_count;
        }
    }

    void start_burst(size_t index) {
        hosts_[index].remaining_burst_count = kBurstWriteCount;
        hosts_[index].burst_started.notify_all();
    }

    Task<bool> send_keys(size_t index, IoOpcode opcode, uint32_t fields, nvme::ReservationKeys keys) {
        const NvmeRequest request{.command = {.dword10 = fields},
                                  .write_data = Buffer::copy_from(get_object_bytes(keys))};
        co_return (co_await hosts_[index].command_path.execute_command(opcode, request)).has_value();
    }

    // Each key is used once, so that a command that timed out has no effect in a later round. Its lowest bit is the
    // index of its host.
    Task<> become_holder(size_t index) {
        constexpr uint32_t kReportSize = (1 + kHostCount) * kReportEntrySize;
        const NvmeRequest report_request{
            .command = {.dword10 = kReportSize / 4 - 1, .dword11 = nvme::kReservationExtendedReport},
            .read_length = kReportSize};
        while (true) {
            const Buffer report =
                co_await hosts_[index].command_path.read_with_retries(IoOpcode::kReservationReport, report_request);
            nvme::ReservationKeys keys;  // This host's, and the holder's.
            for (size_t offset = kReportEntrySize; offset < kReportSize; offset += kReportEntrySize) {
                const auto key = load_object<uint64_t>(report.get_span().subspan(offset + 8));
                if (key != 0 && key % kHostCount == index) keys.current_key = key;
                if (report.get_span()[offset + 2] != 0) keys.argument_key = key;
            }
            if (keys.argument_key == 0 && round_count_ > 0)
                context_.report_violation("reservation", "a report has no holder");
            if (keys.current_key == 0) {
                co_await send_keys(index, IoOpcode::kReservationRegister, 0, {0, ++key_count_ * kHostCount + index});
                continue;
            }
            if (keys.current_key == keys.argument_key) co_return;
            start_burst(1 - index);
            const uint32_t fields = kWriteExclusiveField | (keys.argument_key != 0 ? kPreemptAndAbort : 0);
            if (co_await send_keys(index, IoOpcode::kReservationAcquire, fields, keys)) co_return;
        }
    }

    Task<uint64_t> read_value_of_other_host(size_t index) {
        const NvmeRequest request{.command = {.dword10 = static_cast<uint32_t>(1 - index)}, .read_length = kSectorSize};
        const Buffer data = co_await hosts_[index].command_path.read_with_retries(IoOpcode::kRead, request);
        co_return load_object<uint64_t>(data.get_span());
    }

    Task<> run_preemptions() {
        for (size_t index = 0;; index = 1 - index, ++round_count_) {
            co_await become_holder(index);
            const FencingHost& preempted = hosts_[1 - index];
            const uint64_t last_submitted_value = preempted.submitted_value;
            const uint64_t first_value = co_await read_value_of_other_host(index);
            co_await sleep_for(context_.random.generate_log_duration(1ms, 1500ms));
            const uint64_t holder_value = hosts_[index].submitted_value;
            while (hosts_[index].acknowledged_value <= holder_value) co_await sleep_for(kRetryInterval);
            const uint64_t last_value = co_await read_value_of_other_host(index);
            if (last_value == first_value && std::max(last_value, preempted.acknowledged_value) <= last_submitted_value)
                continue;
            context_.report_violation(
                "reservation",
                fmt::format(
                    "a host had submitted value {} at its preemption, its sector then had {} and {}, and {} was "
                    "acknowledged",
                    last_submitted_value, first_value, last_value, preempted.acknowledged_value));
        }
    }

    RunContext& context_;
    std::deque<FencingHost> hosts_;
    uint64_t key_count_ = 0;
    size_t round_count_ = 0;
    TaskScope tasks_;
};

void run_random_reservation_schedule(Scenario& scenario) {
    RunContext& context = scenario.context;
    const std::vector<std::string> names{"fenced0", "fenced1"};
    const auto create = [names](Catalog& catalog) {
        return catalog.find_volume(names[0]) ? Status() : create_volumes(catalog, names, kMiB, /*volume_group=*/"");
    };
    const auto catalog = context.try_run_task(scenario.admin.update_catalog(create), kCompletionTimeout);
    if (!catalog) context.abort_run("progress", "cannot create volumes");
    std::deque<FencingWorkload> workloads;
    for (const std::string& name : names) workloads.emplace_back(context, (*catalog)->find_volume(name)->id);

    scenario.start_load();
    RandomFaults faults(scenario);
    run_fault_rounds(scenario, faults);
    scenario.expect_progress();
    faults.get_bucket_damage().expect_repair();
    for (const FencingWorkload& workload : workloads) {
        const size_t expected_count = workload.get_round_count() + kHostCount;
        if (!context.wait_until([&] { return workload.get_round_count() >= expected_count; }, kCompletionTimeout))
            context.abort_run("progress", "a host cannot preempt the other and write");
    }
    workloads.clear();
    scenario.read_back_volumes();
}

}  // namespace

RunOptions make_random_reservation_options() {
    return {.schedule = run_random_reservation_schedule, .edit_tunables = [](Tunables& tunables) {
                tunables.fault_scope = std::min(tunables.fault_scope, FaultScope::kTransientExcess);
                tunables.workload.uses_nvme = true;
                tunables.config.drive.data_capacity += 512 * kKiB;
            }};
}

}  // namespace vdarray
