#include "replica/strip_dispatcher.h"

#include "io/async.h"
#include "rpc/node_channels.h"

namespace vdarray {
namespace {

constexpr size_t kMaxAttemptCount = 3;
constexpr Duration kFaultDuration = 30s;
constexpr Duration kRequestTimeout = 2min;  // For a drive that answers heartbeats.
constexpr Duration kConnectionPollInterval = 10ms;

}  // namespace

StripDispatcher::StripDispatcher(const Runtime& runtime, const Config& config,
                                 std::function<bool(size_t)> is_drive_responding)
    : runtime_(runtime), config_(config), is_drive_responding_(std::move(is_drive_responding)) {}

void StripDispatcher::add_new_drives() {
    for (size_t drive = drives_.size(); drive < runtime_.directory->get_drive_count(); ++drive) {
        drives_.emplace_back().client = make_channel_client(
            runtime_, make_drive_channel_options(runtime_, config_, drive, TrafficClass::kBulk), handler_);
    }
}

Task<Result<size_t>> StripDispatcher::replicate_strip(StripKey key) {
    add_new_drives();
    std::map<size_t, Status> failures;
    Status error = absl::UnavailableError("no drive responds");
    while (failures.size() < kMaxAttemptCount) {
        const std::optional<size_t> drive = choose_drive(key, failures);
        if (!drive) break;
        const Status status = co_await call_drive(*drive, key);
        if (status.ok()) {
            // Only the success of another drive shows that a failure was not that of the replica or the first bucket.
            for (const auto& [failed_drive, failure] : failures) {
                if (!absl::IsDataLoss(failure) && is_drive_responding_(failed_drive))
                    record_drive_fault(failed_drive, failure);
            }
            co_return *drive;
        }
        failures[*drive] = status;
        error = make_error(status.code(), "{} cannot copy strip {}: {}", drives_[*drive].client->get_server_name(),
                           format_object_key(key), get_message(status));
    }
    co_return error;
}

// The strips of a failed drive are spread over all others, which read them from the first bucket.
std::optional<size_t> StripDispatcher::choose_drive(const StripKey& key,
                                                    const std::map<size_t, Status>& failures) const {
    const size_t first_substitute = runtime_.random.generate_below(drives_.size());
    std::optional<size_t> faulty_drive;
    for (size_t index = 0; index <= drives_.size(); ++index) {
        const size_t drive = (index == 0 ? key.drive : first_substitute + index) % drives_.size();
        if (failures.contains(drive) || !is_drive_responding_(drive)) continue;
        if (runtime_.executor.get_time() >= drives_[drive].fault_expiry_time) return drive;
        if (!faulty_drive) faulty_drive = drive;
    }
    return faulty_drive;
}

Task<Status> StripDispatcher::call_drive(size_t drive, StripKey key) {
    const Semaphore::Permit permit = co_await drives_[drive].requests.acquire_permit();
    const ChannelClient& client = *drives_[drive].client;
    const Instant start_time = runtime_.executor.get_time();
    while (client.get_channel() == nullptr) {
        if (!is_drive_responding_(drive) || runtime_.executor.get_time() > start_time + config_.array.failure_timeout)
            co_return absl::UnavailableError("its bulk port does not respond");
        co_await sleep_for(kConnectionPollInterval);
    }
    const std::shared_ptr<Channel> channel = client.get_channel()->shared_from_this();
    std::optional<Status> status;
    Condition answered;
    TaskScope scope(runtime_.executor);
    scope.spawn(forward_result(channel->call(ReplicateStrip{key}), [&](const auto& response) {
        status = response.status();
        answered.notify_all();
    }));
    while (!status) {
        if (!is_drive_responding_(drive) || runtime_.executor.get_time() > start_time + kRequestTimeout) {
            const Status error = absl::UnavailableError("it has not answered a request");
            channel->close(error);
            co_return error;
        }
        co_await answered.wait_for(config_.array.failure_timeout);
    }
    co_return *status;
}

void StripDispatcher::record_drive_fault(size_t drive, const Status& error) {
    drives_[drive].fault = error;
    drives_[drive].fault_expiry_time = runtime_.executor.get_time() + kFaultDuration;
}

std::string StripDispatcher::describe_drive_fault() const {
    for (const Drive& drive : drives_) {
        if (runtime_.executor.get_time() >= drive.fault_expiry_time) continue;
        return fmt::format("{} cannot copy strips to the replica: {}", drive.client->get_server_name(),
                           get_message(drive.fault));
    }
    return {};
}

}  // namespace vdarray
