#include "simulation/slow_controller_schedules.h"

#include "admin/health.h"
#include "simulation/bucket_access_schedules.h"

namespace vdarray {
namespace {

constexpr Duration kTakeoverTimeout = 3s;
constexpr Duration kObservationTime = 12s;
constexpr Duration kRunTime = 10ms;

// Applies a Slowdown until it is destroyed.
class ActiveSlowdown {
public:
    ActiveSlowdown(Script& script, ControllerIndex controller, const Slowdown& slowdown)
        : context_(script.context),
          process_(script.scenario.array.controllers[controller].get_process()),
          pauses_(context_.client.executor) {
        context_.network.set_interface_faults(process_.get_host(), slowdown.network);
        if (slowdown.pause == 0s) return;
        for (size_t index = 0; index < process_.get_thread_count(); ++index) {
            if (index == 1 || !slowdown.is_only_worker_paused)
                pauses_.spawn(run_pauses(process_.get_thread(index).executor, slowdown.pause));
        }
    }
    ~ActiveSlowdown() {
        context_.network.set_interface_faults(process_.get_host(), {});
        for (size_t index = 0; index < process_.get_thread_count(); ++index)
            process_.get_thread(index).executor.cpu_slowdown_factor = 1;
    }

private:
    static Task<> run_pauses(SimulatedExecutor& executor, Duration pause) {
        executor.cpu_slowdown_factor = 1 + pause / kRunTime;
        while (true) {
            executor.pause();
            executor.get_scheduler().schedule(pause, [&executor] { executor.resume(); });
            co_await sleep_for(pause + kRunTime);
        }
    }

    RunContext& context_;
    SimulatedProcess& process_;
    TaskScope pauses_;
};

}  // namespace

RunOptions make_loaded_run_options(std::function<void(Script&)> steps) {
    const auto run_steps = [steps = std::move(steps)](Script& script) {
        script.scenario.start_load();
        script.wait_for(script.context.random.generate_duration(1s, 2s));
        steps(script);
        script.scenario.expect_recovery();
    };
    RunOptions options =
        make_run_options({.steps = run_steps, .shard_count = 4, .drive_group_count = 2, .flush_age = 1s});
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.workload = {.active_size = 2 * kMiB,
                             .hot_size = kMiB,
                             .host_count = 2,
                             .queue_depth = 4,
                             .burst_size = 8,
                             .think_time = 10ms,
                             .request_timeout = 2s,
                             .read_probability = 0.2,
                             .large_probability = 0.2,
                             .generation_probability = 1};
    };
    return options;
}

RunOptions make_slow_controller_options(ControllerIndex controller, const Slowdown& slowdown) {
    return make_loaded_run_options([controller, slowdown](Script& script) {
        const ControllerIndex peer = 1 - controller;
        const auto get_status = [&] { return script.scenario.get_status(peer).value(); };
        {
            const ActiveSlowdown fault(script, controller, slowdown);
            script.wait_for(kTakeoverTimeout);
            expect_sole_owner(script, peer, 0s);
            const Epoch view = get_status().catalog_shard.epoch;
            script.scenario.expect_progress();
            script.wait_for(kObservationTime);
            const ArrayStatus status = get_status();
            if (status.catalog_shard.epoch != view || is_serving(status.controllers[controller].state)) {
                script.context.abort_run("stability", "the slow controller has returned");
            }
        }
        script.scenario.expect_recovery();
        if (get_status().shards.at(controller).owner != controller)
            script.context.abort_run("failback", "the shard has not returned");
    });
}

RunOptions make_both_slow_options(const Slowdown& slowdown) {
    return make_loaded_run_options([slowdown](Script& script) {
        const ActiveSlowdown first_fault(script, 0, slowdown);
        const ActiveSlowdown second_fault(script, 1, slowdown);
        for (const Duration end_time = script.context.get_time() + kObservationTime;
             script.context.get_time() < end_time;) {
            script.wait_for(500ms);
            const ArrayStatus status = script.scenario.get_status(0).value_or(ArrayStatus{});
            if (std::ranges::count(status.controllers, Fitness::kSlow, &ControllerStatus::fitness) > 0) {
                script.context.abort_run("stability", "a controller has yielded to an equally slow one");
            }
        }
    });
}

}  // namespace vdarray
