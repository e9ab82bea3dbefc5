// The TOML file of `vdarray apply`.
#pragma once

#include <map>

#include "admin/json.h"
#include "common/status.h"

namespace vdarray {

struct StateFile {
    // Replaces the JSON pointer with which the message of `error` starts by the file name and the line.
    Status locate_error(const Status& error) const;

    std::string name;
    Json request;                                  // The body of POST /v1/apply.
    std::map<std::string, uint32_t> line_numbers;  // By JSON pointer into `request`.
};

// Checks the syntax, the keys and the types. The array checks the values. An error names the line.
Result<StateFile> parse_state_file(std::string_view text, const std::string& name);

}  // namespace vdarray
