#include "drive/slots/slot_disk.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <random>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/files.h"
#include "format/slot_entry.h"
#include "format/strip.h"
#include "io/reactor_thread.h"
#include "support/system_test.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::FieldsAre;

constexpr ArrayId kArrayId = 0xA1;
constexpr uint16_t kDrive = 3;

StripKey make_key(uint64_t number) { return {kArrayId, kDrive, 1, {Epoch{2}, number}}; }

Buffer make_strip(uint64_t number, size_t size) {
    Buffer strip = make_random_buffer(size, number);
    write_strip_trailer(strip.get_span(), make_key(number), compute_crc32c({strip.data(), size - kStripTrailerSize}));
    return strip;
}

// The parameter is the parent directory: tmpfs takes plain system calls, and other file systems direct I/O.
class SlotDiskTest : public ReactorFixture, public testing::WithParamInterface<std::string> {
protected:
    void open_disk(uint64_t preallocated_size = 0, ArrayId array_id = kArrayId) {
        ASSERT_EQ(create_blank_slot_file(directory, preallocated_size), Status());
        disk = make_slot_disk(*reactor, directory, preallocated_size);
        disk->set_owner(array_id, kDrive);
        std::ignore = wait_for_result(disk->list_strips());
    }
    void write_strip(uint64_t number, size_t size) {
        strips[number] = make_strip(number, size);
        ASSERT_EQ(wait_for_result(disk->write_strip(make_key(number), strips[number])), Status());
    }
    void remove_strip(uint64_t number) {
        strips.erase(number);
        ASSERT_EQ(wait_for_result(disk->remove_strip(make_key(number))), Status());
    }
    void write_strip_file(uint64_t number, const Buffer& strip) {
        fs::create_directory(directory);
        std::ofstream(directory + '/' + format_file_name(make_key(number))) << get_text(strip);
    }
    Result<Buffer> read_strip(uint64_t number, std::vector<ByteRange> ranges = {{0, 1}}) {
        return wait_for_result(disk->read_strip(make_key(number), std::move(ranges)));
    }
    void expect_strips() {
        std::map<uint64_t, size_t> sizes;
        const std::vector<StripEntry> listing = wait_for_result(disk->list_strips()).value();
        for (const StripEntry& strip : listing) sizes[strip.key.segment.number] = strip.size;
        ASSERT_EQ(sizes.size(), strips.size());
        for (const auto& [number, strip] : strips) {
            ASSERT_EQ(sizes[number], strip.size()) << number;
            const Result<Buffer> bytes = read_strip(number, {{0, static_cast<uint32_t>(strip.size())}});
            ASSERT_TRUE(get_text(bytes.value()) == get_text(strip)) << number;
        }
    }
    void wait_until(absl::FunctionRef<bool()> condition) {
        const Instant deadline = reactor->get_time() + 60s;
        while (!condition() && reactor->get_time() < deadline) wait_for_result(sleep_for(1ms));
        ASSERT_TRUE(condition());
    }
    uint64_t measure_allocated_size() const {
        uint64_t size = 0;
        for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
            if (struct stat status{}; ::stat(entry.path().c_str(), &status) == 0) size += status.st_blocks * 512;
        }
        return size;
    }
    size_t count_files() const { return std::distance(fs::directory_iterator(directory), {}); }
    SlotEntry read_entry(size_t index) const {
        SlotEntry entry;
        const FileDescriptor file(::open(path.c_str(), O_RDONLY));
        EXPECT_EQ(::pread(file.get(), &entry, sizeof(entry), index * sizeof(entry)), ssize_t{sizeof(entry)});
        return entry;
    }
    void write_entry(size_t index, const SlotEntry& entry) const {
        const FileDescriptor file(::open(path.c_str(), O_WRONLY));
        EXPECT_EQ(::pwrite(file.get(), &entry, sizeof(entry), index * sizeof(entry)), ssize_t{sizeof(entry)});
    }
    // Strip 9 gets entries 0 and 2, and the slots of the removed strips 0 and 2.
    void write_split_strip() {
        for (uint64_t number = 0; number < 4; ++number) write_strip(number, 2 * kBlockSize);
        remove_strip(0);
        remove_strip(2);
        write_strip(9, 4 * kBlockSize - 1);
        ASSERT_EQ(read_entry(2).strip_offset, 2 * kBlockSize);
    }

    const TemporaryDirectory parent{GetParam()};
    const std::string directory = parent.get_path("data");
    const std::string path = directory + '/' + format_slot_file_name(kArrayId, kDrive);
    std::unique_ptr<SlotDisk> disk;
    std::map<uint64_t, Buffer> strips;  // The expected contents, by segment number.
};

TEST_P(SlotDiskTest, ListsTheLastWrittenStripsAfterARestart) {
    open_disk();
    for (const uint64_t number : {5, 9, 1}) write_strip(number, kBlockSize);
    open_disk();
    EXPECT_THAT(disk->list_recent_strips(), ElementsAre(make_key(1), make_key(9), make_key(5)));
}

TEST_P(SlotDiskTest, ReportsMissingAndShortStrips) {
    open_disk();
    write_strip(1, 5000);
    EXPECT_TRUE(absl::IsOutOfRange(read_strip(1, {{4999, 2}}).status()));
    EXPECT_TRUE(absl::IsOutOfRange(read_strip(1, {{UINT32_MAX, 2}}).status()));
    EXPECT_TRUE(read_strip(1, {{7, 0}}).value().empty());
    remove_strip(1);
    EXPECT_TRUE(absl::IsNotFound(read_strip(1).status()));
    remove_strip(1);
}

TEST_P(SlotDiskTest, MatchesAModelAcrossRestartsWithLittleUnusedSpace) {
    constexpr size_t kStripCount = 100;
    constexpr size_t kMaxSize = 128 * kKiB;
    std::mt19937 random(1);
    uint64_t peak_size = 0;
    for (int round = 0; round < 30; ++round) {
        if (round % 10 == 0) open_disk();
        std::vector<Future<Status>> changes;
        uint64_t size = 0;
        for (const auto& [number, strip] : strips) size += round_up(strip.size(), kBlockSize);
        for (uint64_t number = random() % 4; number < kStripCount; number += 1 + random() % 4) {
            if (random() % 4 == 0) {
                strips.erase(number);
                changes.push_back(disk->remove_strip(make_key(number)));
                continue;
            }
            const Buffer bytes = make_random_buffer(2 + random() % kMaxSize, random());
            strips[number] = bytes.get_slice(random() % 2, bytes.size() - 1);
            size += round_up(bytes.size(), kBlockSize);
            changes.push_back(disk->write_strip(make_key(number), strips[number]));
        }
        peak_size = std::max(peak_size, size);
        ASSERT_THAT(wait_for_result(await_all(std::move(changes))), testing::Each(Status()));
        const auto& [number, strip] = *std::next(strips.begin(), random() % strips.size());
        std::vector<ByteRange> ranges(20);
        std::string expected;
        for (ByteRange& range : ranges) {
            range.offset = random() % strip.size();
            range.length = random() % (strip.size() - range.offset + 1) >> random() % 8;
            expected += get_text(strip).substr(range.offset, range.length);
        }
        ASSERT_TRUE(get_text(read_strip(number, ranges).value()) == expected);
        if (round % 10 == 0) expect_strips();
    }
    expect_strips();
    EXPECT_LT(measure_allocated_size(), 1.3 * peak_size);
}

TEST_P(SlotDiskTest, ReadOnAnotherThreadNeverReturnsTheNextStripOfAReusedSlot) {
    constexpr uint32_t kSize = 256 * kKiB;
    open_disk();
    const std::array contents{make_strip(0, kSize), make_strip(1, kSize)};
    const auto thread = ReactorThread::create({}).value();
    const auto reader = disk->make_reader(thread->get_reactor());
    std::atomic<int> read_count = 0;
    const auto read_repeatedly = [](auto& reader, StripKey key, Buffer expected,
                                    std::atomic<int>& read_count) -> Task<> {
        while (true) {
            const Result<Buffer> bytes = co_await reader.read_strip(key, {8, ByteRange{0, kSize}});
            EXPECT_TRUE(bytes.ok() ? get_text(*bytes).ends_with(get_text(expected)) : absl::IsNotFound(bytes.status()));
            read_count += bytes.ok();
            co_await sleep_for(0ns);
        }
    };
    TaskScope reads(thread->get_reactor());
    for (const uint64_t number : {0, 1})
        thread->get_reactor().post(
            [&, number] { reads.spawn(read_repeatedly(*reader, make_key(number), contents[number], read_count)); });
    thread->start();
    for (int index = 0; index < 200 || read_count < 10; ++index) {
        EXPECT_EQ(wait_for_result(disk->write_strip(make_key(index % 2), contents[index % 2])), Status());
        wait_for_result(sleep_for(index * 10us));
        EXPECT_EQ(wait_for_result(disk->remove_strip(make_key(index % 2))), Status());
    }
    thread->stop();
}

TEST_P(SlotDiskTest, RecoveryPrefersTheNewerOfTwoStripsInOneSlot) {
    open_disk();
    write_strip(1, 3 * kBlockSize);
    const SlotEntry old_entry = read_entry(0);
    remove_strip(1);
    write_strip(2, kBlockSize);
    write_entry(1, read_entry(0));
    write_entry(0, old_entry);
    open_disk();
    write_strip(3, 2 * kBlockSize);
    expect_strips();
}

TEST_P(SlotDiskTest, RecoveryPrefersTheNewerOfTwoCopies) {
    open_disk();
    write_strip(1, 5000);
    const SlotEntry old_entry = read_entry(0);
    write_strip(1, 6000);
    write_entry(0, old_entry);
    open_disk();
    expect_strips();
}

TEST_P(SlotDiskTest, DamagedEntryLosesOnlyItsOwnStrip) {
    open_disk();
    write_split_strip();
    SlotEntry entry = read_entry(2);
    entry.file_offset += kBlockSize;
    write_entry(2, entry);
    open_disk();
    strips.erase(9);
    const uint64_t size = fs::file_size(path);
    write_strip(10, 4 * kBlockSize);
    expect_strips();
    EXPECT_EQ(fs::file_size(path), size);
}

TEST_P(SlotDiskTest, ListingRepairsTheTable) {
    open_disk();
    write_split_strip();
    write_entry(2, {});
    expect_strips();
    open_disk();
    expect_strips();
}

TEST_P(SlotDiskTest, FileOfANewerVersionIsRefusedAndKept) {
    open_disk();
    write_strip(1, 5000);
    SlotEntry entry = read_entry(0);
    ++entry.version;
    entry.checksum = entry.compute_checksum();
    write_entry(0, entry);
    const std::string contents = read_whole_file(path).value();
    open_disk();
    EXPECT_THAT(get_message(wait_for_result(disk->write_strip(make_key(2), strips[1]))),
                testing::HasSubstr("version 2"));
    EXPECT_TRUE(read_whole_file(path).value() == contents);
}

TEST_P(SlotDiskTest, TableContinuesInTheNextRegion) {
    open_disk();
    std::vector<Future<Status>> writes;
    for (uint64_t number = 0; number < kRegionTableSize / sizeof(SlotEntry) + 10; ++number) {
        strips[number] = make_strip(number, 100);
        writes.push_back(disk->write_strip(make_key(number), strips[number]));
    }
    ASSERT_THAT(wait_for_result(await_all(std::move(writes))), testing::Each(Status()));
    open_disk();
    write_strip(10'000, kMiB);
    expect_strips();
    EXPECT_LT(measure_allocated_size(), 32 * kMiB);
}

TEST_P(SlotDiskTest, TruncatedFileLosesOnlyTheStripsBeyondItsEnd) {
    open_disk();
    write_strip(1, 5000);
    write_strip(2, 5000);
    fs::resize_file(path, read_entry(1).file_offset + 4500);
    wait_until([&] { return absl::IsNotFound(read_strip(2).status()); });
    strips.erase(2);
    write_strip(3, 9000);
    expect_strips();
}

TEST_P(SlotDiskTest, RemovedDirectoryIsCreatedAgainAndIsPrivate) {
    open_disk();
    write_strip(1, 5000);
    fs::remove_all(directory);
    wait_until([&] { return absl::IsNotFound(read_strip(1).status()); });
    strips.clear();
    write_strip(2, 5000);
    expect_strips();
    EXPECT_EQ(fs::status(directory).permissions(), fs::perms::owner_all);
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_P(SlotDiskTest, FilesOfAnotherArrayAreListedAndUnchanged) {
    open_disk();
    write_strip(1, 5000);
    disk.reset();
    write_strip_file(2, strips[1]);
    const std::string contents = read_whole_file(path).value();
    open_disk(0, kArrayId + 1);
    const StripKey key{kArrayId + 1, kDrive};
    ASSERT_EQ(wait_for_result(disk->write_strip(key, make_strip(3, 100))), Status());
    const auto is_foreign = FieldsAre(testing::Field(&StripKey::array_id, kArrayId), 0);
    EXPECT_THAT(wait_for_result(disk->list_strips()).value(), ElementsAre(FieldsAre(key, 100), is_foreign, is_foreign));
    EXPECT_TRUE(read_whole_file(path).value() == contents);
}

TEST_P(SlotDiskTest, IdleFileReturnsFreeSpaceExceptThePreallocated) {
    open_disk(2 * kMiB);
    EXPECT_GE(measure_allocated_size(), 2 * kMiB);
    for (uint64_t number = 0; number < 8; ++number) write_strip(number, kMiB);
    for (const uint64_t number : {0, 1, 2, 3, 4, 6, 7}) remove_strip(number);
    wait_until([&] { return measure_allocated_size() < 3 * kMiB + 64 * kKiB; });
    EXPECT_GE(measure_allocated_size(), 3 * kMiB);
    write_strip(8, 6 * kMiB);
    expect_strips();
}

TEST_P(SlotDiskTest, FileThatCannotGrowUsesEveryFreeBlock) {
    constexpr size_t kBlockCount = 40;
    open_disk(kRegionTableSize + kBlockCount * kBlockSize);
    for (uint64_t number = 0; number < kBlockCount; ++number) write_strip(number, kBlockSize);
    for (uint64_t number = 0; number < kBlockCount; number += 2) remove_strip(number);
    rlimit old_limit{};
    ::getrlimit(RLIMIT_FSIZE, &old_limit);
    const rlimit limit{fs::file_size(path), old_limit.rlim_max};
    std::signal(SIGXFSZ, SIG_IGN);
    ::setrlimit(RLIMIT_FSIZE, &limit);
    write_strip(100, kBlockCount / 2 * kBlockSize);
    EXPECT_FALSE(wait_for_result(disk->write_strip(make_key(1), make_strip(1, 100))).ok());
    ::setrlimit(RLIMIT_FSIZE, &old_limit);
    expect_strips();
    write_strip(101, 100);
}

TEST_P(SlotDiskTest, StripFilesStayReadableWhileTheyMoveWithoutDoublingTheirSpace) {
    constexpr size_t kStripCount = 400;
    constexpr size_t kSize = 8 * kBlockSize - 100;
    for (uint64_t number = 0; number < kStripCount; ++number) {
        write_strip_file(number, strips[number] = make_strip(number, kSize));
    }
    write_strip_file(kStripCount, {});
    std::ofstream(directory + "/.temporary-1") << "spare";
    std::ofstream(directory + "/notes.txt") << "kept";
    open_disk(kStripCount * kSize);
    remove_strip(kStripCount - 1);
    write_strip(kStripCount - 2, 100);
    uint64_t number = 0;
    wait_until([&] {
        number = (number + 37) % (kStripCount - 2);
        EXPECT_EQ(get_text(read_strip(number, {{5, 90}}).value()), get_text(strips[number]).substr(5, 90));
        EXPECT_LT(measure_allocated_size(), 1.5 * kStripCount * kSize);
        return count_files() == 2;
    });
    open_disk();
    expect_strips();
    EXPECT_TRUE(fs::exists(directory + "/notes.txt"));
}

TEST_P(SlotDiskTest, InterruptedImportKeepsTheValidCopy) {
    open_disk();
    const Buffer damaged = Buffer::allocate_zeroed(5000);
    write_strip(1, 5000);
    ASSERT_EQ(wait_for_result(disk->write_strip(make_key(2), damaged)), Status());
    write_strip_file(1, damaged);
    write_strip_file(2, strips[2] = make_strip(2, 5000));
    write_strip_file(3, strips[3] = damaged);
    open_disk();
    wait_until([&] { return count_files() == 1; });
    expect_strips();
}

INSTANTIATE_TEST_SUITE_P(FileSystems, SlotDiskTest, testing::Values("/dev/shm", "/var/tmp"));

}  // namespace
}  // namespace vdarray
