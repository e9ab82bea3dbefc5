#include "io/system_random.h"

#include <openssl/rand.h>

#include "common/assert.h"

namespace vdarray {

uint64_t SystemRandom::generate_uint64() {
    if (remaining_count_ == 0) {
        const int result = RAND_bytes(reinterpret_cast<uint8_t*>(values_.data()), sizeof(values_));
        ASSERT_INVARIANT(result == 1, "RAND_bytes returned {}", result);
        remaining_count_ = values_.size();
    }
    return values_[--remaining_count_];
}

}  // namespace vdarray
