// Keeps an S3 client's credentials current, without blocking its thread.
#pragma once

#include <memory>

#include "common/config.h"
#include "io/executor.h"
#include "io/task.h"
#include "s3/credentials.h"

namespace vdarray {

class CredentialProvider {
public:
    virtual ~CredentialProvider() = default;

    // Keeps the previous credentials if a renewal fails. Gives kUnavailable if there have never been any.
    virtual Task<Result<S3Credentials>> get_credentials() = 0;
    // The service has rejected the credentials, which can have been revoked before their expiration.
    virtual void request_renewal() {}
};

// Reads `credentials_file` again after each `reload_interval`.
std::unique_ptr<CredentialProvider> make_file_credential_provider(const Clock& clock, std::string credentials_file,
                                                                  S3Credentials initial_credentials,
                                                                  Duration reload_interval);

// For has_temporary_credentials(config). The providers of a process with equal settings share their credentials, which
// another thread renews after half of their remaining lifetime. A request waits for it only if they have expired.
std::unique_ptr<CredentialProvider> make_temporary_credential_provider(const Config::ObjectStore& config);

}  // namespace vdarray
