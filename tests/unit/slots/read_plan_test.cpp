#include "drive/slots/read_plan.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "common/bytes.h"
#include "support/system_test.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

using ReadPlanTest = ReactorFixture;

TEST_F(ReadPlanTest, EachSubmittedReadWaitsForAPermit) {
    const Buffer strip = make_random_buffer(kMiB, /*seed=*/1);
    const AsyncFile file(*reactor, std::make_shared<FileDescriptor>(::memfd_create("strip", MFD_CLOEXEC)),
                         /*is_inline=*/true);
    ASSERT_EQ(wait_for_result(file.write(0, strip, AsyncFile::WriteMode::kUnsynced)), Status());
    const std::array slots{SlotEntry{.strip_size = kMiB, .slot_size = kMiB}};
    const std::array ranges{ByteRange{0, 10}, ByteRange{256 * kKiB, 20}, ByteRange{512 * kKiB, 30}};
    Semaphore submission_limit(1);
    TaskScope tasks(*reactor);
    std::string expected_text;
    for (size_t range_count = 1; range_count <= ranges.size(); ++range_count) {
        expected_text += get_text(strip).substr(ranges[range_count - 1].offset, ranges[range_count - 1].length);
        Semaphore::Permit permit = wait_for_result(start_task(tasks, submission_limit.acquire_permit()));
        Future<Result<Buffer>> read = start_task(
            tasks,
            read_slot_ranges(file, /*is_direct=*/false, slots, std::span(ranges).first(range_count), submission_limit));
        EXPECT_FALSE(read.is_ready());
        permit.reset();
        EXPECT_EQ(get_text(wait_for_result(std::move(read)).value()), expected_text);
    }
}

}  // namespace
}  // namespace vdarray
