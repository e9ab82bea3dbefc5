#pragma once

#include <vector>

#include "common/status.h"
#include "io/random.h"

namespace vdarray {

// Weighted ranges of request sizes.
class SizeDistribution {
public:
    static constexpr uint32_t kMaxSize = kMiB;

    // `text` is a comma-separated list of SIZE[-SIZE][:WEIGHT], such as 512-4KiB:70,8KiB:30.
    static Result<SizeDistribution> parse(std::string_view text);

    // Returns a uniformly distributed size of a random range, rounded up to a multiple of `alignment`.
    uint32_t draw_size(Random& random, uint32_t alignment) const;

private:
    struct Range {
        uint64_t minimum = 0;
        uint64_t maximum = 0;
        double cumulative_weight = 0;
    };

    std::vector<Range> ranges_;
};

}  // namespace vdarray
