// The S3 implementation of ObjectStore. Credentials come from the source in the settings, or else from the AWS
// environment variables. Without any, requests are unsigned.
#pragma once

#include "common/config.h"
#include "common/metrics.h"
#include "io/object_store.h"
#include "io/reactor.h"

namespace vdarray {

constexpr Duration kCredentialsReloadInterval = 10s;

// The client runs on `reactor`, which should be a background thread's. Others use make_object_store_proxy.
// Temporary credentials are rotated by rewriting their file, which is read again after `credentials_reload_interval`.
Result<std::unique_ptr<ObjectStore>> make_s3_client(Reactor& reactor, const Config::ObjectStore& config,
                                                    Metrics& metrics,
                                                    Duration credentials_reload_interval = kCredentialsReloadInterval);

// For a node's [restore_source], which may no longer be needed. While its credentials file is absent, requests are
// unsigned, so the source fails like one that denies access.
Result<std::unique_ptr<ObjectStore>> make_source_s3_client(Reactor& reactor, const Config::ObjectStore& config,
                                                           Metrics& metrics);

// The start-up check. Returns an error that names the fix if the settings, the credentials or the bucket are wrong.
// An unreachable server, an expired token or a denial by policy only logs a warning, as the array must start without
// the bucket. Blocks for at most one second.
Status check_bucket_access(const Config::ObjectStore& config);

}  // namespace vdarray
