// The values of the headers with which S3 verifies a request's body.
#pragma once

#include <string>

#include "common/buffer.h"
#include "common/status.h"

namespace vdarray {

// For x-amz-checksum-crc32c.
std::string compute_crc32c_header(ByteSpan body);
// For Content-MD5.
std::string compute_content_md5(ByteSpan body);

// True if the error of a PUT can mean that the service does not implement x-amz-checksum-crc32c.
bool is_checksum_unsupported(const Status& status);

}  // namespace vdarray
