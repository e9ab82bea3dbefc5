#include <gtest/gtest.h>

#include "support/simulation.h"

namespace vdarray {
namespace {

Buffer make_filled_buffer(size_t size, uint8_t value) {
    Buffer buffer = Buffer::allocate(size);
    std::ranges::fill(buffer, value);
    return buffer;
}

class SimulatedStorageTest : public testing::Test {
protected:
    size_t count_device_bytes(uint8_t value) {
        return std::ranges::count(*simulation.run_task(disk->read(0, disk->get_size())), value);
    }
    Status put_object(const std::string& key) { return simulation.run_task(store.put_object(key, block)); }

    Simulation simulation;
    SimulatedExecutor& executor = simulation.add_process("node").get_thread().executor;
    SimulatedDevice& device = simulation.add_device(4 * kBlockSize);
    std::unique_ptr<Disk> disk = device.open(executor);
    SimulatedDirectory& directory = simulation.add_directory();
    std::unique_ptr<LocalDisk> files = directory.open(executor);
    SimulatedBucket& bucket = simulation.get_bucket();
    ObjectStore& store = simulation.get_runtime().object_store;
    const Buffer block = make_filled_buffer(kBlockSize, 1);
};

TEST_F(SimulatedStorageTest, CopyOfDeviceContentsIsASnapshot) {
    ASSERT_TRUE(simulation.run_task(disk->write_and_sync(kBlockSize, block)).ok());
    const SimulatedDevice::Contents snapshot = device.contents;
    device.flip_random_bit();
    EXPECT_EQ(count_device_bytes(1), kBlockSize - 1);
    device.contents = snapshot;
    EXPECT_EQ(count_device_bytes(1), kBlockSize);
    EXPECT_EQ(count_device_bytes(0), 3 * kBlockSize);
}

TEST_F(SimulatedStorageTest, CrashLosesKeepsOrTearsAnIncompleteWriteBySector) {
    std::set<size_t> kept_sizes;
    for (int attempt = 0; attempt < 50; ++attempt) {
        device.contents.clear();
        SimulatedProcess& writer = simulation.add_process("writer");
        std::ignore = device.open(writer.get_thread().executor)->write_and_sync(0, block);
        writer.crash();
        simulation.run_for(1s);
        kept_sizes.insert(count_device_bytes(1));
    }
    EXPECT_TRUE(kept_sizes.contains(0) && kept_sizes.contains(kBlockSize) && kept_sizes.size() > 2);
    for (const size_t size : kept_sizes) EXPECT_EQ(size % kSectorSize, 0U);
}

TEST_F(SimulatedStorageTest, FailingDeviceReturnsItsError) {
    device.write_error = absl::InternalError("medium error");
    EXPECT_EQ(simulation.run_task(disk->write_and_sync(0, block)), device.write_error);
}

TEST_F(SimulatedStorageTest, DirectoryReportsMissingAndShortFilesAndAFullDisk) {
    directory.capacity = kBlockSize;
    ASSERT_TRUE(simulation.run_task(files->write_strip({.shard = 1}, block)).ok());
    EXPECT_EQ(simulation.run_task(files->read_strip({.shard = 1}, {{0, 3}, {10, 4}}))->size(), 7U);
    EXPECT_TRUE(absl::IsOutOfRange(simulation.run_task(files->read_strip({.shard = 1}, {{kBlockSize, 1}})).status()));
    EXPECT_TRUE(absl::IsResourceExhausted(simulation.run_task(files->write_strip({.shard = 2}, block))));
    EXPECT_TRUE(absl::IsNotFound(simulation.run_task(files->read_strip({.shard = 2}, {{0, 1}})).status()));
}

TEST_F(SimulatedStorageTest, DamageChangesEveryFile) {
    for (int index = 0; index < 20; ++index) directory.files[std::to_string(index)] = block;
    directory.damage_files(1);
    for (const auto& [name, file] : directory.files) EXPECT_FALSE(std::ranges::equal(file, block)) << name;
}

TEST_F(SimulatedStorageTest, ListingIsPaged) {
    bucket.page_size = 2;
    for (const char* key : {"a", "b/1", "b/2", "b/3", "c"}) ASSERT_TRUE(put_object(key).ok());
    const ObjectListing first_page = *simulation.run_task(store.list_objects("b/", ""));
    ASSERT_EQ(first_page.objects.size(), 2U);
    EXPECT_TRUE(first_page.is_truncated);
    const ObjectListing last_page = *simulation.run_task(store.list_objects("b/", first_page.objects.back().name));
    ASSERT_EQ(last_page.objects.size(), 1U);
    EXPECT_FALSE(last_page.is_truncated);
}

TEST_F(SimulatedStorageTest, FailedRequestCanTakeEffect) {
    bucket.faults = {.lost_reply_probability = 1};
    EXPECT_FALSE(put_object("lost").ok());
    EXPECT_TRUE(bucket.objects.contains("lost"));
    bucket.faults = {.late_effect_probability = 1};
    EXPECT_FALSE(put_object("late").ok());
    EXPECT_FALSE(bucket.objects.contains("late"));
    EXPECT_TRUE(simulation.run_until([&] { return bucket.objects.contains("late"); }));
    bucket.faults = {.is_unreachable = true};
    EXPECT_FALSE(put_object("outage").ok());
    EXPECT_FALSE(simulation.run_until([&] { return bucket.objects.contains("outage"); }));
}

}  // namespace
}  // namespace vdarray
