#include "controller/control_plane/key_manager.h"

#include <algorithm>

#include "encryption/key_file.h"

namespace vdarray {
namespace {

constexpr Duration kKeyFileInterval = 1s;

}  // namespace

KeyManager::KeyManager(const Runtime& runtime, const Config& config, KeyFileReader read_key_file)
    : runtime_(runtime),
      config_(config),
      known_keys_(config.encryption.keys),
      file_status_{compute_key_ids(known_keys_)},
      tasks_(runtime.executor) {
    if (has_key_file()) tasks_.spawn(watch_key_file(std::move(read_key_file)));
}

Task<> KeyManager::watch_key_file(KeyFileReader read_key_file) {
    while (true) {
        co_await sleep_for(kKeyFileInterval);
        const Result<KeyList> result = co_await read_key_file();
        const KeyList keys = result.value_or(KeyList());
        file_status_ = {compute_key_ids(keys), std::string(get_message(result.status()))};
        for (const EncryptionKey& key : keys) {
            if (std::ranges::count(known_keys_, key) == 0) known_keys_.push_back(key);
        }
    }
}

Task<Status> KeyManager::check_stored_catalog(DriveGroup& drives, ArrayId array_id) const {
    Root newest_root;
    size_t reply_count = 0;
    const Promise<> quorum;
    TaskScope queries(runtime_.executor);
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        queries.spawn(forward_result(drives.call(slot, QueryShard{kCatalogShard}), [&](auto response) {
            if (!response.ok()) return;
            std::optional<Root>& root = response->body.root;
            if (root && root->array_id == array_id && root->get_version() > newest_root.get_version()) {
                newest_root = *std::move(root);
            }
            if (++reply_count == kFenceQuorum) quorum.set_value();
        }));
    }
    // Without a quorum or a catalog, the takeover fails too, and reports the cause.
    if (!co_await await_with_timeout(quorum.get_future(), config_.array.failure_timeout)) co_return Status();
    const Result<Catalog> catalog = decode_catalog(newest_root.checkpoint.state);
    co_return catalog.ok() ? unwrap_data_keys(catalog->encryption, known_keys_).status() : Status();
}

Status KeyManager::load_data_keys(const Catalog& catalog) {
    const EncryptionState& state = catalog.encryption;
    if (state.wrapped_data_keys == loaded_state_.wrapped_data_keys &&
        state.active_data_key == loaded_state_.active_data_key &&
        state.plaintext_stage == loaded_state_.plaintext_stage) {
        return {};
    }
    Result<KeyList> data_keys = unwrap_data_keys(state, known_keys_);
    RETURN_IF_ERROR(data_keys.status());
    key_ring_.set_keys(*std::move(data_keys), state.active_data_key,
                       state.plaintext_stage == PlaintextStage::kInSegments);
    loaded_state_ = state;
    return {};
}

Result<EncryptionKey> KeyManager::find_common_newest_key(const ArrayStatus& status, bool is_forced) const {
    std::vector<KeyId> ids;
    for (size_t index = 0; index < kControllerCount; ++index) {
        const std::optional<KeyFileStatus>& file = status.controllers[index].key_file;
        const std::string& name = config_.controllers[index].name;
        if (!file && is_forced) continue;
        if (!file) {
            return make_error(
                StatusCode::kFailedPrecondition,
                "{} does not respond, so it cannot confirm that it has the new key; start it, or add --force", name);
        }
        if (file->key_ids.empty()) {
            return make_error(
                StatusCode::kFailedPrecondition, "on {}, {}", name,
                file->error.empty() ? "neither encryption.key_file nor encryption.key_command is set" : file->error);
        }
        ids.push_back(file->key_ids.back());
    }
    if (ids.front() == ids.back()) return *std::ranges::find(known_keys_, ids[0], compute_key_id);
    return make_error(StatusCode::kFailedPrecondition,
                      "{} ends with key {:016x} on {} and with key {:016x} on {}; give both the same keys",
                      describe_key_source(config_.encryption), ids[0], config_.controllers[0].name, ids[1],
                      config_.controllers[1].name);
}

Task<Status> KeyManager::adopt_newest_key(CatalogService& catalog, ArrayStatus status, bool is_forced) {
    const Result<EncryptionKey> key = find_common_newest_key(status, is_forced);
    CO_RETURN_IF_ERROR(key.status());
    const CatalogUpdate update = [this, key = *key](Catalog& updated) {
        EncryptionState& state = updated.encryption;
        if (state.key_id != compute_key_id(key)) {
            return add_data_key(state, known_keys_, key, runtime_.random, runtime_.executor.get_unix_time_ms());
        }
        if (state.is_key_pending()) return Status();
        return make_error(
            StatusCode::kAlreadyExists,
            "the array already uses key {:016x}, the last one in {}; append a new key to it on both controllers",
            state.key_id, describe_key_source(config_.encryption));
    };
    co_return (co_await catalog.update(update)).status();
}

}  // namespace vdarray
