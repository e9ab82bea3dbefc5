// The first write of an exclusive host's connection fences the host's other open connections to that volume.
//
// The shard's owner demands a proof whenever the host's writing connection changes (data_path/writer_table.h). The
// proof is that Host::nbd_writers names the connection. A fenced connection can still read, and closes at its next
// write.
//
// A connection that replaces a writer also proves that its client has not shut it down (reply_probe.h). Its write can
// be one that the network delayed, and that the client has retried through that writer.
#pragma once

#include "frontend/nbd/export.h"

namespace vdarray::nbd {

// Returns 0 if no connection of `host` has written to `volume` under its current grant.
uint64_t get_writer_association(const Host& host, VolumeId volume);

// Records `target` as its host's writer, or fails if it is fenced. `catalog` must have been read after the owner's
// refusal.
Task<Status> acquire_writer(VolumeService& service, CatalogSnapshot catalog, Export target);

}  // namespace vdarray::nbd
