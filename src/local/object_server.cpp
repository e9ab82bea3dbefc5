#include "local/object_server.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "io/reactor_thread.h"
#include "io/socket.h"
#include "io/tcp_connection.h"
#include "local/object_session.h"
#include "tls/tls_connection.h"

namespace vdarray {
namespace {

// One thread and its sessions.
class ServerWorker {
public:
    ServerWorker(std::unique_ptr<ReactorThread> thread, const ObjectApi& api, const Config::Injection& injection)
        : thread_(std::move(thread)),
          context_{thread_->get_reactor(), thread_->get_random(), api, injection,
                   [this](ObjectSession& session) { sessions_.erase(&session); }} {}

    ReactorThread& get_thread() { return *thread_; }

    // Any thread.
    void adopt_connection(std::unique_ptr<DetachedConnection> connection, const TlsContext& tls) {
        thread_->get_reactor().post([this, tls, connection = std::move(connection)]() mutable {
            std::unique_ptr<Connection> stream = thread_->get_network().attach(std::move(connection));
            if (tls) stream = accept_tls(tls, std::move(stream));
            auto session = std::make_unique<ObjectSession>(context_, std::move(stream));
            const ObjectSession* key = session.get();
            sessions_.emplace(key, std::move(session));
        });
    }

private:
    const std::unique_ptr<ReactorThread> thread_;
    const ObjectSession::Context context_;
    absl::flat_hash_map<const ObjectSession*, std::unique_ptr<ObjectSession>> sessions_;
};

// The first worker also accepts connections, and assigns them to the workers.
class ThreadedObjectServer final : public ObjectServer {
public:
    ThreadedObjectServer(const ObjectServerOptions& options, std::unique_ptr<ObjectDirectory> directory)
        : options_(options),
          directory_(std::move(directory)),
          api_(*directory_, denials_, options.bucket, std::max(options.injection.object_page_size, 1U)) {}
    ~ThreadedObjectServer() override {
        for (const auto& worker : workers_) worker->get_thread().stop();
    }

    Status start() {
        if (!options_.certificate_file.empty())
            tls_ = load_tls_server_context(options_.certificate_file, options_.key_file);
        RETURN_IF_ERROR(tls_.status());
        do {
            ReactorThreadOptions thread_options{fmt::format("objects-{}", workers_.size())};
            if (!options_.cpus.empty()) thread_options.cpus = {options_.cpus[workers_.size() % options_.cpus.size()]};
            auto thread = ReactorThread::create(std::move(thread_options));
            RETURN_IF_ERROR(thread.status());
            workers_.push_back(std::make_unique<ServerWorker>(std::move(*thread), api_, options_.injection));
        } while (workers_.size() < options_.thread_count);

        ReactorThread& first_thread = workers_.front()->get_thread();
        tasks_.emplace(first_thread.get_reactor());
        listener_ = first_thread.get_network().listen(options_.address, TrafficClass::kBulk, [this](auto connection) {
            tasks_->spawn(assign_connection(std::move(connection)));
        });
        RETURN_IF_ERROR(listener_.status());
        for (const auto& worker : workers_) worker->get_thread().start();
        return {};
    }

private:
    Task<> assign_connection(std::unique_ptr<Connection> connection) {
        if (std::unique_ptr<DetachedConnection> detached = co_await connection->detach()) {
            ServerWorker& worker = select_worker(*detached);
            worker.adopt_connection(std::move(detached), *tls_);
        }
    }

    // A worker on the client's CPU is woken without an interrupt, and finds the request in that CPU's cache.
    ServerWorker& select_worker(const DetachedConnection& connection) {
        const int cpu = get_incoming_cpu(static_cast<const TcpStream&>(connection).socket.get());
        const size_t index = std::ranges::find(options_.cpus, cpu) - options_.cpus.begin();
        const bool has_worker = index < std::min(options_.cpus.size(), workers_.size());
        return *workers_[has_worker ? index : accepted_count_++ % workers_.size()];
    }

    const ObjectServerOptions options_;
    const std::unique_ptr<ObjectDirectory> directory_;
    ObjectDenials denials_;
    const ObjectApi api_;
    std::vector<std::unique_ptr<ServerWorker>> workers_;
    Result<TlsContext> tls_ = TlsContext();
    size_t accepted_count_ = 0;
    Result<std::unique_ptr<Listener>> listener_;
    std::optional<TaskScope> tasks_;
};

}  // namespace

Result<std::unique_ptr<ObjectServer>> start_object_server(const ObjectServerOptions& options) {
    Result<std::unique_ptr<ObjectDirectory>> directory =
        ObjectDirectory::open(options.directory, options.preallocated_size);
    RETURN_IF_ERROR(directory.status());
    auto server = std::make_unique<ThreadedObjectServer>(options, std::move(*directory));
    RETURN_IF_ERROR(server->start());
    return server;
}

Status run_object_store(const ObjectServerOptions& options) {
    const Result<std::unique_ptr<ObjectServer>> server = start_object_server(options);
    RETURN_IF_ERROR(server.status());
    spdlog::info("serving bucket {} from {} on {}:{}", options.bucket, options.directory, options.address.host,
                 options.address.port);
    while (true) ::pause();
}

}  // namespace vdarray
