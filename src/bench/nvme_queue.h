// The host side of one NVMe/TCP queue pair, without digests.
#pragma once

#include <deque>

#include "bench/pending_table.h"
#include "bench/stream_client.h"
#include "frontend/nvme/protocol.h"

namespace vdarray {

struct NvmeRequest {
    nvme::Command command;  // The queue sets command_id and the data descriptor.
    Buffer write_data;
    uint32_t read_length = 0;
};

struct NvmeReply {
    uint64_t result = 0;
    Buffer read_data;
};

class NvmeQueue final : private StreamClient {
public:
    static constexpr uint32_t kAdminQueueSize = 32;

    // `on_failure` runs from the executor when the connection has ended, before pending requests fail.
    NvmeQueue(Executor& executor, std::unique_ptr<Connection> connection, uint16_t queue_id, Callback<> on_failure);

    // Initializes the connection and sends Connect. The result is the controller id. Call this first.
    Task<Result<NvmeReply>> connect_queue(nvme::ConnectData data, Duration keep_alive_timeout);
    // Requests beyond the queue size wait. A connection failure gives kUnavailable.
    void submit(NvmeRequest request, Callback<Result<NvmeReply>> on_complete);
    Future<Result<NvmeReply>> execute(NvmeRequest request);

    using StreamClient::close_stream;
    using StreamClient::is_open;
    void set_max_in_capsule_size(uint32_t size) { max_in_capsule_size_ = size; }

private:
    enum class Field { kCommonHeader, kHeader, kData };

    struct PendingCommand {
        NvmeRequest request;
        Callback<Result<NvmeReply>> on_complete;
        Buffer read_data;
    };

    void send_command(PendingCommand pending);
    void on_field() override;
    void expect_pdu();
    void handle_common_header();
    void handle_header();
    void handle_transfer(const nvme::TransferPdu& pdu);
    void send_data(const nvme::TransferPdu& requested, const Buffer& data);
    void handle_data();
    void complete_command(const nvme::Completion& completion);
    void fail_requests(const Status& error) override;

    const uint16_t queue_id_;
    const uint32_t queue_size_;
    Callback<> on_failure_;
    Promise<Status> initialized_;
    uint32_t max_in_capsule_size_ = 8 * kKiB;  // Every controller accepts this for Connect and admin commands.
    uint32_t max_data_length_ = 0;
    PendingTable<PendingCommand> pending_;
    std::deque<PendingCommand> waiting_;
    Field field_ = Field::kCommonHeader;
    std::array<uint8_t, UINT8_MAX> header_{};
};

}  // namespace vdarray
