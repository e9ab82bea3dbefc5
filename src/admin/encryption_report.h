#pragma once

#include "admin/json.h"
#include "controller/array_status.h"

namespace vdarray {

// An upper bound, without holds: the segments and records that have plaintext, and the log space that can have remnants
// of it. It is 0 only when the catalog says that none is left.
uint64_t count_plaintext_bytes(const Config& config, const ArrayStatus& status, const Catalog& catalog);
std::vector<std::string> list_plaintext_holds(const Catalog& catalog);
// Null until the catalog has been read.
Json describe_encryption(const Config& config, const ArrayStatus& status, const Catalog& catalog);
// True if the key file of a running controller lacks the key that it would need in order to restart.
bool is_key_missing(const ArrayStatus& status, size_t controller);

}  // namespace vdarray
