// A request to the admin API, as its handler sees it.
#pragma once

#include <map>
#include <optional>

#include "admin/json.h"
#include "catalog/admin_token.h"
#include "common/status.h"

namespace vdarray {

struct ApiRequest {
    // Empty if the parameter is absent.
    std::string get_parameter(const std::string& parameter) const;
    // Leaves `value` unchanged if the parameter is absent.
    Status read_positive_parameter(const std::string& parameter, uint64_t max_value,
                                   std::optional<uint64_t>& value) const;
    Status check_parameter_names(std::initializer_list<std::string_view> names) const;

    std::string name;  // The {name} segment of the path.
    Json body;         // An object. Null for a GET.
    bool is_forced = false;
    std::map<std::string, std::string> parameters;  // Of the query.
    std::string user;                               // The name of the token. Empty for a GET.
    std::optional<uint64_t> base_version;           // From kBaseVersionHeader.
    std::optional<uint64_t> base_status_id;         // From kBaseStatusHeader.
    std::optional<uint64_t> id;                     // From the query: the expected id of the object that `name` names.
    std::optional<TokenDigest> token_digest;        // Of the named token of `user`.
};

// Leaves `value` unchanged if the field is absent.
Status read_unsigned_field(const Json& body, const char* field, std::optional<uint64_t>& value);
// Returns 0 only if the field is absent.
Result<uint64_t> read_seconds_field(const Json& body, const char* field, uint64_t max_seconds);
Status check_field_names(const Json& body, std::initializer_list<std::string_view> names);
Result<Json> make_empty_reply(const Status& status);
// Returns the last item of `list` that has `name`. `kind` is for the error.
Result<Json> select_named_item(const Result<Json>& list, const std::string& name, std::string_view kind);

// Returns the query and the body for the audit log, without the values of fields whose names suggest a secret.
std::string describe_arguments(const ApiRequest& request);

}  // namespace vdarray
