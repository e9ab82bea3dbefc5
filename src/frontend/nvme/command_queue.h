// An NVMe submission and completion queue pair on one connection.
#pragma once

#include <deque>
#include <map>

#include "frontend/nvme/pdu_connection.h"

namespace vdarray::nvme {

// `volume limit` delays a command for at most this long. After 30 s Linux resets the path, which its other volumes
// share.
constexpr Duration kMaxLimitDelay = 15s;

// The outcome of a Connect command.
struct QueueSettings {
    TransportSettings transport;
    uint16_t queue_id = 0;
    uint16_t queue_size = 2;  // Before Connect, which is the only command then.
    uint16_t connect_command_id = 0;
    bool is_connect_completed = false;  // Before the host authenticated.
    uint16_t queue_head = 0;
};

// Receives commands and their data. Input is never paused, because the data that frees the budget can follow a command
// that waits for it. Instead commands wait here, and the queue size bounds them.
class CommandQueue : public PduConnection {
public:
    CommandQueue(ConnectionContext context, const QueueSettings& settings);

protected:
    using CommandIndex = uint16_t;  // Also the transfer tag. Valid until the command completes.

    // Only the command itself has arrived. It may now wait for memory and for its data.
    virtual void on_command_arrival(CommandIndex /*index*/) {}
    // The volume to which the command's memory and traffic count. It must not change after on_command_arrival.
    virtual VolumeId get_charged_volume(CommandIndex index) const;
    // The command's data is not in its capsule, so the host can hold its memory by never sending it. Must lead to
    // admit_command, reject_command or close. By default, only a transfer that would fit a capsule is accepted, one at
    // a time, and it is admitted once its data has arrived.
    virtual void authorize_transfer(CommandIndex index);
    // Lets the command wait for memory and for its data.
    void admit_command(CommandIndex index);
    // Completes a command that has not been admitted.
    void reject_command(CommandIndex index, CommandStatus status);
    // Returns the most requests that the command submits at once. Each is charged.
    virtual size_t get_max_request_count(const Command& /*command*/) const { return 1; }
    // All data of the command has arrived. Must lead to complete_command, complete_with_data or close.
    virtual void execute_command(CommandIndex index) = 0;

    const Command& get_command(CommandIndex index) const { return commands_[index].command; }
    Instant get_arrival_time(CommandIndex index) const { return commands_[index].arrival_time; }
    Instant get_limit_deadline(CommandIndex index) const { return get_arrival_time(index) + kMaxLimitDelay; }
    bool has_active_commands() const { return free_indexes_.size() < commands_.size(); }
    // Its size is the length in the command's SGL, and it is a whole allocation.
    const Buffer& get_command_data(CommandIndex index) const { return commands_[index].data; }
    void complete_command(CommandIndex index, CommandStatus status, uint64_t result = 0);
    // Fails the command unless its SGL has the total length of `data`.
    void complete_with_data(CommandIndex index, std::span<const Buffer> data);
    void complete_with_data(CommandIndex index, const Buffer& data) { complete_with_data(index, std::span(&data, 1)); }
    // Ends the command without a completion.
    void discard_command(CommandIndex index);
    // Answers the Connect command that the connection received before it moved here.
    void complete_connect(CommandStatus status, uint64_t result);
    // For a queue that answers Connect, and takes further commands, before it moves.
    void set_queue_settings(const QueueSettings& settings);
    const QueueSettings& get_queue_settings() const { return settings_; }

private:
    struct ActiveCommand {
        Command command;
        Instant arrival_time;
        Buffer data;
        uint32_t transfer_size = 0;  // In either direction.
        uint32_t missing_size = 0;   // Requested from the host and not yet received.
        CommandStatus transfer_status = CommandStatus::kSuccess;
        RequestMeasurement measurement;
    };

    MutableByteSpan on_command_header(const Command& command, uint32_t data_size) final;
    MutableByteSpan on_data_header(const TransferPdu& pdu, uint32_t data_size) final;
    void on_pdu_end(bool is_data_intact) final;
    void on_budget_available() final;

    BudgetAccount get_account(CommandIndex index) const;
    Reservation make_command_reservation(CommandIndex index) const;
    bool try_start_command(CommandIndex index);
    void request_data(CommandIndex index);
    void finish_data_input(CommandIndex index);
    void finish_transfer(CommandIndex index);
    void send_completion(uint16_t command_id, CommandStatus status, uint64_t result);

    QueueSettings settings_;
    std::deque<ActiveCommand> commands_;
    std::vector<CommandIndex> free_indexes_;
    // By account and Reservation::is_small_transfer.
    std::map<std::pair<BudgetAccount, bool>, std::deque<CommandIndex>> commands_awaiting_budget_;
    // Commands that need no grant and have no reservation yet. The data of the first has been requested.
    std::deque<CommandIndex> unreserved_transfers_;

    // The PDU being received.
    CommandIndex receiving_index_ = 0;
    bool is_receiving_capsule_ = false;
};

}  // namespace vdarray::nvme
