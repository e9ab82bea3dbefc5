#include "rpc/node_directory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include "common/codec.h"
#include "format/drive_slot.h"

namespace vdarray {

NodeDirectory::NodeDirectory(const Config& config, ProcessRole role, size_t index, uint64_t process_id,
                             const Release& release)
    : identity_(make_node_identity(config, role, index, process_id)),
      config_(std::make_shared<Config>(config)),
      drive_count_(config.drives.size()),
      secrets_{config.array.secret} {
    identity_.release = release;
}

NodeDirectory::Subscription NodeDirectory::subscribe(Executor& executor, Callback<> on_change) {
    auto subscription = std::make_shared<Callback<>>(std::move(on_change));
    const std::scoped_lock lock(mutex_);
    std::erase_if(subscribers_, [](const Subscriber& subscriber) { return subscriber.callback.expired(); });
    subscribers_.push_back({&executor, subscription});
    return subscription;
}

void NodeDirectory::notify_subscribers() {
    for (const Subscriber& subscriber : subscribers_) {
        subscriber.executor->post([callback = subscriber.callback] {
            if (const Subscription subscription = callback.lock()) (*subscription)();
        });
    }
}

NodeIdentity NodeDirectory::get_identity() const {
    const std::scoped_lock lock(mutex_);
    return identity_;
}

void NodeDirectory::set_array_id(ArrayId array_id) {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(identity_.array_id, array_id) != array_id) notify_subscribers();
}

void NodeDirectory::set_last_view(Epoch view) {
    const std::scoped_lock lock(mutex_);
    identity_.last_view = view;
}

Status NodeDirectory::raise_feature_version(FeatureVersion version) {
    const std::scoped_lock lock(mutex_);
    if (version <= identity_.feature_version) return {};
    RETURN_IF_ERROR(check_feature_version(identity_.name, identity_.release, version));
    identity_.feature_version = version;
    notify_subscribers();
    return {};
}

void NodeDirectory::set_drive_index(std::optional<uint16_t> index) {
    const std::scoped_lock lock(mutex_);
    is_index_known_ = index.has_value();
    identity_.index = index.value_or(identity_.index);
}

std::shared_ptr<const Config> NodeDirectory::get_config() const {
    const std::scoped_lock lock(mutex_);
    return config_;
}

void NodeDirectory::set_drives(const std::vector<DriveNodeConfig>& drives) {
    const std::scoped_lock lock(mutex_);
    if (encode(drives) == encode(config_->drives)) return;
    const auto config = std::make_shared<Config>(*config_);
    config->drives = drives;
    config_ = config;
    drive_count_ = drives.size();
    notify_subscribers();
}

void NodeDirectory::set_evicted_drives(std::span<const uint16_t> drives) {
    std::array<uint8_t, kMaxDriveCount / kDriveGroupSize> slots{};
    for (const uint16_t drive : drives) slots.at(drive / kDriveGroupSize) |= 1U << drive % kDriveGroupSize;
    std::ranges::copy(slots, evicted_slots_.begin());
}

void NodeDirectory::set_controller(ControllerIndex index, const ControllerNodeConfig& node) {
    const std::scoped_lock lock(mutex_);
    if (encode(node) == encode(config_->controllers[index])) return;
    spdlog::info("{} is now at {}:{}", node.name, node.host, node.admin_port);
    const auto config = std::make_shared<Config>(*config_);
    config->controllers[index] = node;
    config_ = config;
    notify_subscribers();
}

std::vector<std::string> NodeDirectory::get_secrets() const {
    const std::scoped_lock lock(mutex_);
    return secrets_;
}

void NodeDirectory::add_secret(const std::string& secret) {
    const std::scoped_lock lock(mutex_);
    if (std::ranges::count(secrets_, secret) > 0) return;
    if (secrets_.size() == kMaxSecretCount) secrets_.pop_back();
    secrets_.push_back(secret);
    notify_subscribers();
}

void NodeDirectory::set_secrets(std::vector<std::string> secrets) {
    const std::scoped_lock lock(mutex_);
    secrets_ = std::move(secrets);
    notify_subscribers();
}

Status NodeDirectory::admit_client(const NodeIdentity& client, size_t expected_index, Instant now) {
    if (const std::scoped_lock lock(mutex_); !is_index_known_)
        return make_error(StatusCode::kUnavailable, "{} is opening its log device", identity_.name);
    const NodeIdentity server = get_identity();
    Status status = check_compatibility(client, server);
    if (server.index == kSpareIndex && expected_index != kSpareIndex) {
        status.Update(
            make_error(StatusCode::kUnavailable, "{} is a spare{}", server.name,
                       client.role == ProcessRole::kTool ? "; wipe its log device to use it as a drive" : ""));
    }
    if (server.role != ProcessRole::kTool && expected_index != server.index) {
        status.Update(make_error(StatusCode::kFailedPrecondition,
                                 "the order of the nodes differs: {0} has index {1} on {2} and index {3} on {0}",
                                 server.name, expected_index, client.name, server.index));
    }
    if (status.ok() && client.role == ProcessRole::kController) status = claim_controller_index(client, now);
    if (!status.ok() && !absl::IsUnavailable(status) && client.role != ProcessRole::kTool) {
        record_refusal(client, status, now);
    } else if (status.ok()) {
        const std::scoped_lock lock(mutex_);
        refusals_.erase({client.name, client.address});
    }
    return status;
}

// Every node ranks two processes alike, so two that start together cannot each keep a part of the drives.
Status NodeDirectory::claim_controller_index(const NodeIdentity& client, Instant now) {
    if (client.index >= kControllerCount) {
        return make_error(StatusCode::kInvalidArgument, "controller index {} is out of range", client.index);
    }
    const auto get_rank = [](const NodeIdentity& node) { return std::pair(node.last_view, node.process_id); };
    const std::scoped_lock lock(mutex_);
    Claim& claim = claims_[client.index];
    if (claim.holder.process_id != client.process_id) {
        const bool is_held = now < claim.expiry_time;
        if (!is_held || get_rank(client) < get_rank(claim.holder)) {
            RETURN_IF_ERROR(duplicates_.check_contender(client, is_held ? &claim.holder : nullptr,
                                                        claim.holder.failure_timeout, now));
        } else if (client.last_view == claim.holder.last_view) {
            // A known duplicate does not displace the restarted original.
            RETURN_IF_ERROR(duplicates_.check_contender(client, nullptr, claim.holder.failure_timeout, now));
        }
        claim.holder = client;
        notify_subscribers();
    }
    claim.expiry_time = now + client.failure_timeout;
    return {};
}

Status NodeDirectory::check_peer(const NodeIdentity& peer) const {
    const std::scoped_lock lock(mutex_);
    RETURN_IF_ERROR(check_compatibility(peer, identity_));
    if (peer.role != ProcessRole::kController || peer.index >= kControllerCount) return {};
    const NodeIdentity& holder = claims_[peer.index].holder;
    if (holder.process_id == 0 || holder.process_id == peer.process_id) return {};
    return make_error(StatusCode::kUnavailable, "{} now runs at {}", holder.name, holder.address);
}

NodeDirectory::Claim* NodeDirectory::find_claim(const NodeIdentity& controller) {
    for (Claim& claim : claims_) {
        if (controller.role == ProcessRole::kController && claim.holder.process_id == controller.process_id)
            return &claim;
    }
    return nullptr;
}

void NodeDirectory::renew_claim(const NodeIdentity& controller, Epoch last_view, Instant now) {
    const std::scoped_lock lock(mutex_);
    if (Claim* claim = find_claim(controller)) {
        claim->holder.last_view = std::max(claim->holder.last_view, last_view);
        claim->expiry_time = now + controller.failure_timeout;
    }
}

void NodeDirectory::release_claim(const NodeIdentity& controller) {
    const std::scoped_lock lock(mutex_);
    if (Claim* claim = find_claim(controller)) claim->expiry_time = Instant::min();
}

bool NodeDirectory::has_running_controller(ControllerIndex index, Instant now) const {
    const std::scoped_lock lock(mutex_);
    return now < claims_[index].expiry_time;
}

void NodeDirectory::record_refusal(const NodeIdentity& node, const Status& cause, Instant now, Duration lifetime) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(refusals_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
    refusals_[{node.name, node.address}] = {{node.name, node.address, std::string(get_message(cause))}, now + lifetime};
}

std::vector<NodeRefusal> NodeDirectory::list_refusals(Instant now) const {
    const std::scoped_lock lock(mutex_);
    std::vector<NodeRefusal> refusals;
    for (const auto& [node, entry] : refusals_) {
        if (now < entry.expiry_time) refusals.push_back(entry.refusal);
    }
    return refusals;
}

}  // namespace vdarray
