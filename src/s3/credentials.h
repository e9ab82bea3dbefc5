#pragma once

#include <string>

#include "common/status.h"

namespace vdarray {

// An empty access_key_id means that requests are unsigned.
struct S3Credentials {
    std::string access_key_id;
    std::string secret_access_key;
    std::string session_token;
};

// Reads the profile named by AWS_PROFILE, or "default", from the AWS credentials file at `path`. If `path` is empty,
// uses AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN, or else AWS_SHARED_CREDENTIALS_FILE.
Result<S3Credentials> load_s3_credentials(const std::string& path);

}  // namespace vdarray
