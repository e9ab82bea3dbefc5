// A configuration key, bound to the member that holds its value.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "common/status.h"
#include "common/types.h"

namespace vdarray {

struct ConfigKey {
    std::string name;
    std::string description;
    std::function<Status(std::string_view)> parse_value;  // Changes nothing on failure.
    std::function<std::string()> format_value;
    bool is_quoted = true;  // Whether the TOML form of the value is a string.
};

// Ranges are inclusive.
template <typename Number>
ConfigKey bind_number(std::string name, Number& value, std::type_identity_t<Number> minimum,
                      std::type_identity_t<Number> maximum, std::string description);
ConfigKey bind_size(std::string name, uint64_t& value, uint64_t minimum, uint64_t maximum, std::string description);
ConfigKey bind_duration(std::string name, Duration& value, Duration minimum, Duration maximum, std::string description);
ConfigKey bind_flag(std::string name, bool& value, std::string description);
ConfigKey bind_text(std::string name, std::string& value, std::string description);
ConfigKey bind_cpu_list(std::string name, std::vector<int>& value, std::string description);

// Like bind(name, VALUE, arguments...), but also accepts "auto", which stands for an absent `value`.
template <typename T>
ConfigKey bind_automatic(auto bind, std::string name, std::optional<T>& value, auto... arguments) {
    const auto storage = std::make_shared<T>();
    ConfigKey key = bind(std::move(name), *storage, arguments...);
    key.parse_value = [&value, storage, parse = key.parse_value](std::string_view text) {
        if (text != "auto") RETURN_IF_ERROR(parse(text));
        value = text == "auto" ? std::nullopt : std::optional(*storage);
        return Status();
    };
    key.format_value = [&value, storage, format = key.format_value] {
        *storage = value.value_or(T{});
        return value ? format() : "auto";
    };
    return key;
}

}  // namespace vdarray
