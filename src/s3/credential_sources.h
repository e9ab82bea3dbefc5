// Temporary credentials from a command, from an instance role (IMDSv2) or for a web identity.
#pragma once

#include <absl/time/time.h>

#include "common/config.h"
#include "s3/credentials.h"

namespace vdarray {

struct TemporaryCredentials {
    S3Credentials credentials;
    absl::Time expiration = absl::InfiniteFuture();
};

bool has_temporary_credentials(const Config::ObjectStore& config);
// Asks the source that `config` names, and no other. Blocks for at most 30 s. No error quotes a secret.
Result<TemporaryCredentials> fetch_temporary_credentials(const Config::ObjectStore& config);

}  // namespace vdarray
