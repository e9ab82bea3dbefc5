// What the threads of one process know about it and about the other nodes: their current addresses, and which of them
// it admits. Every method is thread-safe.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>

#include "io/executor.h"
#include "rpc/duplicate_filter.h"

namespace vdarray {

class NodeDirectory : public std::enable_shared_from_this<NodeDirectory> {
public:
    // Destroying it, on the subscriber's thread, ends the calls.
    using Subscription = std::shared_ptr<Callback<>>;

    static constexpr size_t kMaxSecretCount = 8;

    NodeDirectory(const Config& config, ProcessRole role, size_t index, uint64_t process_id,
                  const Release& release = get_program_release());

    // Posts `on_change` to `executor` after a change of an address, of the array id, of a controller's process, of the
    // feature version, or of the secrets.
    [[nodiscard]] Subscription subscribe(Executor& executor, Callback<> on_change);

    NodeIdentity get_identity() const;
    void set_array_id(ArrayId array_id);
    void set_last_view(Epoch view);
    // Closes the channels to processes that do not support `version`. Fails if this one does not.
    Status raise_feature_version(FeatureVersion version);
    // A drive's index is on its log device. No client is admitted while `index` is absent.
    void set_drive_index(std::optional<uint16_t> index);

    // The configuration file, with the array's drives and the nodes' current addresses once they are known.
    std::shared_ptr<const Config> get_config() const;
    size_t get_drive_count() const { return drive_count_; }
    void set_drives(const std::vector<DriveNodeConfig>& drives);
    // See Topology::evicted_drives.
    void set_evicted_drives(std::span<const uint16_t> drives);
    uint8_t get_evicted_slots(size_t drive_group) const { return evicted_slots_[drive_group]; }
    void set_controller(ControllerIndex index, const ControllerNodeConfig& node);

    // The array secrets that this process proves and accepts: one, except during a rotation.
    std::vector<std::string> get_secrets() const;
    // Beyond kMaxSecretCount, replaces the one that was added last.
    void add_secret(const std::string& secret);
    void set_secrets(std::vector<std::string> secrets);

    // Decides on an authenticated client that expects this node to have `expected_index`. An admitted controller holds
    // its index until it falls silent, or until a process that has been in a later view claims it.
    Status admit_client(const NodeIdentity& client, size_t expected_index, Instant now);
    // Gives an error if an open channel to `peer` must close.
    Status check_peer(const NodeIdentity& peer) const;
    // These two ignore a process that does not hold a controller's index.
    void renew_claim(const NodeIdentity& controller, Epoch last_view, Instant now);
    void release_claim(const NodeIdentity& controller);
    bool has_running_controller(ControllerIndex index, Instant now) const;

    // A refused process that keeps running renews the record with each attempt.
    void record_refusal(const NodeIdentity& node, const Status& cause, Instant now, Duration lifetime = 3s);
    std::vector<NodeRefusal> list_refusals(Instant now) const;

private:
    struct Claim {
        NodeIdentity holder;
        Instant expiry_time = Instant::min();
    };
    struct Subscriber {
        Executor* executor = nullptr;
        Subscription::weak_type callback;
    };
    struct TimedRefusal {
        NodeRefusal refusal;
        Instant expiry_time;
    };

    Status claim_controller_index(const NodeIdentity& client, Instant now);
    // These two need `mutex_` locked.
    Claim* find_claim(const NodeIdentity& controller);
    void notify_subscribers();

    mutable std::mutex mutex_;
    NodeIdentity identity_;
    std::shared_ptr<const Config> config_;
    std::atomic<size_t> drive_count_;
    std::array<std::atomic<uint8_t>, kMaxDriveCount / kDriveGroupSize> evicted_slots_{};
    bool is_index_known_ = true;
    std::vector<std::string> secrets_;
    std::array<Claim, kControllerCount> claims_;
    DuplicateFilter duplicates_;
    std::map<std::pair<std::string, std::string>, TimedRefusal> refusals_;  // By name and address.
    std::vector<Subscriber> subscribers_;
};

}  // namespace vdarray
