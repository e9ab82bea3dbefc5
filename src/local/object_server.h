// The object store stand-in: the subset of S3 that the array uses, over HTTP or HTTPS, for local arrays and tests.
#pragma once

#include <memory>

#include "common/config.h"
#include "common/status.h"

namespace vdarray {

struct ObjectServerOptions {
    Address address;
    std::string directory;
    std::string bucket;
    uint32_t thread_count = 1;
    std::vector<int> cpus;  // Shared by the threads. Empty: not pinned.
    Config::Injection injection;
    uint64_t preallocated_size = 0;
    std::string certificate_file;  // Empty: plain HTTP.
    std::string key_file;
};

// Destruction stops the server.
class ObjectServer {
public:
    virtual ~ObjectServer() = default;
};

Result<std::unique_ptr<ObjectServer>> start_object_server(const ObjectServerOptions& options);

// Serves until the process is killed. Returns only if start-up fails.
Status run_object_store(const ObjectServerOptions& options);

}  // namespace vdarray
