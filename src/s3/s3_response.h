// Interpretation of S3 responses. Status 200 proves nothing by itself: S3 can send an error document with it, and so
// can a proxy.
#pragma once

#include <map>

#include "io/object_store.h"
#include "s3/http_client.h"

namespace vdarray {

// Returns the Code of an error document, or an empty string.
std::string get_s3_error_code(const HttpResponse& response);

// Maps an error status, or an error page under a 2xx status, to the error codes of ObjectStore. Only 404 NoSuchKey
// for a GET or DELETE means kNotFound, so that an error page of a proxy is never taken for a missing object.
Status check_response(ObjectOperation operation, const HttpResponse& response);

// Returns `range` of the object from a successful GET response, which has the whole object if the server ignored Range.
Result<Buffer> extract_range(const HttpResponse& response, ByteRange range);

// Returns the error code of each key that a DeleteObjects response reports as not deleted. Fails unless `body` is such
// a response.
Result<std::map<std::string, std::string>> parse_deletion_errors(ByteSpan body);

struct ListingPage {
    std::vector<FileEntry> objects;  // Without the keys that fail has_array_key_characters.
    std::string last_key;            // Of all keys.
    bool is_truncated = false;
    std::string continuation_token;
};

// Parses a ListObjectsV2 response, and checks that its keys start with `prefix` and ascend.
Result<ListingPage> parse_listing_page(ByteSpan body, const std::string& prefix);

}  // namespace vdarray
