#pragma once

#include "io/object_store.h"

namespace vdarray {

// Spreads uploads and downloads over `local` and `helpers`, which run on other threads, by the number in flight. Up to
// `local_request_count` stay with `local`, which wakes no thread, and so do all other requests.
std::unique_ptr<ObjectStore> make_object_store_pool(Executor& executor, ObjectStore& local,
                                                    std::vector<std::unique_ptr<ObjectStore>> helpers,
                                                    size_t local_request_count);

}  // namespace vdarray
