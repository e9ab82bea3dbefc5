// Stores a new connection's session and generation in the catalog, in one update, before its handshake ends.
//
// A session that counts a lost connection never ends by NBD_CMD_DISC, so further connections need not be counted. Thus
// a client that reconnects after a takeover or a handshake timeout waits for no update, unless it has a new generation.
#pragma once

#include <atomic>
#include <set>

#include "frontend/nbd/export.h"
#include "io/async.h"

namespace vdarray::nbd {

// Like check_export, and also fails if the host has an outdated session of the export name.
Status check_new_connection(const Catalog& catalog, const Export& target);

// Call after NBD_CMD_DISC. Resets `target.session`, so that a second call does nothing.
Task<> end_session(VolumeService& service, Export& target);

// Runs on the worker of the handshakes.
class ConnectionRecorder {
public:
    ConnectionRecorder(const FrontendWorker& worker, ControllerIndex controller)
        : service_(worker.service), controller_(controller), tasks_(worker.runtime.executor) {}

    // Completes `target`. `catalog` is the version that the handshake read. Volumes must stay readable while the
    // catalog is read-only, so a session is then stored later, and NBD_CMD_DISC does not end it.
    Task<Status> record_connection(CatalogSnapshot catalog, Export& target);

private:
    bool has_lost_connection(const Catalog& catalog, const Export& target) const;
    Task<> store_connection(Export target, Promise<Result<NbdSession>> result);
    Task<> store_deferred_session(std::string key, NbdSession session);

    VolumeService& service_;
    const ControllerIndex controller_;
    std::multimap<std::string, NbdSession>
        abandoned_sessions_;  // Each counts a connection that closed in its handshake.
    std::set<std::pair<std::string, Bytes>> deferred_sessions_;  // Keys and encoded sessions.
    // The last catalog version that had no room for a session. A refusal by the commit costs the control thread several
    // copies of the catalog, so further new sessions of that version are refused earlier, also on that thread.
    const std::shared_ptr<std::atomic<uint64_t>> full_version_ = std::make_shared<std::atomic<uint64_t>>(0);
    TaskScope tasks_;
};

}  // namespace vdarray::nbd
