// The network can deliver a request after its client has given up and made later changes. Each route declares what a
// request must name, so that its handler can refuse an outdated one.
#pragma once

#include "common/status.h"

namespace vdarray {

struct ApiRequest;

enum class Precondition {
    kNone,  // Only for a request that cannot destroy or expose data, stop a node, or overwrite a later change.
    kBaseVersion,
    kBaseVersionOrId,  // The handler compares ApiRequest::id, and ids are never reused.
    kBaseStatus,       // For a command that must work without the catalog.
    kBaseVersionAndStatus,
};

// Fails if `request` lacks a value that `precondition` requires. The handler checks that the values are current.
Status check_precondition(Precondition precondition, const ApiRequest& request);

}  // namespace vdarray
