#include "simulation/snapshot_workload.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "bench/nbd_client.h"
#include "catalog/snapshot_edits.h"
#include "catalog/volume_deletion.h"
#include "catalog/volume_edits.h"

namespace vdarray {
namespace {

constexpr size_t kMaxChainVolumeCount = 6;
constexpr size_t kMaxKeptSnapshotCount = 12;
constexpr size_t kBurstWriteCount = 30;
constexpr Duration kMaxOperationDelay = 400ms;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kReadTimeout = 3s;
constexpr Duration kCompletionTimeout = 60s;

Task<BlockResult> read_nbd_export(Network& network, Address address, std::string name) {
    const BlockClientResult client = co_await connect_nbd(network, std::move(address), std::move(name));
    CO_RETURN_IF_ERROR(client.status());
    co_return co_await (*client)->execute({.length = WriteChain::kVolumeSize});
}

}  // namespace

SnapshotWorkload::SnapshotWorkload(Scenario& scenario)
    : scenario_(scenario), context_(scenario.context), chain_(context_), operations_(context_.client.executor) {
    run_to_completion(create_volumes(), "create volumes");
    chain_.resume_writes();
}

void SnapshotWorkload::run_to_completion(Task<> task, std::string_view description) {
    if (context_.try_run_task(std::move(task), kCompletionTimeout)) return;
    context_.abort_run("progress", fmt::format("cannot {}", description));
}

Task<> SnapshotWorkload::create_volumes() {
    std::vector<std::string> names(std::max(2U, context_.config.array.shard_count));
    for (std::string& name : names) name = fmt::format("chain{}", name_count_++);
    const CatalogSnapshot catalog = co_await scenario_.admin.update_catalog([names](Catalog& updated) {
        if (updated.find_volume(names.front()) != nullptr) return Status();
        return vdarray::create_volumes(updated, names, WriteChain::kVolumeSize, /*volume_group=*/"");
    });
    for (const std::string& name : names) attach_volume(*catalog->find_volume(name), Bytes(WriteChain::kVolumeSize));
}

void SnapshotWorkload::attach_volume(const Volume& volume, Bytes image) {
    const bool is_forwarded = context_.random.generate_bool(0.25);
    chain_.set_volume(volume.name, std::move(image), (volume.shard + is_forwarded) % kControllerCount);
}

std::vector<std::string> SnapshotWorkload::list_volumes() const {
    std::vector<std::string> names;
    names.reserve(chain_.get_images().size());
    for (const auto& [name, image] : chain_.get_images()) names.push_back(name);
    return names;
}

std::set<std::string> SnapshotWorkload::list_snapshots() const {
    const auto names = std::views::keys(snapshots_);
    return {names.begin(), names.end()};
}

Task<std::optional<Bytes>> SnapshotWorkload::try_read_export(std::string name) {
    while (true) {
        const ControllerNodeConfig& node =
            context_.config.controllers[context_.random.generate_below(kControllerCount)];
        const std::optional<BlockResult> data = co_await await_with_timeout(
            read_nbd_export(context_.client.network, {node.host, node.nbd_port}, name), kReadTimeout);
        if (data && data->ok()) co_return Bytes((*data)->begin(), (*data)->end());
        if (data && !absl::IsUnavailable(data->status())) {
            if (!are_read_errors_allowed_)
                context_.report_violation("I/O error", name + ": " + data->status().ToString());
            co_return std::nullopt;
        }
        co_await sleep_for(kPollInterval);
    }
}

Task<Bytes> SnapshotWorkload::read_export(std::string name) {
    const std::optional<Bytes> image = co_await try_read_export(name);
    if (!image) context_.report_violation("I/O error", name + " is unreadable");
    co_return image.value_or(Bytes(WriteChain::kVolumeSize));
}

Task<> SnapshotWorkload::check_export(std::string name, Bytes expected, std::string check) {
    const Bytes image = (co_await try_read_export(name)).value_or(expected);
    if (image == expected) co_return;
    const size_t offset = std::ranges::mismatch(image, expected).in1 - image.begin();
    context_.report_violation(check, fmt::format("{} has unexpected data at offset {}", name, offset));
}

Task<> SnapshotWorkload::check_all_exports() {
    co_await chain_.pause_writes();
    for (const auto& [name, image] : chain_.get_images()) co_await check_export(name, image, "branch contents");
    for (const auto& [name, image] : snapshots_) co_await check_export(name, image, "immutable snapshots");
}

Task<bool> SnapshotWorkload::wait_for_activation(std::string name, VolumeId volume) {
    while (true) {
        const CatalogSnapshot catalog = co_await scenario_.admin.read_catalog();
        const Snapshot* snapshot = find_requested_snapshot(*catalog, volume, name);
        if (snapshot == nullptr || snapshot->is_active()) co_return snapshot != nullptr;
        co_await sleep_for(kPollInterval);
    }
}

Task<bool> SnapshotWorkload::take_snapshot(std::vector<std::string> volumes, size_t burst_write_count) {
    const std::string name = fmt::format("snapshot{}", name_count_++);
    spdlog::info("requesting {} of {}", name, fmt::join(volumes, ", "));
    if (are_read_errors_allowed_) co_await chain_.pause_writes();  // Its contents are then known without a read.
    chain_.start_recording();
    chain_.start_burst(burst_write_count);
    const CatalogSnapshot catalog = co_await scenario_.admin.update_catalog([name, volumes](Catalog& updated) {
        std::vector<VolumeId> ids;
        ids.reserve(volumes.size());
        for (const std::string& volume : volumes) ids.push_back(updated.find_volume(volume)->id);
        if (find_requested_snapshot(updated, ids.front(), name) != nullptr) return Status();
        return request_snapshot(updated, name, std::move(ids), /*time_ms=*/0);
    });
    const bool is_active = co_await wait_for_activation(name, catalog->find_volume(volumes.front())->id);
    chain_.start_burst(0);
    if (!is_active) co_return false;
    WriteChain::Images images;
    for (const std::string& volume : volumes) {
        const std::string member = fmt::format("{}@{}", volume, name);
        images[volume] = chain_.get_images().at(volume);
        if (!are_read_errors_allowed_) images[volume] = co_await read_export(member);
        snapshots_[member] = images[volume];
    }
    if (!chain_.is_crash_consistent(images)) {
        context_.report_violation("consistent snapshots", name + " is not the result of a prefix of the writes");
    }
    co_return true;
}

Task<> SnapshotWorkload::delete_snapshot(std::string name) {
    spdlog::info("deleting {}", name);
    deleted_snapshots_.insert(snapshots_.extract(name));
    co_await scenario_.admin.update_catalog([name](Catalog& updated) {
        return updated.find_snapshot(name) ? vdarray::delete_snapshot(updated, name) : Status();
    });
}

Task<> SnapshotWorkload::clone_snapshot(std::string name) {
    const std::string volume = fmt::format("clone{}", name_count_++);
    spdlog::info("cloning {} as {}", name, volume);
    const CatalogSnapshot catalog = co_await scenario_.admin.update_catalog([name, volume](Catalog& updated) {
        return updated.find_volume(volume) != nullptr ? Status() : vdarray::clone_snapshot(updated, name, volume);
    });
    co_await chain_.pause_writes();
    attach_volume(*catalog->find_volume(volume), snapshots_.at(name));
}

Task<> SnapshotWorkload::roll_back(std::string name) {
    const std::string volume = SnapshotName::parse(name)->volume;
    const std::string undo_name = fmt::format("undo{}", name_count_++);
    co_await chain_.pause_writes();
    spdlog::info("rolling back to {}, with {}", name, undo_name);
    const CatalogSnapshot catalog = co_await scenario_.admin.update_catalog([=](Catalog& updated) {
        if (find_requested_snapshot(updated, updated.find_volume(volume)->id, undo_name) != nullptr) return Status();
        updated.nbd_sessions.erase(volume);  // As `host clear-sessions` does. The chain sends no NBD_CMD_DISC.
        return roll_back_volumes(updated, {name}, undo_name, /*time_ms=*/0);
    });
    if (!co_await wait_for_activation(undo_name, catalog->find_volume(volume)->id)) {
        context_.report_violation("catalog", undo_name + " was abandoned");
    }
    snapshots_[fmt::format("{}@{}", volume, undo_name)] = chain_.get_images().at(volume);
    attach_volume(*catalog->find_volume(volume), snapshots_.at(name));
}

Task<> SnapshotWorkload::purge_volume(std::string name) {
    co_await chain_.pause_writes();
    spdlog::info("purging {}", name);
    chain_.remove_volume(name);
    for (auto entry = snapshots_.lower_bound(name + "@");
         entry != snapshots_.end() && entry->first.starts_with(name + "@");) {
        deleted_snapshots_.insert(snapshots_.extract(entry++));
    }
    co_await scenario_.admin.update_catalog([name](Catalog& updated) {
        if (const Volume* volume = updated.find_volume(name)) vdarray::purge_volume(updated, volume->id);
        return Status();
    });
}

Task<> SnapshotWorkload::run_random_operation() {
    SimulationRandom& random = context_.random;
    std::vector<std::string> volumes = list_volumes();
    const std::string volume = volumes[random.generate_below(volumes.size())];
    if (snapshots_.empty() || (snapshots_.size() < kMaxKeptSnapshotCount && random.generate_bool(0.4))) {
        std::erase_if(volumes, [&](const std::string& name) { return name != volume && random.generate_bool(0.3); });
        co_await take_snapshot(std::move(volumes), kBurstWriteCount);
        co_return;
    }
    const auto select_snapshot = [&] {
        return *std::next(snapshots_.begin(), random.generate_below(snapshots_.size()));
    };
    const auto [name, image] = select_snapshot();
    co_await check_export(name, image, "immutable snapshots");
    const uint64_t choice = random.generate_below(8);
    if (choice == 0) {
        co_await chain_.pause_writes();
        co_await check_export(volume, chain_.get_images().at(volume), "branch contents");
    } else if (choice == 1 && volumes.size() > 2) {
        co_await purge_volume(volume);
    } else if (choice <= 2 && volumes.size() < kMaxChainVolumeCount) {
        co_await clone_snapshot(name);
    } else if (choice <= 4) {
        co_await roll_back(name);
    } else {
        for (size_t count = random.generate_between(1, snapshots_.size()); count > 0; --count) {
            co_await delete_snapshot(select_snapshot().first);
        }
    }
}

Task<> SnapshotWorkload::request_hold(std::string name) {
    spdlog::info("requesting the hold {}", name);
    co_await scenario_.admin.request_hold(std::move(name));
    held_exports_ = list_snapshots();
    for (const std::string& volume : list_volumes()) held_exports_.insert(volume);
}

void SnapshotWorkload::start_random_operations() {
    is_stopping_ = false;
    operations_.spawn(run_random_operations());
}

Task<> SnapshotWorkload::run_random_operations() {
    while (!is_stopping_) {
        chain_.resume_writes();
        co_await sleep_for(context_.random.generate_log_duration(1ms, kMaxOperationDelay));
        if (!scheduled_hold_.empty()) co_await request_hold(std::exchange(scheduled_hold_, {}));
        co_await run_random_operation();
    }
}

void SnapshotWorkload::stop_random_operations() {
    is_stopping_ = true;
    if (!context_.wait_until([this] { return operations_.get_task_count() == 0; }, kCompletionTimeout)) {
        context_.abort_run("progress", "a snapshot operation does not end");
    }
    run_to_completion(check_all_exports(), "read the snapshots and their volumes");
}

void SnapshotWorkload::purge_volumes() {
    for (const std::string& name : list_volumes()) run_to_completion(purge_volume(name), "purge a volume");
}

void SnapshotWorkload::expect_restored_snapshots(const std::set<std::string>& required_exports) {
    for (const std::string& name : list_volumes()) chain_.remove_volume(name);
    run_to_completion(check_restored_snapshots(required_exports), "use the restored snapshots");
}

Task<> SnapshotWorkload::check_restored_snapshots(std::set<std::string> required_exports) {
    // Scenario::admin would report that the catalog's version has decreased.
    VolumeAdmin admin(context_, scenario_.array, scenario_.stall_monitor, scenario_.workloads);
    const CatalogSnapshot catalog = co_await admin.read_catalog();
    for (const std::string& name : required_exports) co_await read_export(name);
    snapshots_.merge(deleted_snapshots_);
    std::erase_if(snapshots_, [&](const auto& entry) { return !catalog->find_snapshot(entry.first); });
    for (const auto& [id, volume] : catalog->volumes) {
        if (volume.is_deleting || volume.size_bytes != WriteChain::kVolumeSize) continue;
        if (std::optional<Bytes> image = co_await try_read_export(volume.name))
            attach_volume(volume, *std::move(image));
    }
    if (chain_.get_images().empty()) co_return;
    chain_.start_burst(kBurstWriteCount);
    chain_.resume_writes();
    co_await sleep_for(context_.random.generate_duration(100ms, 3s));
    co_await check_all_exports();
}

}  // namespace vdarray
