// The keys of one controller: those of its key file, and the data keys that they unwrap. See docs/security.md.
#pragma once

#include "controller/control_plane/catalog_service.h"
#include "controller/control_plane/controller_node.h"
#include "encryption/data_keys.h"

namespace vdarray {

class KeyManager {
public:
    // Starts with config.encryption.keys, and reads the file again every second.
    KeyManager(const Runtime& runtime, const Config& config, KeyFileReader read_key_file);

    const KeyRing& get_key_ring() const { return key_ring_; }
    const KeyFileStatus& get_file_status() const { return file_status_; }
    bool has_key_file() const { return !known_keys_.empty(); }

    // Fails if the newest catalog on `drives` needs a key that this controller lacks. Changes nothing on the drives.
    Task<Status> check_stored_catalog(DriveGroup& drives, ArrayId array_id) const;
    // Must succeed before a worker receives `catalog`.
    Status load_data_keys(const Catalog& catalog);
    // Adds a data key, and wraps all of them with the last key of the key file. Refused unless `status` shows both
    // controllers with that key, so that either can restart afterwards. `is_forced` ignores one that does not respond.
    Task<Status> adopt_newest_key(CatalogService& catalog, ArrayStatus status, bool is_forced);

private:
    Task<> watch_key_file(KeyFileReader read_key_file);
    Result<EncryptionKey> find_common_newest_key(const ArrayStatus& status, bool is_forced) const;

    Runtime runtime_;
    const Config& config_;
    KeyList known_keys_;  // Every key that the file has had since the process started.
    KeyFileStatus file_status_;
    KeyRing key_ring_;
    EncryptionState loaded_state_;
    TaskScope tasks_;
};

}  // namespace vdarray
