#include "controller/control_plane/hold_service.h"

#include "common/mutation.h"
#include "io/retry.h"
#include "log/root_copies.h"

namespace vdarray {
namespace {

constexpr Duration kPollInterval = 100ms;

// Makes every shard take the pending hold `id` again, by giving it a new id. Later pending holds are renumbered too,
// which preserves the deleted volumes that each keeps. The next release deletes the root copies under the old ids.
Status renumber_pending_holds(Catalog& catalog, HoldId id) {
    if (!catalog.holds.contains(id) || catalog.holds.at(id).state != HoldState::kPending) return {};
    const HoldId offset = catalog.next_hold_id - id;
    for (auto& [old_id, hold] : std::exchange(catalog.holds, {}))
        catalog.holds[old_id >= id && hold.state == HoldState::kPending ? old_id + offset : old_id] = hold;
    const auto renumber_limit = [&](Volume& volume) {
        if (const HoldId limit = volume.get_hold_id_limit(); limit > id) volume.set_hold_id_limit(limit + offset);
    };
    for (auto& [volume_id, volume] : catalog.volumes) renumber_limit(volume);
    for (RecoverableVolume& deleted : catalog.recoverable_volumes) renumber_limit(deleted.volume);
    catalog.next_hold_id += offset;
    return {};
}

Task<Status> restart_hold(CatalogService& catalog, HoldId id) {
    const CatalogUpdate update = [id](Catalog& updated) { return renumber_pending_holds(updated, id); };
    co_return (co_await catalog.update(update)).status();
}

Task<Status> activate_hold(Runtime runtime, CatalogService& catalog, HoldId id, HoldState state, bool is_audited) {
    // Only a pending hold keeps deleted volumes from being dropped.
    const CatalogSnapshot snapshot = catalog.get_snapshot();
    if (!snapshot->holds.contains(id) || snapshot->holds.at(id).state != HoldState::kPending) co_return Status();
    Root catalog_root = catalog.get_log()->get_root();
    // This precedes the audits, which wait for every root.
    Result<std::map<ShardId, Root>> roots = co_await read_newest_root_copies(runtime, snapshot->array_id, id);
    CO_RETURN_IF_ERROR(roots.status());
    // A clone that was made while the hold was pending can have completed it.
    if (roots->contains(kCatalogShard) && roots->at(kCatalogShard).epoch > catalog_root.epoch)
        co_return co_await restart_hold(catalog, id);
    roots->erase(kCatalogShard);
    if (roots->size() < snapshot->shard_count && is_rule_enabled(Rule::kHoldNeedsEveryShard))
        co_return co_await restart_hold(catalog, id);
    if (!is_audited && is_rule_enabled(Rule::kHoldNeedsEveryShard)) co_return Status();
    CO_RETURN_IF_ERROR(co_await write_root_copy(runtime, std::move(catalog_root), id));
    const CatalogUpdate update = [id, state](Catalog& updated) {
        const auto hold = updated.holds.find(id);
        if (hold != updated.holds.end() && hold->second.state == HoldState::kPending) {
            hold->second.state = state;
        }
        return Status();
    };
    co_return (co_await catalog.update(update)).status();
}

// Also deletes the root copies of earlier holds whose upload ended after their release. See UnlistedHolds for the
// complete ones.
Task<Status> remove_hold(Runtime runtime, CatalogService& catalog, HoldId id) {
    const CatalogSnapshot snapshot = catalog.get_snapshot();
    Result<std::vector<RootCopyKey>> keys = co_await list_root_copies(runtime, get_holds_prefix(snapshot->array_id));
    CO_RETURN_IF_ERROR(keys.status());
    const std::vector<HoldId> complete_ids = list_complete_holds(*keys, snapshot->shard_count);
    std::ranges::reverse(*keys);  // The catalog of a hold is deleted first.
    for (const RootCopyKey& key : *keys) {
        if (key.hold_id != id && (key.hold_id >= snapshot->next_hold_id || snapshot->holds.contains(key.hold_id) ||
                                  std::ranges::binary_search(complete_ids, key.hold_id)))
            continue;
        CO_RETURN_IF_ERROR(co_await retry_request(
            runtime.random, [&] { return runtime.object_store.delete_object(format_root_copy_key(key)); }));
    }
    const CatalogUpdate update = [id](Catalog& updated) {
        updated.holds.erase(id);
        return Status();
    };
    co_return (co_await catalog.update(update)).status();
}

}  // namespace

// A step that fails is repeated in the next iteration.
Task<> run_hold_service(Runtime runtime, CatalogService& catalog, std::function<Task<ArrayStatus>()> get_status) {
    const auto is_active = [](const auto& entry) { return is_hold_taken(entry.second.state); };
    while (true) {
        while (std::ranges::all_of(catalog.get_snapshot()->holds, is_active)) co_await catalog.get_changed().wait();
        const ArrayStatus status = co_await get_status();
        const CatalogSnapshot snapshot = catalog.get_snapshot();
        for (const auto& [id, hold] : snapshot->holds) {
            const auto is_partial = [id](const ShardStatus& shard) {
                return std::ranges::count(shard.holds.partial_ids, id) > 0;
            };
            const auto is_damaged = [&](const ShardStatus& shard) {
                return !is_partial(shard) && std::ranges::count(shard.holds.damaged_ids, id) > 0;
            };
            const auto has_taken_hold = [id](const ShardStatus& shard) {
                return std::ranges::count(shard.holds.taken_ids, id) > 0 ||
                       !is_rule_enabled(Rule::kHoldNeedsEveryShard);
            };
            const auto is_unaudited = [id](const ShardStatus& shard) {
                return std::ranges::count(shard.holds.unaudited_ids, id) > 0;
            };
            if (hold.state == HoldState::kReleasing) {
                (co_await remove_hold(runtime, catalog, id)).IgnoreError();
            } else if (hold.state == HoldState::kPending && std::ranges::any_of(status.shards, is_damaged)) {
                // Nothing repairs a held root, or a segment that is no longer live.
                (co_await restart_hold(catalog, id)).IgnoreError();
            } else if (hold.state == HoldState::kPending && std::ranges::all_of(status.shards, has_taken_hold)) {
                const HoldState state =
                    std::ranges::any_of(status.shards, is_partial) ? HoldState::kPartial : HoldState::kActive;
                const bool is_audited = std::ranges::none_of(status.shards, is_unaudited);
                (co_await activate_hold(runtime, catalog, id, state, is_audited)).IgnoreError();
            }
        }
        co_await sleep_for(kPollInterval);
    }
}

}  // namespace vdarray
