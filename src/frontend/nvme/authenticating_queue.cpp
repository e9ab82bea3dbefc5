#include "frontend/nvme/authenticating_queue.h"

#include "frontend/host_authentication.h"
#include "frontend/nvme/subsystem.h"

namespace vdarray::nvme {
namespace {

constexpr uint32_t kDhchapSelector = 0xe90101;  // SECP, SPSP1 and SPSP0: the high bytes of dword10.

}  // namespace

bool is_authentication_command(const Command& command) {
    const auto type = static_cast<FabricsType>(command.namespace_id);
    return command.opcode == kFabricsOpcode &&
           (type == FabricsType::kAuthenticationSend || type == FabricsType::kAuthenticationReceive);
}

void AuthenticatingQueue::execute_authentication_command(CommandIndex index, const Subsystem& subsystem,
                                                         const HostIdentity& host) {
    yield_input();  // A key exchange takes as long as a batch of I/O commands.
    const Command& command = get_command(index);
    if (command.dword10 >> 8 != kDhchapSelector || command.dword11 != command.data.length || command.dword11 == 0)
        return complete_command(index, CommandStatus::kInvalidField);
    if (!transaction_) {
        const HostAccess access = get_service().get_cached_catalog()->resolve_host_access(host);
        transaction_ = std::make_unique<DhchapTransaction>(
            DhchapTransaction::Options{host.nqn, subsystem.get_nqn(),
                                       list_host_keys(access, subsystem.get_data_keys())},
            get_pool().get_runtime().random);
    }
    if (static_cast<FabricsType>(command.namespace_id) == FabricsType::kAuthenticationSend) {
        transaction_->handle_message(get_command_data(index).get_span());
        complete_command(index, CommandStatus::kSuccess);
    } else {
        Bytes message = transaction_->take_message();
        message.resize(command.data.length);
        complete_with_data(index, Buffer::copy_from(message));
    }
    const std::optional<Result<HostSecretId>> outcome = transaction_->get_outcome();
    if (!outcome) return;
    transaction_.reset();
    if (!outcome->ok()) record_refusal(host, get_message(outcome->status()));
    on_authentication_end(*outcome);
}

void AuthenticatingQueue::record_refusal(const HostIdentity& host, std::string_view reason) {
    audit_host_refusal(get_pool(), host, reason);
}

}  // namespace vdarray::nvme
