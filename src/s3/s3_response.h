// Interpretation of S3 responses.
#pragma once

#include "io/object_store.h"

namespace vdarray {

// Maps a response other than 2xx to the error codes of ObjectStore. Only NoSuchKey means kNotFound, so that an error
// page of a proxy is never taken for a missing object.
Status make_response_error(int status_code, ByteSpan body);

// Returns true if a DeleteObjects response reports no error for any key.
bool is_deletion_complete(ByteSpan body);

// Parses a ListObjectsV2 response, and checks that its keys ascend from `start_after`.
Result<ObjectListing> parse_object_listing(ByteSpan body, const std::string& start_after);

}  // namespace vdarray
