// A simulated array that tests create, back up and restore.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "admin/holds.h"
#include "bench/nbd_client.h"
#include "catalog/catalog_edits.h"
#include "controller/control_plane/array_format.h"
#include "restore/array_restore.h"
#include "simulation/simulated_array.h"

namespace vdarray {

constexpr uint32_t kTestShardCount = 4;

inline Task<BlockResult> execute_request(BlockClient& client, BlockRequest request) {
    co_return co_await client.execute(std::move(request));
}

class ArrayFormatTest : public testing::Test {
public:
    explicit ArrayFormatTest(std::optional<Duration> flush_age = {})
        : context(1, [flush_age](Tunables& tunables) {
              tunables.config.array.shard_count = kTestShardCount;
              if (flush_age) tunables.config.store.flush_age = *flush_age;
          }) {
        spdlog::set_level(spdlog::level::off);
        start_blank_drives();
    }

    void start_blank_drives() {
        array.crash_all(CrashMode::kKill);
        for (SimulatedDrive& drive : array.drives) {
            drive.device.contents.clear();
            drive.start();
        }
        context.wait_for(1s);
    }

    // Runs the array until it has copied its roots, and expects it to serve the catalog of `array_id`.
    void run_controllers() {
        for (SimulatedController& controller : array.controllers) controller.start();
        context.wait_for(10s);
        const auto read_catalog = [](ControllerNode& node) { return node.read_catalog(); };
        const auto catalog = context.try_run_task(array.controllers[0].call(read_catalog), 2s).value().value();
        EXPECT_EQ(catalog.value()->array_id, array_id);
        EXPECT_TRUE(bucket.objects.contains(get_marker_key(array_id)));
        EXPECT_EQ(list_root_keys().size(), kTestShardCount + 1);
    }

    void create_and_run_array() {
        array_id = context.try_run_task(create_array(context.client, context.config), 1min).value().value();
        run_controllers();
    }

    Status run_restore(const RestoreOptions& options = {}) {
        const auto restored =
            context.try_run_task(restore_array(context.client, context.config, options), 1min).value();
        if (restored.ok()) array_id = restored->catalog.array_id;
        return restored.status();
    }

    void update_catalog(const CatalogUpdate& edit) {
        const auto update = [&](ControllerNode& node) { return node.update_catalog(edit); };
        ASSERT_EQ(context.try_run_task(array.controllers[0].call(update), 10s).value().value().status(), Status());
    }

    void create_volume(const std::string& name) {
        update_catalog([&](Catalog& catalog) { return create_volumes(catalog, {name}, kMiB, ""); });
    }

    void write_volume(const std::string& name) {
        const ControllerNodeConfig& node = context.config.controllers[0];
        const BlockClientResult client =
            context.try_run_task(connect_nbd(context.client.network, {node.host, node.nbd_port}, name), 10s).value();
        const BlockRequest request{
            .operation = BlockOperation::kWrite, .length = kBlockSize, .data = Buffer::copy_from(Bytes(kBlockSize, 1))};
        ASSERT_EQ(context.try_run_task(execute_request(*client.value(), request), 10s).value().status(), Status());
    }

    // Creates and releases a hold, and returns the objects of the bucket while it was active.
    SimulatedBucket::Objects copy_bucket_under_hold() {
        const uint64_t time_ms = context.client.executor.get_unix_time_ms();
        update_catalog([&](Catalog& catalog) {
            return add_hold(catalog, context.client.random.generate_id(), "nightly", time_ms);
        });
        context.wait_for(20s);
        SimulatedBucket::Objects objects = bucket.objects;
        update_catalog([](Catalog& catalog) { return release_hold(catalog, "nightly"); });
        context.wait_for(10s);
        return objects;
    }

    void delete_objects(const std::string& prefix) {
        std::erase_if(bucket.objects, [&](const auto& object) { return object.first.starts_with(prefix); });
    }

    Result<RestorePoint> inspect_bucket(const ArraySelection& selection = {}) {
        const auto arrays = context.try_run_task(select_arrays(context.client, selection), 1min).value();
        RETURN_IF_ERROR(arrays.status());
        const InspectionOptions options{.reads_data = true};
        return context
            .try_run_task(inspect_restore_point(context.client, context.config, arrays->front(), options), 1min)
            .value();
    }

    // Cancels `task` once the drives have made `write_count` writes. Returns false if it finishes first.
    template <typename T>
    bool interrupt_task(Task<T> task, uint64_t write_count) {
        const uint64_t last_write_count = count_writes() + write_count;
        bool is_finished = false;
        TaskScope scope(context.client.executor);
        scope.spawn(forward_result(std::move(task), [&](const T&) { is_finished = true; }));
        context.wait_until([&] { return is_finished || count_writes() >= last_write_count; }, 1min);
        return !is_finished;
    }

    uint64_t count_writes() const {
        uint64_t write_count = 0;
        for (const SimulatedDrive& drive : array.drives) write_count += drive.device.get_write_count();
        return write_count;
    }

    double count_root_repairs() const {
        double repair_count = 0;
        for (const SimulatedController& controller : array.controllers) {
            for (const auto& family : controller.get_process().get_metrics().get_registry().Collect()) {
                if (family.name == "vdarray_root_copy_repairs_total") repair_count += family.metric[0].counter.value;
            }
        }
        return repair_count;
    }

    std::vector<std::string> list_root_keys() const {
        std::vector<std::string> keys;
        for (const auto& [key, object] : bucket.objects) {
            if (key.starts_with(get_roots_prefix(array_id))) keys.push_back(key);
        }
        return keys;
    }

    void flip_bit(const std::string& key, size_t offset) {
        Buffer& object = bucket.objects.at(key);
        object = Buffer::copy_from(object);
        object.data()[offset] ^= 1;
    }

    RunContext context;
    SimulatedArray array{context};
    SimulatedBucket& bucket = context.simulation.get_bucket();
    ArrayId array_id = 0;
};

}  // namespace vdarray
