#include "simulation/volume_admin.h"

#include <spdlog/spdlog.h>

#include "admin/holds.h"
#include "catalog/catalog_edits.h"
#include "catalog/volume_deletion.h"

namespace vdarray {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kMaxPhaseDuration = 2s;

Task<CatalogSnapshot> VolumeAdmin::call_any_controller(
    std::function<Task<Result<CatalogSnapshot>>(ControllerNode&)> function) {
    while (true) {
        const uint64_t minimum_version = newest_version_;
        const ControllerIndex controller = context_.random.generate_below(kControllerCount);
        const auto catalog = co_await array_.controllers[controller].call(function);
        if (catalog && catalog->ok()) {
            const uint64_t version = (**catalog)->version;
            if (version < minimum_version) {
                context_.report_violation("catalog", fmt::format("controller {} returned version {} after version {}",
                                                                 controller, version, minimum_version));
            }
            newest_version_ = std::max(newest_version_, version);
            co_return **catalog;
        }
        co_await sleep_for(kRetryDelay);
    }
}

Task<CatalogSnapshot> VolumeAdmin::read_catalog() {
    return call_any_controller([](ControllerNode& node) { return node.read_catalog(); });
}

Task<CatalogSnapshot> VolumeAdmin::update_catalog(CatalogUpdate update) {
    // An attempt that timed out can still run after later updates, and must then have no effect.
    const auto is_finished = std::make_shared<bool>(false);
    const CatalogUpdate guarded_update = [update, is_finished](Catalog& catalog) {
        if (*is_finished) return absl::CancelledError("the update has already been applied");
        return update(catalog);
    };
    CatalogSnapshot catalog = co_await call_any_controller(
        [guarded_update](ControllerNode& node) { return node.update_catalog(guarded_update); });
    *is_finished = true;
    co_return catalog;
}

Task<VolumeWorkload*> VolumeAdmin::create_volume() {
    // Offsets above 4 GiB catch truncation to 32 bits.
    const uint64_t unused_size = context_.random.choose_from<uint64_t>({0, 4 * kGiB - 8 * kKiB, 20'000 * kGiB});
    const uint64_t size = unused_size + context_.tunables.workload.active_size;
    const std::string name = fmt::format("volume{}", created_count_++);
    const CatalogSnapshot catalog = co_await update_catalog([name, size](Catalog& catalog) {
        return catalog.find_volume(name) != nullptr ? Status()
                                                    : create_volumes(catalog, {name}, size, /*volume_group=*/"");
    });
    const Volume& created = *catalog->find_volume(name);
    spdlog::info("created {} with id {} in shard {}", created.name, created.id, created.shard);
    co_return &workloads_.emplace_back(context_, stall_monitor_, created);
}

Task<> VolumeAdmin::grow_volume(VolumeWorkload& workload) {
    Volume& volume = workload.get_record().volume;
    const uint64_t size = volume.size_bytes + context_.random.generate_between(1, 16) * kBlockSize;
    co_await update_catalog(
        [name = volume.name, size](Catalog& catalog) { return change_volume(catalog, name, {.size_bytes = size}); });
    const CatalogSnapshot catalog = co_await read_catalog();
    if (catalog->find_volume(volume.id) == nullptr || catalog->find_volume(volume.id)->size_bytes != size) {
        context_.report_violation("catalog", fmt::format("{} is missing or has not grown to {}", volume.name, size));
    }
    // An NBD client learns the size when it connects.
    workload.stop();
    volume.size_bytes = size;
    workload.start();
}

Task<> VolumeAdmin::delete_volume(VolumeWorkload& workload) {
    const VolumeId id = workload.get_record().volume.id;
    spdlog::info("deleting {}", workload.get_record().volume.name);
    workload.get_record().is_being_deleted = true;
    co_await update_catalog([id](Catalog& catalog) {
        purge_volume(catalog, id);
        return Status();
    });
    while ((co_await read_catalog())->volumes.contains(id)) co_await sleep_for(kRetryDelay);
    workload.stop();
}

Task<> VolumeAdmin::request_hold(std::string name) {
    co_await update_catalog([name, id = context_.random.generate_id()](Catalog& catalog) {
        const Status status = add_hold(catalog, id, name, 0);
        return absl::IsAlreadyExists(status) ? Status() : status;
    });
}

Task<> VolumeAdmin::create_hold(std::string name) {
    co_await request_hold(name);
    const auto is_active = [&](const auto& entry) {
        return entry.second.name == name && entry.second.state == HoldState::kActive;
    };
    while (std::ranges::none_of((co_await read_catalog())->holds, is_active)) co_await sleep_for(kRetryDelay);
}

Task<> VolumeAdmin::release_hold(std::string name) {
    co_await update_catalog([name](Catalog& catalog) {
        const Status status = vdarray::release_hold(catalog, name);
        return absl::IsNotFound(status) ? Status() : status;
    });
    const auto has_name = [&](const auto& entry) { return entry.second.name == name; };
    while (std::ranges::any_of((co_await read_catalog())->holds, has_name)) co_await sleep_for(kRetryDelay);
}

Task<> VolumeAdmin::run_volume_life_cycle() {
    SimulationRandom& random = context_.random;
    VolumeWorkload& workload = *co_await create_volume();
    workload.start();
    co_await sleep_for(random.generate_duration(0ns, kMaxPhaseDuration));
    co_await grow_volume(workload);
    co_await sleep_for(random.generate_duration(0ns, kMaxPhaseDuration));
    co_await workload.read_active_range(random.generate_below(kControllerCount));
    if (random.generate_bool(0.5)) workload.stop();
    co_await delete_volume(workload);
}

}  // namespace vdarray
