// The transport under a simulated Connection.
#pragma once

#include <deque>

#include "common/codec.h"
#include "io/network.h"
#include "support/simulated_executor.h"

namespace vdarray {

class SimulatedNetwork;

struct NetworkOptions {
    LatencyModel latency{.minimum = 10us, .maximum = 50us};
    double split_probability = 0.1;  // That an on_receive call gets only a prefix of the available bytes.
    size_t window_size = kMiB;       // Unread bytes at which the sender is blocked.
};

// The faults of one direction of a host's network interface.
struct SimulatedInterface {
    double loss_probability = 0;  // Per send and retransmission.
    Duration delay{};
    uint64_t bandwidth = 0;  // Bytes per second, shared by all connections. 0: unlimited.
    Duration transfer_end_time{};

    // Returns the extra time that `size` bytes take if they are sent at `now`.
    Duration reserve_transfer(SimulationRandom& random, Duration now, size_t size);
};

// One direction between two hosts.
struct SimulatedLink {
    static constexpr Duration kMaxStallDuration = 2s;

    const NetworkOptions& options;
    SimulationRandom& random;
    SimulatedInterface& source;
    SimulatedInterface& destination;
    Duration extra_delay{};
    int block_count = 0;
    Duration blocked_since{};
    int large_packet_block_count = 0;
    double stall_probability = 0;  // That a send, and so the rest of its stream, is delayed by up to seconds.
    bool is_destination_powered = true;
    uint64_t packet_count = 0;

    Duration generate_latency() const { return options.latency.generate_latency(random) + extra_delay; }
    bool is_reachable() const { return block_count == 0 && is_destination_powered; }
};

// One end of a stream. It holds the bytes in flight towards it.
class SimulatedSocket : public std::enable_shared_from_this<SimulatedSocket> {
public:
    struct Endpoint {
        SimulatedNetwork& network;
        SimulatedLink& inbound_link;
        Address address;
        TrafficClass traffic_class;
    };

    explicit SimulatedSocket(const Endpoint& endpoint);
    static void connect(const std::shared_ptr<SimulatedSocket>& first, const std::shared_ptr<SimulatedSocket>& second);
    static std::unique_ptr<Connection> make_connection(std::shared_ptr<SimulatedSocket> socket);
    static std::unique_ptr<Connection> attach(std::unique_ptr<DetachedConnection> connection,
                                              SimulatedNetwork& network);

    const std::string& get_host() const { return address_.host; }
    const std::string& get_peer_host() const { return peer_address_.host; }
    bool is_output_gated() const { return is_output_gated_ && !is_closed_; }
    bool has_unread_bytes() const { return !is_closed_ && get_unread_size() > 0; }
    // The bytes that were sent on this open socket and that the peer has not read.
    size_t get_undelivered_size() const { return peer_ ? get_queued_size() + peer_->get_unread_size() : 0; }
    bool belongs_to(const SimulatedNetwork& network) const { return network_ == &network; }

    // Passes queued output to the transport, as far as the peer's window allows.
    void send_output();
    // The peer receives what was already transmitted, then the end of the stream.
    void close();
    // Each end loses a random suffix of the bytes in flight, or all that a partition holds, then reports a reset to its
    // handler.
    void reset_both_ends();
    // Closes without a notification. The peer gets a reset once its data reaches the restarted host.
    void lose_power();
    // Resumes after a partition or a power loss, as a retransmission does.
    void retransmit();
    void unblock_large_packets();
    // No later packet arrives at either end.
    void drop_both_directions();

private:
    class Handle;
    class DetachedHandle;
    struct Packet {
        Duration arrival_time;
        size_t size;  // 0 marks the end of the stream.
        bool is_blocked = false;
    };

    void queue_output(ByteSpan bytes);
    void request_output();
    void receive_packet(size_t size);
    void receive_end(Status reason);
    void receive_reset();
    void schedule_delivery(Duration delay);
    void collect_arrived_packets();
    uint64_t count_arrived_bytes();
    void deliver_input();
    void deliver_bytes();
    size_t get_unread_size() const { return input_.size() - input_offset_; }
    size_t get_queued_size() const { return output_.size() - output_offset_; }

    Scheduler& scheduler_;
    SimulatedNetwork* network_;
    SimulatedLink& link_;
    Address address_;
    Address peer_address_;
    TrafficClass traffic_class_;
    std::shared_ptr<SimulatedSocket> peer_;     // Released by close() and lose_power().
    std::weak_ptr<SimulatedSocket> weak_peer_;  // Set by lose_power().
    ConnectionHandler* handler_ = nullptr;

    Bytes output_;
    size_t output_offset_ = 0;
    Bytes input_;
    size_t input_offset_ = 0;
    size_t arrived_size_ = 0;
    SendState send_state_;
    uint64_t total_arrived_size_ = 0;
    std::deque<Packet> packets_;
    Status end_reason_;  // Not OK once the end of the stream is in flight.

    bool has_end_arrived_ = false;
    bool is_dropped_ = false;
    bool is_closed_ = false;
    bool is_detached_ = false;
    bool has_lost_power_ = false;
    bool is_receive_paused_ = false;
    bool is_output_gated_ = false;
    bool is_output_requested_ = false;
    bool is_window_full_ = false;
    bool is_drain_expected_ = false;
    bool is_closing_after_send_ = false;
};

}  // namespace vdarray
