#include "cli/node_process.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "admin/node_log.h"
#include "common/units.h"
#include "io/cpu_affinity.h"
#include "io/heap.h"
#include "io/object_store_pool.h"
#include "io/object_store_proxy.h"
#include "replica/deferred_object_store.h"
#include "s3/s3_client.h"

namespace vdarray {

void exit_with_error(const Status& error) {
    spdlog::critical("{}", get_message(error));
    spdlog::default_logger()->flush();
    _exit(1);
}

NodeProcess::NodeProcess(const Config& config, const std::filesystem::path& config_path, const NodeConfig& node,
                         uint64_t preallocated_memory)
    : config_(config), node_(node) {
    start_node_log(node.name);
    spdlog::info("foreground_cpus={} background_cpus={} io.poll_duration={} preallocated_memory={}",
                 format_cpu_list(node.foreground_cpus), format_cpu_list(node.background_cpus),
                 format_duration(*config.io.poll_duration), format_size(preallocated_memory));
    pin_current_thread(node.background_cpus, "the background threads");
    heap_ = get_value_or_exit(reserve_heap(preallocated_memory));
    if (const Status status = check_bucket_access(config.object_store); !status.ok()) exit_with_error(status);
    admin_server_ = get_value_or_exit(HttpServer::create(config.admin, {node.host, node.admin_port}, config_path));
}

const NodeThread& NodeProcess::add_background_thread(const std::string& name) {
    ++background_thread_count_;
    return add_thread({.name = name}, nullptr);
}

const NodeThread& NodeProcess::add_control_thread() { return add_thread({.name = "control"}, &threads_.front()); }

const NodeThread& NodeProcess::add_bulk_read_thread(size_t index) {
    const NodeThread& thread =
        add_thread({.name = fmt::format("bulk-read-{}", index)}, &threads_.at(index % background_thread_count_));
    thread.runtime.executor.post(request_short_time_slice);
    return thread;
}

const NodeThread& NodeProcess::add_foreground_thread(const std::string& name, const ForegroundThreadOptions& options) {
    ReactorThreadOptions thread_options{name,
                                        {},
                                        {.polling = {*config_.io.poll_duration, config_.io.yield_when_idle},
                                         .has_bulk_send_thread = options.has_bulk_send_thread}};
    std::vector<int>& thread_cpus =
        options.is_pinned_only_while_polling ? thread_options.reactor.polling.polling_cpus : thread_options.cpus;
    if (const std::vector<int>& cpus = node_.foreground_cpus; !cpus.empty())
        thread_cpus = {cpus[options.position % cpus.size()]};
    return add_thread(std::move(thread_options), &threads_.at(options.position % background_thread_count_));
}

const NodeThread& NodeProcess::add_thread(ReactorThreadOptions options, const NodeThread* object_store_thread) {
    std::unique_ptr<ReactorThread> thread = get_value_or_exit(ReactorThread::create(std::move(options)));
    Reactor& reactor = thread->get_reactor();
    std::unique_ptr<ObjectStore> object_store =
        object_store_thread == nullptr ? get_value_or_exit(make_s3_client(reactor, config_.object_store, metrics_))
                                       : make_object_store_proxy(reactor, object_store_thread->runtime.executor,
                                                                 *object_store_thread->object_store);
    std::unique_ptr<ObjectStore> source;
    if (const std::optional<Config::ObjectStore> settings = config_.get_source_object_store()) {
        source = object_store_thread == nullptr
                     ? get_value_or_exit(make_source_s3_client(reactor, *settings, source_metrics_))
                     : make_object_store_proxy(reactor, object_store_thread->runtime.executor,
                                               *object_store_thread->source_object_store);
    }
    std::unique_ptr<ObjectStore> replica;
    if (config_.replica.is_enabled()) {
        const auto make_client = [this, &reactor] { return make_s3_client(reactor, config_.replica, source_metrics_); };
        replica = object_store_thread == nullptr
                      ? make_deferred_object_store(make_client)
                      : make_object_store_proxy(reactor, object_store_thread->runtime.executor,
                                                *object_store_thread->replica_object_store);
    }
    Runtime runtime{reactor, thread->get_network(), *object_store, thread->get_random(), metrics_, source.get()};
    runtime.replica_object_store = replica.get();
    return threads_.emplace_back(std::move(thread), std::move(object_store), std::move(source), std::move(replica),
                                 runtime);
}

Runtime NodeProcess::add_tls_threads(const NodeThread& thread) {
    constexpr size_t kMaxThreadCount = 4;  // With `thread`.
    constexpr uint64_t kLocalTransferBytes = 24 * kMiB;
    const size_t cpu_count =
        node_.background_cpus.empty() ? get_allowed_cpus().size() - 1 : node_.background_cpus.size();
    const bool uses_tls =
        config_.object_store.endpoint.starts_with("https://") || config_.replica.endpoint.starts_with("https://");
    const size_t thread_count = uses_tls ? std::min(cpu_count, kMaxThreadCount) : 1;
    Runtime runtime = thread.runtime;
    if (thread_count <= 1) return runtime;
    std::vector<const NodeThread*> helpers;
    for (size_t index = 1; index < thread_count; ++index)
        helpers.push_back(&add_background_thread(fmt::format("tls-{}", index)));
    const auto add_pool = [&](std::unique_ptr<ObjectStore> NodeThread::* store) {
        std::vector<std::unique_ptr<ObjectStore>> proxies;
        proxies.reserve(helpers.size());
        for (const NodeThread* helper : helpers) {
            proxies.push_back(make_object_store_proxy(runtime.executor, helper->runtime.executor, *(helper->*store)));
        }
        return object_store_pools_
            .emplace_back(make_object_store_pool(runtime.executor, *(thread.*store), std::move(proxies),
                                                 kLocalTransferBytes / config_.store.strip_size))
            .get();
    };
    if (thread.source_object_store) runtime.source_object_store = add_pool(&NodeThread::source_object_store);
    if (thread.replica_object_store) runtime.replica_object_store = add_pool(&NodeThread::replica_object_store);
    return runtime.replace_object_store(*add_pool(&NodeThread::object_store));
}

void NodeProcess::run() {
    for (NodeThread& entry : threads_) entry.thread->start();
    // On a new VM this takes over 10 s, in which the node must already serve.
    std::thread([heap = heap_] {
        if (const Status status = populate_heap(heap); !status.ok()) exit_with_error(status);
    }).detach();
    exit_with_error(admin_server_->run());
}

}  // namespace vdarray
