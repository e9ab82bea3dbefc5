// The threads, object store clients and admin port that a controller or a drive process runs on.
#pragma once

#include <deque>

#include "admin/http_server.h"
#include "io/reactor_thread.h"
#include "io/runtime.h"

namespace vdarray {

// Nodes are crash-only. They have no shutdown procedure, and any error ends the process at once.
[[noreturn]] void exit_with_error(const Status& error);

template <typename T>
T get_value_or_exit(Result<T> result) {
    if (!result.ok()) exit_with_error(result.status());
    return *std::move(result);
}

struct NodeThread {
    std::unique_ptr<ReactorThread> thread;
    std::unique_ptr<ObjectStore> object_store;
    std::unique_ptr<ObjectStore> source_object_store;
    std::unique_ptr<ObjectStore> replica_object_store;
    Runtime runtime;
};

struct ForegroundThreadOptions {
    size_t position = 0;  // An index into the node's foreground_cpus, which repeat if they are too few.
    bool is_pinned_only_while_polling = false;  // It otherwise runs on the background CPUs.
    bool has_bulk_send_thread = false;
};

class NodeProcess {
public:
    // Confines the calling thread, and so every thread that is not pinned later, to the node's background CPUs.
    NodeProcess(const Config& config, const std::filesystem::path& config_path, const NodeConfig& node,
                uint64_t preallocated_memory);

    // Has its own S3 client.
    const NodeThread& add_background_thread(const std::string& name);
    // These send their S3 requests through the background threads, which must be added first.
    const NodeThread& add_control_thread();
    const NodeThread& add_bulk_read_thread(size_t index);
    const NodeThread& add_foreground_thread(const std::string& name, const ForegroundThreadOptions& options = {});

    // Returns the runtime of `thread`, whose bursts of HTTPS transfers go to new threads on the other background CPUs.
    // No thread may be added afterwards.
    Runtime add_tls_threads(const NodeThread& thread);

    Metrics& get_metrics() { return metrics_; }
    HttpServer& get_admin_server() { return *admin_server_; }

    // Starts the threads, and serves the admin port on the calling one.
    [[noreturn]] void run();

private:
    const NodeThread& add_thread(ReactorThreadOptions options, const NodeThread* object_store_thread);

    const Config& config_;
    const NodeConfig& node_;
    MutableByteSpan heap_;
    Metrics metrics_;
    Metrics source_metrics_;  // Not exported, so that the object store metrics describe the array's own bucket.
    std::unique_ptr<HttpServer> admin_server_;
    std::deque<NodeThread> threads_;
    std::vector<std::unique_ptr<ObjectStore>> object_store_pools_;
    size_t background_thread_count_ = 0;
};

}  // namespace vdarray
