#include "drive/strip_service.h"

#include "drive/repair_scheduler.h"
#include "drive/strip_read_server.h"
#include "drive/strip_reconciler.h"
#include "drive/strip_scrub.h"
#include "drive/strip_write_server.h"

namespace vdarray {
namespace {

constexpr Duration kRateInterval = 1s;

// Written by the background thread and read by the foreground thread.
struct SharedStatus {
    std::atomic<uint64_t> used_bytes = 0;
    std::atomic<uint64_t> refill_remaining_bytes = 0;
    std::atomic<uint64_t> refill_bytes_per_second = 0;
    std::atomic<bool> is_reconciled = false;  // Written last and read first.
};

class LocalDiskService final : public StripService, private ChannelHandler {
public:
    explicit LocalDiskService(const DriveOptions& options)
        : options_(options),
          metrics_{options.background.metrics},
          local_strips_(options.background_files, index_, metrics_, options.config.drive.data_capacity),
          pacer_(options.background.executor, options.config.drive),
          reconciler_(options, index_, local_strips_, metrics_),
          repair_(options.background, index_, local_strips_, metrics_,
                  [this] { reconciler_.request_reconciliation(); }),
          scheduler_(options.background, index_, local_strips_, repair_, pacer_, metrics_),
          write_server_(options.background.object_store, index_, local_strips_, metrics_),
          foreground_reads_(options.foreground.executor, options.foreground_files,
                            std::bind_front(&LocalDiskService::post_reports, this)),
          background_reads_(options.background.executor, options.background_files,
                            std::bind_front(&LocalDiskService::post_reports, this)),
          tasks_(options.background.executor) {}

    Status listen() {
        const DriveNodeConfig& node = options_.config.drives[options_.index];
        const ChannelOptions channel_options{
            {node.host, node.bulk_port}, node.name, options_.config.array.secret, TrafficClass::kBulk};
        Result<std::unique_ptr<ChannelServer>> server =
            make_channel_server(options_.background, channel_options, *this);
        RETURN_IF_ERROR(server.status());
        server_ = *std::move(server);
        return {};
    }

    void set_array_id(ArrayId array_id) override {
        options_.background.executor.post([this, array_id] {
            array_id_ = array_id;
            tasks_.spawn(publish_status());
            tasks_.spawn(run_refill());
        });
    }

    void handle_message(Channel& channel, const Message& message) override {
        foreground_reads_.handle_message(channel, message);
    }

    void record_append_latency(Duration latency) override { pacer_.record_append_latency(latency); }

    LocalDiskStatus get_status() const override {
        return {.capacity_bytes = options_.config.drive.data_capacity,
                .used_bytes = status_.used_bytes,
                .is_reconciled = status_.is_reconciled,
                .refill_remaining_bytes = status_.refill_remaining_bytes,
                .refill_bytes_per_second = status_.refill_bytes_per_second,
                .repaired_strip_count =
                    static_cast<uint64_t>(metrics_.local_repair_count.Value() + metrics_.object_repair_count.Value()),
                .unrecoverable_count = static_cast<uint64_t>(metrics_.unrecoverable_count.Value()),
                .write_error = local_strips_.get_write_error()};
    }

private:
    void on_message(Channel& channel, const Message& message) override {
        switch (message.type) {
            case MessageType::kWriteStrip:
                return start_request<WriteStrip>(channel, message);
            case MessageType::kDeleteStrips:
                return start_request<DeleteStrips>(channel, message);
            case MessageType::kAnnounceStrips:
                return start_request<AnnounceStrips>(channel, message);
            default:
                if (message.type == MessageType::kReadStrip && send_mapped_ranges(channel, message)) return;
                return background_reads_.handle_message(channel, message);
        }
    }

    Buffer allocate_attachment(MessageType type, size_t size) override {
        const bool is_strip = type == MessageType::kWriteStrip;
        return is_strip ? options_.background_files.allocate_file_buffer(size) : Buffer::allocate(size);
    }

    // Answers a ReadStrip without a copy. Returns false, having done nothing, if the read needs I/O or would fail.
    // The file can be reused before the controller has the bytes, but only after its deletion, and they are verified.
    bool send_mapped_ranges(Channel& channel, const Message& message) {
        const Result<ReadStrip> request = decode<ReadStrip>(message.body);
        if (!request.ok() || channel.get_queued_bytes() + request->get_size() > ReadStrip::kMaxSize) return false;
        const Buffer file = options_.background_files.map_file(format_file_name(request->key));
        if (file.empty()) return false;
        std::vector<Buffer> pages;
        pages.reserve(request->ranges.size());
        for (const ByteRange& range : request->ranges) {
            if (!range.is_within(file.size())) return false;
            pages.push_back(file.get_slice(range.offset, range.length));
        }
        channel.send_pages(MessageType::kReply, StripReply{}, message.request_id, pages);
        return true;
    }

    template <typename Request>
    void start_request(Channel& channel, const Message& message) {
        std::optional<Request> request = channel.parse_body<Request>(message);
        if (!request) return;
        auto send_reply = [channel = channel.shared_from_this(),
                           request_id = message.request_id](const Status& status) {
            status.ok() ? channel->send_reply(request_id, StripReply{}) : channel->send_error(request_id, status);
        };
        tasks_.spawn(
            forward_result(execute_request(*std::move(request), message.retain_attachment()), std::move(send_reply)));
    }

    // A blank drive accepts the strips of any array, because they can arrive before its first root.
    Status check_key(const StripKey& key) const {
        if (key.drive == options_.index && (array_id_ == 0 || key.array_id == array_id_)) return {};
        return make_error(StatusCode::kFailedPrecondition, "strip {} is not for drive {} of array {:016x}",
                          format_object_key(key), options_.index, array_id_);
    }

    Task<Status> execute_request(WriteStrip request, Buffer strip) {
        CO_RETURN_IF_ERROR(check_key(request.key));
        co_return co_await write_server_.write_strip(request.key, std::move(strip));
    }

    Task<Status> execute_request(DeleteStrips request, Buffer /*attachment*/) {
        for (const StripKey& key : request.keys) CO_RETURN_IF_ERROR(check_key(key));
        co_return co_await write_server_.delete_strips(std::move(request.keys));
    }

    Task<Status> execute_request(AnnounceStrips request, Buffer /*attachment*/) {
        for (const StripEntry& strip : request.strips) CO_RETURN_IF_ERROR(check_key(strip.key));
        reconciler_.handle_announcement(request);
        co_return Status();
    }

    void post_reports(absl::btree_set<StripKey> keys) {
        options_.background.executor.post([this, keys = std::move(keys)] {
            for (const StripKey& key : keys) reconciler_.handle_report(key);
        });
    }

    Task<> run_refill() {
        co_await reconciler_.start(array_id_);
        tasks_.spawn(measure_refill_rate());
        tasks_.spawn(run_strip_scrub(options_, index_, reconciler_));
        co_await scheduler_.run();
    }

    Task<> publish_status() {
        while (true) {
            status_.used_bytes = index_.get_stored_bytes();
            status_.refill_remaining_bytes = index_.get_missing_bytes();
            status_.is_reconciled = reconciler_.is_reconciled();
            metrics_.stored_bytes.Set(index_.get_stored_bytes());
            metrics_.missing_bytes.Set(index_.get_missing_bytes());
            co_await index_.get_change_condition().wait();
        }
    }

    Task<> measure_refill_rate() {
        const Clock& clock = options_.background.executor;
        while (true) {
            status_.refill_bytes_per_second = 0;
            while (index_.get_missing_bytes() == 0) co_await index_.get_change_condition().wait();
            while (index_.get_missing_bytes() > 0) {
                const Instant start_time = clock.get_time();
                const double start_bytes = metrics_.refilled_bytes.Value();
                co_await sleep_for(kRateInterval);
                const std::chrono::duration<double> elapsed = clock.get_time() - start_time;
                status_.refill_bytes_per_second = (metrics_.refilled_bytes.Value() - start_bytes) / elapsed.count();
            }
        }
    }

    const DriveOptions& options_;
    ArrayId array_id_ = 0;
    SharedStatus status_;
    StripMetrics metrics_;
    StripIndex index_;
    LocalStrips local_strips_;
    TransferPacer pacer_;
    StripReconciler reconciler_;
    StripRepair repair_;
    RepairScheduler scheduler_;
    StripWriteServer write_server_;
    StripReadServer foreground_reads_;
    StripReadServer background_reads_;
    std::unique_ptr<ChannelServer> server_;
    TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<StripService>> make_strip_service(const DriveOptions& options) {
    auto service = std::make_unique<LocalDiskService>(options);
    RETURN_IF_ERROR(service->listen());
    return service;
}

}  // namespace vdarray
