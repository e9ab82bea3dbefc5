#pragma once

#include <fmt/chrono.h>

#include <cstdint>
#include <string>

namespace vdarray {

// RFC 3339 in UTC, such as 2027-01-08T06:15:00.250Z.
inline std::string format_unix_time(std::uint64_t time_ms) {
    constexpr std::uint64_t kMaxSeconds = 253'402'300'799;  // The end of the year 9999.
    const auto seconds = static_cast<std::time_t>(std::min(time_ms / 1000, kMaxSeconds));
    return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(seconds), time_ms % 1000);
}

}  // namespace vdarray
