#pragma once

#include <functional>

#include "io/object_store.h"

namespace vdarray {

using ObjectStoreFactory = std::function<Result<std::unique_ptr<ObjectStore>>()>;

// Each request calls `make_client` until that has succeeded, and fails with its error. A node thus starts with a
// missing credentials file or certificate authority, and uses it once it appears.
std::unique_ptr<ObjectStore> make_deferred_object_store(ObjectStoreFactory make_client);

}  // namespace vdarray
