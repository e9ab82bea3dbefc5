// The part of the admin API that sets labels and selects objects by them.
#pragma once

#include "admin/blocking_controller.h"
#include "admin/http_server.h"
#include "catalog/labels.h"

namespace vdarray {

// Reads the optional field `labels`, in which null removes a label.
Result<LabelChanges> read_labels(const Json& body);
// Reads the optional query parameter `label`, which is KEY=VALUE. The result is for has_labels.
Result<LabelChanges> read_label_selector(const ApiRequest& request);
void add_label_routes(HttpServer& server, BlockingController& controller);

}  // namespace vdarray
