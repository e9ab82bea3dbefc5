#include "export/read_plan.h"

#include <gtest/gtest.h>

#include <random>

namespace vdarray {
namespace {

constexpr uint32_t kChunkSize = kBlockSize + kChunkTrailerSize;

// Returns the live chunks of two strips, in random order.
std::vector<ChunkIdentity> make_chunks(double live_fraction) {
    std::mt19937 random(1);
    std::vector<ChunkIdentity> chunks;
    for (uint8_t strip_index = 0; strip_index < 2; ++strip_index) {
        for (uint32_t index = 0; index < 2048; ++index) {
            if (std::bernoulli_distribution(live_fraction)(random))
                chunks.push_back({{.strip_index = strip_index, .offset = index * kChunkSize, .length = kBlockSize}});
        }
    }
    std::ranges::shuffle(chunks, random);
    return chunks;
}

TEST(ReadPlanTest, ReadsEachChunkOnceWithGapsOfAtMostAQuarter) {
    for (const double live_fraction : {0.02, 0.2, 0.5, 0.9, 1.0}) {
        std::vector<ChunkIdentity> chunks = make_chunks(live_fraction);
        const ChunkIdentity* expected_start = chunks.data();
        uint64_t read_bytes = 0;
        for (const ChunkBatch batch : plan_reads(chunks)) {
            EXPECT_EQ(batch.data(), std::exchange(expected_start, batch.data() + batch.size()));
            EXPECT_EQ(batch.front().address.strip_index, batch.back().address.strip_index);
            read_bytes += get_request_size(batch);
        }
        EXPECT_EQ(expected_start, chunks.data() + chunks.size());
        EXPECT_LE(read_bytes, chunks.size() * kChunkSize * 5 / 4) << live_fraction;
    }
}

TEST(ReadPlanTest, JoinsChunksAcrossSmallGaps) {
    std::vector<ChunkIdentity> chunks = make_chunks(0.9);
    EXPECT_LE(plan_reads(chunks).size(), 16);
}

}  // namespace
}  // namespace vdarray
