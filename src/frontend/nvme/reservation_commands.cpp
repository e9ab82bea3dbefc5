#include "frontend/nvme/reservation_commands.h"

#include <spdlog/spdlog.h>

#include "catalog/namespace_ids.h"
#include "catalog/persistent_reservation_edits.h"
#include "common/mutation.h"
#include "frontend/nvme/pages.h"
#include "io/async.h"

namespace vdarray::nvme {
namespace {

constexpr Duration kRetryInterval = 20ms;

IoOpcode get_opcode(const Command& command) { return static_cast<IoOpcode>(command.opcode); }

// Preempt also aborts, so it equals Preempt and Abort.
std::optional<ReservationAction> find_action(const Command& command) {
    using enum ReservationAction;
    std::vector actions{kRelease, kClear};
    if (get_opcode(command) == IoOpcode::kReservationRegister) actions = {kRegister, kUnregister, kReplaceKey};
    if (get_opcode(command) == IoOpcode::kReservationAcquire) actions = {kAcquire, kPreempt, kPreempt};
    const size_t index = command.dword10 & kReservationActionMask;
    return index < actions.size() ? std::optional(actions[index]) : std::nullopt;
}

// Returns nullopt if a field is invalid. The state always persists through a power loss, whatever the command asks for.
std::optional<ReservationCommand> parse_command(const ReservationRequest& request) {
    const uint32_t fields = request.command.dword10;
    const std::optional<ReservationAction> action = find_action(request.command);
    if (!action) return std::nullopt;
    const auto keys = load_object<ReservationKeys>(request.data.get_span());
    ReservationCommand command{.id = request.command_id,
                               .action = *action,
                               .issuer = request.registrant,
                               .ignores_current_key = (fields & kReservationIgnoreKey) != 0,
                               .argument_key = keys.argument_key,
                               .type = static_cast<ReservationType>(fields >> 8)};
    command.issuer.key = keys.current_key;
    if (get_opcode(request.command) == IoOpcode::kReservationRegister) {
        constexpr uint32_t kReservedPersistenceChange = 1;
        return fields >> 30 == kReservedPersistenceChange ? std::nullopt : std::optional(command);
    }
    const bool has_valid_type =
        command.type != ReservationType::kNone && command.type <= ReservationType::kExclusiveAccessAllRegistrants;
    // A preemption uses the type only if it takes the reservation.
    const bool needs_type = *action != ReservationAction::kClear &&
                            (*action != ReservationAction::kPreempt || command.type != ReservationType::kNone);
    if (command.ignores_current_key || (needs_type && !has_valid_type)) return std::nullopt;
    return command;
}

CommandStatus get_command_status(ReservationOutcome outcome) {
    if (outcome == ReservationOutcome::kSuccess) return CommandStatus::kSuccess;
    if (outcome == ReservationOutcome::kConflict) return CommandStatus::kReservationConflict;
    return outcome == ReservationOutcome::kInvalidArgument ? CommandStatus::kInvalidField
                                                           : CommandStatus::kInternalError;
}

const Volume* find_command_volume(const Catalog& catalog, const ReservationRequest& request) {
    return find_visible_namespace(catalog, catalog.resolve_host_access(request.host), request.command.namespace_id);
}

CommandStatus check_volume(const Volume* volume) {
    if (volume == nullptr) return CommandStatus::kInvalidNamespace;
    return volume->is_snapshot() ? CommandStatus::kInvalidOpcode : CommandStatus::kSuccess;
}

// A takeover of the catalog interrupts an attempt. Cluster managers fence at just such times.
Task<Result<CatalogSnapshot>> retry_while_unavailable(Executor& executor, Instant deadline,
                                                      std::function<Task<Result<CatalogSnapshot>>()> start_attempt) {
    while (true) {
        Result<CatalogSnapshot> catalog = co_await start_attempt();
        if (!absl::IsUnavailable(catalog.status()) || executor.get_time() >= deadline) co_return catalog;
        co_await sleep_for(kRetryInterval);
    }
}

// Like a write, it waits through a failover. Gives false if the request was cancelled.
Task<bool> wait_for_enforcement(VolumeService& service, CatalogSnapshot catalog, VolumeId id) {
    const Volume* volume = catalog->find_volume(id);
    if (volume == nullptr || !is_rule_enabled(Rule::kEnforceReservationBeforeReply)) co_return true;
    const Promise<bool> promise;
    service.submit(
        {.operation = IoOperation::kEnforceCatalog, .shard = volume->shard, .catalog_version = catalog->version},
        [promise](IoResult result) { promise.set_value(result.status == IoStatus::kOk); });
    co_return co_await promise.get_future();
}

Task<ReservationReply> report_reservation(Executor& executor, VolumeService& service, ReservationRequest request) {
    const Command& command = request.command;
    if (4 * (uint64_t{command.dword10} + 1) != command.data.length) co_return {CommandStatus::kInvalidSglLength};
    if ((command.dword11 & kReservationExtendedReport) == 0) co_return {CommandStatus::kHostIdInconsistentFormat};
    const Result<CatalogSnapshot> catalog =
        co_await retry_while_unavailable(executor, request.deadline, [&service] { return service.read_catalog(); });
    if (!catalog.ok()) co_return {CommandStatus::kInternalPathError};
    const Volume* volume = find_command_volume(**catalog, request);
    if (const CommandStatus status = check_volume(volume); status != CommandStatus::kSuccess) co_return {status};
    if (!co_await wait_for_enforcement(service, *catalog, volume->id)) co_return {CommandStatus::kInternalPathError};
    Bytes report = make_reservation_report(get_persistent_reservation(**catalog, volume->id));
    report.resize(command.data.length);
    co_return {.data = Buffer::copy_from(report)};
}

// Returns nullopt, and changes nothing, if the volume's state differs from that in `proven_catalog`.
std::optional<CommandStatus> apply_proven_command(Catalog& catalog, const Catalog& proven_catalog,
                                                  const ReservationRequest& request,
                                                  const ReservationCommand& command) {
    const Volume* volume = find_command_volume(catalog, request);
    if (const CommandStatus status = check_volume(volume); status != CommandStatus::kSuccess) return status;
    const PersistentReservation& state = get_persistent_reservation(catalog, volume->id);
    const bool is_applied = std::ranges::count(state.command_ids, command.id) > 0;
    if (!is_applied && encode(state) != encode(get_persistent_reservation(proven_catalog, volume->id)))
        return std::nullopt;
    return get_command_status(apply_reservation_command(catalog, volume->id, command));
}

Task<CommandStatus> change_reservation(Executor& executor, VolumeService& service, ReservationRequest request,
                                       AssociationProver prove_association) {
    const bool has_one_key = get_opcode(request.command) == IoOpcode::kReservationRelease;
    if (request.data.size() < (has_one_key ? sizeof(uint64_t) : sizeof(ReservationKeys)))
        co_return CommandStatus::kInvalidSglLength;
    const std::optional<ReservationCommand> command = parse_command(request);
    if (!command) co_return CommandStatus::kInvalidField;
    request.data = {};  // The update runs on another thread.

    const auto status = std::make_shared<std::optional<CommandStatus>>();
    Result<CatalogSnapshot> catalog = service.get_cached_catalog();
    while (true) {
        if (!co_await prove_association()) co_return CommandStatus::kInternalPathError;
        const CatalogUpdate update = [request, command = *command, proven_catalog = *catalog, status](Catalog& edited) {
            *status = apply_proven_command(edited, *proven_catalog, request, command);
            return Status();
        };
        catalog = co_await retry_while_unavailable(executor, request.deadline,
                                                   [&] { return service.update_catalog(update); });
        if (!catalog.ok() || status->has_value()) break;
        if (executor.get_time() >= request.deadline) co_return CommandStatus::kInternalPathError;
    }
    if (!catalog.ok()) {
        spdlog::warn("a reservation command of {:?} for namespace {} failed: {}", request.host.nqn,
                     request.command.namespace_id, get_message(catalog.status()));
        co_return absl::IsUnavailable(catalog.status()) ? CommandStatus::kInternalPathError
                                                        : CommandStatus::kInternalError;
    }
    const Volume* volume = find_command_volume(**catalog, request);
    if (volume == nullptr) co_return CommandStatus::kInvalidNamespace;
    if (!co_await wait_for_enforcement(service, *catalog, volume->id)) co_return CommandStatus::kInternalPathError;
    if (*status == CommandStatus::kSuccess && command->action == ReservationAction::kPreempt)
        spdlog::info("{:?} has preempted key {:#x} on volume id {}", request.host.nqn, command->argument_key,
                     volume->id);
    co_return **status;
}

}  // namespace

bool is_reservation_command(const Command& command) {
    const IoOpcode opcode = get_opcode(command);
    return opcode == IoOpcode::kReservationRegister || opcode == IoOpcode::kReservationReport ||
           opcode == IoOpcode::kReservationAcquire || opcode == IoOpcode::kReservationRelease;
}

Task<ReservationReply> execute_reservation_command(Executor& executor, VolumeService& service,
                                                   ReservationRequest request, AssociationProver prove_association) {
    if (get_opcode(request.command) == IoOpcode::kReservationReport)
        co_return co_await report_reservation(executor, service, std::move(request));
    co_return {co_await change_reservation(executor, service, std::move(request), std::move(prove_association))};
}

}  // namespace vdarray::nvme
