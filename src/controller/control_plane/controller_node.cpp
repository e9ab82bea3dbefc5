#include "controller/control_plane/controller_node.h"

#include "bucket/request_policy.h"
#include "controller/control_plane/catalog_enforcement.h"
#include "controller/control_plane/control_service.h"

namespace vdarray {
namespace {

class Controller final : public ControllerNode {
public:
    Controller(const ControllerOptions& options, std::shared_ptr<NodeDirectory> directory)
        : directory_(std::move(directory)),
          bucket_access_(bucket_guard_.protect_runtime(options.control), options.index, AccessMonitor::kProbeInterval),
          keys_(options.control, options.config, options.read_key_file),
          control_tasks_(options.control.executor),
          context_{options.config,
                   {options.index, static_cast<uint32_t>(options.control.random.generate_uint64())},
                   control_tasks_,
                   keys_.get_key_ring()} {
        for (const Runtime& runtime : options.background_threads) {
            Background& thread =
                background_threads_.emplace_back(wrap_runtime(runtime), options.config, keys_.get_key_ring());
            context_.background_threads.push_back(
                {&thread.tasks, thread.storage.get(), &thread.cipher, &thread.log_reader});
        }
        for (const Runtime& runtime : options.bulk_read_threads) {
            BulkReader& thread =
                bulk_readers_.emplace_back(wrap_runtime(runtime), options.config, keys_.get_key_ring());
            context_.bulk_read_threads.push_back({&thread.tasks, thread.storage.get(), &thread.cipher});
        }
        const size_t threads_per_stream = options.append_threads.size() / context_.get_worker_set_count();
        for (std::span threads = options.append_threads; !threads.empty();
             threads = threads.subspan(threads_per_stream)) {
            context_.log_streams.push_back(
                &log_streams_.emplace_back(threads.first(threads_per_stream), options.config));
        }
        FrontendOptions frontend_options{options.config, options.index, keys_.get_key_ring()};
        for (const Runtime& runtime : options.workers) {
            Worker& worker = workers_.emplace_back(wrap_runtime(runtime), context_, workers_.size());
            context_.workers.push_back(&worker);
            frontend_options.workers.push_back({runtime, worker, worker.get_traffic_meter()});
        }
        frontend_options_.emplace(std::move(frontend_options));
        for (const FrontendFactory& make_frontend : options.frontends) {
            context_.frontends.push_back(frontends_.emplace_back(make_frontend(*frontend_options_)).get());
        }
        context_.control_plane = &service_.emplace(
            ControlComponents::Options{wrap_runtime(options.control), context_, bucket_access_, bucket_guard_,
                                       make_token_store(options.control), keys_, options.on_fatal_error});
    }

    // These tasks refer to the members that are destroyed before their scopes.
    ~Controller() override {
        control_tasks_.cancel_all();
        for (Worker& worker : workers_) worker.get_tasks().cancel_all();
    }

    const Runtime& get_runtime() const override { return service_->get_runtime(); }
    EventExchange& get_event_exchange() override { return service_->get_event_exchange(); }
    const KeyRing& get_data_keys() const override { return context_.data_keys; }
    TrafficCollector& get_traffic() override { return service_->get_traffic(); }
    Task<ArrayStatus> get_status() override { return service_->get_status(); }
    const CatalogSnapshot& get_cached_catalog() const override { return service_->get_cached_catalog(); }
    Task<Result<CatalogSnapshot>> read_catalog() override { return service_->read_catalog(); }
    Task<Result<CatalogSnapshot>> update_catalog(CatalogUpdate update) override {
        return service_->update_catalog(std::move(update));
    }
    Task<Status> enforce_catalog(std::set<ShardId> shards) override {
        return wait_for_catalog_enforcement(context_, std::move(shards), get_cached_catalog()->version);
    }
    Task<Status> enforce_catalog_on_controllers() override {
        return wait_for_controller_enforcement(context_,
                                               service_->wait_until_catalog_is_applied(get_cached_catalog()->version));
    }
    Task<CatalogSnapshot> wait_for_newer_catalog(uint64_t version) override {
        return service_->wait_for_newer_catalog(version);
    }
    Task<Result<bool>> is_volume_blank(Volume volume, uint64_t catalog_version, uint64_t offset) override {
        return service_->is_volume_blank(std::move(volume), catalog_version, offset);
    }
    Task<Result<std::vector<SnapshotUsage>>> get_snapshot_usage(ShardId shard) override {
        return service_->get_snapshot_usage(shard);
    }
    Task<Result<std::vector<VolumeDataset>>> list_damaged_snapshots(ShardId shard, uint64_t catalog_version) override {
        return service_->list_damaged_snapshots(shard, catalog_version);
    }
    Task<Result<size_t>> expand_array(std::vector<DriveNodeConfig> drives) override {
        return service_->expand_array(std::move(drives));
    }
    Status set_draining(bool is_draining) override { return service_->set_draining(is_draining); }
    Task<uint64_t> start_verification(bool is_quick) override { return service_->start_verification(is_quick); }
    void force_takeover(const ForceTakeover& command) override { service_->force_takeover(command); }
    Task<Status> rotate_key(bool is_forced) override { return service_->rotate_key(is_forced); }
    NodeDirectory& get_directory() override { return *directory_; }

private:
    struct Background {
        Background(const Runtime& runtime, const Config& config, const KeyRing& data_keys)
            : storage(make_segment_storage(runtime, config, TrafficClass::kBulk)),
              cipher(data_keys, runtime.random),
              log_reader(runtime, config),
              tasks(runtime.executor) {}

        std::unique_ptr<SegmentStorage> storage;
        BlockCipher cipher;
        BulkLogReader log_reader;
        TaskScope tasks;
    };

    // Uses the drives' log ports, because their bulk ports answer between uploads.
    struct BulkReader {
        BulkReader(const Runtime& runtime, const Config& config, const KeyRing& data_keys)
            : storage(make_segment_storage(runtime, config, TrafficClass::kLowLatency)),
              cipher(data_keys, runtime.random),
              tasks(runtime.executor) {}

        std::unique_ptr<SegmentStorage> storage;
        BlockCipher cipher;
        TaskScope tasks;
    };

    Runtime wrap_runtime(const Runtime& runtime) {
        const Runtime observed = bucket_access_.observe_requests(bucket_guard_.protect_runtime(runtime));
        return observed.replace_object_store(request_policies_.emplace_back(observed));
    }
    // A late token looks like a rollback, and only an unverified controller's flush waits for one.
    ObjectStore& make_token_store(const Runtime& runtime) {
        return request_policies_.emplace_back(
            runtime, RequestPolicyOptions{.can_repeat = [this](ObjectOperation operation) {
                return operation != ObjectOperation::kPut || bucket_guard_.get_identity() != BucketIdentity::kVerified;
            }});
    }

    std::shared_ptr<NodeDirectory> directory_;
    BucketGuard bucket_guard_;
    AccessMonitor bucket_access_;
    std::deque<RequestPolicy> request_policies_;
    KeyManager keys_;
    TaskScope control_tasks_;
    WorkerContext context_;
    std::deque<Background> background_threads_;
    std::deque<BulkReader> bulk_readers_;
    std::deque<LogStream> log_streams_;
    std::deque<Worker> workers_;
    std::optional<FrontendOptions> frontend_options_;
    std::vector<std::unique_ptr<Frontend>> frontends_;
    std::optional<ControlService> service_;
};

}  // namespace

std::unique_ptr<ControllerNode> make_controller_node(ControllerOptions options) {
    auto directory = std::make_shared<NodeDirectory>(options.config, ProcessRole::kController, options.index,
                                                     options.control.random.generate_id(), *options.control.release);
    options.control.directory = directory.get();
    for (Runtime& runtime : options.workers) runtime.directory = directory.get();
    for (Runtime& runtime : options.append_threads) runtime.directory = directory.get();
    for (Runtime& runtime : options.background_threads) runtime.directory = directory.get();
    for (Runtime& runtime : options.bulk_read_threads) runtime.directory = directory.get();
    return std::make_unique<Controller>(options, std::move(directory));
}

}  // namespace vdarray
