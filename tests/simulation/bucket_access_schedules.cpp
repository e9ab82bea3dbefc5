#include "simulation/bucket_access_schedules.h"

#include "admin/health.h"
#include "format/object_keys.h"

namespace vdarray {
namespace {

constexpr Duration kReportTimeout = 3s;
constexpr Duration kFailoverTimeout = 10s;

std::vector<SimulatedBucket::Denial>& get_denials(Script& script) {
    return script.context.simulation.get_bucket().faults.denials;
}

ArrayStatus get_status(Script& script, ControllerIndex controller) {
    return script.scenario.get_status(controller).value_or(ArrayStatus{});
}

HealthReport get_health(Script& script, ControllerIndex controller) {
    return assess_health(script.context.config, get_status(script, controller));
}

void expect_report(Script& script) {
    script.wait_for(kReportTimeout);
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
        if (get_health(script, controller).health != Health::kHealthy) continue;
        script.context.abort_run("truthful status",
                                 fmt::format("controller {} reports healthy 3 s after a denial", controller));
    }
}

void expect_current_restore_point(Script& script, Duration timeout) {
    script.scenario.expect_within("restore point", timeout, [&] {
        const Duration age = get_health(script, 0).restore_point_age;
        return age == 0s ? "" : fmt::format("its age is {} ms", age / 1ms);
    });
}

DirectedSchedule make_schedule(std::function<void(Script&)> steps) {
    return {.steps = std::move(steps), .shard_count = 2, .flush_age = 200ms};
}

}  // namespace

void expect_sole_owner(Script& script, ControllerIndex owner, Duration timeout) {
    script.scenario.expect_within("hand-over", timeout, [&] {
        const ArrayStatus status = get_status(script, owner);
        const size_t count = std::ranges::count(status.shards, owner, &ShardStatus::owner);
        return count == script.context.config.array.shard_count
                   ? ""
                   : fmt::format("controller {} owns {} shards", owner, count);
    });
}

uint64_t count_takeovers(Script& script, absl::FunctionRef<void()> steps) {
    const auto get_rank = [](Epoch epoch) { return kControllerCount * epoch.get_counter() + epoch.get_controller(); };
    const auto sum_epochs = [&] {
        const ArrayStatus status = get_status(script, 0);
        uint64_t sum = get_rank(status.catalog_shard.epoch);
        for (const ShardStatus& shard : status.shards) sum += get_rank(shard.epoch);
        return sum;
    };
    const uint64_t initial_sum = sum_epochs();
    steps();
    return sum_epochs() - initial_sum;
}

// With a drive down, only the owner can upload that drive's strips, so it cannot flush without PUT.
DirectedSchedule make_controller_denial_schedule(ControllerIndex controller, SimulatedBucket::Denial denial) {
    return make_schedule([controller, denial = std::move(denial)](Script& script) {
        RecordedConnection* connection = script.connect(controller, controller);
        const Epoch view = get_status(script, 0).catalog_shard.epoch;
        get_denials(script).emplace_back(denial).host = script.scenario.array.controllers[controller].get_host();
        expect_report(script);
        const Script::FaultId drive_fault = script.injector.crash_drive(0, CrashMode::kKill);
        script.write(connection);
        expect_sole_owner(script, 1 - controller, kFailoverTimeout - kReportTimeout);

        script.write(connection);
        script.context.try_run_task(script.scenario.admin.create_volume(), Script::kStepTimeout);
        expect_current_restore_point(script, kFailoverTimeout);
        if (count_takeovers(script, [&] { script.wait_for(30s); }) > 0 ||
            get_status(script, 0).catalog_shard.epoch != view) {
            script.context.abort_run("stability", "a shard moved, or the view changed, while the denial lasted");
        }
        get_denials(script).clear();
        script.injector.heal(drive_fault);
        script.scenario.expect_recovery();
        if (get_status(script, 0).shards.at(controller).owner != controller)
            script.context.abort_run("failback", "the shard has not returned");
    });
}

DirectedSchedule make_common_denial_schedule(SimulatedBucket::Denial denial) {
    return make_schedule([denial = std::move(denial)](Script& script) {
        const uint64_t count = count_takeovers(script, [&] {
            for (int round = 0; round < 4; ++round) {
                script.wait_for(script.context.random.generate_duration(0s, 1s));
                get_denials(script) = {denial};
                expect_report(script);
                if (round > 0) script.write(script.connect(0, round % 2));
                script.wait_for(script.context.random.generate_duration(0s, 15s));
                get_denials(script).clear();
                script.scenario.expect_recovery();
            }
        });
        if (count > 0)
            script.context.abort_run("stability", fmt::format("{} takeovers without a better controller", count));
    });
}

// Failback delays of 3, 6 and 12 s allow two failbacks, and so five moves.
DirectedSchedule make_intermittent_denial_schedule() {
    return make_schedule([](Script& script) {
        const uint64_t count = count_takeovers(script, [&] {
            for (int round = 0; round < 8; ++round) {
                get_denials(script) = {{.host = script.scenario.array.controllers[1].get_host()}};
                script.wait_for(6s);
                get_denials(script).clear();
                script.wait_for(10s);
            }
        });
        if (count > 5) script.context.abort_run("stability", fmt::format("{} takeovers in 8 denials", count));
    });
}

DirectedSchedule make_drive_denial_schedule(SimulatedBucket::Denial denial) {
    return make_schedule([denial = std::move(denial)](Script& script) {
        script.context.simulation.get_bucket().timeout = script.context.config.object_store.request_timeout;
        for (const SimulatedDrive& drive : script.scenario.array.drives)
            get_denials(script).emplace_back(denial).host = drive.get_host();
        RecordedConnection* connection = script.connect(0);
        for (const Duration timeout : {kFailoverTimeout, kReportTimeout}) {
            script.write(connection);
            expect_current_restore_point(script, timeout);
        }
        script.wait_for(10s);  // The interval of a drive's probes for an operation that it does not use.
        expect_report(script);
        get_denials(script).clear();
        script.scenario.expect_recovery();
    });
}

// Flushes succeed, so nothing but the root shows a successor that the bucket lacks the write.
DirectedSchedule make_restore_point_schedule() {
    return make_schedule([](Script& script) {
        const std::string& key = script.context.simulation.get_bucket().objects.begin()->first;
        get_denials(script) = {
            {.operation = ObjectOperation::kPut, .prefix = key.substr(0, key.find('/')) + "/roots/0000/"}};
        script.wait_for(20s);
        expect_current_restore_point(script, 0s);
        script.write(script.connect(0));
        const Duration write_time = script.context.get_time();
        const auto expect_true_age = [&](ControllerIndex controller) {
            script.wait_for(20s);
            const HealthReport report = get_health(script, controller);
            const Duration expected_age = script.context.get_time() - write_time;
            if (std::chrono::abs(report.restore_point_age - expected_age) < 300ms && report.is_restore_point_stale &&
                report.health != Health::kHealthy)
                return;
            script.context.abort_run("truthful status",
                                     fmt::format("restore_point_age={} ms, expected {} ms",
                                                 report.restore_point_age / 1ms, expected_age / 1ms));
        };
        expect_true_age(0);
        script.crash_controller(0);
        expect_true_age(1);
        script.cut_power();
        script.wait_for(1min);
        script.injector.heal_all();
        expect_true_age(0);
        get_denials(script).clear();
        expect_current_restore_point(script, kFailoverTimeout);
    });
}

}  // namespace vdarray
