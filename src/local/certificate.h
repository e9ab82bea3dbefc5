#pragma once

#include "common/status.h"

namespace vdarray {

// Creates a private key, and a self-signed certificate for `host`, which is a name or an IPv4 address.
Status create_certificate(const std::string& host, const std::string& certificate_path, const std::string& key_path);

}  // namespace vdarray
