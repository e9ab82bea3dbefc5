#include <spdlog/spdlog.h>

#include "io/async.h"
#include "rpc/node_channels.h"
#include "rpc/stream_channel.h"

namespace vdarray {
namespace {

// Shorter than TCP's first retransmission of a SYN, which would delay recovery from a silent partition by seconds.
constexpr Duration kConnectTimeout = 250ms;
constexpr Duration kReconnectDelay = 50ms;
// One attempt at a time gets this long, because the queue of a saturated link can exceed kConnectTimeout.
constexpr Duration kSlowConnectTimeout = kConnectTimeout + 6 * (kReconnectDelay + kConnectTimeout);
// A refused controller has dozens of channels to each drive, and their handshakes run on the drive's log thread.
constexpr Duration kRefusalDelay = 500ms;

using ConnectResult = Result<std::unique_ptr<Connection>>;

Status make_connect_timeout_error(Duration timeout) {
    return make_error(StatusCode::kDeadlineExceeded, "no connection within {} ms", timeout / 1ms);
}

Task<ConnectResult> connect_with_timeout(Network& network, Address address, TrafficClass traffic_class,
                                         Duration timeout) {
    auto connection = co_await await_with_timeout(network.connect(address, traffic_class), timeout);
    if (!connection) co_return make_connect_timeout_error(timeout);
    co_return *std::move(connection);
}

// Starts the handshake. `finished` receives the reason why the channel closed.
std::shared_ptr<StreamChannel> start_channel(const Runtime& runtime, const ChannelOptions& options,
                                             std::unique_ptr<Connection> connection, ChannelHandler& handler,
                                             const Promise<Status>& finished) {
    return std::make_shared<StreamChannel>(runtime, ChannelRole::kClient, options, std::move(connection), handler,
                                           [finished](const Status& reason) { finished.set_value(reason); });
}

class SingleAttemptClient final : public ChannelClient, ChannelHandler {
public:
    ~SingleAttemptClient() override {
        if (channel_) channel_->shut_down();
    }

    Task<Status> connect(Runtime runtime, ChannelOptions options) {
        ConnectResult connection =
            co_await connect_with_timeout(runtime.network, options.address, options.traffic_class, kConnectTimeout);
        CO_RETURN_IF_ERROR(connection.status());
        channel_ = start_channel(runtime, options, *std::move(connection), *this, outcome_);
        status_ = co_await outcome_.get_future();
        co_return status_;
    }
    // Calls fail once the channel has closed.
    Channel* get_channel() const override { return channel_.get(); }
    const Status& get_last_error() const override { return status_; }
    const std::string& get_server_name() const override { return channel_->get_peer().name; }

private:
    void on_open(Channel& /*channel*/) override { outcome_.set_value(Status()); }

    Promise<Status> outcome_;
    Status status_;
    std::shared_ptr<StreamChannel> channel_;
};

class ReconnectingClient final : public ChannelClient {
public:
    ReconnectingClient(const Runtime& runtime, ChannelOptions options, ChannelHandler& handler)
        : runtime_(runtime), options_(std::move(options)), handler_(handler), scope_(runtime.executor) {
        if (options_.directory) {
            subscription_ = options_.directory->subscribe(runtime.executor, [this] { follow_server(); });
            follow_server();
        }
        scope_.spawn(maintain_channel());
    }
    ~ReconnectingClient() override {
        if (channel_) channel_->shut_down();
    }

    Channel* get_channel() const override { return channel_ && channel_->is_open() ? channel_.get() : nullptr; }
    const Status& get_last_error() const override { return last_error_; }
    const std::string& get_server_name() const override { return options_.server_name; }

private:
    void follow_server() {
        const Address previous_address = options_.address;
        const bool was_listed = std::exchange(is_server_listed_, resolve_server(options_));
        if (is_server_listed_ == was_listed && options_.address == previous_address) return;
        ++address_version_;
        if (channel_) channel_->close(make_address_error());
        address_changed_.notify_all();
    }

    static Status make_address_error() { return absl::UnavailableError("the node's address has changed"); }

    Task<> maintain_channel() {
        for (;;) {
            while (!is_server_listed_) co_await address_changed_.wait();
            const Status error = co_await run_connection();
            if (is_handshake_refusal(error) && error != last_error_ && !options_.on_served_array_id) {
                spdlog::error("cannot connect to {} at {}:{}: {}", options_.server_name, options_.address.host,
                              options_.address.port, get_message(error));
            }
            last_error_ = error;
            co_await address_changed_.wait_for(is_handshake_refusal(error) ? kRefusalDelay : kReconnectDelay);
        }
    }

    // Returns the reason why the attempt failed or the channel closed.
    Task<Status> run_connection() {
        const uint64_t address_version = address_version_;
        const Promise<Status> finished;
        ConnectResult connection = co_await open_connection();
        CO_RETURN_IF_ERROR(connection.status());
        channel_ = start_channel(runtime_, options_, *std::move(connection), handler_, finished);
        if (address_version != address_version_) channel_->close(make_address_error());
        co_return co_await finished.get_future();
    }

    Task<ConnectResult> open_connection() {
        const Promise<ConnectResult> outcome;
        TaskScope attempts(runtime_.executor);
        attempts.spawn(forward_result(
            connect_with_timeout(runtime_.network, options_.address, options_.traffic_class, kSlowConnectTimeout),
            [outcome](ConnectResult connection) { outcome.set_value(std::move(connection)); }));
        attempts.spawn(run_short_attempts(outcome));
        co_return co_await outcome.get_future();
    }

    Task<> run_short_attempts(Promise<ConnectResult> outcome) {
        co_await sleep_for(kConnectTimeout);
        ConnectResult connection = make_connect_timeout_error(kConnectTimeout);
        while (absl::IsDeadlineExceeded(connection.status())) {
            last_error_ = connection.status();
            co_await address_changed_.wait_for(kReconnectDelay);
            connection = co_await connect_with_timeout(runtime_.network, options_.address, options_.traffic_class,
                                                       kConnectTimeout);
        }
        outcome.set_value(std::move(connection));
    }

    Runtime runtime_;
    ChannelOptions options_;
    ChannelHandler& handler_;
    std::shared_ptr<StreamChannel> channel_;
    Status last_error_ = absl::UnavailableError("the first connection attempt is in progress");
    bool is_server_listed_ = true;
    uint64_t address_version_ = 0;
    Condition address_changed_;
    NodeDirectory::Subscription subscription_;
    TaskScope scope_;
};

}  // namespace

std::unique_ptr<ChannelClient> make_channel_client(const Runtime& runtime, ChannelOptions options,
                                                   ChannelHandler& handler) {
    return std::make_unique<ReconnectingClient>(runtime, std::move(options), handler);
}

Task<Result<std::unique_ptr<ChannelClient>>> connect_channel(Runtime runtime, ChannelOptions options) {
    auto client = std::make_unique<SingleAttemptClient>();
    CO_RETURN_IF_ERROR(co_await client->connect(runtime, std::move(options)));
    co_return std::unique_ptr<ChannelClient>(std::move(client));
}

}  // namespace vdarray
