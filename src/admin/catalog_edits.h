// Catalog edits of hosts and grants. After an error the catalog may be partly changed, and is discarded.
#pragma once

#include "controller/volume_edits.h"

namespace vdarray {

constexpr size_t kMaxHostCount = 1024;
constexpr size_t kMaxHostAddressCount = 16;

// Gives kNotFound, with the fix.
Result<const Host*> get_host(const Catalog& catalog, const std::string& name);

Status add_host(Catalog& catalog, const std::string& name, const std::string& nqn,
                const std::vector<std::string>& addresses);
Status remove_host(Catalog& catalog, const std::string& name);
// Grants or revokes. Idempotent. A name can be VOLUME@SNAPSHOT.
Status set_grants(Catalog& catalog, const std::string& host_name, const std::vector<std::string>& volume_names,
                  bool is_granted);

}  // namespace vdarray
