#include "controller/data_path/scheduler/stream_detector.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

class StreamDetectorTest : public testing::Test {
protected:
    StreamDetector::Stream classify_write(uint64_t offset, uint64_t length, VolumeId volume = 1) {
        return detector.classify_request({IoOperation::kWrite, 0, volume, offset, length});
    }

    StreamDetector detector;
    SeededRandom random{1};
};

TEST_F(StreamDetectorTest, FollowsALogThroughRandomWrites) {
    for (const uint64_t block_size : {uint64_t{kSectorSize}, 8 * kKiB}) {
        uint64_t offset = block_size * kMiB;
        size_t log_count = 0;
        for (int commit = 0; commit < 1000; ++commit) {
            const uint64_t length = (1 + random.generate_below(64 * kKiB / block_size)) * block_size;
            log_count += classify_write(offset, length).is_log;
            offset += length - block_size;
            for (int page = 0; page < 1000; ++page)
                classify_write(random.generate_below(kGiB) * kBlockSize, kBlockSize);
        }
        EXPECT_GE(log_count, 995) << "block_size=" << block_size;
    }
}

TEST_F(StreamDetectorTest, SeparatesInterleavedSequentialStreams) {
    std::array<StreamDetector::Stream, 2> streams;
    for (uint64_t index = 0; index < 10; ++index) {
        streams = {classify_write(index * kSectorSize, kSectorSize), classify_write(kGiB + index * kMiB, kMiB)};
    }
    EXPECT_NE(streams[0].id, streams[1].id);
    for (const auto& stream : streams) EXPECT_TRUE(stream.id != 0 && !stream.is_log);
}

TEST_F(StreamDetectorTest, AscendingPassOverSomePagesIsNoStream) {
    size_t stream_count = 0;
    for (uint64_t page = 0; page < 40000; ++page) {
        if (random.generate_below(4) == 0) stream_count += classify_write(page * 8 * kKiB, 8 * kKiB).id != 0;
    }
    EXPECT_LT(stream_count, 100);
}

TEST_F(StreamDetectorTest, RequestsOfDifferentVolumesAreNoStream) {
    for (VolumeId volume = 1; volume < 100; ++volume) EXPECT_EQ(classify_write(0, kBlockSize, volume).id, 0);
}

}  // namespace
}  // namespace vdarray
