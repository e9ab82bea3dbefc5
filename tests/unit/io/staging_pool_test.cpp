#include "io/staging_pool.h"

#include "support/system_test.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

TEST(StagingPoolTest, CopiesStayIntactUntilReleasedAndMemoryIsBounded) {
    constexpr size_t kHeaderSize = 27;
    constexpr size_t kOutputSize = 20'000;
    const Buffer data = make_random_buffer(kMiB, 1);
    const auto make_vectors = [&](size_t offset, size_t size) {
        return std::vector<iovec>{{data.data() + offset, kHeaderSize},
                                  {data.data() + offset + kHeaderSize, size - kHeaderSize}};
    };
    StagingPool pool;
    std::vector<iovec> vectors = make_vectors(0, data.size());
    EXPECT_EQ(pool.stage_output(vectors), nullptr);

    std::vector<std::pair<std::shared_ptr<const Buffer>, iovec>> copies;
    while (auto buffer = pool.stage_output(vectors = make_vectors(copies.size(), kOutputSize))) {
        ASSERT_EQ(vectors.size(), 1U);
        ASSERT_LT(copies.size(), 100U);
        copies.emplace_back(buffer, vectors.front());
    }
    EXPECT_EQ(vectors.size(), 2U);
    for (size_t offset = 0; const auto& [buffer, copy] : copies) {
        EXPECT_TRUE(std::string_view(static_cast<const char*>(copy.iov_base), copy.iov_len) ==
                    get_text(data.get_slice(offset++, kOutputSize)));
    }
    copies.clear();
    EXPECT_NE(pool.stage_output(vectors), nullptr);
}

}  // namespace
}  // namespace vdarray
