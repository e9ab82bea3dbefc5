#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "io/directory_file_store.h"
#include "io/file_disk.h"
#include "io/spare_files.h"
#include "support/system_test.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

namespace fs = std::filesystem;
using testing::FieldsAre;
using testing::HasSubstr;

// The parameter is the parent directory: tmpfs takes the inline path, and other file systems use io_uring.
class StorageTest : public ReactorFixture, public testing::WithParamInterface<std::string> {
protected:
    std::unique_ptr<FileStore> open_store() { return std::move(open_file_stores({reactor.get()}, path).value()[0]); }
    ino_t get_inode(const std::string& name) const {
        struct stat status{};
        ::stat((path + '/' + name).c_str(), &status);
        return status.st_ino;
    }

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

TEST_P(StorageTest, FileStoreReadsRanges) {
    const auto store = open_store();
    ASSERT_EQ(wait_for_result(store->write_file("a", data)), Status());
    EXPECT_EQ(get_text(wait_for_result(store->read_file("a", {{5000, 10}, {7, 0}, {3, 20}})).value()),
              std::string(get_text(data).substr(5000, 10)).append(get_text(data).substr(3, 20)));
    EXPECT_TRUE(absl::IsOutOfRange(wait_for_result(store->read_file("a", {{kMiB - 1, 2}})).status()));
    EXPECT_TRUE(absl::IsNotFound(wait_for_result(store->read_file("b", {{0, 1}})).status()));
}

TEST_P(StorageTest, FileStoreReadsSeeItsOwnReplacementAndRemoval) {
    const auto store = open_store();
    for (const Buffer& content : {data, make_random_buffer(100, 2)}) {
        ASSERT_EQ(wait_for_result(store->write_file("a", content)), Status());
        EXPECT_EQ(get_text(wait_for_result(store->read_file("a", {{0, 100}})).value()),
                  get_text(content).substr(0, 100));
    }
    EXPECT_EQ(wait_for_result(store->remove_file("a")), Status());
    EXPECT_TRUE(absl::IsNotFound(wait_for_result(store->read_file("a", {{0, 1}})).status()));
    EXPECT_EQ(wait_for_result(store->remove_file("a")), Status());
}

TEST_P(StorageTest, CachedDescriptorExpiresSoThatAReplacementByAnotherStoreIsSeen) {
    const auto stores = open_file_stores({reactor.get(), reactor.get()}, path).value();
    for (const Buffer& content : {data, make_random_buffer(100, 2)}) {
        ASSERT_EQ(wait_for_result(stores[0]->write_file("a", content)), Status());
        while (get_text(wait_for_result(stores[1]->read_file("a", {{0, 100}})).value()) !=
               get_text(content).substr(0, 100)) {
            run_iterations(1);
        }
    }
}

TEST_P(StorageTest, FileStoreReusesRemovedFilesWithoutListingThem) {
    const auto store = open_store();
    ASSERT_EQ(wait_for_result(store->write_file("a", data)), Status());
    const ino_t inode = get_inode("a");
    ASSERT_EQ(wait_for_result(store->remove_file("a")), Status());
    EXPECT_THAT(wait_for_result(store->list_files()).value(), testing::IsEmpty());

    ASSERT_EQ(wait_for_result(store->write_file("b", data.get_slice(1, kMiB / 2))), Status());
    EXPECT_EQ(get_inode("b"), inode);
    EXPECT_THAT(wait_for_result(store->list_files()).value(), testing::ElementsAre(FieldsAre("b", kMiB / 2)));
}

// A socket of the killed process may still be sending the mapped pages.
TEST_P(StorageTest, FileStoreDoesNotOverwriteAMappedFileOfAnEarlierProcess) {
    const auto earlier_store = open_store();
    ASSERT_EQ(wait_for_result(earlier_store->write_file("a", data)), Status());
    const Buffer pages = earlier_store->map_file("a");
    if (pages.empty()) GTEST_SKIP() << "only files on tmpfs are mapped";

    const auto store = open_store();
    ASSERT_EQ(wait_for_result(store->remove_file("a")), Status());
    ASSERT_EQ(wait_for_result(store->write_file("b", Buffer::allocate_zeroed(data.size()))), Status());
    EXPECT_TRUE(get_text(pages) == get_text(data));
}

TEST_P(StorageTest, FileStoreStoresItsOwnBufferEvenAfterAWipe) {
    const auto store = open_store();
    for (const bool is_wiped : {false, true}) {
        const Buffer buffer = store->allocate_file_buffer(data.size());
        std::ranges::copy(data, buffer.begin());
        if (is_wiped) fs::remove_all(path);
        ASSERT_EQ(wait_for_result(store->write_file("a", buffer)), Status());
        EXPECT_TRUE(get_text(wait_for_result(store->read_file("a", {{0, kMiB}})).value()) == get_text(data));
        EXPECT_EQ(std::distance(fs::directory_iterator(path), {}), 1);
    }
}

TEST_P(StorageTest, FileStoreDoesNotOverwriteABufferThatIsStillInUse) {
    const auto store = open_store();
    const Buffer buffer = store->allocate_file_buffer(data.size());
    std::ranges::copy(data, buffer.begin());
    ASSERT_EQ(wait_for_result(store->write_file("a", buffer)), Status());
    ASSERT_EQ(wait_for_result(store->remove_file("a")), Status());
    ASSERT_EQ(wait_for_result(store->write_file("b", make_random_buffer(kMiB, 2))), Status());
    EXPECT_TRUE(get_text(buffer) == get_text(data));
}

TEST_P(StorageTest, FileStoreReclaimsAbandonedBuffers) {
    const auto store = open_store();
    for (int index = 0; index < 10; ++index) EXPECT_EQ(store->allocate_file_buffer(kMiB).size(), kMiB);
    EXPECT_LE(std::distance(fs::directory_iterator(path), {}), 1);
}

TEST_P(StorageTest, FileStoreReportsAFileThatWasTruncatedFromOutside) {
    const auto store = open_store();
    ASSERT_EQ(wait_for_result(store->write_file("a", data)), Status());
    ASSERT_EQ(wait_for_result(store->read_file("a", {{kMiB / 2, 1}})).status(), Status());
    fs::resize_file(path + "/a", 100);
    EXPECT_TRUE(absl::IsOutOfRange(wait_for_result(store->read_file("a", {{kMiB / 2, 1}})).status()));
}

TEST_P(StorageTest, FileStoreRecreatesItsPrivateDirectory) {
    const auto store = open_store();
    fs::remove_all(path);
    ASSERT_EQ(wait_for_result(store->write_file("a", data)), Status());
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_all);
}

TEST_P(StorageTest, SpareFilesAreBoundedAndReleasedWhenIdleOrAfterRestart) {
    fs::create_directory(path);
    const auto count_files = [&] { return std::distance(fs::directory_iterator(path), {}); };
    SpareFiles spares(path, 2 * kMiB);
    const auto retire_three_files = [&] {
        for (int index = 0; index < 3; ++index) {
            std::ofstream(path + "/a") << get_text(data);
            EXPECT_EQ(spares.retire_file(path + "/a"), 0);
        }
    };
    retire_three_files();
    EXPECT_EQ(count_files(), 2);
    fs::remove(spares.take_file(kMiB).path);
    EXPECT_TRUE(spares.release_if_idle());
    EXPECT_FALSE(spares.release_if_idle());
    EXPECT_EQ(count_files(), 0);

    retire_three_files();
    open_store();
    EXPECT_EQ(count_files(), 0);
}

INSTANTIATE_TEST_SUITE_P(FileSystems, StorageTest, testing::Values("/dev/shm", "/var/tmp"));

}  // namespace
}  // namespace vdarray
