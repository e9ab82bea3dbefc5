#include "bench/nvme_host.h"

#include "bench/nvme_queue.h"
#include "io/async.h"

namespace vdarray {
namespace {

constexpr Duration kKeepAliveTimeout = 5s;
constexpr Duration kKeepAliveInterval = 1s;
constexpr uint32_t kAnaLogSize = sizeof(nvme::AnaLogHeader) + kMaxShardCount * sizeof(nvme::AnaGroup);

NvmeRequest make_admin_request(nvme::AdminOpcode opcode, uint32_t dword10 = 0, uint32_t dword11 = 0) {
    return {.command = {.opcode = static_cast<uint8_t>(opcode), .dword10 = dword10, .dword11 = dword11}};
}

NvmeRequest make_feature_request(nvme::Feature feature, uint32_t value) {
    return make_admin_request(nvme::AdminOpcode::kSetFeatures, static_cast<uint32_t>(feature), value);
}

NvmeRequest make_identify_request(nvme::IdentifyPage page, VolumeId volume = 0) {
    NvmeRequest request = make_admin_request(nvme::AdminOpcode::kIdentify, static_cast<uint32_t>(page));
    request.command.namespace_id = volume;
    request.read_length = nvme::kIdentifySize;
    return request;
}

NvmeRequest make_enable_request() {
    return {.command = {.opcode = nvme::kFabricsOpcode,
                        .namespace_id = static_cast<uint32_t>(nvme::FabricsType::kPropertySet),
                        .dword11 = static_cast<uint32_t>(nvme::Property::kConfiguration),
                        .dword12 = nvme::kConfigurationEnable}};
}

NvmeRequest make_ana_log_request() {
    constexpr uint32_t kSelector = static_cast<uint32_t>(nvme::LogPage::kAna) | nvme::kLogAnaGroupsOnly;
    NvmeRequest request = make_admin_request(nvme::AdminOpcode::kGetLogPage, (kAnaLogSize / 4 - 1) << 16 | kSelector);
    request.read_length = kAnaLogSize;
    return request;
}

NvmeRequest make_io_request(VolumeId volume, BlockRequest request) {
    nvme::IoOpcode opcode = nvme::IoOpcode::kRead;
    if (request.operation == BlockOperation::kWrite) opcode = nvme::IoOpcode::kWrite;
    if (request.operation == BlockOperation::kZero) opcode = nvme::IoOpcode::kWriteZeroes;
    const uint64_t first_lba = request.offset / nvme::kLbaSize;
    return {.command = {.opcode = static_cast<uint8_t>(opcode),
                        .namespace_id = volume,
                        .dword10 = static_cast<uint32_t>(first_lba),
                        .dword11 = static_cast<uint32_t>(first_lba >> 32),
                        .dword12 = request.length / nvme::kLbaSize - 1},
            .write_data = std::move(request.data),
            .read_length = opcode == nvme::IoOpcode::kRead ? request.length : 0};
}

}  // namespace

// An admin queue and its I/O queues, which all end together.
class NvmeAssociation {
public:
    NvmeAssociation(Executor& executor, Network& network, NvmeHostOptions options)
        : network_(network), options_(std::move(options)), scope_(executor) {
        scope_.spawn(run_association());
    }

    Task<Status> wait_until_ready() {
        while (status_.ok() && !is_ready_) co_await changed_.wait();
        co_return status_;
    }
    bool is_open() const { return status_.ok(); }
    void close(const Status& reason = make_error(StatusCode::kUnavailable, "the NVMe association ended")) {
        if (!is_open()) return;
        status_ = reason;
        for (const auto& queue : queues_) queue->close_stream(get_message(reason));
        changed_.notify_all();
    }

    NvmeQueue& get_admin_queue() { return *queues_.front(); }
    NvmeQueue& select_io_queue(VolumeId volume) {
        return *queues_[1 + (options_.has_queue_affinity ? volume : request_count_++) % options_.io_queue_count];
    }

private:
    Task<> run_association() {
        const Status status = co_await connect_queues();
        if (!status.ok()) co_return close(status);
        is_ready_ = true;
        changed_.notify_all();
        scope_.spawn(send_keep_alives());
        close(co_await answer_notices());
    }

    Task<Result<NvmeReply>> add_queue(uint16_t controller_id) {
        auto connection = co_await network_.connect(options_.address, TrafficClass::kLowLatency);
        CO_RETURN_IF_ERROR(connection.status());
        CO_RETURN_IF_ERROR(status_);
        nvme::ConnectData data{.controller_id = controller_id};
        options_.subsystem_nqn.copy(data.subsystem_nqn.data(), data.subsystem_nqn.size() - 1);
        options_.host_nqn.copy(data.host_nqn.data(), data.host_nqn.size() - 1);
        const Duration keep_alive_timeout = queues_.empty() ? kKeepAliveTimeout : 0s;
        queues_.push_back(std::make_unique<NvmeQueue>(scope_.get_executor(), std::move(*connection), queues_.size(),
                                                      [this] { close(); }));
        co_return co_await queues_.back()->connect_queue(data, keep_alive_timeout);
    }

    Task<Status> execute_admin_request(NvmeRequest request) {
        co_return (co_await get_admin_queue().execute(std::move(request))).status();
    }

    Task<Status> connect_queues() {
        const Result<NvmeReply> connected = co_await add_queue(nvme::kDynamicControllerId);
        CO_RETURN_IF_ERROR(connected.status());
        const uint32_t last_queue_index = options_.io_queue_count - 1;
        CO_RETURN_IF_ERROR(co_await execute_admin_request(make_enable_request()));
        const Result<NvmeReply> granted = co_await get_admin_queue().execute(
            make_feature_request(nvme::Feature::kQueueCount, last_queue_index << 16 | last_queue_index));
        CO_RETURN_IF_ERROR(granted.status());
        options_.io_queue_count = 1 + std::min<uint32_t>(last_queue_index, granted->result & UINT16_MAX);
        CO_RETURN_IF_ERROR(co_await execute_admin_request(
            make_feature_request(nvme::Feature::kAsyncEventConfiguration, nvme::kEnableAnaNotice)));
        const Result<NvmeReply> identity =
            co_await get_admin_queue().execute(make_identify_request(nvme::IdentifyPage::kController));
        CO_RETURN_IF_ERROR(identity.status());
        const auto capsule_unit_count =
            load_object<uint32_t>(identity->read_data.get_span().subspan(nvme::kCapsuleSizeOffset));
        while (queues_.size() <= options_.io_queue_count) {
            CO_RETURN_IF_ERROR((co_await add_queue(static_cast<uint16_t>(connected->result))).status());
            queues_.back()->set_max_in_capsule_size(capsule_unit_count * nvme::kCapsuleSizeUnit -
                                                    sizeof(nvme::Command));
        }
        co_return Status();
    }

    Task<> send_keep_alives() {
        do {
            co_await sleep_for(kKeepAliveInterval);
        } while ((co_await execute_admin_request(make_admin_request(nvme::AdminOpcode::kKeepAlive))).ok());
    }

    // The target holds the first write to a volume until the log read proves that this association is alive.
    Task<Status> answer_notices() {
        while (true) {
            CO_RETURN_IF_ERROR(
                co_await execute_admin_request(make_admin_request(nvme::AdminOpcode::kAsyncEventRequest)));
            CO_RETURN_IF_ERROR(co_await execute_admin_request(make_ana_log_request()));
        }
    }

    Network& network_;
    NvmeHostOptions options_;
    std::vector<std::unique_ptr<NvmeQueue>> queues_;  // By queue id.
    Status status_;
    bool is_ready_ = false;
    uint64_t request_count_ = 0;
    Condition changed_;
    TaskScope scope_;
};

namespace {

class NamespaceClient final : public BlockClient {
public:
    NamespaceClient(Executor& executor, std::shared_ptr<NvmeAssociation> association, VolumeId volume)
        : association_(std::move(association)), volume_(volume), failure_timer_(executor) {}
    ~NamespaceClient() override {
        if (pending_->get_size() > 0) association_->close();
    }

    void submit(BlockRequest request, Callback<BlockResult> on_complete) override {
        const size_t id = pending_->add(std::move(on_complete));
        if (is_disconnected_) return failure_timer_.start(0ns, [this] { fail_requests(); });
        association_->select_io_queue(volume_).submit(
            make_io_request(volume_, std::move(request)),
            [weak_pending = std::weak_ptr(pending_), id](Result<NvmeReply> reply) {
                const auto pending = weak_pending.lock();
                if (pending) pending->take(id)(reply.ok() ? BlockResult(std::move(reply->read_data)) : reply.status());
            });
    }
    bool is_connected() const override { return !is_disconnected_ && association_->is_open(); }
    void disconnect() override {
        if (pending_->get_size() > 0) return association_->close();
        is_disconnected_ = true;
    }

private:
    using CallbackTable = PendingTable<Callback<BlockResult>>;

    void fail_requests() {
        for (auto& on_complete : pending_->take_all()) {
            on_complete(make_error(StatusCode::kUnavailable, "namespace {} is disconnected", volume_));
        }
    }

    const std::shared_ptr<NvmeAssociation> association_;
    const VolumeId volume_;
    const std::shared_ptr<CallbackTable> pending_ = std::make_shared<CallbackTable>();
    bool is_disconnected_ = false;  // While the association lives on for other clients.
    Timer failure_timer_;
};

}  // namespace

Future<Result<NvmeReply>> NvmeHost::execute_io_command(NvmeRequest request) {
    NvmeQueue& queue = association_.lock()->select_io_queue(request.command.namespace_id);
    return queue.execute(std::move(request));
}

Task<BlockClientResult> NvmeHost::open_namespace(VolumeId volume) {
    Executor& executor = co_await GetExecutor{};
    std::shared_ptr<NvmeAssociation> association = association_.lock();
    if (!association || !association->is_open()) {
        association_ = association = std::make_shared<NvmeAssociation>(executor, network_, options_);
    }
    CO_RETURN_IF_ERROR(co_await association->wait_until_ready());
    const Result<NvmeReply> reply =
        co_await association->get_admin_queue().execute(make_identify_request(nvme::IdentifyPage::kNamespace, volume));
    CO_RETURN_IF_ERROR(reply.status());
    const auto lba_count = load_object<uint64_t>(reply->read_data.get_span());
    if (lba_count == 0) co_return make_error(StatusCode::kNotFound, "namespace {} is inactive", volume);
    co_return std::unique_ptr<BlockClient>(std::make_unique<NamespaceClient>(executor, association, volume));
}

}  // namespace vdarray
