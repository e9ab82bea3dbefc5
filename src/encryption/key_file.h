// The file that encryption.key_file names: one key of 64 hexadecimal digits per line, the newest last.
#pragma once

#include <filesystem>
#include <string>

#include "common/config.h"
#include "format/encryption_state.h"

namespace vdarray {

// Returns at least one key. No error quotes `text`.
Result<KeyList> parse_key_file(const std::string& text);
// Blocks.
Result<KeyList> read_key_file(const std::filesystem::path& path);
// Names the setting that gives the keys, for messages.
const char* describe_key_source(const Config::Encryption& settings);
// From key_file or key_command, one of which must be set. Blocks.
Result<KeyList> read_configured_keys(const Config::Encryption& settings);

KeyId compute_key_id(const EncryptionKey& key);
std::vector<KeyId> compute_key_ids(const KeyList& keys);
std::string format_key_id(KeyId id);

}  // namespace vdarray
