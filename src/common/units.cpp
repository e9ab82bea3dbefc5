#include "common/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cmath>
#include <optional>
#include <regex>

namespace vdarray {
namespace {

struct NamedUnit {
    const char* name;
    uint64_t factor;
};

// Formatting uses the first unit that divides the value.
constexpr NamedUnit kSizeUnits[] = {
    {"PiB", kGiB << 20},
    {"PB", 1'000'000'000'000'000},
    {"TiB", kGiB << 10},
    {"TB", 1'000'000'000'000},
    {"GiB", kGiB},
    {"GB", 1'000'000'000},
    {"MiB", kMiB},
    {"MB", 1'000'000},
    {"KiB", kKiB},
    {"KB", 1'000},
    {"B", 1},
    {"", 1},
    {"P", kGiB << 20},
    {"Pi", kGiB << 20},
    {"T", kGiB << 10},
    {"Ti", kGiB << 10},
    {"G", kGiB},
    {"Gi", kGiB},
    {"M", kMiB},
    {"Mi", kMiB},
    {"K", kKiB},
    {"Ki", kKiB},
};
constexpr NamedUnit kDurationUnits[] = {
    {"h", 3'600'000'000'000},  {"m", 60'000'000'000}, {"s", 1'000'000'000}, {"ms", 1'000'000}, {"us", 1'000}, {"ns", 1},
    {"d", 86'400'000'000'000},
};
constexpr int kMaxCpuIndex = 1023;

std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const NamedUnit> units) {
    static const std::regex pattern(R"(\s{0,8}(\d{1,19}(?:\.\d{1,19})?)\s{0,8}([A-Za-z]{0,3})\s{0,8})");
    std::match_results<std::string_view::const_iterator> match;
    if (!std::regex_match(text.begin(), text.end(), match, pattern)) return std::nullopt;
    for (const NamedUnit& unit : units) {
        if (!absl::EqualsIgnoreCase(match.str(2), unit.name)) continue;
        const long double number = std::stold(match.str(1));
        // A fraction of the smallest unit means that the intended unit is missing.
        if (unit.factor == 1 && number != std::trunc(number)) break;
        const long double value = std::round(number * unit.factor);
        if (value <= std::numeric_limits<int64_t>::max()) return static_cast<uint64_t>(value);
    }
    return std::nullopt;
}

std::string format_quantity(uint64_t value, std::span<const NamedUnit> units) {
    if (value == 0) return "0";
    const auto unit = std::ranges::find_if(units, [&](const NamedUnit& unit) { return value % unit.factor == 0; });
    return fmt::format("{}{}", value / unit->factor, unit->name);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
    if (const auto bytes = parse_quantity(text, kSizeUnits)) return *bytes;
    return make_error(StatusCode::kInvalidArgument,
                      "{:?} is not a valid size; write a number and a unit, such as 300GB, 512MiB or 1.5TiB", text);
}

Result<Duration> parse_duration(std::string_view text) {
    if (text == "0") return Duration::zero();
    if (const auto nanoseconds = parse_quantity(text, kDurationUnits)) return Duration(*nanoseconds);
    return make_error(StatusCode::kInvalidArgument,
                      "{:?} is not a valid duration; write a number and a unit, such as 60us, 100ms or 1.5s", text);
}

Result<std::vector<int>> parse_cpu_list(std::string_view text) {
    std::vector<int> cpus;
    for (const absl::string_view range : absl::StrSplit(std::string(text), ',', absl::SkipWhitespace())) {
        const std::vector<std::string> bounds = absl::StrSplit(range, '-');
        int first = 0;
        int last = 0;
        if (bounds.size() > 2 || !absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
            first > last || last > kMaxCpuIndex) {
            return make_error(StatusCode::kInvalidArgument,
                              "{:?} is not a valid CPU list; write indexes from 0 to {} and ranges, such as 0-3,8",
                              text, kMaxCpuIndex);
        }
        for (int cpu = first; cpu <= last; ++cpu) cpus.push_back(cpu);
    }
    return cpus;
}

std::string format_size(uint64_t bytes) { return format_quantity(bytes, kSizeUnits); }

std::string format_duration(Duration duration) { return format_quantity(duration.count(), kDurationUnits); }

std::string format_cpu_list(const std::vector<int>& cpus) { return fmt::format("{}", fmt::join(cpus, ",")); }

std::string format_approximate_size(uint64_t bytes) {
    for (const NamedUnit& unit : kSizeUnits) {
        if (bytes >= unit.factor && absl::EndsWith(unit.name, "iB")) {
            return fmt::format("{:.1f} {}", static_cast<double>(bytes) / unit.factor, unit.name);
        }
    }
    return fmt::format("{} B", bytes);
}

}  // namespace vdarray
