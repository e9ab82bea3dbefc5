#include "segment/restore_source.h"

#include <gtest/gtest.h>

#include "support/simulation.h"

namespace vdarray {
namespace {

TEST(RestoreSourceTest, ReadsEverySourceBeforeTheReplica) {
    Simulation simulation;
    SimulatedBucket replica(simulation.get_scheduler());
    size_t replica_request_count = 0;
    replica.on_request = [&](std::string_view, const std::string&) { ++replica_request_count; };
    const std::unique_ptr<ObjectStore> replica_store =
        replica.open(dynamic_cast<SimulatedExecutor&>(simulation.get_executor()));
    Runtime runtime = simulation.get_runtime();
    runtime.replica_object_store = replica_store.get();
    const Lineage lineage{.first_epoch = Epoch{2}, .source_ids = {2, 1}};
    const std::vector<ByteRange> ranges{{0, 16}};
    const auto read_strip = [&] { return simulation.run_task(read_strip_object(runtime, lineage, {3}, ranges)); };
    const std::string object_key = format_object_key({.array_id = 1});

    simulation.get_bucket().objects[object_key] = Buffer::allocate_zeroed(16);
    EXPECT_EQ(read_strip().status(), Status());
    EXPECT_EQ(replica_request_count, 0);

    replica.objects.insert(simulation.get_bucket().objects.extract(object_key));
    EXPECT_EQ(read_strip().status(), Status());
}

}  // namespace
}  // namespace vdarray
