#include "admin/api_request.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

namespace vdarray {
namespace {

constexpr const char* kRedactedValue = "(redacted)";

bool is_secret_field(const std::string& name) {
    const std::string lowercase_name = absl::AsciiStrToLower(name);
    return std::ranges::any_of(std::array{"secret", "key", "token", "password"},
                               [&](const char* word) { return lowercase_name.find(word) != std::string::npos; });
}

void redact_secrets(Json& value) {
    if (!value.is_structured()) return;
    for (const auto& field : value.items()) {
        if (is_secret_field(field.key())) field.value() = kRedactedValue;
        redact_secrets(field.value());
    }
}

}  // namespace

std::string ApiRequest::get_parameter(const std::string& parameter) const {
    const auto entry = parameters.find(parameter);
    return entry == parameters.end() ? "" : entry->second;
}

Status ApiRequest::read_positive_parameter(const std::string& parameter, uint64_t max_value,
                                           std::optional<uint64_t>& value) const {
    if (!parameters.contains(parameter)) return {};
    const std::string text = get_parameter(parameter);
    if (absl::SimpleAtoi(text, &value.emplace()) && *value > 0 && *value <= max_value) return {};
    return make_error(StatusCode::kInvalidArgument, "{} is {:?}; use an integer from 1 to {}", parameter, text,
                      max_value);
}

Status ApiRequest::check_parameter_names(std::initializer_list<std::string_view> names) const {
    for (const auto& [parameter, value] : parameters) {
        if (std::ranges::count(names, parameter) > 0) continue;
        return make_error(StatusCode::kInvalidArgument, "unknown parameter {:?}; use {}", parameter,
                          fmt::join(names, ", "));
    }
    return {};
}

// The library would convert a negative or fractional number silently.
Status read_unsigned_field(const Json& body, const char* field, std::optional<uint64_t>& value) {
    if (!body.contains(field)) return {};
    if (!body[field].is_number_unsigned()) {
        return make_error(StatusCode::kInvalidArgument, "{} is {}; use a non-negative integer", field,
                          format_json(body[field]));
    }
    value = body[field].get<uint64_t>();
    return {};
}

Result<uint64_t> read_seconds_field(const Json& body, const char* field, uint64_t max_seconds) {
    constexpr uint64_t kSecondsPerDay = 86'400;
    std::optional<uint64_t> seconds;
    RETURN_IF_ERROR(read_unsigned_field(body, field, seconds));
    if (!seconds || (*seconds > 0 && *seconds <= max_seconds)) return seconds.value_or(0);
    return make_error(StatusCode::kInvalidArgument, "{} is {}; use 1 s to {} days", field, *seconds,
                      max_seconds / kSecondsPerDay);
}

// A misspelled optional field would otherwise be ignored.
Status check_field_names(const Json& body, std::initializer_list<std::string_view> names) {
    for (const auto& field : body.items()) {
        if (std::ranges::count(names, field.key()) > 0) continue;
        return make_error(StatusCode::kInvalidArgument, "unknown field {:?}; use {}", field.key(),
                          fmt::join(names, ", "));
    }
    return {};
}

Result<Json> make_empty_reply(const Status& status) {
    RETURN_IF_ERROR(status);
    return Json::object();
}

Result<Json> select_named_item(const Result<Json>& list, const std::string& name, std::string_view kind) {
    RETURN_IF_ERROR(list.status());
    const auto item =
        std::find_if(list->rbegin(), list->rend(), [&](const Json& other) { return other.at("name") == name; });
    if (item != list->rend()) return *item;
    return make_error(StatusCode::kNotFound, "{} {:?} does not exist", kind, name);
}

std::string describe_arguments(const ApiRequest& request) {
    std::string text;
    for (const auto& [parameter, value] : request.parameters) {
        text += fmt::format("{}{}={}", text.empty() ? '?' : '&', parameter,
                            is_secret_field(parameter) ? kRedactedValue : value);
    }
    if (!request.body.is_object() || request.body.empty()) return text;
    // Lists come last, so that a long one does not hide the other fields when the text is truncated.
    Json body;
    for (const bool is_list : {false, true}) {
        for (const auto& field : request.body.items()) {
            if (field.value().is_array() == is_list) body[field.key()] = field.value();
        }
    }
    redact_secrets(body);
    return text + " " + body.dump(-1, ' ', true, Json::error_handler_t::replace);
}

}  // namespace vdarray
