#include <spdlog/spdlog.h>

#include <map>

#include "rpc/stream_channel.h"

namespace vdarray {
namespace {

constexpr Duration kRefusalLogInterval = 10s;

class ListeningServer final : public ChannelServer {
public:
    ListeningServer(const Runtime& runtime, ChannelOptions options, ChannelHandler& handler)
        : runtime_(runtime), options_(std::move(options)), handler_(handler) {}
    ~ListeningServer() override {
        for (const auto& [id, channel] : channels_) channel->shut_down();
        for (const auto& [id, channel] : evicted_channels_) channel->shut_down();
    }

    Status start_listening() {
        Result<std::unique_ptr<Listener>> listener = runtime_.network.listen(
            options_.address, options_.traffic_class,
            [this](std::unique_ptr<Connection> connection) { add_channel(std::move(connection)); });
        RETURN_IF_ERROR(listener.status());
        listener_ = *std::move(listener);
        return {};
    }

private:
    void add_channel(std::unique_ptr<Connection> connection) {
        if (channels_.size() >= kMaxChannelCount) evict_channel();
        const uint64_t id = next_channel_id_++;
        auto on_finished = [this, id, host = connection->get_peer_address().host](const Status& reason) {
            log_refusal(host, reason);
            record_protocol_mismatch(host, reason);
            channels_.erase(id);
            evicted_channels_.erase(id);
        };
        channels_[id] = std::make_shared<StreamChannel>(runtime_, ChannelRole::kServer, options_, std::move(connection),
                                                        handler_, std::move(on_finished));
    }

    // Such a peer never sends its identity, so NodeDirectory::admit_client does not record it.
    void record_protocol_mismatch(const std::string& host, const Status& reason) const {
        if (!options_.directory || !get_message(reason).starts_with("the peer uses protocol version") ||
            !get_message(reason).ends_with("newer release"))
            return;
        options_.directory->record_refusal({.name = "a node", .address = host}, reason, runtime_.executor.get_time());
    }

    // An authenticated channel can be one that its client gave up during a partition, so it is not kept forever.
    void evict_channel() {
        auto victim =
            std::ranges::find_if(channels_, [](const auto& entry) { return !entry.second->is_authenticated(); });
        if (victim == channels_.end()) victim = channels_.begin();
        victim->second->close(make_error(StatusCode::kResourceExhausted, "more than {} connections", kMaxChannelCount));
        evicted_channels_.insert(channels_.extract(victim));
    }

    void log_refusal(const std::string& host, const Status& reason) {
        if (!is_handshake_refusal(reason) || runtime_.executor.get_time() < next_refusal_log_time_) return;
        next_refusal_log_time_ = runtime_.executor.get_time() + kRefusalLogInterval;
        spdlog::warn("refused a connection from {} to port {}: {}", host, options_.address.port, get_message(reason));
    }

    Runtime runtime_;
    ChannelOptions options_;
    ChannelHandler& handler_;
    std::map<uint64_t, std::shared_ptr<StreamChannel>> channels_;          // In the order accepted.
    std::map<uint64_t, std::shared_ptr<StreamChannel>> evicted_channels_;  // Until their deferred on_close.
    uint64_t next_channel_id_ = 0;
    Instant next_refusal_log_time_;
    std::unique_ptr<Listener> listener_;
};

}  // namespace

Result<std::unique_ptr<ChannelServer>> make_channel_server(const Runtime& runtime, ChannelOptions options,
                                                           ChannelHandler& handler) {
    auto server = std::make_unique<ListeningServer>(runtime, std::move(options), handler);
    RETURN_IF_ERROR(server->start_listening());
    return std::unique_ptr<ChannelServer>(std::move(server));
}

}  // namespace vdarray
