#include "common/config_key.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <charconv>

#include "common/units.h"

namespace vdarray {
namespace {

template <typename T>
ConfigKey bind_value(std::string name, T& value, std::string description, auto parse, auto format, bool is_quoted) {
    const auto parse_value = [&value, parse](std::string_view text) {
        const Result<T> parsed = parse(text);
        if (parsed.ok()) value = *parsed;
        return parsed.status();
    };
    return {std::move(name), std::move(description), parse_value, [&value, format] { return format(value); },
            is_quoted};
}

template <typename T>
auto restrict_range(T minimum, T maximum, auto parse, auto format) {
    return [=](std::string_view text) -> Result<T> {
        Result<T> value = parse(text);
        if (!value.ok() || (*value >= minimum && *value <= maximum)) return value;
        return make_error(StatusCode::kInvalidArgument, "{} is out of range; use a value from {} to {}", text,
                          format(minimum), format(maximum));
    };
}

}  // namespace

template <typename Number>
ConfigKey bind_number(std::string name, Number& value, std::type_identity_t<Number> minimum,
                      std::type_identity_t<Number> maximum, std::string description) {
    const auto parse = [=](std::string_view text) -> Result<Number> {
        Number number{};
        const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
        if (error == std::errc() && end == text.data() + text.size()) return number;
        return make_error(StatusCode::kInvalidArgument, "{:?} is not valid; use {} from {} to {}", text,
                          std::is_integral_v<Number> ? "an integer" : "a number", minimum, maximum);
    };
    const auto format = [](Number number) { return fmt::to_string(number); };
    return bind_value(std::move(name), value, std::move(description), restrict_range(minimum, maximum, parse, format),
                      format, false);
}

template ConfigKey bind_number(std::string, uint16_t&, uint16_t, uint16_t, std::string);
template ConfigKey bind_number(std::string, uint32_t&, uint32_t, uint32_t, std::string);
template ConfigKey bind_number(std::string, uint64_t&, uint64_t, uint64_t, std::string);
template ConfigKey bind_number(std::string, double&, double, double, std::string);

ConfigKey bind_size(std::string name, uint64_t& value, uint64_t minimum, uint64_t maximum, std::string description) {
    return bind_value(std::move(name), value, std::move(description),
                      restrict_range(minimum, maximum, parse_size, format_size), format_size, true);
}

ConfigKey bind_duration(std::string name, Duration& value, Duration minimum, Duration maximum,
                        std::string description) {
    return bind_value(std::move(name), value, std::move(description),
                      restrict_range(minimum, maximum, parse_duration, format_duration), format_duration, true);
}

ConfigKey bind_flag(std::string name, bool& value, std::string description) {
    const auto parse = [](std::string_view text) -> Result<bool> {
        if (bool flag = false; absl::SimpleAtob(std::string(text), &flag)) return flag;
        return make_error(StatusCode::kInvalidArgument, "{:?} is not valid; use true or false", text);
    };
    const auto format = [](bool flag) { return fmt::to_string(flag); };
    return bind_value(std::move(name), value, std::move(description), parse, format, false);
}

ConfigKey bind_text(std::string name, std::string& value, std::string description) {
    const auto copy = [](std::string_view text) { return std::string(text); };
    return bind_value(std::move(name), value, std::move(description), copy, copy, true);
}

ConfigKey bind_cpu_list(std::string name, std::vector<int>& value, std::string description) {
    return bind_value(std::move(name), value, std::move(description), parse_cpu_list, format_cpu_list, true);
}

}  // namespace vdarray
