// A simulated array with a replica and a restore source, whose contents the tests choose.
#pragma once

#include <unistd.h>

#include "export/volume_export.h"
#include "simulation/array_format_fixture.h"

namespace vdarray {

class BackupTest : public ArrayFormatTest {
public:
    // Volumes "v0" and "blank" are in shard 0, and each write adds 1 to its sequence.
    BackupTest() : ArrayFormatTest(/*flush_age=*/2s) {
        create_and_run_array();
        update_catalog([](Catalog& catalog) { return create_volumes(catalog, {"v0", "blank"}, kMiB, "group"); });
        context.wait_for(10s);
    }

    std::unique_ptr<ObjectStore> open_bucket(SimulatedBucket& other) const {
        return other.open(dynamic_cast<SimulatedExecutor&>(context.client.executor));
    }

    uint64_t get_time_ms() const { return context.client.executor.get_unix_time_ms(); }

    void copy_to_replica() {
        context.wait_for(10s);
        for (const auto& object : bucket.objects) {
            if (parse_object_key(object.first) || object.first.starts_with(get_restore_points_prefix(array_id)))
                context.replica_bucket.objects.insert(object);
        }
        context.client.replica_object_store = replica_client.get();
    }

    void create_hold() {
        update_catalog([&](Catalog& catalog) {
            return add_hold(catalog, context.client.random.generate_id(), "nightly", get_time_ms());
        });
        context.wait_for(20s);
    }

    void replace_nodes() {
        context.wait_for(10s);
        start_blank_drives();
        context.wait_for(10s);
    }

    Result<RestoredArray> try_to_restore(const RestoreOptions& options = {}) {
        auto restored = context.try_run_task(restore_array(context.client, config, options), 5min).value();
        if (restored.ok()) array_id = restored->catalog.array_id;
        return restored;
    }

    // The volume must have no blocks, because other threads would copy them.
    Result<ExportReport> try_to_export(ExportOptions options) {
        const auto file = ImageFile::create(fmt::format("{}export-{}", testing::TempDir(), getpid()), true).value();
        const auto run_task = [&](const std::function<Task<Status>(Runtime)>& start_task) {
            return context.try_run_task(start_task(context.client), 5min).value();
        };
        options.on_progress = [](double, uint64_t) {};
        return export_volume(run_task, config, options, *file);
    }

    Config config = context.config;  // Of the restore and the export.
    SimulatedBucket source_bucket{context.simulation.get_scheduler()};
    const std::unique_ptr<ObjectStore> source_client = open_bucket(source_bucket);
    const std::unique_ptr<ObjectStore> replica_client = open_bucket(context.replica_bucket);
};

}  // namespace vdarray
