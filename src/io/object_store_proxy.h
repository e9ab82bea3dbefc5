#pragma once

#include "io/object_store.h"

namespace vdarray {

// Returns an ObjectStore for `origin` that runs each request on `store`, which belongs to `target`. Foreground threads
// use it, so that they never spend time on HTTP or TLS. Destroy it only after both executors have stopped.
std::unique_ptr<ObjectStore> make_object_store_proxy(Executor& origin, Executor& target, ObjectStore& store);

}  // namespace vdarray
