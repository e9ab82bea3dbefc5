#include "local/object_directory.h"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "support/system_test.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

constexpr uint64_t kArenaSize = 32 * kMiB;

// The parameter is the preallocated size, which decides how uploads are stored.
class ObjectDirectoryTest : public testing::TestWithParam<uint64_t> {
protected:
    void put_object(const std::string& key, const Buffer& body) {
        const ObjectDirectory::Upload upload = objects->start_upload(body.size()).value();
        std::ranges::copy(body, upload.body.begin());
        ASSERT_EQ(objects->commit_upload(key, upload), Status());
    }
    void reopen_directory(uint64_t preallocated_size = GetParam()) {
        objects.reset();
        objects = ObjectDirectory::open(path, preallocated_size).value();
    }
    bool has_object(const std::string& key, const Buffer& expected) {
        return get_text(objects->read_object(key).value().bytes) == get_text(expected);
    }
    uint64_t measure_directory() const {
        uint64_t size = 0;
        for (const auto& entry : std::filesystem::directory_iterator(path)) size += entry.file_size();
        return size;
    }

    const TemporaryDirectory directory{"/dev/shm"};
    const std::string path = directory.get_path("objects");
    const Buffer data = make_random_buffer(kMiB, 1);
    std::unique_ptr<ObjectDirectory> objects = ObjectDirectory::open(path, GetParam()).value();
};

TEST_P(ObjectDirectoryTest, ReplacementSurvivesARestart) {
    for (const size_t size : {kMiB, kMiB + 1, uint64_t{0}, 300 * kKiB, 5 * kMiB, 2 * kMiB - 1}) {
        put_object("a/b", make_random_buffer(size, size));
        EXPECT_TRUE(has_object("a/b", make_random_buffer(size, size)));
        reopen_directory();
        EXPECT_TRUE(has_object("a/b", make_random_buffer(size, size)));
    }
    ASSERT_EQ(objects->delete_object("a/b"), Status());
    reopen_directory();
    EXPECT_TRUE(absl::IsNotFound(objects->read_object("a/b").status()));
}

TEST_P(ObjectDirectoryTest, RangeIsClippedToTheObject) {
    put_object("a", data);
    const ObjectDirectory::Part part = objects->read_object("a", kMiB - 10, 2 * kMiB).value();
    EXPECT_EQ(get_text(part.bytes), get_text(data.get_slice(kMiB - 10, 10)));
    EXPECT_EQ(part.object_size, kMiB);
    EXPECT_TRUE(objects->read_object("a", kMiB, kMiB).value().bytes.empty());
    EXPECT_TRUE(objects->read_object("a", 5, 4).value().bytes.empty());
}

TEST_P(ObjectDirectoryTest, DeletionAndAbandonedUploadsFreeSpace) {
    for (size_t count = 0; count < 2 * kArenaSize / kMiB; ++count) {
        EXPECT_TRUE(objects->start_upload(kMiB).ok());
        put_object("a", data);
        put_object("a", data);
        ASSERT_EQ(objects->delete_object("a"), Status());
    }
    EXPECT_EQ(measure_directory(), GetParam());
}

TEST_P(ObjectDirectoryTest, GrowsBeyondThePreallocatedSize) {
    constexpr size_t kObjectCount = kArenaSize / kMiB + 4;
    for (size_t index = 0; index < kObjectCount; ++index) {
        put_object(std::to_string(index), data.get_slice(index, kMiB - index));
    }
    reopen_directory();
    for (size_t index = 0; index < kObjectCount; ++index) {
        EXPECT_TRUE(has_object(std::to_string(index), data.get_slice(index, kMiB - index))) << index;
    }
}

TEST_P(ObjectDirectoryTest, KeepsObjectsWhenThePreallocationChanges) {
    for (const char* key : {"kept", "replaced", "deleted"}) put_object(key, data);
    reopen_directory(kArenaSize - GetParam());
    put_object("replaced", data.get_slice(1, 100));
    put_object("deleted", data);
    ASSERT_EQ(objects->delete_object("deleted"), Status());
    reopen_directory();
    EXPECT_EQ(objects->list_objects("", "", 10).objects.size(), 2);
    EXPECT_TRUE(has_object("kept", data));
    EXPECT_TRUE(has_object("replaced", data.get_slice(1, 100)));
}

TEST_P(ObjectDirectoryTest, KilledProcessLeavesNoPartialObject) {
    const pid_t child = ::fork();
    if (child == 0) {
        put_object("kept", data);
        put_object("deleted", data);
        std::ignore = objects->delete_object("deleted");
        const ObjectDirectory::Upload upload = objects->start_upload(kMiB).value();
        std::fill_n(upload.body.begin(), kBlockSize, 0);
        std::ofstream(path + "/.temporary-9") << "partial";
        ::raise(SIGKILL);
    }
    ::waitpid(child, nullptr, 0);
    reopen_directory();
    EXPECT_THAT(objects->list_objects("", "", 10).objects,
                testing::ElementsAre(testing::FieldsAre("kept", kMiB, false)));
    EXPECT_TRUE(has_object("kept", data));
    EXPECT_EQ(measure_directory(), std::max(GetParam(), kMiB));
}

TEST_P(ObjectDirectoryTest, DirectoryIsExclusive) { EXPECT_FALSE(ObjectDirectory::open(path).ok()); }

TEST_P(ObjectDirectoryTest, KeysCannotNameOtherFiles) {
    const std::vector<std::string> keys = {"..",    "../a", ".temporary-0",       ".arena", "a+b", "a/b",
                                           "a%2Fb", "a<b",  std::string(255, 'k')};
    for (size_t index = 0; index < keys.size(); ++index) put_object(keys[index], data.get_slice(index, 100));
    reopen_directory();
    for (size_t index = 0; index < keys.size(); ++index)
        EXPECT_TRUE(has_object(keys[index], data.get_slice(index, 100))) << keys[index];
    EXPECT_EQ(objects->list_objects("", "", 100).objects.size(), keys.size());
    EXPECT_FALSE(ObjectDirectory::is_valid_key(""));
    EXPECT_FALSE(ObjectDirectory::is_valid_key(std::string(256, 'k')));
}

INSTANTIATE_TEST_SUITE_P(PreallocatedSizes, ObjectDirectoryTest, testing::Values(0, kArenaSize));

TEST(ObjectArena, RecoversTheNewerVersionAfterAnInterruptedReplacement) {
    const TemporaryDirectory directory("/dev/shm");
    const std::string path = directory.get_path("arena");
    {
        const std::unique_ptr<ObjectArena> arena = ObjectArena::open(path, kArenaSize).value();
        const auto newer = arena->allocate_object(1).value();
        const auto older = arena->allocate_object(2).value();
        older->write_header("a");
        newer->write_header("a");
    }
    {
        const std::unique_ptr<ObjectArena> arena = ObjectArena::open(path, kArenaSize).value();
        const ObjectArena::ObjectMap objects = arena->recover_objects();
        EXPECT_EQ(objects.at("a")->get_body().size(), 1);
        objects.at("a")->clear_header();
    }
    const std::unique_ptr<ObjectArena> arena = ObjectArena::open(path, kArenaSize).value();
    EXPECT_TRUE(arena->recover_objects().empty());
}

}  // namespace
}  // namespace vdarray
