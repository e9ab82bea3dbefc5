#include "admin/precondition.h"

#include "admin/http_server.h"

namespace vdarray {
namespace {

Status check_header(bool is_present, std::string_view header, std::string_view status_field,
                    std::string_view alternative = {}) {
    if (is_present) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "this request could undo a later change if it were delayed; send the {} of this controller's "
                      "/v1/status in the header {}{}",
                      status_field, header, alternative);
}

}  // namespace

Status check_precondition(Precondition precondition, const ApiRequest& request) {
    switch (precondition) {
        case Precondition::kNone:
            break;
        case Precondition::kBaseVersion:
            return check_header(request.base_version.has_value(), kBaseVersionHeader, "catalog_version");
        case Precondition::kBaseVersionOrId:
            return check_header(request.base_version || request.id, kBaseVersionHeader, "catalog_version",
                                ", or the object's id in the query parameter id");
        case Precondition::kBaseStatus:
            return check_header(request.base_status_id.has_value(), kBaseStatusHeader, "status_id");
        case Precondition::kBaseVersionAndStatus:
            RETURN_IF_ERROR(check_precondition(Precondition::kBaseVersion, request));
            return check_precondition(Precondition::kBaseStatus, request);
    }
    return {};
}

}  // namespace vdarray
