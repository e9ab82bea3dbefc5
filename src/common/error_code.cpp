#include "common/error_code.h"

#include <absl/strings/ascii.h>
#include <absl/strings/cord.h>

namespace vdarray {
namespace {

constexpr const char* kAlreadyAppliedCode = "already_applied";

std::string get_code_name(StatusCode code) { return absl::AsciiStrToLower(absl::StatusCodeToString(code)); }

}  // namespace

Status mark_already_applied(Status error) {
    error.SetPayload(kAlreadyAppliedCode, absl::Cord());
    return error;
}

Status mark_absence_as_applied(Status status) {
    if (absl::IsNotFound(status)) return mark_already_applied(std::move(status));
    return status;
}

bool is_already_applied(const Status& status) { return status.GetPayload(kAlreadyAppliedCode).has_value(); }

std::string get_error_code(const Status& error) {
    return is_already_applied(error) ? kAlreadyAppliedCode : get_code_name(error.code());
}

Status make_error_from_code(std::string_view error_code, StatusCode default_code, const std::string& message) {
    if (error_code == kAlreadyAppliedCode) return mark_already_applied({default_code, message});
    for (int number = 1; number <= static_cast<int>(StatusCode::kUnauthenticated); ++number) {
        if (const auto code = static_cast<StatusCode>(number); get_code_name(code) == error_code)
            return {code, message};
    }
    return {default_code, message};
}

}  // namespace vdarray
