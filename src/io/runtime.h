#pragma once

#include <atomic>

#include "common/metrics.h"
#include "common/release.h"
#include "io/executor.h"
#include "io/network.h"
#include "io/object_store.h"
#include "io/random.h"

namespace vdarray {

class NodeDirectory;

// The injected environment of one thread. Protocol code reaches the outside only through this, a Disk and a LocalDisk.
//
// A node is constructed before its threads run and destroyed after they stop, both on one thread. Callbacks that are
// still queued then are destroyed without being called.
struct Runtime {
    Executor& executor;
    Network& network;
    ObjectStore& object_store;
    Random& random;
    Metrics& metrics;  // Shared by the threads of a node.
    // The bucket of [restore_source], which is only read. Null if the configuration has none.
    ObjectStore* source_object_store = nullptr;
    NodeDirectory* directory = nullptr;  // Shared by the threads of a node, which sets it. Null in other processes.
    const std::atomic<uint64_t>* bucket_generation = nullptr;  // See BucketGuard. Null without one.
    const std::atomic<bool>* fork_flag = nullptr;              // Likewise.
    const Release* release = &get_program_release();
    ObjectStore* replica_object_store = nullptr;  // The bucket of [replica]. Null if the configuration has none.

    bool is_fork_running() const { return fork_flag != nullptr && fork_flag->load(); }
    uint64_t get_bucket_generation() const { return bucket_generation == nullptr ? 0 : bucket_generation->load(); }
    Runtime replace_object_store(ObjectStore& store) const {
        return {executor,
                network,
                store,
                random,
                metrics,
                source_object_store,
                directory,
                bucket_generation,
                fork_flag,
                release,
                replica_object_store};
    }
};

}  // namespace vdarray
