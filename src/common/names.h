#pragma once

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "common/status.h"

namespace vdarray {

constexpr size_t kMaxNameLength = 63;

// Names of arrays, nodes, volumes and hosts need no quoting in a URI, an NQN, a file name, a shell or a log.
inline Status validate_name(std::string_view name, std::string_view description) {
    const auto is_allowed = [](char character) {
        return absl::ascii_isalnum(character) || std::string_view("._-").find(character) != std::string_view::npos;
    };
    if (!name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name.front()) &&
        std::ranges::all_of(name, is_allowed)) {
        return {};
    }
    return make_error(
        StatusCode::kInvalidArgument,
        "{} {:?} is not valid; use 1 to {} letters, digits, '.', '_' or '-', starting with a letter or digit",
        description, name, kMaxNameLength);
}

}  // namespace vdarray
