#pragma once

#include "drive/drive_bucket_access.h"
#include "drive/free_space_eraser.h"
#include "drive/index_loader.h"
#include "drive/log_device.h"
#include "drive/record_reader.h"
#include "drive/strip_service.h"
#include "format/upgrade_messages.h"

namespace vdarray {

// Answers the requests of format/log_messages.h from an open log device, and enforces their epochs. Other messages go
// to `strips`.
class LogService final : public ChannelHandler {
public:
    LogService(const Runtime& runtime, const Config::Drive& config, size_t drive_index, LogDevice& device,
               LogMetrics& metrics, StripService& strips, DriveBucketAccess& bucket_access);

    void on_message(Channel& channel, const Message& message) override;
    void on_close(Channel& channel, const Status& reason) override;

private:
    // Where to send the reply to a request.
    struct Caller {
        std::shared_ptr<Channel> channel;
        uint64_t request_id = 0;

        void send_reply(const auto& body, Buffer attachment = {}) const {
            channel->send_reply(request_id, body, std::move(attachment));
        }
        void send_error(const Status& error) const { channel->send_error(request_id, error); }
    };

    struct ReceivedPresence {
        ControllerPresence presence;
        Instant time;
        const Channel* channel = nullptr;
    };

    template <typename Request>
    void dispatch_request(Channel& channel, const Message& message);
    void handle_request(Caller caller, const DriveHeartbeat& request);
    void handle_request(Caller caller, const ExchangeFeatureVersion& request);
    void handle_request(Caller caller, const ConfirmEpochs& request);
    void handle_request(Caller caller, const Fence& request);
    void handle_request(Caller caller, StoreRoot request);
    void handle_request(Caller caller, const RootCommitted& request);
    void handle_request(Caller caller, const QueryShard& request);
    void handle_request(Caller caller, const ExchangeLogProgress& request);
    template <MessageType Type>
    void handle_request(Caller caller, ReadRecords<Type> request);

    void handle_append(Channel& channel, const Message& message);
    void complete_append(const Caller& caller, const Append::Reply& reply, Instant arrival_time);
    Status select_fragments(const Append& request, ByteSpan input, std::vector<ShardPromise>& rejections);
    bool has_space_for_selected(size_t attachment_size, const Append& request);

    // Returns the shard's promise if `epoch` is below it.
    std::optional<ShardPromise> check_epoch(ShardId shard, Epoch epoch);
    std::optional<ShardPromise> check_root_epoch(ShardId shard, Epoch epoch, uint64_t revision);
    std::vector<ShardPromise> check_epochs(std::span<const ShardEpoch> owners);
    Status validate_root(const Root& root) const;
    template <typename Reply>
    Task<> reply_when_durable(Caller caller, ShardId shard, Reply reply);
    Task<> run_lookups(std::deque<Task<>>& lookups);
    Task<> look_up_records(Caller caller, ReadHeaders request);
    Task<> look_up_records(Caller caller, ReadFragments request);

    Executor& executor_;
    NodeDirectory& directory_;
    size_t slot_;
    Member member_;
    const Instant start_time_ = executor_.get_time();
    LogDevice& device_;
    LogMetrics& metrics_;
    StripService& strips_;
    DriveBucketAccess& bucket_access_;
    std::array<std::optional<ReceivedPresence>, kControllerCount> presences_;
    std::vector<FragmentView> selected_fragments_;  // Of the current append. A member, to reuse its memory.
    // Record reads whose fragments have not been found in the index yet.
    std::deque<Task<>> urgent_lookups_;
    std::deque<Task<>> bulk_lookups_;
    Condition lookup_added_;
    LogReadPacer read_pacer_;
    IndexLoader index_loader_{executor_, device_};
    FragmentReader urgent_reader_;
    FragmentReader bulk_reader_;
    FreeSpaceEraser eraser_;
    TaskScope lookup_tasks_;
    TaskScope pending_replies_;
    TaskScope pending_probes_;  // Their senders limit them, like appends.
};

}  // namespace vdarray
