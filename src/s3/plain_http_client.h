#pragma once

#include "common/config.h"
#include "io/network.h"
#include "s3/http_client.h"

namespace vdarray {

// Returns a client that saves libcurl's two copies of each uploaded byte (journal/bulk-path.md). Returns null unless
// `config.endpoint` is a valid http:// URL.
std::unique_ptr<HttpClient> make_plain_http_client(Network& network, const Config::ObjectStore& config);

}  // namespace vdarray
