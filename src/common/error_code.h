// The stable error codes of the admin API and of --json. See docs/automation.md.
#pragma once

#include <string>

#include "common/status.h"

namespace vdarray {

// Marks the error of a request that changed nothing, because the array is already in the requested state.
Status mark_already_applied(Status error);
// For a deletion: marks `status` if it is kNotFound.
Status mark_absence_as_applied(Status status);
bool is_already_applied(const Status& status);

// Returns "already_applied" or the name of the status code, such as "not_found".
std::string get_error_code(const Status& error);
// The inverse. `default_code` stands for "already_applied" and for an unknown `error_code`.
Status make_error_from_code(std::string_view error_code, StatusCode default_code, const std::string& message);

}  // namespace vdarray
