// A named token of the admin API, as the catalog stores it.
#pragma once

#include <array>
#include <string>

#include "common/types.h"

namespace vdarray {

enum class AdminRole : uint8_t { kReadOnly, kAdministrator, kSnapshots, kFencing };

using TokenDigest = std::array<uint8_t, 32>;  // SHA-256.

struct AdminToken {
    AdminRole role = AdminRole::kReadOnly;
    TokenDigest digest{};
    uint64_t creation_time_ms = 0;  // Unix time.
    std::string creator;            // The name of the token that created it.
    uint64_t expiry_time_ms = 0;    // Unix time. 0: never.

    VDARRAY_TAGGED_FIELDS(role, digest, creation_time_ms, creator, expiry_time_ms)
};

}  // namespace vdarray
