#include <gtest/gtest.h>

#include "bench/nbd_client.h"
#include "simulation/bucket_access_schedules.h"
#include "simulation/extra_nodes.h"
#include "simulation/slow_controller_schedules.h"

namespace vdarray {

std::ostream& operator<<(std::ostream& stream, const Slowdown& slowdown) { return stream << slowdown.name; }

namespace {

class SlowControllerTest : public testing::TestWithParam<Slowdown> {};

TEST_P(SlowControllerTest, PeerTakesOverWithinThreeSecondsUntilTheFaultEnds) {
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
        EXPECT_EQ(run_seed(1, make_slow_controller_options(controller, GetParam())).violation, std::nullopt)
            << +controller;
    }
}

TEST_P(SlowControllerTest, NeitherYieldsIfBothAreSlow) {
    EXPECT_EQ(run_seed(1, make_both_slow_options(GetParam())).violation, std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Faults, SlowControllerTest,
                         testing::Values(Slowdown{"Loss10Percent", {.loss_probability = 0.1}},
                                         Slowdown{"Loss30Percent", {.loss_probability = 0.3}},
                                         Slowdown{"RoundTrip50ms", {.delay = 25ms}},
                                         Slowdown{"Bandwidth20Mbit", {.bandwidth = 2'500'000}},
                                         Slowdown{"ShortCpuPauses", {}, 90ms}, Slowdown{"LongCpuPauses", {}, 490ms},
                                         Slowdown{"StarvedWorker", {}, 190ms, /*is_only_worker_paused=*/true}),
                         testing::PrintToStringParamName());

// About 1 in 70 runs has an outdated report of the peer with the lowest age.
TEST(SlowLinkTest, ReportThatASaturatedLinkDelaysCausesNoTakeover) {
    for (const uint64_t seed : {71, 95, 96})
        EXPECT_EQ(run_seed(seed, make_both_slow_options({.network = {.bandwidth = 2'500'000}})).violation, std::nullopt)
            << "seed " << seed;
}

// Neither should yield. About 2 in 5 seeds do. See journal/yield-to-an-equally-lossy-peer.md.
TEST(SlowLinkTest, ExpectedFailureNeitherControllerYieldsIfBothLinksAreSaturated) {
    const RunOptions options = make_loaded_run_options([](Script& script) {
        for (const char* host : {"controller-0", "controller-1"}) {
            script.context.network.set_interface_faults(host, {.bandwidth = 1'250'000});
            script.wait_for(500ms);
        }
        script.scenario.expect_within("no yield", 6s, [&] {
            const ArrayStatus status = script.scenario.get_status(0).value_or(ArrayStatus{});
            return std::ranges::count(status.controllers, Fitness::kSlow, &ControllerStatus::fitness) > 0 ? "" : "none";
        });
        script.context.abort_run("stability", "a controller has yielded to an equally slow one");
    });
    for (uint64_t seed = 1; seed <= 40; ++seed) {
        if (run_seed(seed, options).violation.value_or("").starts_with("stability")) return;
    }
    FAIL() << "no controller yielded";
}

TEST(SlowLinkTest, OutdatedReportOfAnEquallyLossyPeerCausesNoTakeover) {
    const RunOptions options = make_both_slow_options({"Loss30Percent", {.loss_probability = 0.3}});
    for (uint64_t seed = 2; seed <= 60; ++seed) EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << seed;
}

TEST(SlowLinkTest, TwoSlowLinksPerDriveGroupOrAShortPauseCauseNoTakeover) {
    const auto steps = [](Script& script) {
        const auto set_delays = [&](Duration delay) {
            for (const size_t drive : {0, 1, 7, 8})
                script.context.network.set_extra_delay("controller-0", script.context.config.drives[drive].host, delay);
        };
        const auto inject_faults = [&] {
            set_delays(200ms);
            script.wait_for(5s);
            script.injector.heal_after(script.injector.pause_controller(0, ClockMode::kRunning), 700ms);
            script.wait_for(5s);
            set_delays(0s);
        };
        EXPECT_EQ(count_takeovers(script, inject_faults), 0);
    };
    EXPECT_EQ(run_seed(1, make_loaded_run_options(steps)).violation, std::nullopt);
}

// A peer that is occasionally late lengthens the comparison, which can then outlast the fault.
TEST(SlowLinkTest, ControllerDoesNotYieldAfterItsFaultHasEnded) {
    for (Duration duration = 1600ms; duration <= 2s; duration += 100ms) {
        const auto steps = [&](Script& script) {
            const auto get_view = [&] { return script.scenario.get_status(0).value().catalog_shard.epoch; };
            script.context.network.set_interface_faults("controller-1", {.delay = 30ms});
            script.wait_for(500ms);
            script.injector.heal_after(script.injector.pause_controller(0, ClockMode::kRunning), 70ms);
            script.wait_for(duration - 500ms);
            script.context.network.set_interface_faults("controller-1", {});
            script.wait_for(500ms);
            const Epoch view = get_view();
            script.wait_for(2s);
            EXPECT_EQ(get_view(), view) << duration / 1ms << " ms";
        };
        EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 2})).violation, std::nullopt);
    }
}

TEST(SlowLinkTest, ControlThreadThatItsOwnWorkDelaysCausesNoTakeover) {
    const auto steps = [](Script& script) {
        SimulatedExecutor& thread = script.scenario.array.controllers[0].get_process().get_thread(0).executor;
        const auto run_updates = [&] {
            for (int count = 0; count < 100; ++count) {
                thread.cpu_time += 70ms;
                thread.consume_cpu_time(70ms);
                script.wait_for(80ms);
            }
        };
        EXPECT_EQ(count_takeovers(script, run_updates), 0);
    };
    EXPECT_EQ(run_seed(1, make_loaded_run_options(steps)).violation, std::nullopt);
}

TEST(SlowLinkTest, ReplayThatSaturatesTheLinkFinishesWithoutAYield) {
    for (const uint64_t bandwidth : {12'500'000, 25'000'000}) {
        const auto steps = [&](Script& script) {
            const auto get_status = [&] { return script.scenario.get_status(1).value(); };
            RecordedConnection* connection = script.connect(0);
            script.set_bucket_reachable(false);
            for (uint64_t size = 0; size < 5 * bandwidth / 2; size += kMaxRecordPayload) script.write(connection);
            for (const char* host : {"controller-0", "controller-1"})
                script.context.network.set_interface_faults(host, {.bandwidth = bandwidth});
            script.injector.heal_after(script.crash_controller(0), 1s);
            script.wait_for(1500ms);
            const Epoch view = get_status().catalog_shard.epoch;
            script.wait_for(8s);
            EXPECT_LE(get_status().catalog_shard.epoch.get_counter(), view.get_counter() + 1) << bandwidth;
            EXPECT_EQ(get_status().shards.at(0).replay_remaining_bytes, 0) << bandwidth;
            for (const char* host : {"controller-0", "controller-1"})
                script.context.network.set_interface_faults(host, {});
            script.set_bucket_reachable(true);
        };
        RunOptions options = make_run_options({.steps = steps, .shard_count = 2, .log_size = 256 * kMiB});
        options.edit_tunables = [edit = options.edit_tunables](Tunables& tunables) {
            edit(tunables);
            tunables.config.controller.write_buffer_size = 2 * kGiB;
            tunables.config.store.strip_size = 8 * kMiB;
            make_flush_wait_for_bucket(tunables);
        };
        EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
    }
}

TEST(SlowLinkTest, FlushOfReplayedRecordsThatSaturatesTheLinkFinishesWithoutAYield) {
    constexpr uint64_t kBacklogSize = 48 * kMiB;
    const auto steps = [&](Script& script) {
        const auto get_status = [&] { return script.scenario.get_status(1).value(); };
        RecordedConnection* connection = script.connect(0);
        script.set_bucket_reachable(false);
        const uint64_t volume_size = connection->get_volume().size_bytes;
        for (uint64_t size = kMaxRecordPayload; size <= kBacklogSize; size += kMaxRecordPayload) {
            const auto reply = connection->submit({BlockOperation::kWrite, volume_size - size, kMaxRecordPayload});
            ASSERT_TRUE(script.context.wait_until([&] { return reply.is_ready(); }, 1s));
        }
        script.context.network.options.window_size = 192 * kKiB;  // With 7 drives, the queue is about 100 ms long.
        for (const char* host : {"controller-0", "controller-1"})
            script.context.network.set_interface_faults(host, {.bandwidth = 12'500'000});
        script.injector.heal_after(script.crash_controller(0), 1s);
        script.set_bucket_reachable(true);
        script.wait_for(2s);
        const Epoch view = get_status().catalog_shard.epoch;
        script.wait_for(15s);
        EXPECT_EQ(get_status().catalog_shard.epoch, view);
        EXPECT_EQ(get_status().shards.at(0).usage.unflushed_bytes, 0);
        for (const char* host : {"controller-0", "controller-1"}) script.context.network.set_interface_faults(host, {});
    };
    RunOptions options = make_run_options({.steps = steps, .shard_count = 2, .log_size = 64 * kMiB});
    options.edit_tunables = [edit = options.edit_tunables](Tunables& tunables) {
        edit(tunables);
        tunables.workload.active_size = kBacklogSize;
        tunables.workload.is_compressible = false;
        tunables.config.drive.data_capacity = 4 * kBacklogSize;
        tunables.config.controller.write_buffer_size = 2 * kGiB;
        tunables.config.store.strip_size = 8 * kMiB;
        make_flush_wait_for_bucket(tunables);
    };
    EXPECT_EQ(run_seed(1, options).violation, std::nullopt);
}

// Controller 1 should keep the shard. See journal/yield-to-own-load.md.
TEST(SlowLinkTest, ExpectedFailureFlushAfterAReplayInABucketOutageCausesNoYield) {
    static constexpr uint64_t kDataSize = 32 * kMiB;
    RunOptions options = make_run_options({.shard_count = 2, .flush_age = 1s, .log_size = 256 * kMiB});
    options.schedule = [](Scenario& scenario) {
        Script script(scenario);
        RecordedConnection* connection = script.connect(0);
        script.set_bucket_reachable(false);
        const uint64_t end_offset = connection->get_volume().size_bytes;
        for (uint64_t offset = end_offset - kDataSize; offset < end_offset; offset += kMaxRecordPayload) {
            const Future<BlockResult> reply = connection->submit({BlockOperation::kWrite, offset, kMaxRecordPayload});
            ASSERT_TRUE(script.context.wait_until([&] { return reply.is_ready(); }, Script::kStepTimeout));
        }
        for (const char* host : {"controller-0", "controller-1"})
            script.context.network.set_interface_faults(host, {.bandwidth = 12'500'000});
        script.injector.heal_after(script.crash_controller(0), 1s);
        script.wait_for(2s);
        scenario.expect_within("yield", 30s, [&] {
            const ArrayStatus status = scenario.get_status(0).value_or(ArrayStatus{});
            return status.controllers.size() > 1 && status.controllers[1].fitness == Fitness::kSlow ? "" : "none";
        });
    };
    options.edit_tunables = [edit = options.edit_tunables](Tunables& tunables) {
        edit(tunables);
        tunables.workload.active_size = kDataSize;
        tunables.config.controller.write_buffer_size = 2 * kGiB;
        tunables.config.store.strip_size = 8 * kMiB;
    };
    for (uint64_t seed = 1; seed <= 15; ++seed) {
        if (!run_seed(seed, options).violation) return;
    }
    FAIL() << "controller 1 never yielded";
}

TEST(RepeatedPauseTest, ControllerThatKeepsTimingOutStaysInStandby) {
    const auto steps = [](Script& script) {
        const auto inject_pauses = [&] {
            for (int count = 0; count < 10; ++count) {
                script.injector.heal_after(script.injector.pause_controller(1, ClockMode::kRunning), 1500ms);
                script.wait_for(3s);
            }
        };
        inject_pauses();
        EXPECT_EQ(count_takeovers(script, inject_pauses), 0);
        script.scenario.expect_recovery();
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 2})).violation, std::nullopt);
}

void expect_progress_violation(const std::function<void(Script&)>& steps,
                               RunOptions (*make_options)(std::function<void(Script&)>) = make_loaded_run_options) {
    for (uint64_t seed = 1; seed <= 20; ++seed) {
        if (run_seed(seed, make_options(steps)).violation.value_or("").starts_with("progress")) return;
    }
    FAIL() << "every seed made progress in time";
}

// Expected failure: see journal/restart-with-two-impaired-controllers.md.
TEST(SlowLinkTest, ExpectedFailureServiceResumesInTimeAfterAPowerCutWithTwoImpairedControllers) {
    const auto steps = [](Script& script) {
        NetworkFabric& network = script.context.network;
        script.cut_power();
        network.set_interface_faults("controller-0", {.delay = 90ms});
        network.set_interface_faults("controller-1", {.loss_probability = 0.3});
        script.injector.heal_all();
        script.scenario.expect_progress();
        for (const char* host : {"controller-0", "controller-1"}) network.set_interface_faults(host, {});
    };
    expect_progress_violation(steps);
}

// Expected failure: see the same file.
TEST(SlowLinkTest, ExpectedFailureHostsReconnectWhileBothControllersHaveDelayedLinks) {
    const auto steps = [](Script& script) {
        for (const char* host : {"controller-0", "controller-1"}) {
            script.context.network.set_interface_faults(host, {.delay = 95ms});
            script.context.network.reset_connections(host, kClientHost);
        }
        script.scenario.expect_progress();
        for (const char* host : {"controller-0", "controller-1"}) script.context.network.set_interface_faults(host, {});
    };
    expect_progress_violation(steps);
}

Task<> measure_handshake(RunContext& context, int client_index, std::string export_name,
                         std::vector<Duration>& durations) {
    co_await sleep_for(client_index * 200ms);
    const ControllerNodeConfig& node = context.config.controllers[client_index % kControllerCount];
    const Duration start_time = context.get_time();
    const BlockClientResult client =
        co_await connect_nbd(context.client.network, {node.host, node.nbd_port}, export_name);
    EXPECT_TRUE(client.ok()) << client.status();
    durations.push_back(context.get_time() - start_time);
}

// Starts `client_count` NBD handshakes with generations, 200 ms apart and through alternating controllers.
Duration measure_longest_handshake(Script& script, int client_count) {
    RunContext& context = script.context;
    const std::string& volume_name = script.scenario.get_permanent_workloads().front()->get_record().volume.name;
    std::vector<Duration> durations;
    TaskScope tasks(context.client.executor);
    for (int index = 0; index < client_count; ++index) {
        const std::string client_name = fmt::format("client{}-{}", client_count, index);
        tasks.spawn(
            measure_handshake(context, index, make_fencing_export_name(volume_name, client_name, 1), durations));
    }
    EXPECT_TRUE(context.wait_until([&] { return std::ssize(durations) == client_count; }, kProgressTimeout));
    return durations.empty() ? kProgressTimeout : std::ranges::max(durations);
}

// Expected failure: see journal/concurrent-handshakes-with-a-slow-leader.md.
TEST(SlowLinkTest, ExpectedFailureConcurrentHandshakesWithASlowLeaderFinishInTime) {
    const auto steps = [](Script& script) {
        constexpr Duration kHostConnectTimeout = 1500ms;
        script.injector.deny_controller_access(1, {});
        script.wait_for(5s);
        script.context.network.set_interface_faults("controller-0", {.delay = 81ms});
        EXPECT_LT(measure_longest_handshake(script, 1) / 1ms, kHostConnectTimeout / 1ms);
        EXPECT_GT(measure_longest_handshake(script, 8) / 1ms, kHostConnectTimeout / 1ms);
        script.context.network.set_interface_faults("controller-0", {});
    };
    EXPECT_EQ(run_seed(1, make_run_options({steps})).violation, std::nullopt);
}

// Without flush, the load fills the logs at once.
RunOptions make_small_log_run_options(std::function<void(Script&)> steps) {
    const auto run_steps = [steps = std::move(steps)](Script& script) {
        script.scenario.start_load();
        steps(script);
    };
    return make_run_options({.steps = run_steps, .shard_count = 2, .log_size = 512 * kKiB, .has_hosts = true});
}

// Expected failure: see journal/late-hand-over-to-a-slow-peer.md.
TEST(SlowLinkTest, ExpectedFailureSlowPeerReplacesAControllerWithHungBackgroundThreadsInTime) {
    const auto steps = [](Script& script) {
        const Config::Controller& settings = script.context.config.controller;
        script.context.network.set_interface_faults("controller-1", {.delay = 98ms});
        script.wait_for(4s);
        for (size_t index = 0; index < settings.background_thread_count; ++index)
            script.injector.pause_controller_thread(0, 1 + settings.worker_count + index);
        const Duration fault_time = script.context.get_time();
        script.wait_for(2s);
        script.scenario.expect_progress(fault_time);
        script.context.network.set_interface_faults("controller-1", {});
    };
    expect_progress_violation(steps, make_small_log_run_options);
}

// Expected failure: see the same file.
TEST(SlowLinkTest, ExpectedFailureSlowControllerWithTheOnlyBucketAccessResumesWritesInTime) {
    const auto steps = [](Script& script) {
        for (size_t drive = 0; drive < kDriveGroupSize - 1; ++drive)
            script.injector.deny_drive_access(drive, {.is_silent = true});
        script.injector.deny_controller_access(1, {});
        script.context.network.set_interface_faults("controller-0", {.delay = 90ms});
        script.injector.heal(script.injector.crash_controller(0, CrashMode::kKill));
        const Duration fault_time = script.context.get_time();
        script.wait_for(2s);
        script.scenario.expect_progress(fault_time);
        script.context.network.set_interface_faults("controller-0", {});
    };
    expect_progress_violation(steps, make_small_log_run_options);
}

TEST(SlowLinkTest, SlowControllerKeepsTheHostsThatHaveNoPathToItsNewPeer) {
    const auto steps = [](Script& script) {
        script.crash_controller(0);
        start_extra_controller(script.scenario, 0, nullptr);
        script.wait_for(3s);
        script.context.network.set_interface_faults("controller-1", {.delay = 30ms});
        script.wait_for(4s);
        script.scenario.expect_progress();
        script.context.network.set_interface_faults("controller-1", {});
        script.injector.heal_all();
    };
    for (uint64_t seed = 1; seed <= 20; ++seed)
        EXPECT_EQ(run_seed(seed, make_loaded_run_options(steps)).violation, std::nullopt) << "seed " << seed;
}

TEST(SlowLinkTest, SlowControllerForwardsTheRequestsOfNvmeHostsWithOnePath) {
    RunOptions options = make_loaded_run_options([](Script& script) {
        const Script::FaultId crash = script.crash_controller(0);
        script.injector.partition_clients(0, LinkDirection::kBoth);
        script.injector.heal(crash);
        script.wait_for(3s);
        script.context.network.set_interface_faults("controller-1", {.delay = 30ms});
        script.wait_for(4s);
        script.scenario.expect_progress();
        expect_sole_owner(script, 0, 0s);
        script.context.network.set_interface_faults("controller-1", {});
        script.injector.heal_all();
    });
    options.edit_tunables = [configure = options.edit_tunables](Tunables& tunables) {
        configure(tunables);
        tunables.workload.uses_nvme = true;
    };
    for (uint64_t seed = 1; seed <= 3; ++seed)
        EXPECT_EQ(run_seed(seed, options).violation, std::nullopt) << "seed " << seed;
}

}  // namespace
}  // namespace vdarray
