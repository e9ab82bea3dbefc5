#pragma once

#include "format/log_messages.h"
#include "rpc/channel.h"
#include "simulation/run_context.h"

namespace vdarray {

// Reads the state of the drives over links that no fault affects, so that checks need not trust a controller's status.
// Runs on the client thread.
class DriveObserver {
public:
    using SlotReplies = std::vector<std::optional<QueryShard::Reply>>;

    explicit DriveObserver(RunContext& context);

    void connect_to_drive(size_t index, const DriveNodeConfig& drive);

    // Both give nullopt if the drive does not answer promptly.
    Task<std::optional<DriveHeartbeat::Reply>> query_report(size_t drive);
    Task<std::optional<Member>> query_member(size_t drive);
    // Returns the replies of those drives of the shard's drive group that answer promptly.
    Task<std::vector<QueryShard::Reply>> query_shard(ShardId shard);
    // The same, indexed by slot.
    Task<SlotReplies> query_slots(QueryShard request);
    // Uses up the ring of `drive`, with the space of takeovers, for records of shard 0 that no root assigns.
    Task<> fill_log(size_t drive, Epoch owner_epoch);
    // Does for one shard what `array create` does. Every drive of its drive group must be blank and running.
    Task<> create_empty_shard(ShardId shard);

private:
    template <typename Request>
    Task<std::optional<typename Request::Reply>> call_drive(size_t drive, Request request);

    RunContext& context_;
    ChannelHandler handler_;
    std::vector<std::unique_ptr<ChannelClient>> clients_;
};

}  // namespace vdarray
