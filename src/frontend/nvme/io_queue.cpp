#include "frontend/nvme/io_queue.h"

#include <absl/container/flat_hash_map.h>

#include "catalog/namespace_ids.h"
#include "catalog/persistent_reservation_edits.h"
#include "frontend/host_authentication.h"
#include "frontend/nvme/admin_queue.h"
#include "frontend/nvme/queue_credential.h"
#include "frontend/nvme/reservation_commands.h"

namespace vdarray::nvme {
namespace {

size_t get_range_count(const Command& command) {
    return static_cast<IoOpcode>(command.opcode) == IoOpcode::kDatasetManagement ? (command.dword10 & 0xff) + 1 : 1;
}

// `command` has passed validate_command.
DatasetRange get_range(const Command& command, const Buffer& data, size_t range_index) {
    if (static_cast<IoOpcode>(command.opcode) == IoOpcode::kDatasetManagement) {
        return load_object<DatasetRange>(data.get_span().subspan(range_index * sizeof(DatasetRange)));
    }
    return {.lba_count = (command.dword12 & 0xffff) + 1,
            .first_lba = uint64_t{command.dword11} << 32 | command.dword10};
}

CommandStatus validate_command(const Command& command) {
    const auto check_length = [](bool is_valid) {
        return is_valid ? CommandStatus::kSuccess : CommandStatus::kInvalidSglLength;
    };
    switch (static_cast<IoOpcode>(command.opcode)) {
        case IoOpcode::kRead:
        case IoOpcode::kWrite:
            return check_length(command.data.length == get_range(command, {}, 0).lba_count * kLbaSize);
        case IoOpcode::kDatasetManagement:
            return check_length(command.data.length >= get_range_count(command) * sizeof(DatasetRange));
        case IoOpcode::kFlush:
        case IoOpcode::kWriteZeroes:
            return CommandStatus::kSuccess;
        default:
            return CommandStatus::kInvalidOpcode;
    }
}

// Every acknowledged write is durable, and deallocation is the only dataset attribute that the array uses.
bool has_effect(const Command& command) {
    const auto opcode = static_cast<IoOpcode>(command.opcode);
    return opcode == IoOpcode::kDatasetManagement ? (command.dword11 & kDatasetDeallocate) != 0
                                                  : opcode != IoOpcode::kFlush;
}

IoOperation get_operation(const Command& command) {
    const auto opcode = static_cast<IoOpcode>(command.opcode);
    if (opcode == IoOpcode::kRead) return IoOperation::kRead;
    return opcode == IoOpcode::kWrite ? IoOperation::kWrite : IoOperation::kZeroRange;
}

// Requests wait through failover, so only a cancellation is not permanent. A multipath host then sends the command
// again.
CommandStatus get_error_status(IoStatus status) {
    if (status == IoStatus::kCancelled) return CommandStatus::kInternalPathError;
    if (status == IoStatus::kReservationConflict) return CommandStatus::kReservationConflict;
    if (status == IoStatus::kPreempted) return CommandStatus::kAbortedByPreemption;
    if (status == IoStatus::kNoSpace) return CommandStatus::kCapacityExceeded;
    return status == IoStatus::kNoVolume ? CommandStatus::kInvalidNamespace : CommandStatus::kUnrecoveredReadError;
}

class IoQueue final : public AuthenticatingQueue {
public:
    IoQueue(ConnectionContext context, Subsystem& subsystem, const IoQueueOptions& options)
        : AuthenticatingQueue(std::move(context), options.settings),
          subsystem_(subsystem),
          host_(options.host),
          registrant_(make_registrant(host_.nqn, options.host_id)),
          key_(options.key),
          writer_{.host = hash_host_name(host_.nqn), .association = key_.association, .is_multipath = true},
          catalog_(options.catalog),
          credential_(options.secret_id) {}

private:
    struct Arrival {
        VolumeId volume = 0;  // 0 if the command's namespace was not visible.
        bool is_revoked = false;
        bool is_preempted = false;
        VolumeDataset dataset;  // Of its requests.
        size_t open_request_count = 0;
        CommandStatus status = CommandStatus::kSuccess;  // The first error of its requests.
    };

    size_t get_max_request_count(const Command& command) const override { return get_range_count(command); }

    void on_command_arrival(CommandIndex index) override {
        if (index >= arrivals_.size()) arrivals_.resize(index + 1);
        const Volume* volume = find_visible_volume(get_command(index).namespace_id);
        arrivals_[index] = {volume != nullptr ? volume->id : 0};
    }

    VolumeId get_charged_volume(CommandIndex index) const override {
        if (get_command(index).opcode == kFabricsOpcode) return AuthenticatingQueue::get_charged_volume(index);
        return arrivals_[index].volume != 0 ? arrivals_[index].volume : get_command(index).namespace_id;
    }

    void authorize_transfer(CommandIndex index) override {
        if (get_command(index).opcode == kFabricsOpcode) return AuthenticatingQueue::authorize_transfer(index);
        if (arrivals_[index].volume != 0) return admit_command(index);
        spawn(authorize_with_confirmed_catalog(index));
    }

    Task<> authorize_with_confirmed_catalog(CommandIndex index) {
        update_catalog(co_await wait_for_catalog());
        if (find_visible_volume(get_command(index).namespace_id) != nullptr) co_return admit_command(index);
        reject_command(index, CommandStatus::kInvalidNamespace);
    }

    // A command can wait here across a revocation and the next grant, or a preemption and the next registration.
    void mark_revoked_commands(const Catalog& next_catalog) {
        if (!has_active_commands()) return;
        const HostAccess access = next_catalog.resolve_host_access(host_);
        for (size_t index = 0; index < arrivals_.size(); ++index) {
            const VolumeId volume = arrivals_[index].volume;
            arrivals_[index].is_revoked |= volume != 0 && !access.is_volume_visible_since(volume, catalog_->version);
            const Volume* next_volume =
                volume != 0 ? nullptr : find_visible_namespace(next_catalog, access, get_command(index).namespace_id);
            arrivals_[index].is_preempted |=
                get_persistent_reservation(next_catalog, next_volume != nullptr ? next_volume->id : volume)
                    .was_preempted_after(registrant_.id, catalog_->version);
        }
    }

    bool is_request_revoked(const ClientRequest& request) const override { return arrivals_[request.tag].is_revoked; }

    void on_start() override {
        complete_connect(CommandStatus::kSuccess, key_.controller_id);
        on_topology_change();
    }

    void on_authentication_end(const Result<HostSecretId>& outcome) override {
        if (!outcome.ok()) return;
        credential_ = QueueCredential(*outcome);
        if (is_secret_removed(catalog_->resolve_host_access(host_), *outcome))
            close_with_reason("its secret was removed");
    }

    void on_topology_change() override { update_catalog(get_service().get_cached_catalog()); }

    void update_catalog(const CatalogSnapshot& catalog) {
        if (catalog->version <= catalog_->version) return;
        mark_revoked_commands(*catalog);
        const std::string_view reason = credential_.apply_catalog(
            catalog_->resolve_host_access(host_), catalog_->version, catalog->resolve_host_access(host_));
        visible_volumes_.clear();
        catalog_ = catalog;
        if (!reason.empty()) close_with_reason(reason);
    }

    const Volume* find_visible_volume(NamespaceId id) {
        if (const auto entry = visible_volumes_.find(id); entry != visible_volumes_.end()) return entry->second;
        const Volume* volume = find_visible_namespace(*catalog_, catalog_->resolve_host_access(host_), id);
        if (volume == nullptr || !credential_.is_volume_allowed(volume->id)) return nullptr;
        return visible_volumes_[id] = volume;
    }

    void execute_command(CommandIndex index) override {
        const Command& command = get_command(index);
        if (is_authentication_command(command)) return execute_authentication_command(index, subsystem_, host_);
        if (is_reservation_command(command)) return spawn(serve_reservation_command(index));
        const CommandStatus status = validate_command(command);
        const bool is_global_flush =
            static_cast<IoOpcode>(command.opcode) == IoOpcode::kFlush && command.namespace_id == kAllNamespaces;
        if (status != CommandStatus::kSuccess || is_global_flush) return complete_command(index, status);
        // The owner does not see such a command, so only a confirmed catalog shows whether it conflicts.
        const Volume* volume = has_effect(command) ? nullptr : find_visible_volume(command.namespace_id);
        const bool needs_confirmation =
            volume != nullptr && !get_persistent_reservation(*catalog_, volume->id).registrants.empty();
        if (!needs_confirmation && check_ranges(index) == CommandStatus::kSuccess) return submit_ranges(index);
        spawn(execute_with_confirmed_catalog(index));
    }

    Task<> serve_reservation_command(CommandIndex index) {
        const NamespaceId id = get_command(index).namespace_id;
        if (credential_.is_restricted() && find_visible_volume(id) == nullptr)
            co_return complete_command(index, CommandStatus::kInvalidNamespace);
        const ReservationReply reply = co_await execute_reservation_command(
            get_pool().get_executor(), get_service(),
            {get_command(index), get_command_data(index), host_, registrant_,
             get_pool().get_runtime().random.generate_id(), get_limit_deadline(index)},
            [this, index] { return prove_association(index); });
        update_catalog(get_service().get_cached_catalog());
        reply.data.empty() ? complete_command(index, reply.status) : complete_with_data(index, reply.data);
    }

    // The host can learn of a new or larger volume on another path before this worker does.
    Task<> execute_with_confirmed_catalog(CommandIndex index) {
        update_catalog(co_await wait_for_catalog());
        submit_if_valid(index, check_ranges(index));
    }

    // The owner can learn of a rollback before this worker does.
    Task<> retry_if_rolled_back(CommandIndex index) {
        update_catalog(co_await wait_for_catalog());
        const Volume* volume = find_visible_volume(get_command(index).namespace_id);
        const bool is_rolled_back = volume != nullptr && volume->get_dataset() != arrivals_[index].dataset;
        submit_if_valid(index, is_rolled_back ? check_ranges(index) : CommandStatus::kInvalidNamespace);
    }

    // The command can be later than the preemption, if this worker's catalog is behind. Its retry must then succeed.
    Task<> abort_after_catalog_update(CommandIndex index) {
        update_catalog(co_await wait_for_catalog());
        complete_command(index, CommandStatus::kAbortedByPreemption);
    }

    void submit_if_valid(CommandIndex index, CommandStatus status) {
        if (status != CommandStatus::kSuccess) return complete_command(index, status);
        submit_ranges(index);
    }

    CommandStatus check_ranges(CommandIndex index) {
        const Command& command = get_command(index);
        const Volume* volume = find_visible_volume(command.namespace_id);
        if (volume == nullptr) return CommandStatus::kInvalidNamespace;
        // The owner checks every other command against the reservation.
        if (!has_effect(command) || arrivals_[index].is_preempted) {
            if (!get_persistent_reservation(*catalog_, volume->id)
                     .is_access_allowed(registrant_.id, get_operation(command) != IoOperation::kRead))
                return CommandStatus::kReservationConflict;
            return arrivals_[index].is_preempted ? CommandStatus::kAbortedByPreemption : CommandStatus::kSuccess;
        }
        if (volume->is_snapshot() && get_operation(command) != IoOperation::kRead) {
            return CommandStatus::kNamespaceWriteProtected;
        }
        const uint64_t lba_count = volume->size_bytes / kLbaSize;
        for (size_t range_index = 0; range_index < get_range_count(command); ++range_index) {
            const DatasetRange range = get_range(command, get_command_data(index), range_index);
            if (range.first_lba > lba_count || range.lba_count > lba_count - range.first_lba) {
                return CommandStatus::kLbaOutOfRange;
            }
        }
        return CommandStatus::kSuccess;
    }

    // All at once, so that the command waits in the scheduler once and not once per range.
    void submit_ranges(CommandIndex index) {
        const Command& command = get_command(index);
        const Volume* volume = find_visible_volume(command.namespace_id);
        if (volume == nullptr) return complete_command(index, CommandStatus::kInvalidNamespace);
        const Buffer& data = get_command_data(index);
        const IoOperation operation = get_operation(command);
        arrivals_[index].dataset = volume->get_dataset();
        arrivals_[index].status = CommandStatus::kSuccess;
        arrivals_[index].open_request_count = 1;  // Until the loop ends, because `submit` can call on_result.
        for (size_t range_index = 0; has_effect(command) && range_index < get_range_count(command); ++range_index) {
            const DatasetRange range = get_range(command, data, range_index);
            if (range.lba_count == 0) continue;
            ++arrivals_[index].open_request_count;
            submit({.io = {.operation = operation,
                           .shard = volume->shard,
                           .volume = volume->id,
                           .offset = range.first_lba * kLbaSize,
                           .length = uint64_t{range.lba_count} * kLbaSize,
                           .writer = writer_,
                           .data = operation == IoOperation::kWrite ? data : Buffer(),
                           .dataset = volume->get_dataset(),
                           .host = host_key_,
                           .catalog_version = catalog_->version,
                           .registrant = registrant_.id,
                           .limit_deadline = get_limit_deadline(index)},
                    .tag = index});
        }
        finish_request(index, CommandStatus::kSuccess);
    }

    void on_result(const ClientRequest& request, IoResult result) override {
        const auto index = static_cast<CommandIndex>(request.tag);
        if (result.status != IoStatus::kOk) return finish_request(index, get_error_status(result.status));
        if (request.io.operation == IoOperation::kRead) return complete_with_data(index, result.get_read_data());
        finish_request(index, CommandStatus::kSuccess);
    }

    void finish_request(CommandIndex index, CommandStatus status) {
        Arrival& arrival = arrivals_[index];
        if (arrival.status == CommandStatus::kSuccess) arrival.status = status;
        if (--arrival.open_request_count > 0) return;
        if (arrival.status == CommandStatus::kInvalidNamespace && !arrival.is_revoked)
            return spawn(retry_if_rolled_back(index));
        if (arrival.status == CommandStatus::kAbortedByPreemption) return spawn(abort_after_catalog_update(index));
        complete_command(index, arrival.status);
    }

    void start_proof() override {
        request_association_proof(
            [](IoQueue& queue, bool is_proven) { is_proven ? queue.complete_proof() : queue.fail_proof(); });
    }

    Future<bool> prove_association(CommandIndex index) {
        request_association_proof([index](IoQueue& queue, bool is_proven) {
            queue.command_proofs_.extract(index).mapped().set_value(is_proven);
        });
        return command_proofs_[index].get_future();
    }

    // If the association has ended, there is no answer, and the message that closes this queue is on its way.
    void request_association_proof(std::function<void(IoQueue&, bool)> on_result) {
        Callback<bool> on_proof = [&pool = get_pool(), id = get_id(),
                                   on_result = std::move(on_result)](bool is_proven) {
            pool.get_executor().post([&pool, id, on_result, is_proven] {
                if (ClientConnection* queue = pool.find_connection(id))
                    on_result(static_cast<IoQueue&>(*queue), is_proven);
            });
        };
        post_to_admin_queue(
            [on_proof = std::move(on_proof)](AdminQueue& queue) mutable { queue.request_proof(std::move(on_proof)); });
    }

    void on_closed() override { post_to_admin_queue(&AdminQueue::handle_lost_io_queue); }

    // Does nothing if the association has ended.
    void post_to_admin_queue(Callback<AdminQueue&> callback) {
        Executor& admin_executor = subsystem_.get_pool(Subsystem::kListeningWorker).get_executor();
        admin_executor.post([&subsystem = subsystem_, key = key_, callback = std::move(callback)]() mutable {
            AdminQueue* admin_queue = subsystem.find_admin_queue(key.controller_id);
            if (admin_queue != nullptr && admin_queue->get_key().association == key.association) callback(*admin_queue);
        });
    }

    Subsystem& subsystem_;
    const HostIdentity host_;
    const HostKey host_key_ = make_host_key(host_);
    const Registrant registrant_;
    const AssociationKey key_;
    const WriterIdentity writer_;
    CatalogSnapshot catalog_;
    QueueCredential credential_;
    std::map<CommandIndex, Promise<bool>> command_proofs_;             // Of the reservation commands that wait for one.
    std::vector<Arrival> arrivals_;                                    // By CommandIndex.
    absl::flat_hash_map<NamespaceId, const Volume*> visible_volumes_;  // Filled on demand from catalog_.
};

}  // namespace

std::unique_ptr<ClientConnection> make_io_queue(ConnectionContext context, Subsystem& subsystem,
                                                const IoQueueOptions& options) {
    return std::make_unique<IoQueue>(std::move(context), subsystem, options);
}

}  // namespace vdarray::nvme
