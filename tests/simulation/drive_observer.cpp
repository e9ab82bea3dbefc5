#include "simulation/drive_observer.h"

#include "common/checksum.h"
#include "format/record.h"

namespace vdarray {

constexpr Duration kReplyTimeout = 20ms;

DriveObserver::DriveObserver(RunContext& context) : context_(context), clients_(context.config.drives.size()) {
    for (size_t index = 0; index < clients_.size(); ++index) connect_to_drive(index, context.config.drives[index]);
}

void DriveObserver::connect_to_drive(size_t index, const DriveNodeConfig& drive) {
    const ChannelOptions options{
        .address = {drive.host, drive.log_port}, .server_name = drive.name, .secret = context_.config.array.secret};
    clients_[index] = make_channel_client(context_.client, options, handler_);
}

template <typename Request>
Task<std::optional<typename Request::Reply>> DriveObserver::call_drive(size_t drive, Request request) {
    Channel* channel = clients_[drive]->get_channel();
    if (channel == nullptr) co_return std::nullopt;
    auto response = co_await await_with_timeout(channel->call(request), kReplyTimeout);
    if (!response || !response->ok()) co_return std::nullopt;
    co_return std::move((*response)->body);
}

Task<std::optional<DriveHeartbeat::Reply>> DriveObserver::query_report(size_t drive) {
    return call_drive(drive, DriveHeartbeat{});
}

Task<> DriveObserver::fill_log(size_t drive, Epoch owner_epoch) {
    const Buffer payload = Buffer::copy_from(Bytes(kBlockSize));
    for (Sequence sequence = Sequence{1} << 40;; ++sequence) {
        const RecordHeader header{.epoch = Epoch{1},
                                  .sequence = sequence,
                                  .length = kBlockSize,
                                  .payload_checksum = compute_crc32c(payload),
                                  .commit_distance = 1};
        const Buffer fragment = Buffer::allocate(get_fragment_size(header));
        std::array<uint8_t*, kDriveGroupSize> destinations{};
        destinations[drive % kDriveGroupSize] = fragment.data();
        encode_fragments({header, payload}, destinations);
        if ((co_await clients_[drive]->get_channel()->call(Append{owner_epoch}, fragment)).value().body.is_log_full)
            co_return;
    }
}

Task<std::optional<Member>> DriveObserver::query_member(size_t drive) {
    const auto reply = co_await query_report(drive);
    co_return reply ? std::optional(reply->member) : std::nullopt;
}

Task<DriveObserver::SlotReplies> DriveObserver::query_slots(QueryShard request) {
    std::vector<Task<std::optional<QueryShard::Reply>>> calls;
    calls.reserve(kDriveGroupSize);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        calls.push_back(call_drive(context_.get_drive_group(request.shard) * kDriveGroupSize + slot, request));
    }
    co_return co_await await_all(std::move(calls));
}

Task<std::vector<QueryShard::Reply>> DriveObserver::query_shard(ShardId shard) {
    std::vector<QueryShard::Reply> replies;
    for (auto& reply : co_await query_slots({shard})) {
        if (reply) replies.push_back(*std::move(reply));
    }
    co_return replies;
}

Task<> DriveObserver::create_empty_shard(ShardId shard) {
    const std::vector<QueryShard::Reply> catalog_replies = co_await query_shard(kCatalogShard);
    Root root{.array_id = catalog_replies.at(0).root.value().array_id, .shard = shard, .revision = 1};
    const size_t first_drive = context_.get_drive_group(shard) * kDriveGroupSize;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        root.members[slot] = (co_await query_member(first_drive + slot)).value();
    }
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) co_await call_drive(first_drive + slot, StoreRoot{root});
}

}  // namespace vdarray
