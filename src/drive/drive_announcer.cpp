#include "drive/drive_announcer.h"

#include <spdlog/spdlog.h>

#include "format/log_messages.h"
#include "io/async.h"
#include "rpc/handshake.h"
#include "rpc/node_channels.h"

namespace vdarray {
namespace {

constexpr Duration kAnnouncementInterval = 500ms;

Task<Status> send_announcement(Runtime runtime, ControllerIndex controller, std::string refusal) {
    const std::shared_ptr<const Config> config = runtime.directory->get_config();
    const AnnounceDrive request{config->drives[runtime.directory->get_identity().index], std::move(refusal)};
    const auto client =
        co_await connect_channel(runtime, make_controller_channel_options(runtime, *config, controller, 0));
    CO_RETURN_IF_ERROR(client.status());
    const auto response =
        co_await await_with_timeout((*client)->get_channel()->call(request), config->array.failure_timeout);
    co_return response ? response->status() : absl::DeadlineExceededError("no reply within array.failure_timeout");
}

Task<> announce_to_controller(Runtime runtime, ControllerIndex controller) {
    Status logged_refusal;
    while (true) {
        const Status status = co_await send_announcement(runtime, controller, {});
        if ((is_handshake_refusal(status) || absl::IsNotFound(status)) && status != logged_refusal) {
            spdlog::warn("{} does not admit this drive: {}",
                         runtime.directory->get_config()->controllers[controller].name, get_message(status));
            logged_refusal = status;
        }
        do {
            co_await sleep_for(kAnnouncementInterval);
        } while (status.ok() && runtime.directory->has_running_controller(controller, runtime.executor.get_time()));
    }
}

}  // namespace

Task<> run_announcements(Runtime runtime) {
    co_await await_either(announce_to_controller(runtime, 0), announce_to_controller(runtime, 1));
}

Task<> announce_refusal(Runtime runtime, Status cause) {
    std::vector<Task<Status>> announcements;
    announcements.reserve(kControllerCount);
    for (ControllerIndex controller = 0; controller < kControllerCount; ++controller) {
        announcements.push_back(send_announcement(runtime, controller, std::string(get_message(cause))));
    }
    co_await await_with_timeout(await_all(std::move(announcements)), runtime.directory->get_identity().failure_timeout);
}

}  // namespace vdarray
