#include "admin/encryption_report.h"

#include <algorithm>

#include "common/unix_time.h"
#include "encryption/key_file.h"

namespace vdarray {
namespace {

const char* get_state_name(const EncryptionState& state) {
    if (!state.is_enabled()) return "off";
    return std::array{"converting", "erasing", "on"}.at(static_cast<size_t>(state.plaintext_stage));
}

Json list_newest_key_ids(const ArrayStatus& status) {
    Json ids = Json::array();
    for (const ControllerStatus& controller : status.controllers) {
        const std::vector<KeyId> key_ids = controller.key_file.value_or(KeyFileStatus()).key_ids;
        ids.push_back(key_ids.empty() ? Json() : Json(format_key_id(key_ids.back())));
    }
    return ids;
}

}  // namespace

uint64_t count_plaintext_bytes(const Config& config, const ArrayStatus& status, const Catalog& catalog) {
    const PlaintextStage stage = catalog.encryption.plaintext_stage;
    if (stage == PlaintextStage::kNone) return 0;
    uint64_t size = 0;
    if (stage == PlaintextStage::kInSegments) {
        for (const ShardStatus& shard : status.shards) size += shard.plaintext_bytes;
    }
    for (const DriveStatus& drive : status.drives) {
        size += drive.is_responding ? drive.report.unerased_bytes : config.log.device_size;
    }
    return std::max<uint64_t>(size, kBlockSize);
}

std::vector<std::string> list_plaintext_holds(const Catalog& catalog) {
    std::vector<std::string> names;
    for (const auto& [id, hold] : catalog.holds) {
        if (catalog.encryption.can_hold_have_plaintext(hold.catalog_version)) names.push_back(hold.name);
    }
    return names;
}

bool is_key_missing(const ArrayStatus& status, size_t controller) {
    const std::optional<KeyFileStatus>& file = status.controllers[controller].key_file;
    return file && status.catalog && status.catalog->encryption.is_enabled() &&
           std::ranges::count(file->key_ids, status.catalog->encryption.key_id) == 0;
}

Json describe_encryption(const Config& config, const ArrayStatus& status, const Catalog& catalog) {
    if (catalog.array_id == 0) return nullptr;
    const EncryptionState& state = catalog.encryption;
    return {{"state", get_state_name(state)},
            {"plaintext_bytes", count_plaintext_bytes(config, status, catalog)},
            {"plaintext_holds", list_plaintext_holds(catalog)},
            {"key_id", state.is_enabled() ? Json(format_key_id(state.key_id)) : Json()},
            {"key_change_time", state.is_enabled() ? Json(format_unix_time(state.key_change_time_ms)) : Json()},
            {"is_key_pending", state.is_key_pending()},
            {"newest_key_ids", list_newest_key_ids(status)}};
}

}  // namespace vdarray
