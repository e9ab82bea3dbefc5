#include "store/manifest.h"

#include "store_fixture.h"

namespace vdarray {
namespace {

// Opens a second manifest on a checkpoint with one run. Nothing posted runs until the simulation advances.
class ManifestTest : public StoreFixture {
protected:
    void SetUp() override {
        start_store();
        write_blocks(0, 10);
        harness->flush_records();
        state = harness->get_durable_state();
        state.epoch = Epoch::make(state.epoch.get_counter() + 1, 0, 0);
        const StoreOptions options{.runtime = simulation.get_runtime(),
                                   .config = config,
                                   .log = log.emplace(simulation.get_random(), state),
                                   .storage = storage,
                                   .cipher = cipher,
                                   .write_cache = write_cache,
                                   .background_threads = {&thread, 1},
                                   .address = {.array_id = 1},
                                   .epoch = state.epoch,
                                   .checkpoint = state.checkpoint};
        manifest.emplace(options, jobs.emplace(options));
        simulation.run_task(manifest->wait_until_loaded());
        simulation.run_for(1s);
        ASSERT_EQ(manifest->get_runs()->size(), 1);
        observed_run = manifest->get_runs()->front();
    }

    Config config;
    KeyRing keys;
    SeededRandom random{1};
    BlockCipher cipher{keys, random};
    WriteCache write_cache{simulation.get_executor()};
    TaskScope tasks{simulation.get_executor()};
    BackgroundThread thread{&tasks, &storage, &cipher};
    DurableShardState state;
    std::optional<FakeStoreLog> log;
    std::optional<JobRunner> jobs;
    std::optional<Manifest> manifest;
    std::weak_ptr<const vdarray::Run> observed_run;
};

TEST_F(ManifestTest, DestructionFreesRunsInTheBackground) {
    manifest.reset();
    EXPECT_FALSE(observed_run.expired());
    simulation.run_for(1s);
    EXPECT_TRUE(observed_run.expired());
}

TEST_F(ManifestTest, ReadThatOutlastsAMergeDoesNotFreeTheRun) {
    std::shared_ptr<const RunList> read_runs = manifest->get_runs();
    MergeOutput output;
    output.merged_run = std::make_shared<vdarray::Run>(*read_runs->front());
    ASSERT_EQ(manifest->replace_runs(*read_runs, output), Status());
    manifest->start_commits();
    simulation.run_task(manifest->commit_changes());
    manifest->dispose_retired_runs();
    simulation.run_for(1s);
    EXPECT_FALSE(read_runs->front()->cached_partitions.empty());

    read_runs.reset();
    manifest->dispose_retired_runs();
    EXPECT_FALSE(observed_run.expired());
    simulation.run_for(1s);
    EXPECT_TRUE(observed_run.expired());
}

}  // namespace
}  // namespace vdarray
