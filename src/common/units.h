// Text forms and conversions of sizes, durations and CPU lists.
#pragma once

#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"

namespace vdarray {

// Accepts 4096, 300GB, 300G and 1.5TiB in any letter case. KB to PB are powers of 1000; K to P and KiB to PiB are
// powers of 1024. The result is rounded to a whole byte.
Result<uint64_t> parse_size(std::string_view text);
// Accepts a number followed by ns, us, ms, s, m, h or d, and a bare 0.
Result<Duration> parse_duration(std::string_view text);
// Accepts the syntax of taskset, such as 0-3,8. An empty text is an empty list.
Result<std::vector<int>> parse_cpu_list(std::string_view text);

// The parsers restore these exactly.
std::string format_size(uint64_t bytes);
std::string format_duration(Duration duration);
std::string format_cpu_list(const std::vector<int>& cpus);

// Rounds to one decimal of a binary unit, for display.
std::string format_approximate_size(uint64_t bytes);

inline double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace vdarray
