// What the catalog records of encryption. See docs/formats/encryption.md.
#pragma once

#include "common/codec.h"

namespace vdarray {

// Identifies a key of the key file without revealing it.
using KeyId = uint64_t;
// The position of a data key in the order of their creation, from 1.
using DataKeyNumber = uint16_t;

// Where an array can have volume data in plaintext. Each stage ends when the leader has seen it completed everywhere.
enum class PlaintextStage : uint8_t { kInSegments, kInFreeSpace, kNone };

struct EncryptionState {
    KeyId key_id = 0;
    Bytes wrapped_data_keys;  // Empty unless encryption is on.
    DataKeyNumber data_key_count = 0;
    // Encrypts new blocks. 0: none. It is raised only when the bucket has a copy of the catalog with that data key, so
    // that no restore point has blocks without their key.
    DataKeyNumber active_data_key = 0;
    uint64_t key_change_time_ms = 0;  // Unix time.
    PlaintextStage plaintext_stage = PlaintextStage::kInSegments;
    uint64_t conversion_catalog_version = 0;  // In which PlaintextStage::kInSegments ended.
    DataKeyNumber last_skipped_data_key = 0;  // The next data key has a higher number.

    bool is_enabled() const { return data_key_count > 0; }
    bool is_key_pending() const { return active_data_key < data_key_count; }
    bool can_hold_have_plaintext(uint64_t hold_catalog_version) const {
        return plaintext_stage == PlaintextStage::kInSegments || hold_catalog_version < conversion_catalog_version;
    }

    VDARRAY_TAGGED_FIELDS(key_id, wrapped_data_keys, data_key_count, active_data_key, key_change_time_ms,
                          plaintext_stage, conversion_catalog_version, last_skipped_data_key)
};

// What a controller last read in encryption.key_file.
struct KeyFileStatus {
    std::vector<KeyId> key_ids;  // In the order of the lines.
    std::string error;

    VDARRAY_FIELDS(key_ids, error)
};

}  // namespace vdarray
