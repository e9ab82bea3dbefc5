// Expected failures are Abseil status values.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <string_view>

namespace vdarray {

using Status = absl::Status;
using StatusCode = absl::StatusCode;
template <typename T>
using Result = absl::StatusOr<T>;

template <typename... Arguments>
Status make_error(StatusCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns "`format`: description of `error_number`", with the status code that corresponds to `error_number`.
template <typename... Arguments>
Status make_system_error(int error_number, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    return absl::ErrnoToStatus(error_number, fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline std::string_view get_message(const Status& status) { return {status.message().data(), status.message().size()}; }

}  // namespace vdarray

#define RETURN_IF_ERROR(expression) \
    if (::vdarray::Status error_status = (expression); !error_status.ok()) return error_status
#define CO_RETURN_IF_ERROR(expression) \
    if (::vdarray::Status error_status = (expression); !error_status.ok()) co_return error_status
