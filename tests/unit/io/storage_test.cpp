#include <gmock/gmock.h>
#include <sys/fsuid.h>

#include <fstream>

#include "cli/drive_storage_checks.h"
#include "io/block_device.h"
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

TEST_P(StorageTest, DiskWorksWhileItsPathCannotBeExamined) {
    constexpr uid_t kUnprivilegedUser = 65534;
    fs::create_directory(path);
    const auto disk = open_file_disk(*reactor, path + "/log", kMiB).value();
    fs::permissions(path, fs::perms::none);
    const int user = ::setfsuid(kUnprivilegedUser);  // Root ignores the permissions.
    Future<Status> write = disk->write_and_sync(0, data);
    ::setfsuid(user);
    fs::permissions(path, fs::perms::owner_all);
    EXPECT_EQ(wait_for_result(std::move(write)), Status());
}

TEST_P(StorageTest, DiskFailsOnceItsFileIsDeletedOrReplaced) {
    const auto disk = open_file_disk(*reactor, path, kMiB).value();
    fs::remove(path);
    EXPECT_THAT(get_message(wait_for_result(disk->write_and_sync(0, data))), HasSubstr("cannot find log_path"));
    const auto replacement = open_file_disk(*reactor, path, kMiB).value();
    EXPECT_THAT(get_message(wait_for_result(disk->write_and_sync(0, data))), HasSubstr("was replaced"));
    EXPECT_FALSE(wait_for_result(disk->read(0, kBlockSize)).ok());
    fs::resize_file(path, 0);
    EXPECT_THAT(get_message(wait_for_result(replacement->write_and_sync(0, data))), HasSubstr("truncated"));
}

TEST_P(StorageTest, EphemeralDiskIsRecognizedThroughPartitionsAndMappedDevices) {
    const fs::path devices = path;
    for (const char* name : {"nvme1n1/device", "nvme1n1/nvme1n1p1", "dm-0/slaves"})
        fs::create_directories(devices / name);
    std::ofstream(devices / "nvme1n1/nvme1n1p1/partition") << "1\n";
    fs::create_directory_symlink(devices / "nvme1n1/nvme1n1p1", devices / "dm-0/slaves/nvme1n1p1");
    using enum DeviceDurability;
    const std::map<std::string, DeviceDurability> expected_by_model{{"Amazon EC2 NVMe Instance Storage", kEphemeral},
                                                                    {"Amazon Elastic Block Store", kDurable},
                                                                    {"Microsoft NVMe Direct Disk v2", kEphemeral},
                                                                    {"nvme_card0", kEphemeral},
                                                                    {"nvme_card-pd", kDurable},
                                                                    {"Example Cloud NVMe Instance Storage", kUnknown},
                                                                    {"", kUnknown}};
    for (const auto& [model, durability] : expected_by_model) {
        std::ofstream(devices / "nvme1n1/device/model") << model << "        \n";
        for (const char* name : {"nvme1n1", "nvme1n1/nvme1n1p1", "dm-0"}) {
            EXPECT_EQ(classify_device(devices / name), durability) << model << " " << name;
        }
    }
}

TEST_P(StorageTest, SerialNumbersDoNotDependOnDeviceNames) {
    const auto read_partition = [&](const char* name, const char* attribute, const char* serial_number) {
        const fs::path disk = fs::path(path) / name;
        for (const char* child : {"device", "p1"}) fs::create_directories(disk / child);
        std::ofstream(disk / "p1/partition") << "1\n";
        std::ofstream(disk / attribute) << serial_number << " \n";
        return read_serial_numbers(disk / "p1");
    };
    EXPECT_EQ(read_partition("nvme1n1", "wwid", "vol-1"), "vol-1\n");
    EXPECT_EQ(read_partition("nvme2n1", "wwid", "vol-1"), "vol-1\n");
    EXPECT_EQ(read_partition("sda", "device/wwid", "naa.2"), "naa.2\n");
    EXPECT_EQ(read_partition("vda", "serial", "3"), "3\n");
}

TEST_P(StorageTest, DiskIdSurvivesARenameAndIsNotCopied) {
    const fs::path directory = path;
    fs::create_directories(directory);
    std::ofstream(directory / "log") << "first";
    const uint64_t disk_id = compute_disk_id(directory / "log").value();
    fs::rename(directory / "log", directory / "renamed");
    std::ofstream(directory / "renamed") << "second";
    fs::copy(directory / "renamed", directory / "log");
    EXPECT_EQ(compute_disk_id(directory / "renamed").value(), disk_id);
    EXPECT_NE(compute_disk_id(directory / "log").value(), disk_id);
}

INSTANTIATE_TEST_SUITE_P(FileSystems, StorageTest, testing::Values("/dev/shm", "/var/tmp"));

}  // namespace
}  // namespace vdarray
