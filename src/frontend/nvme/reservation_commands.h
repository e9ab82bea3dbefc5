// Reservation Register, Acquire, Release and Report.
//
// The state is in the catalog, and the owner of the volume's shard enforces it. Every command, also a report or one
// that fails, completes only once the owner has the state that the command saw, and has committed each write that it
// admitted under an earlier one. Later owners start with that catalog or a newer one.
//
// A host can abandon a command on one path and repeat it on another. So a command changes the state only if that is the
// same as before the host's last proof that it still uses the command's association.
#pragma once

#include "controller/volume_service.h"
#include "frontend/nvme/protocol.h"

namespace vdarray::nvme {

struct ReservationRequest {
    Command command;
    Buffer data;
    HostIdentity host;
    Registrant registrant;
    uint64_t command_id = 0;  // See ReservationCommand::id.
    Instant deadline;         // No attempt to read or update the catalog starts later.
};

struct ReservationReply {
    CommandStatus status = CommandStatus::kSuccess;
    Buffer data;  // Of a successful report.
};

// Starts a proof. See AdminQueue::request_proof.
using AssociationProver = std::function<Future<bool>()>;

bool is_reservation_command(const Command& command);
Task<ReservationReply> execute_reservation_command(Executor& executor, VolumeService& service,
                                                   ReservationRequest request, AssociationProver prove_association);

}  // namespace vdarray::nvme
