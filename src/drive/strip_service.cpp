#include "drive/strip_service.h"

#include "bucket/request_policy.h"
#include "drive/bucket_witness.h"
#include "drive/object_verifier.h"
#include "drive/repair_scheduler.h"
#include "drive/strip_read_server.h"
#include "drive/strip_reconciler.h"
#include "drive/strip_replicator.h"
#include "drive/strip_scrub.h"
#include "drive/strip_verifier.h"
#include "drive/strip_write_server.h"
#include "format/local_strip_messages.h"
#include "rpc/node_channels.h"

namespace vdarray {
namespace {

constexpr Duration kRateInterval = 1s;
constexpr Duration kRefillStallTimeout = 750ms;

// Written by the background thread and read by the foreground thread.
struct SharedStatus {
    std::atomic<uint64_t> used_bytes = 0;
    std::atomic<uint64_t> refill_remaining_bytes = 0;
    std::atomic<uint64_t> refill_bytes_per_second = 0;
    std::atomic<uint64_t> absent_object_count = 0;
    std::atomic<uint64_t> lost_strip_count = 0;
    std::atomic<uint64_t> foreign_strip_count = 0;
    std::atomic<uint64_t> audit_number = 0;
    std::atomic<bool> is_complete = false;
    std::atomic<bool> is_reconciled = false;  // Written last and read first.
};

class LocalDiskService final : public StripService, private ChannelHandler {
public:
    LocalDiskService(const DriveOptions& options, BucketGuard& guard, ObjectStore& unprotected_store)
        : options_(options),
          guard_(guard),
          // A drive does not know the bucket's generation, so only a controller may repeat a deletion.
          request_policy_(options.background,
                          {.has_immutable_keys = true,
                           .can_repeat = [](ObjectOperation operation) { return operation == ObjectOperation::kPut; }}),
          runtime_(options.background.replace_object_store(request_policy_)),
          metrics_{options.background.metrics},
          local_strips_(options.background.executor, options.local_disk, index_, metrics_,
                        options.config.drive.data_capacity),
          pacer_(options.background.executor, options.config.drive),
          reconciler_(runtime_.executor, index_, local_strips_, metrics_),
          auditor_(runtime_, index_, metrics_),
          witness_(runtime_.replace_object_store(unprotected_store), guard_, auditor_),
          verifier_(runtime_.executor, index_, reconciler_, auditor_, metrics_),
          repair_(runtime_, index_, local_strips_, reconciler_, auditor_, metrics_),
          scheduler_(runtime_, index_, local_strips_, repair_, pacer_, metrics_),
          replicator_(runtime_, index_, local_strips_, repair_, pacer_),
          object_verifier_(runtime_, index_, reconciler_, pacer_),
          write_server_(runtime_, index_, local_strips_, metrics_),
          foreground_reads_(options.foreground.executor, options.foreground_reader, local_strips_.get_overflow(),
                            TrafficClass::kLowLatency, std::bind_front(&LocalDiskService::post_reports, this)),
          background_reads_(options.background.executor, options.local_disk, local_strips_.get_overflow(),
                            TrafficClass::kBulk, std::bind_front(&LocalDiskService::post_reports, this)),
          tasks_(options.background.executor),
          foreground_tasks_(options.foreground.executor) {}

    Status listen() {
        const ChannelOptions channel_options =
            make_drive_channel_options(options_.background, options_.config, options_.index, TrafficClass::kBulk);
        Result<std::unique_ptr<ChannelServer>> server =
            make_channel_server(options_.background, channel_options, *this);
        RETURN_IF_ERROR(server.status());
        server_ = *std::move(server);
        return {};
    }

    void set_array_id(ArrayId array_id) override {
        options_.background.executor.post([this, array_id] {
            array_id_ = array_id;
            options_.local_disk.set_owner(array_id, options_.index);
            tasks_.spawn(publish_status());
            tasks_.spawn(run_refill());
        });
    }

    void handle_message(Channel& channel, const Message& message) override {
        switch (message.type) {
            case ReadBucketBeacon::kType:
                return start_beacon_read(channel, message);
            case SetBucketVerdict::kType:
                return post_command<SetBucketVerdict>(channel, message);
            case SetExpectedBeacon::kType:
                return post_command<SetExpectedBeacon>(channel, message);
            case VerifyStrips::kType:
                return post_command<VerifyStrips>(channel, message);
            default:
                return foreground_reads_.handle_message(channel, message);
        }
    }

    void record_append_latency(Duration latency) override { pacer_.record_append_latency(latency); }

    Task<> erase_free_space() override {
        co_await run_task_on(tasks_, [this] { return reconciler_.erase_dead_strips(); });
    }

    LocalDiskStatus get_status() const override {
        return {.capacity_bytes = options_.config.drive.data_capacity,
                .used_bytes = status_.used_bytes,
                .is_reconciled = status_.is_reconciled,
                .is_complete = status_.is_complete,
                .refill_remaining_bytes = status_.refill_remaining_bytes,
                .refill_bytes_per_second = status_.refill_bytes_per_second,
                .repaired_strip_count = metrics_.get_repair_count(),
                .absent_object_count = status_.absent_object_count,
                .lost_strip_count = status_.lost_strip_count,
                .foreign_strip_count = status_.foreign_strip_count,
                .audit_number = status_.audit_number,
                .bucket_identity = guard_.get_identity(),
                .verification = verifier_.get_progress(),
                .write_error = local_strips_.get_write_error(),
                .repaired_object_count = static_cast<uint64_t>(metrics_.object_repair_count.Value())};
    }

private:
    void on_message(Channel& channel, const Message& message) override {
        switch (message.type) {
            case MessageType::kWriteStrip:
                return start_request<WriteStrip>(channel, message);
            case MessageType::kStoreStrip:
                return start_request<StoreStrip>(channel, message);
            case MessageType::kUploadStrip:
                return start_request<UploadStrip>(channel, message);
            case MessageType::kQueryStrips:
                return query_strips(channel, message);
            case MessageType::kDeleteStrips:
                return start_request<DeleteStrips>(channel, message);
            case MessageType::kVerifyObject:
                return start_request<VerifyObject>(channel, message);
            case MessageType::kReplicateStrip:
                return start_request<ReplicateStrip>(channel, message);
            case MessageType::kUpdateLiveSet:
                return update_live_set(channel, message);
            default:
                return background_reads_.handle_message(channel, message);
        }
    }

    void on_close(Channel& channel, const Status& /*reason*/) override { background_reads_.handle_close(channel); }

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

    Status check_key(const StripKey& key) const {
        if (key.drive == options_.index && array_id_ != 0 && key.array_id == array_id_) return {};
        return make_error(StatusCode::kFailedPrecondition, "strip {} is not for drive {} of array {:016x}",
                          format_object_key(key), options_.index, array_id_);
    }

    Task<Status> execute_request(WriteStrip request, Buffer strip) {
        CO_RETURN_IF_ERROR(check_key(request.key));
        co_return co_await write_server_.write_strip(request.key, std::move(strip));
    }

    Task<Status> execute_request(StoreStrip request, Buffer strip) {
        CO_RETURN_IF_ERROR(check_key(request.key));
        co_return co_await write_server_.store_strip(request.key, std::move(strip));
    }

    Task<Status> execute_request(UploadStrip request, Buffer /*attachment*/) {
        CO_RETURN_IF_ERROR(check_key(request.key));
        CO_RETURN_IF_ERROR(check_index_is_complete());
        co_return co_await write_server_.upload_strip(request.key);
    }

    Task<Status> execute_request(DeleteStrips request, Buffer /*attachment*/) {
        for (const StripKey& key : request.keys) CO_RETURN_IF_ERROR(check_key(key));
        co_return co_await write_server_.delete_strips(std::move(request.keys));
    }

    Task<Status> execute_request(VerifyObject request, Buffer /*attachment*/) {
        CO_RETURN_IF_ERROR(check_key(request.key));
        co_return co_await object_verifier_.verify_object(request);
    }

    Task<Status> execute_request(ReplicateStrip request, Buffer /*attachment*/) {
        CO_RETURN_IF_ERROR(check_array_id(request.key.array_id));
        co_return co_await replicator_.replicate_strip(request.key);
    }

    Status check_array_id(ArrayId array_id) const {
        if (array_id == array_id_ && array_id != 0) return {};
        return make_error(StatusCode::kFailedPrecondition, "the drive is not in array {:016x}", array_id);
    }

    Status check_index_is_complete() const {
        return reconciler_.has_started() ? Status() : absl::UnavailableError("the local disk is being scanned");
    }

    void query_strips(Channel& channel, const Message& message) {
        const std::optional<QueryStrips> query = channel.parse_body<QueryStrips>(message);
        if (!query) return;
        if (const Status status = check_index_is_complete(); !status.ok())
            return channel.send_error(message.request_id, status);
        QueryStrips::Reply reply;
        for (const StripKey& key : query->keys) {
            const std::optional<Buffer> overflow_strip = local_strips_.get_overflow().find_strip(key);
            reply.sizes.push_back(overflow_strip ? overflow_strip->size() : index_.get_valid_size(key));
        }
        channel.send_reply(message.request_id, reply);
    }

    void update_live_set(Channel& channel, const Message& message) {
        const std::optional<UpdateLiveSet> update = channel.parse_body<UpdateLiveSet>(message);
        if (!update) return;
        const bool was_complete = index_.get_live_sets().is_complete();
        Status status = check_array_id(update->array_id);
        status.Update(check_index_is_complete());
        if (status.ok()) status = index_.update_live_set(*update, options_.index);
        if (!status.ok()) return channel.send_error(message.request_id, status);
        if (!was_complete && index_.get_live_sets().is_complete()) auditor_.request_audit();
        UpdateLiveSet::Reply reply = index_.describe_shard(array_id_, options_.index, update->shard);
        reply.audit_number = auditor_.get_request_number();
        reply.unrefilled_segments = list_unrefilled_segments(update->shard);
        channel.send_reply(message.request_id, reply);
    }

    std::vector<SegmentId> list_unrefilled_segments(ShardId shard) const {
        std::vector<SegmentId> segments;
        if (!refill_progress_time_ || runtime_.executor.get_time() < *refill_progress_time_ + kRefillStallTimeout ||
            !local_strips_.get_write_error().empty())
            return segments;
        for (const auto& [key, size] :
             index_.list_last_missing({array_id_, static_cast<uint16_t>(options_.index), shard},
                                      UpdateLiveSet::Reply::kMaxUnrefilledSegmentCount)) {
            if (local_strips_.has_space_for(size) && !local_strips_.get_overflow().find_strip(key))
                segments.push_back(key.segment);
        }
        return segments;
    }

    void start_beacon_read(Channel& channel, const Message& message) {
        const std::optional<ReadBucketBeacon> request = channel.parse_body<ReadBucketBeacon>(message);
        if (!request) return;
        foreground_tasks_.spawn(
            forward_result(run_task_on(tasks_, [this, request = *request] { return read_beacon(request); }),
                           [channel = channel.shared_from_this(), id = message.request_id](const auto& reply) {
                               reply.ok() ? channel->send_reply(id, *reply) : channel->send_error(id, reply.status());
                           }));
    }

    Task<Result<ReadBucketBeacon::Reply>> read_beacon(ReadBucketBeacon request) {
        // A blank drive reads the beacon for `array expand`.
        if (array_id_ != 0) CO_RETURN_IF_ERROR(check_array_id(request.array_id));
        co_return co_await witness_.read_beacon(request);
    }

    template <typename Command>
    void post_command(Channel& channel, const Message& message) {
        const std::optional<Command> command = channel.parse_body<Command>(message);
        if (command) runtime_.executor.post([this, command = *command] { execute_command(command); });
    }
    void execute_command(SetBucketVerdict verdict) { witness_.set_verdict(verdict.is_array_bucket); }
    void execute_command(SetExpectedBeacon beacon) { guard_.set_expected_beacon(beacon); }
    void execute_command(VerifyStrips request) { verifier_.start_verification(request); }

    void post_reports(absl::btree_set<StripKey> keys) {
        options_.background.executor.post([this, keys = std::move(keys)] {
            for (const StripKey& key : keys) reconciler_.handle_report(key);
        });
    }

    Task<> run_refill() {
        co_await reconciler_.start(array_id_, options_.index);
        tasks_.spawn(auditor_.run(array_id_, options_.index));
        tasks_.spawn(scheduler_.retry_lost_strips());
        tasks_.spawn(measure_refill_rate());
        tasks_.spawn(run_strip_scrub(options_, index_));
        co_await scheduler_.run();
    }

    Task<> publish_status() {
        for (double refilled_bytes = 0;;) {
            const double previous_bytes = std::exchange(refilled_bytes, metrics_.refilled_bytes.Value());
            if (index_.get_missing_bytes() == 0) {
                refill_progress_time_.reset();
            } else if (!refill_progress_time_ || refilled_bytes != previous_bytes) {
                refill_progress_time_ = runtime_.executor.get_time();
            }
            status_.used_bytes = index_.get_stored_bytes();
            status_.refill_remaining_bytes = index_.get_missing_bytes();
            // In this order, a reader never misses an absent strip that becomes lost.
            status_.lost_strip_count = index_.get_lost_count();
            status_.absent_object_count = index_.get_absent_object_count();
            status_.foreign_strip_count = reconciler_.get_foreign_strip_count();
            status_.audit_number = auditor_.get_request_number();
            status_.is_complete = index_.get_live_sets().is_complete() && index_.get_missing_bytes() == 0 &&
                                  index_.get_lost_count() == 0 && !index_.has_invalid_local_copy();
            status_.is_reconciled = index_.get_live_sets().is_complete() && reconciler_.is_current() &&
                                    auditor_.is_current() && !auditor_.has_unexplained_absence();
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
    BucketGuard& guard_;
    RequestPolicy request_policy_;
    Runtime runtime_;  // Of the background thread, protected by `guard_`.
    ArrayId array_id_ = 0;
    std::optional<Instant> refill_progress_time_;  // Absent while no strip is missing.
    SharedStatus status_;
    StripMetrics metrics_;
    StripIndex index_;
    LocalStrips local_strips_;
    TransferPacer pacer_;
    StripReconciler reconciler_;
    BucketAuditor auditor_;
    BucketWitness witness_;
    StripVerifier verifier_;
    StripRepair repair_;
    RepairScheduler scheduler_;
    StripReplicator replicator_;
    ObjectVerifier object_verifier_;
    StripWriteServer write_server_;
    StripReadServer foreground_reads_;
    StripReadServer background_reads_;
    std::unique_ptr<ChannelServer> server_;
    TaskScope tasks_;
    TaskScope foreground_tasks_;
};

}  // namespace

Result<std::unique_ptr<StripService>> make_strip_service(const DriveOptions& options, BucketGuard& guard,
                                                         ObjectStore& unprotected_store) {
    auto service = std::make_unique<LocalDiskService>(options, guard, unprotected_store);
    RETURN_IF_ERROR(service->listen());
    return service;
}

}  // namespace vdarray
