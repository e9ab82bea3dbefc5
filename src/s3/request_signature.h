// AWS Signature Version 4. libcurl 7.88 has its own, but it signs suppressed headers and misorders a header name that
// is a prefix of another, so servers reject its PUTs without Expect or with a KMS key id.
#pragma once

#include <ctime>

#include "s3/credentials.h"
#include "s3/http_client.h"

namespace vdarray {

// Adds the headers that authenticate `request` and all its existing headers. The payload is unsigned unless `request`
// has an x-amz-content-sha256 header. The URL must have a path and be canonical: query parameters sorted, each with an
// '=', and percent-encoded in upper case.
void sign_request(HttpRequest& request, const S3Credentials& credentials, const std::string& region, std::time_t time);

}  // namespace vdarray
