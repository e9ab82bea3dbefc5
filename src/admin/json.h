#pragma once

#include <nlohmann/json.hpp>

namespace vdarray {

using Json = nlohmann::ordered_json;

// Replaces invalid UTF-8, which can come from a user's input, where Json::dump would throw.
inline std::string format_json(const Json& value) { return value.dump(2, ' ', false, Json::error_handler_t::replace); }

}  // namespace vdarray
