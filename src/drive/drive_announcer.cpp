#include "drive/drive_announcer.h"

#include <spdlog/spdlog.h>

#include "io/async.h"
#include "rpc/handshake.h"
#include "rpc/node_channels.h"

namespace vdarray {
namespace {

constexpr Duration kAnnouncementInterval = 500ms;

Task<Result<AnnounceDrive::Reply>> send_announcement(Runtime runtime, ControllerIndex controller,
                                                     ControllerNodeConfig node, AnnounceDrive request) {
    const std::shared_ptr<const Config> config = runtime.directory->get_config();
    ChannelOptions options = make_controller_channel_options(runtime, *config, controller, 0);
    options.address = {node.host, node.peer_port};
    const auto client = co_await connect_channel(runtime, options);
    CO_RETURN_IF_ERROR(client.status());
    const auto response =
        co_await await_with_timeout((*client)->get_channel()->call(request), config->array.failure_timeout);
    if (!response) co_return absl::DeadlineExceededError("no reply within array.failure_timeout");
    CO_RETURN_IF_ERROR(response->status());
    co_return (*response)->body;
}

Task<> announce_to_controller(Runtime runtime, ControllerIndex controller, const AnnounceDrive& announcement,
                              ControllerListReader read_controllers, Promise<DriveSlot> new_slot) {
    Status logged_refusal;
    while (true) {
        const NodeIdentity identity = runtime.directory->get_identity();
        const ControllerNodeConfig known_node = runtime.directory->get_config()->controllers[controller];
        Result<AnnounceDrive::Reply> reply = co_await send_announcement(runtime, controller, known_node, announcement);
        if (!reply.ok()) {
            const ControllerNodeConfig listed_node = read_controllers()[controller];
            if (encode(listed_node) != encode(known_node)) {
                auto listed_reply = co_await send_announcement(runtime, controller, listed_node, announcement);
                if (listed_reply.ok()) {
                    runtime.directory->set_controller(controller, listed_node);
                    reply = std::move(listed_reply);
                }
            }
        }
        if (reply.ok() && reply->peer) runtime.directory->set_controller(1 - controller, *reply->peer);
        // A drive that was blank can have become a member since the announcement.
        if (reply.ok() && reply->new_slot && runtime.directory->get_identity().array_id == identity.array_id)
            co_return new_slot.set_value(*reply->new_slot);
        const Status& status = reply.status();
        const bool is_accepted = reply.ok() && !reply->new_slot && identity.index != kSpareIndex;
        if ((is_handshake_refusal(status) || absl::IsNotFound(status)) && status != logged_refusal) {
            spdlog::warn("{} does not admit this drive: {}",
                         runtime.directory->get_config()->controllers[controller].name, get_message(status));
            logged_refusal = status;
        }
        do {
            co_await sleep_for(kAnnouncementInterval);
        } while (is_accepted && runtime.directory->has_running_controller(controller, runtime.executor.get_time()));
    }
}

}  // namespace

Config append_spares(Config config) {
    std::ranges::move(std::exchange(config.spares, {}), std::back_inserter(config.drives));
    return config;
}

Task<DriveSlot> announce_until_assigned(Runtime runtime, const AnnounceDrive& announcement,
                                        ControllerListReader read_controllers) {
    const Promise<DriveSlot> new_slot;
    TaskScope announcers(runtime.executor);
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller)
        announcers.spawn(announce_to_controller(runtime, controller, announcement, read_controllers, new_slot));
    co_return co_await new_slot.get_future();
}

Task<> announce_refusal(Runtime runtime, Status cause) {
    const AnnounceDrive request{runtime.directory->get_config()->drives[runtime.directory->get_identity().index],
                                std::string(get_message(cause))};
    std::vector<Task<Result<AnnounceDrive::Reply>>> announcements;
    announcements.reserve(kControllerCount);
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
        announcements.push_back(
            send_announcement(runtime, controller, runtime.directory->get_config()->controllers[controller], request));
    }
    co_await await_with_timeout(await_all(std::move(announcements)), runtime.directory->get_identity().failure_timeout);
}

}  // namespace vdarray
