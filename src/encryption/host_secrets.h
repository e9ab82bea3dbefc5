// The keys by which a host authenticates. The catalog stores only a seed, from which they are derived with a data key.
// So on an encrypted array, the drives and the bucket do not reveal them.
#pragma once

#include "encryption/data_keys.h"

namespace vdarray {

struct HostKeys {
    EncryptionKey nvme_host_key{};
    EncryptionKey nvme_controller_key{};
    EncryptionKey nbd_key{};
};

// Returns nullopt if `data_keys` lacks `data_key`. That is 0 on an array without encryption.
std::optional<HostKeys> derive_host_keys(const EncryptionKey& seed, DataKeyNumber data_key, const KeyRing& data_keys);

}  // namespace vdarray
