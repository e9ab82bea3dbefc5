#include "controller/control_plane/feature_version_service.h"

#include <spdlog/spdlog.h>

#include "controller/control_plane/catalog_service.h"
#include "controller/control_plane/drive_watcher.h"
#include "format/upgrade_messages.h"

namespace vdarray {
namespace {

class FeatureVersionService {
public:
    FeatureVersionService(const Runtime& runtime, DriveWatcher& drives, CatalogService& catalog)
        : release_(*runtime.release),
          directory_(*runtime.directory),
          drives_(drives),
          catalog_(catalog),
          exchanges_(runtime.executor) {}

    Task<> run_round() {
        const CatalogSnapshot catalog = catalog_.get_snapshot();
        if (!catalog) co_return;
        const FeatureVersion version = directory_.get_identity().feature_version;
        bool is_stored = true;
        for (size_t index = 0; index < drives_.get_drive_group_count(); ++index) {
            const size_t drive_count = update_drive_group(index, {catalog->array_id, version});
            if (index == kCatalogDriveGroup) is_stored = drive_count >= kFenceQuorum;
        }
        if (!is_stored || catalog->feature_version >= version || catalog_.get_log() == nullptr) co_return;
        const CatalogUpdate raise_version = [version](Catalog& edited) {
            edited.feature_version = std::max(edited.feature_version, version);
            return Status();
        };
        if ((co_await catalog_.update(raise_version)).ok()) spdlog::info("the array has feature version {}", version);
    }

private:
    struct DriveState {
        uint64_t process_id = 0;  // Of the process that reported `stored_version`.
        FeatureVersion stored_version = kUnknownFeatureVersion;
        bool is_exchanging = false;
    };

    // Sends `request` where it is due, and returns the number of drives that have stored its version.
    size_t update_drive_group(size_t index, const ExchangeFeatureVersion& request) {
        DriveGroup& drive_group = drives_.get_drive_group(index);
        size_t drive_count = 0;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            Channel* channel = drive_group.get_channel(slot);
            if (channel == nullptr || drive_group.get_report(slot).array_id != request.array_id) continue;
            DriveState& state = states_[index * kDriveGroupSize + slot];
            const bool has_version =
                state.process_id == channel->get_peer().process_id && state.stored_version >= request.feature_version;
            drive_count += has_version;
            // Before the finalization, the other controller can raise a drive's version at any time.
            if (has_version && request.feature_version == release_.max_feature_version) continue;
            if (!std::exchange(state.is_exchanging, true))
                exchanges_.spawn(exchange_version(channel->shared_from_this(), request, state));
        }
        return drive_count;
    }

    Task<> exchange_version(std::shared_ptr<Channel> channel, ExchangeFeatureVersion request, DriveState& state) {
        const auto response = co_await channel->call(request);
        state = {channel->get_peer().process_id,
                 response.ok() ? response->body.stored_version : kUnknownFeatureVersion};
        if (const Status status = directory_.raise_feature_version(state.stored_version); !status.ok())
            channel->close(status);
    }

    const Release& release_;
    NodeDirectory& directory_;
    DriveWatcher& drives_;
    CatalogService& catalog_;
    std::map<size_t, DriveState> states_;  // By drive index.
    TaskScope exchanges_;
};

}  // namespace

Task<> run_feature_version_service(Runtime runtime, DriveWatcher& drives, CatalogService& catalog) {
    FeatureVersionService service(runtime, drives, catalog);
    const Duration interval = runtime.directory->get_identity().heartbeat_interval;
    while (true) {
        co_await sleep_for(interval);
        co_await service.run_round();
    }
}

}  // namespace vdarray
