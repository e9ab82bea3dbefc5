#include "controller/control_plane/encryption_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/mutation.h"

namespace vdarray {
namespace {

using StatusGetter = std::function<Task<ArrayStatus>()>;

constexpr Duration kPollInterval = 500ms;

Task<bool> activate_newest_data_key(CatalogService& catalog) {
    const DataKeyNumber number = catalog.get_snapshot()->encryption.data_key_count;
    if (is_rule_enabled(Rule::kCopyDataKeyBeforeUse)) co_await catalog.wait_until_copied();
    const CatalogUpdate update = [number](Catalog& updated) {
        updated.encryption.active_data_key = std::max(updated.encryption.active_data_key, number);
        return Status();
    };
    if (!(co_await catalog.update(update)).ok()) co_return false;
    spdlog::info("data key {} now encrypts new blocks", number);
    co_return true;
}

bool are_segments_converted(const ArrayStatus& status) {
    return std::ranges::all_of(status.shards, [](const ShardStatus& shard) {
        return shard.is_plaintext_removed && !shard.redundancy.is_pending &&
               shard.redundancy.unsynchronized_drives.empty();
    });
}

bool is_free_space_erased(const ArrayStatus& status) {
    return std::ranges::all_of(status.drives, [](const DriveStatus& drive) {
        return drive.is_responding && drive.report.unerased_bytes == 0;
    });
}

// A report can predate the last change of a shard's live set, so the condition must hold twice.
Task<> advance_plaintext_stage(CatalogService& catalog, const StatusGetter& get_status) {
    const PlaintextStage stage = catalog.get_snapshot()->encryption.plaintext_stage;
    const bool is_converting = stage == PlaintextStage::kInSegments;
    const auto is_stage_complete = is_converting ? are_segments_converted : is_free_space_erased;
    if (!is_stage_complete(co_await get_status())) co_return;
    co_await sleep_for(kPollInterval);
    if (!is_stage_complete(co_await get_status())) co_return;
    const CatalogUpdate update = [stage, is_converting](Catalog& updated) {
        EncryptionState& state = updated.encryption;
        if (state.plaintext_stage != stage) return Status();
        state.plaintext_stage = is_converting ? PlaintextStage::kInFreeSpace : PlaintextStage::kNone;
        if (is_converting) state.conversion_catalog_version = updated.version + 1;
        return Status();
    };
    if (!(co_await catalog.update(update)).ok()) co_return;
    spdlog::info(is_converting ? "every segment is encrypted" : "every drive has erased its free space");
}

}  // namespace

// A step that fails is repeated in the next iteration, and `status` gives the cause.
Task<> run_encryption_service(KeyManager& keys, CatalogService& catalog, StatusGetter get_status) {
    while (keys.has_key_file()) {
        const EncryptionState state = catalog.get_snapshot()->encryption;
        if (!state.is_enabled()) {
            if ((co_await keys.adopt_newest_key(catalog, co_await get_status(), /*is_forced=*/false)).ok()) continue;
        } else if (state.is_key_pending()) {
            if (co_await activate_newest_data_key(catalog)) continue;
        } else if (state.plaintext_stage != PlaintextStage::kNone) {
            co_await advance_plaintext_stage(catalog, get_status);
        } else {
            co_await catalog.get_changed().wait();
            continue;
        }
        co_await sleep_for(kPollInterval);
    }
}

}  // namespace vdarray
