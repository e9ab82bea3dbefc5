#include <spdlog/spdlog.h>

#include "io/async.h"
#include "rpc/stream_channel.h"

namespace vdarray {
namespace {

// Shorter than TCP's first retransmission of a SYN, which would delay recovery from a silent partition by seconds.
constexpr Duration kConnectTimeout = 250ms;
constexpr Duration kReconnectDelay = 50ms;

class ReconnectingClient final : public ChannelClient {
public:
    ReconnectingClient(const Runtime& runtime, ChannelOptions options, ChannelHandler& handler)
        : runtime_(runtime), options_(std::move(options)), handler_(handler), scope_(runtime.executor) {
        scope_.spawn(maintain_channel());
    }
    ~ReconnectingClient() override {
        if (channel_) channel_->shut_down();
    }

    Channel* get_channel() const override { return channel_ && channel_->is_open() ? channel_.get() : nullptr; }
    const Status& get_last_error() const override { return last_error_; }

private:
    Task<> maintain_channel() {
        for (;;) {
            const Status error = co_await run_connection();
            if (is_handshake_refusal(error) && error != last_error_) {
                spdlog::error("cannot connect to {} at {}:{}: {}", options_.server_name, options_.address.host,
                              options_.address.port, get_message(error));
            }
            last_error_ = error;
            co_await sleep_for(kReconnectDelay);
        }
    }

    // Returns the reason why the attempt failed or the channel closed.
    Task<Status> run_connection() {
        auto connection = co_await await_with_timeout(
            runtime_.network.connect(options_.address, options_.traffic_class), kConnectTimeout);
        if (!connection) {
            co_return make_error(StatusCode::kDeadlineExceeded, "no connection within {} ms", kConnectTimeout / 1ms);
        }
        CO_RETURN_IF_ERROR(connection->status());
        const Promise<Status> finished;
        channel_ =
            std::make_shared<StreamChannel>(runtime_, ChannelRole::kClient, options_, **std::move(connection), handler_,
                                            [finished](const Status& reason) { finished.set_value(reason); });
        co_return co_await finished.get_future();
    }

    Runtime runtime_;
    ChannelOptions options_;
    ChannelHandler& handler_;
    std::shared_ptr<StreamChannel> channel_;
    Status last_error_ = absl::UnavailableError("the first connection attempt is in progress");
    TaskScope scope_;
};

}  // namespace

std::unique_ptr<ChannelClient> make_channel_client(const Runtime& runtime, ChannelOptions options,
                                                   ChannelHandler& handler) {
    return std::make_unique<ReconnectingClient>(runtime, std::move(options), handler);
}

}  // namespace vdarray
