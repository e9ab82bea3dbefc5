#pragma once

#include <array>

#include "io/random.h"

namespace vdarray {

// OpenSSL's cryptographically secure generator. One instance per thread.
class SystemRandom final : public Random {
public:
    uint64_t generate_uint64() override;

private:
    std::array<uint64_t, 64> values_{};
    size_t remaining_count_ = 0;
};

}  // namespace vdarray
