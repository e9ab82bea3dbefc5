// The data keys encrypt blocks. The catalog stores them wrapped by one key of the key file.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "common/config.h"
#include "format/encryption_state.h"
#include "io/random.h"

namespace vdarray {

constexpr DataKeyNumber kMaxDataKeyCount = 0xfff;

// Returns no key if encryption is off. Fails with kFailedPrecondition, and names the key that is needed, if `file_keys`
// lack it.
Result<KeyList> unwrap_data_keys(const EncryptionState& state, const KeyList& file_keys);
// Adds a data key, without activating it, and wraps all of them with `new_key`. `file_keys` unwrap the existing ones.
Status add_data_key(EncryptionState& state, const KeyList& file_keys, const EncryptionKey& new_key, Random& random,
                    uint64_t unix_time_ms);
// For a catalog that replaces a lost, later one, whose data keys can have encrypted blocks.
void skip_data_key_numbers(EncryptionState& state);

// The unwrapped data keys of one controller. Every method is thread-safe.
class KeyRing {
public:
    void set_keys(KeyList keys, DataKeyNumber active_number, bool accepts_plaintext = true);
    std::optional<EncryptionKey> find_key(DataKeyNumber number) const;
    DataKeyNumber get_active_number() const { return active_number_; }
    bool accepts_plaintext() const { return accepts_plaintext_; }
    uint64_t get_change_count() const { return change_count_; }

private:
    mutable std::mutex mutex_;
    KeyList keys_;
    std::atomic<DataKeyNumber> active_number_ = 0;
    std::atomic<bool> accepts_plaintext_ = true;
    std::atomic<uint64_t> change_count_ = 0;
};

}  // namespace vdarray
