#include <gmock/gmock.h>

#include "io/file_disk.h"
#include "support/system_test.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// The parameter is the parent directory: tmpfs takes the inline path, and other file systems use io_uring.
class StorageTest : public ReactorFixture, public testing::WithParamInterface<std::string> {
protected:
    const TemporaryDirectory directory{GetParam()};
    const std::string path = directory.get_path("subject");
    const Buffer data = make_random_buffer(kMiB, 1);
};

TEST_P(StorageTest, NewDiskIsPrivateAndZeroed) {
    const auto disk = open_file_disk(*reactor, path, 3 * kMiB + 100).value();
    EXPECT_EQ(disk->get_size(), 3 * kMiB);
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
    EXPECT_THAT(wait_for_result(disk->read(2 * kMiB, kMiB)).value().get_span(), testing::Each(0));
}

TEST_P(StorageTest, ReopenedDiskKeepsItsSizeAndData) {
    auto disk = open_file_disk(*reactor, path, 2 * kMiB).value();
    const Buffer unaligned = data.get_slice(1, 2 * kBlockSize);
    ASSERT_EQ(wait_for_result(disk->write_and_sync(kBlockSize, unaligned)), Status());
    disk.reset();
    disk = open_file_disk(*reactor, path, kMiB).value();
    EXPECT_EQ(disk->get_size(), 2 * kMiB);
    EXPECT_EQ(get_text(wait_for_result(disk->read(kBlockSize, unaligned.size())).value()), get_text(unaligned));
}

TEST_P(StorageTest, DiskAcceptsMoreWritesThanTheRingHolds) {
    const auto disk = open_file_disk(*reactor, path, 2 * kMiB).value();
    run_iterations(1);
    std::vector<Future<Status>> writes;
    for (uint64_t offset = 0; offset < 2 * kMiB; offset += kBlockSize) {
        writes.push_back(disk->write_and_sync(offset, data.get_slice(offset % kMiB, kBlockSize)));
    }
    EXPECT_THAT(wait_for_result(await_all(std::move(writes))), testing::Each(Status()));
    EXPECT_TRUE(get_text(wait_for_result(disk->read(kMiB, kMiB)).value()) == get_text(data));
}

TEST_P(StorageTest, DiskIsExclusive) {
    const auto disk = open_file_disk(*reactor, path, kMiB).value();
    EXPECT_THAT(get_message(open_file_disk(*reactor, path, kMiB).status()), HasSubstr("in use by another process"));
}

INSTANTIATE_TEST_SUITE_P(FileSystems, StorageTest, testing::Values("/dev/shm", "/var/tmp"));

}  // namespace
}  // namespace vdarray
