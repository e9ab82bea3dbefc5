// The production nodes, each in a simulated process.
#pragma once

#include <ranges>

#include "controller/control_plane/controller_node.h"
#include "drive/drive_node.h"
#include "simulation/run_context.h"

namespace vdarray {

class SimulatedNode {
public:
    SimulatedNode(RunContext& context, const Config& config, std::string host, size_t thread_count)
        : context_(context), config_(config), host_(std::move(host)), thread_count_(thread_count) {}
    virtual ~SimulatedNode() = default;

    void start();
    // Does nothing unless the node is running.
    void crash(CrashMode mode);
    bool is_running() const { return is_running_; }
    const std::string& get_host() const { return host_; }
    void set_host(std::string host) { host_ = std::move(host); }
    // The running process, or the last one.
    SimulatedProcess& get_process() const { return *process_; }
    const Release* get_process_release() const { return process_->get_runtime().release; }

    std::optional<Config> own_config;  // Replaces the run's configuration. Change it only while the node is down.
    const Release* installed_release = nullptr;  // For the next start. Null: that of RunContext::client.

protected:
    const Config& get_config() const { return own_config ? *own_config : config_; }
    virtual void create_objects() = 0;
    virtual void destroy_objects() = 0;

    RunContext& context_;

private:
    const Config& config_;
    std::string host_;
    size_t thread_count_;
    SimulatedProcess* process_ = nullptr;
    bool is_running_ = false;
};

// Thread 0 is the control thread. The workers follow, then the background threads.
class SimulatedController final : public SimulatedNode {
public:
    SimulatedController(RunContext& context, const Config& config, ControllerIndex index);

    // Runs the task that `function(ControllerNode&)` returns on the control thread. Gives nullopt if the controller is
    // down, or does not answer within `timeout`.
    template <typename Function, typename Value = AwaitedValue<std::invoke_result_t<Function, ControllerNode&>>>
    Task<std::optional<Value>> call(Function function, Duration timeout = 1s) {
        if (!is_running()) co_return std::nullopt;
        auto task = run_task_on(scopes_.back(), [this, function] { return function(*node_); });
        co_return co_await await_with_timeout(std::move(task), timeout);
    }
    // The last one that the running or the last process has received, or null.
    CatalogSnapshot get_catalog() const {
        return node_ && node_->get_cached_catalog() ? node_->get_cached_catalog() : last_catalog_;
    }
    // Does nothing if the controller is down.
    void post(Callback<ControllerNode&> callback);

private:
    void create_objects() override;
    void destroy_objects() override;
    // The keys of the configuration stand for the file, so they may change while the node runs.
    Task<Result<KeyList>> read_key_file() const;

    ControllerIndex index_;
    std::unique_ptr<ControllerNode> node_;
    CatalogSnapshot last_catalog_;
    std::deque<TaskScope> scopes_;  // One per process, because callers can outlive a process.
};

// Thread 0 is the foreground thread, and thread 1 the background thread.
class SimulatedDrive final : public SimulatedNode {
public:
    SimulatedDrive(RunContext& context, const Config& config, size_t index);

    bool has_valid_strip(const StripKey& key) const;

    SimulatedDevice& device;
    SimulatedDirectory& directory;

private:
    void create_objects() override;
    void destroy_objects() override;
    void handle_fatal_error(const Status& error);
    void restart_process();
    Status prepare_spare_disk(const std::optional<FormerSlot>& former_slot);

    size_t index_;
    std::unique_ptr<Disk> disk_;
    std::array<std::unique_ptr<LocalDisk>, 2> local_disks_;
    std::unique_ptr<DriveNode> node_;
};

struct SimulatedArray {
    // No node is running yet.
    explicit SimulatedArray(RunContext& context) : SimulatedArray(context, context.config) {}
    SimulatedArray(RunContext& context, const Config& config);
    ~SimulatedArray() { crash_all(CrashMode::kKill); }

    void crash_all(CrashMode mode);
    // The newest one that any controller has received, or null.
    CatalogSnapshot get_catalog() const;

    std::deque<SimulatedController> controllers;
    std::deque<SimulatedDrive> drive_nodes;     // As Config::get_drive_node counts them.
    std::vector<SimulatedDrive*> slot_holders;  // By drive index. See FaultInjector::assign_slot.
    std::ranges::transform_view<std::ranges::ref_view<decltype(slot_holders)>, SimulatedDrive& (*)(SimulatedDrive*)>
        drives{slot_holders, [](SimulatedDrive* drive) -> SimulatedDrive& { return *drive; }};
    // See extra_nodes.h.
    std::deque<SimulatedController> extra_controllers;
    std::deque<SimulatedDrive> extra_drives;
};

}  // namespace vdarray
