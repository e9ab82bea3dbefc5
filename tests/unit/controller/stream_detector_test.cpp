#include "controller/data_path/scheduler/stream_detector.h"

#include <gtest/gtest.h>

#include <set>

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

TEST_F(StreamDetectorTest, RewrittenPagesShareFewStreams) {
    std::set<uint16_t> stream_ids;
    size_t log_count = 0;
    for (int checkpoint = 0; checkpoint < 100; ++checkpoint) {
        for (uint64_t page = 0; page < 2000; ++page) {
            const auto stream = classify_write(page * kMiB, 8 * kKiB);
            stream_ids.insert(stream.id);
            log_count += stream.is_log;
        }
    }
    EXPECT_LE(stream_ids.size(), 8);
    EXPECT_EQ(log_count, 0);
}

TEST_F(StreamDetectorTest, CommitsWithinOnePageAreSeparateFromNewAndRewrittenPages) {
    for (int commit = 0; commit < 10; ++commit) classify_write(0, 8 * kKiB);
    for (int checkpoint = 0; checkpoint < 3; ++checkpoint) {
        std::set<uint16_t> stream_ids{0};
        for (uint64_t page = 1; page < 500; ++page) stream_ids.insert(classify_write(page * kMiB, 8 * kKiB).id);
        EXPECT_FALSE(stream_ids.contains(classify_write(0, 8 * kKiB).id)) << "checkpoint=" << checkpoint;
    }
}

TEST_F(StreamDetectorTest, FollowsALogThatRewritesWholePages) {
    for (const VolumeId commits_per_page : {2, 3, 100}) {
        classify_write(0, 8 * kKiB, commits_per_page);
        for (uint64_t commit = 1; commit < 1000; ++commit) {
            const uint64_t page = commit / commits_per_page;
            const auto stream = classify_write(page * 8 * kKiB, 8 * kKiB, commits_per_page);
            ASSERT_TRUE(stream.id != 0 && (stream.is_log || page < 2))
                << "commits_per_page=" << commits_per_page << " commit=" << commit;
        }
    }
}

TEST_F(StreamDetectorTest, FollowsACircularLogWhoseCommitsArriveOutOfOrderBesideACheckpoint) {
    constexpr uint64_t kLogSize = 4 * kMiB;
    constexpr size_t kOrderedCount = 20;
    std::vector<std::pair<uint64_t, uint64_t>> commits(5000);
    uint64_t next_offset = 0;
    for (auto& [offset, length] : commits) {
        length = (1 + random.generate_below(64)) * kSectorSize;
        offset = next_offset + length > kLogSize ? 0 : next_offset;
        next_offset = offset + length - kSectorSize;
    }
    for (size_t index = kOrderedCount; index + 2 < commits.size(); index += 3 + random.generate_below(3)) {
        const size_t other_index = index + 1 + random.generate_below(2);
        const bool spans_wrap = commits[index].first == 0 || commits[other_index].first < commits[index].first;
        if (!spans_wrap) std::swap(commits[index], commits[other_index]);
    }
    size_t log_count = 0;
    size_t misclassified_page_count = 0;
    uint64_t page = 0;
    for (const auto& [offset, length] : commits) {
        log_count += classify_write(offset, length).is_log;
        page = (page + 1 + random.generate_below(7)) % 1000;
        misclassified_page_count += classify_write(kLogSize + page * 16 * kKiB, 16 * kKiB).is_log;
    }
    EXPECT_EQ(log_count, commits.size() - 1);
    EXPECT_LT(misclassified_page_count, commits.size() / 50);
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
