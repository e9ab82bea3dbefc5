#pragma once

#include <toml++/toml.h>

#include "common/status.h"

namespace vdarray {

// The error names the line.
inline Result<toml::table> parse_toml_document(std::string_view text) {
    try {
        return toml::parse(text);
    } catch (const toml::parse_error& error) {
        return make_error(StatusCode::kInvalidArgument,
                          "line {}: {}. The file must be TOML in UTF-8, with quotes around text, sizes and durations",
                          error.source().begin.line, error.description());
    }
}

}  // namespace vdarray
