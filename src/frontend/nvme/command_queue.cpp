#include "frontend/nvme/command_queue.h"

#include "frontend/connection_pool.h"
#include "frontend/nvme/reservation_commands.h"

namespace vdarray::nvme {
namespace {

enum class Direction : uint8_t { kNone = 0, kToController = 1, kToHost = 2 };

Direction get_direction(const Command& command) {
    return static_cast<Direction>((command.opcode == kFabricsOpcode ? command.namespace_id : command.opcode) & 3);
}

CommandStatus validate_transfer(const Command& command, uint32_t in_capsule_size) {
    if ((command.flags & kCommandFusedMask) != 0) return CommandStatus::kInvalidField;
    const Direction direction = get_direction(command);
    const SglDescriptor& sgl = command.data;
    if (direction == Direction::kNone || sgl.length == 0) {
        return in_capsule_size == 0 ? CommandStatus::kSuccess : CommandStatus::kInvalidSglLength;
    }
    if (sgl.length > kMaxDataSize) return CommandStatus::kInvalidField;
    const bool is_in_capsule = sgl.type == kSglInCapsule && direction == Direction::kToController && sgl.offset == 0;
    if (!is_in_capsule && sgl.type != kSglTransport) return CommandStatus::kInvalidSglType;
    return in_capsule_size == (is_in_capsule ? sgl.length : 0) ? CommandStatus::kSuccess
                                                               : CommandStatus::kInvalidSglLength;
}

// Linux deletes a path for good if its reconnection fails with kDoNotRetry.
bool is_retryable(CommandStatus status) {
    return status == CommandStatus::kSuccess || status == CommandStatus::kTransientTransportError ||
           status == CommandStatus::kConnectControllerBusy || status == CommandStatus::kInternalPathError ||
           status == CommandStatus::kAbortedByPreemption;
}

}  // namespace

CommandQueue::CommandQueue(ConnectionContext context, const QueueSettings& settings)
    : PduConnection(std::move(context), settings.transport), settings_(settings) {}

MutableByteSpan CommandQueue::on_command_header(const Command& command, uint32_t data_size) {
    if (free_indexes_.empty() && commands_.size() < settings_.queue_size) {
        free_indexes_.push_back(commands_.size());
        commands_.emplace_back();
    }
    if (free_indexes_.empty() || data_size > kMaxInCapsuleSize) {
        terminate(free_indexes_.empty() ? FatalError::kSequenceError : FatalError::kDataLimitExceeded);
        return {};
    }
    settings_.queue_head = (settings_.queue_head + 1) % settings_.queue_size;
    receiving_index_ = free_indexes_.back();
    free_indexes_.pop_back();
    is_receiving_capsule_ = true;

    ActiveCommand& active = commands_[receiving_index_];
    active = {
        .command = command, .arrival_time = get_input_time(), .transfer_status = validate_transfer(command, data_size)};
    on_command_arrival(receiving_index_);
    if (active.transfer_status == CommandStatus::kSuccess && get_direction(command) != Direction::kNone) {
        active.transfer_size = command.data.length;
    }
    if (settings_.queue_id != 0 && static_cast<IoOpcode>(command.opcode) != IoOpcode::kFlush &&
        !is_reservation_command(command) && command.opcode != kFabricsOpcode) {
        const bool has_volume_data = static_cast<IoOpcode>(command.opcode) != IoOpcode::kDatasetManagement;
        active.measurement =
            start_measurement({get_account(receiving_index_), has_volume_data ? active.transfer_size : 0});
    }
    if (data_size > 0) active.data = Buffer::allocate(data_size);
    return active.data.get_span();
}

MutableByteSpan CommandQueue::on_data_header(const TransferPdu& pdu, uint32_t data_size) {
    ActiveCommand* active = pdu.transfer_tag < commands_.size() ? &commands_[pdu.transfer_tag] : nullptr;
    if (active == nullptr || active->missing_size == 0 || active->command.command_id != pdu.command_id ||
        pdu.length != data_size) {
        terminate(FatalError::kInvalidHeaderField);
        return {};
    }
    if (pdu.offset != active->transfer_size - active->missing_size || data_size > active->missing_size) {
        terminate(FatalError::kDataOutOfRange);
        return {};
    }
    receiving_index_ = pdu.transfer_tag;
    is_receiving_capsule_ = false;
    active->missing_size -= data_size;
    return active->data.get_span().subspan(pdu.offset, data_size);
}

void CommandQueue::on_pdu_end(bool is_data_intact) {
    ActiveCommand& active = commands_[receiving_index_];
    if (!is_data_intact) active.transfer_status = CommandStatus::kTransientTransportError;
    if (!is_receiving_capsule_) {
        if (active.missing_size == 0) finish_data_input(receiving_index_);
        return;
    }
    const bool needs_transfer = get_direction(active.command) == Direction::kToController && active.data.empty();
    needs_transfer&& active.transfer_size > 0 ? authorize_transfer(receiving_index_) : admit_command(receiving_index_);
}

void CommandQueue::authorize_transfer(CommandIndex index) {
    if (commands_[index].transfer_size > kMaxInCapsuleSize) return reject_command(index, CommandStatus::kInvalidField);
    unreserved_transfers_.push_back(index);
    if (unreserved_transfers_.size() == 1) request_data(index);
}

void CommandQueue::request_data(CommandIndex index) {
    ActiveCommand& active = commands_[index];
    active.data = Buffer::allocate(active.transfer_size);
    active.missing_size = active.transfer_size;
    send_ready_to_transfer(active.command.command_id, index, active.transfer_size);
}

void CommandQueue::finish_data_input(CommandIndex index) {
    if (unreserved_transfers_.empty() || unreserved_transfers_.front() != index) return finish_transfer(index);
    unreserved_transfers_.pop_front();
    admit_command(index);
    if (!unreserved_transfers_.empty()) request_data(unreserved_transfers_.front());
}

void CommandQueue::reject_command(CommandIndex index, CommandStatus status) {
    send_completion(get_command(index).command_id, status, 0);
    commands_[index].measurement = {};
    free_indexes_.push_back(index);
}

void CommandQueue::admit_command(CommandIndex index) {
    const ActiveCommand& active = commands_[index];
    const Reservation reservation{get_account(index), active.transfer_size};
    const std::pair key(reservation.account, reservation.is_small_transfer());
    if (commands_awaiting_budget_.contains(key) || !try_start_command(index)) {
        commands_awaiting_budget_[key].push_back(index);
        add_unreserved_input(active.data.size());
    }
}

void CommandQueue::on_budget_available() {
    for (auto& [key, indexes] : commands_awaiting_budget_) {
        for (; !indexes.empty(); indexes.pop_front()) {
            const size_t in_capsule_size = commands_[indexes.front()].data.size();
            if (!try_start_command(indexes.front())) break;
            remove_unreserved_input(in_capsule_size);
        }
    }
    std::erase_if(commands_awaiting_budget_, [](const auto& entry) { return entry.second.empty(); });
}

// Admin and Fabrics commands need no grant, so those with data share one account, which cannot take a whole budget.
// Those without data, such as Keep Alive, must not wait behind them.
VolumeId CommandQueue::get_charged_volume(CommandIndex index) const {
    return get_command(index).data.length > 0 ? kAllNamespaces : 0;
}

// An admin command is charged as if its opcode were that of an I/O command.
BudgetAccount CommandQueue::get_account(CommandIndex index) const {
    return {get_charged_volume(index), static_cast<IoOpcode>(get_command(index).opcode) != IoOpcode::kRead};
}

Reservation CommandQueue::make_command_reservation(CommandIndex index) const {
    const ActiveCommand& active = commands_[index];
    const size_t extra_charge = (get_max_request_count(active.command) - 1) * Reservation{}.get_charge();
    return {get_account(index), active.transfer_size + extra_charge};
}

bool CommandQueue::try_start_command(CommandIndex index) {
    ActiveCommand& active = commands_[index];
    Reservation reservation = make_command_reservation(index);
    reservation.is_overdue = get_pool().get_executor().get_time() >= get_limit_deadline(index);
    if (!try_reserve(reservation)) return false;
    if (get_direction(active.command) == Direction::kToController && active.data.size() < active.transfer_size) {
        request_data(index);
    } else {
        finish_transfer(index);
    }
    return true;
}

void CommandQueue::finish_transfer(CommandIndex index) {
    const CommandStatus status = commands_[index].transfer_status;
    if (status != CommandStatus::kSuccess) return complete_command(index, status);
    execute_command(index);
}

void CommandQueue::complete_command(CommandIndex index, CommandStatus status, uint64_t result) {
    send_completion(get_command(index).command_id, status, result);
    if (status == CommandStatus::kSuccess) finish_measurement(commands_[index].measurement);
    discard_command(index);
}

void CommandQueue::discard_command(CommandIndex index) {
    ActiveCommand& active = commands_[index];
    active.data = {};
    active.measurement = {};
    free_indexes_.push_back(index);
    release_reservation(make_command_reservation(index));
}

void CommandQueue::complete_with_data(CommandIndex index, std::span<const Buffer> data) {
    if (get_total_size(data) != commands_[index].transfer_size)
        return complete_command(index, CommandStatus::kInvalidSglLength);
    send_data(get_command(index).command_id, data);
    complete_command(index, CommandStatus::kSuccess);
}

void CommandQueue::complete_connect(CommandStatus status, uint64_t result) {
    if (!settings_.is_connect_completed) send_completion(settings_.connect_command_id, status, result);
}

void CommandQueue::set_queue_settings(const QueueSettings& settings) { settings_ = settings; }

void CommandQueue::send_completion(uint16_t command_id, CommandStatus status, uint64_t result) {
    const uint16_t status_field = static_cast<uint16_t>(status) << 1 | (is_retryable(status) ? 0 : kDoNotRetry);
    send_response({result, settings_.queue_head, settings_.queue_id, command_id, status_field});
}

}  // namespace vdarray::nvme
