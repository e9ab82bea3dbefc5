#pragma once

#include <isa-l/crc.h>

#include "common/types.h"
#include "common/vector_state.h"

namespace vdarray {

// Returns the CRC32C of `bytes`. Pass the result for the preceding bytes as `previous` to continue a checksum.
inline uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous = 0) {
#ifdef FUZZING_BUILD_MODE_UNSAFE_FOR_PRODUCTION
    // A fuzzer cannot guess a checksum, and would never reach the code behind one. The read lets ASan check the range.
    if (!bytes.empty()) static_cast<void>(*static_cast<const volatile uint8_t*>(&bytes.back()));
    return previous;
#else
    const uint32_t crc = crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~previous);
    clear_upper_vector_state();
    return ~crc;
#endif
}

}  // namespace vdarray
