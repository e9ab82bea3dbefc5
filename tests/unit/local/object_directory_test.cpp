#include "local/object_directory.h"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "support/system_test.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

// The parameter is the parent directory, whose file system decides how uploads are stored.
class ObjectDirectoryTest : public testing::TestWithParam<const char*> {
protected:
    void put_object(const std::string& key, const Buffer& body) {
        const Buffer upload = objects->start_upload(body.size()).value();
        std::ranges::copy(body, upload.begin());
        ASSERT_EQ(objects->commit_upload(key, upload), Status());
    }
    void reopen_directory() {
        objects.reset();
        objects = ObjectDirectory::open(path).value();
    }
    bool has_object(const std::string& key, const Buffer& expected) {
        return get_text(objects->get_object(key).value()) == get_text(expected);
    }
    size_t count_files() const { return std::distance(std::filesystem::directory_iterator(path), {}); }

    const TemporaryDirectory directory{GetParam()};
    const std::string path = directory.get_path("objects");
    const Buffer data = make_random_buffer(kMiB, 1);
    std::unique_ptr<ObjectDirectory> objects = ObjectDirectory::open(path).value();
};

TEST_P(ObjectDirectoryTest, ReusedFileGrowsAndShrinks) {
    for (const size_t size : {kMiB, kMiB, kMiB + 1, 300 * kKiB, 5 * kMiB, 2 * kMiB - 1}) {
        ASSERT_EQ(objects->delete_object("a/b"), Status());
        put_object("a/b", make_random_buffer(size, size));
        EXPECT_EQ(count_files(), 1);
        EXPECT_TRUE(has_object("a/b", make_random_buffer(size, size)));
    }
    reopen_directory();
    EXPECT_TRUE(has_object("a/b", make_random_buffer(2 * kMiB - 1, 2 * kMiB - 1)));
}

TEST_P(ObjectDirectoryTest, ObjectThatIsBeingReadIsNotOverwritten) {
    for (const bool is_reopened : {false, true}) {
        put_object("a", data);
        if (is_reopened) reopen_directory();
        const Buffer body = objects->get_object("a").value();
        ASSERT_EQ(objects->delete_object("a"), Status());
        put_object("b", make_random_buffer(kMiB, 2));
        EXPECT_TRUE(get_text(body) == get_text(data));
    }
}

TEST_P(ObjectDirectoryTest, DeletionAndAbandonedUploadsFreeSpace) {
    EXPECT_TRUE(objects->start_upload(kMiB).ok());
    put_object("a", data);
    ASSERT_EQ(objects->delete_object("a"), Status());
    for (int interval = 0; interval < 2; ++interval) objects->release_idle_space();
    EXPECT_EQ(count_files(), 0);
}

TEST_P(ObjectDirectoryTest, KilledProcessLeavesNoPartialObject) {
    const pid_t child = ::fork();
    if (child == 0) {
        put_object("kept", data);
        put_object("deleted", data);
        std::ignore = objects->delete_object("deleted");
        const Buffer upload = objects->start_upload(kMiB).value();
        std::fill_n(upload.begin(), kBlockSize, 0);
        ::raise(SIGKILL);
    }
    ::waitpid(child, nullptr, 0);
    reopen_directory();
    EXPECT_THAT(objects->list_objects("", "", 10).objects, testing::ElementsAre(testing::FieldsAre("kept", kMiB)));
    EXPECT_TRUE(has_object("kept", data));
    EXPECT_EQ(count_files(), 1);
}

TEST_P(ObjectDirectoryTest, DirectoryIsExclusive) { EXPECT_FALSE(ObjectDirectory::open(path).ok()); }

TEST_P(ObjectDirectoryTest, KeysCannotNameOtherFiles) {
    const std::vector<std::string> keys = {"..", "../a", ".temporary-0", "a+b", "a/b", "a%2Fb", "a<b"};
    for (size_t index = 0; index < keys.size(); ++index) put_object(keys[index], data.get_slice(index, 100));
    reopen_directory();
    for (size_t index = 0; index < keys.size(); ++index)
        EXPECT_TRUE(has_object(keys[index], data.get_slice(index, 100))) << keys[index];
    EXPECT_EQ(count_files(), keys.size());
    EXPECT_FALSE(ObjectDirectory::is_valid_key(""));
}

TEST_P(ObjectDirectoryTest, SpareFilesAreBoundedAndReleasedWhenIdleOrAfterRestart) {
    objects.reset();
    const auto count_files = [&] { return std::distance(std::filesystem::directory_iterator(path), {}); };
    SpareFiles spares(path, 2 * kMiB);
    const auto retire_three_files = [&] {
        for (int index = 0; index < 3; ++index) {
            std::ofstream(path + "/a") << std::string(kMiB, 'x');
            EXPECT_EQ(spares.retire_file(path + "/a"), 0);
        }
    };
    retire_three_files();
    EXPECT_EQ(count_files(), 2);
    std::filesystem::remove(spares.take_file(kMiB).path);
    EXPECT_TRUE(spares.release_if_idle());
    EXPECT_FALSE(spares.release_if_idle());
    EXPECT_EQ(count_files(), 0);

    retire_three_files();
    ASSERT_TRUE(ObjectDirectory::open(path).ok());
    EXPECT_EQ(count_files(), 0);
}

INSTANTIATE_TEST_SUITE_P(FileSystems, ObjectDirectoryTest, testing::Values("/dev/shm", "/var/tmp"));

}  // namespace
}  // namespace vdarray
