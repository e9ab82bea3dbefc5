#include <gtest/gtest.h>

#include "format/bucket_beacon.h"
#include "simulation/bucket_access_schedules.h"

namespace vdarray {
namespace {

size_t count_objects(const SimulatedBucket& bucket, const std::string& prefix) {
    return std::ranges::count_if(bucket.objects, [&](const auto& entry) { return entry.first.starts_with(prefix); });
}

// Controller 0 takes the changed beacon for a rollback, and continues from its write index.
void skip_to_next_generation(Script& script, uint64_t generation) {
    SimulatedBucket::Objects& objects = script.context.simulation.get_bucket().objects;
    const auto get_key = std::bind_front(get_beacon_generation_key, script.scenario.array_id, 0);
    for (int attempt = 0; attempt < 3 && !objects.contains(get_key(generation + 1)); ++attempt) {
        BucketBeacon beacon = decode_bucket_beacon(objects.at(get_key(generation))).value();
        beacon.write_index = (generation + 1) * BucketBeacon::kWritesPerGeneration - 3;
        objects[get_key(generation)] = Buffer::copy_from(encode_bucket_beacon(beacon));
        script.wait_for(15s);
    }
}

TEST(KeyGenerationTest, NoKeyOfAnIdleArrayGainsVersionsWithoutLimit) {
    const auto steps = [](Script& script) {
        SimulatedBucket& bucket = script.context.simulation.get_bucket();
        const ArrayId array_id = script.scenario.array_id;
        std::map<std::string, size_t> version_counts;
        bucket.on_request = [&](std::string_view method, const std::string& key) {
            if (method == "PUT" || method == "DELETE") ++version_counts[key];
        };
        script.wait_for(5s);
        for (uint64_t generation = 0; generation < 3; ++generation) skip_to_next_generation(script, generation);
        EXPECT_EQ(count_takeovers(script, [&] { script.wait_for(10min); }), 0);
        bucket.on_request = nullptr;
        for (const auto& [key, count] : version_counts) EXPECT_LE(count, 520) << key;
        EXPECT_EQ(count_objects(bucket, get_beacon_key(array_id, 0)), 3);
        EXPECT_LE(count_objects(bucket, get_probe_key(array_id, 0)), 2);

        // A restarted controller continues the history, so it finds the current generation.
        const std::string key = get_beacon_generation_key(array_id, 0, 3);
        const BucketBeacon before = decode_bucket_beacon(bucket.objects.at(key)).value();
        script.injector.heal(script.crash_controller(0));
        script.restart_drives({0});
        script.write(script.connect(1, 1));
        script.wait_for(10s);
        script.scenario.expect_recovery();
        const BucketBeacon after = decode_bucket_beacon(bucket.objects.at(key)).value();
        EXPECT_EQ(after.history_id, before.history_id);
        EXPECT_GT(after.write_index, before.write_index);

        // The loss of the current key is a rollback.
        bucket.objects.erase(key);
        script.wait_for(10s);
        script.scenario.expect_recovery();
        EXPECT_NE(decode_bucket_beacon(bucket.objects.at(key)).value().history_id, before.history_id);
    };
    EXPECT_EQ(run_seed(1, make_run_options({.steps = steps, .shard_count = 2})).violation, std::nullopt);
}

}  // namespace
}  // namespace vdarray
