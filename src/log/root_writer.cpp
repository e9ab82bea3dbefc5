#include "log/root_writer.h"

#include <spdlog/spdlog.h>

#include "common/mutation.h"
#include "common/throttle.h"
#include "log/root_order.h"

namespace vdarray {
namespace {

constexpr Duration kRetryInterval = 50ms;

Root limit_root_size(Root root) {
    if (root.local_checkpoint && encode(root).size() > kMaxDataRootSize) root.local_checkpoint.reset();
    return root;
}

}  // namespace

RootWriter::RootWriter(Executor& executor, DriveGroup& drives, Root first_root,
                       Callback<const ShardPromise&> on_rejection)
    : drives_(drives),
      on_rejection_(std::move(on_rejection)),
      committed_(limit_root_size(std::move(first_root))),
      commit_time_(executor.get_time()),
      latest_{committed_},
      tasks_(executor) {
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) tasks_.spawn(run_replica(slot));
    tasks_.spawn(run_updates());
    tasks_.spawn(relay_notifications(drives_.get_changed(), progress_));
}

Future<> RootWriter::update(Callback<Root&> edit) {
    progress_.notify_all();
    return updates_.emplace_back(Update{std::move(edit)}).promise.get_future();
}

Task<> RootWriter::wait_until_first_root_is_committed() {
    while (committed_revision_ == 0) co_await committed_condition_.wait();
}

Task<> RootWriter::run_updates() {
    Promise<> promise;
    while (true) {
        while (!has_quorum()) co_await progress_.wait();
        committed_ = latest_.root;
        commit_time_ = tasks_.get_executor().get_time();
        committed_revision_ = committed_.revision;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) announce_commit(slot);
        committed_condition_.notify_all();
        promise.set_value();

        while (updates_.empty()) co_await progress_.wait();
        updates_.front().edit(latest_.root);
        if (const Status status = check_root_order(committed_, latest_.root); !status.ok()) {
            // An abort could repeat on the other controller. A takeover continues from the last valid root.
            spdlog::critical("shard {}: ending the epoch: {}", committed_.shard, get_message(status));
            latest_.root = committed_;
            co_return on_rejection_({.shard = committed_.shard, .epoch = committed_.epoch});
        }
        ++latest_.root.revision;
        latest_.root = limit_root_size(std::move(latest_.root));
        promise = updates_.front().promise;
        updates_.pop_front();
        progress_.notify_all();
    }
}

bool RootWriter::has_quorum() const {
    size_t stored_count = 0;
    size_t vote_count = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const Replica& replica = replicas_[slot];
        if (replica.stored_revision != latest_.root.revision) continue;
        ++stored_count;
        vote_count += replica.member == latest_.root.members[slot] && replica.member == committed_.members[slot];
    }
    if (committed_revision_ == 0 && stored_count < kFenceQuorum && is_rule_enabled(Rule::kTakeoverOnFenceQuorumOfSlots))
        return false;
    return vote_count >= (is_rule_enabled(Rule::kRootCommittedOnQuorum) ? kWriteQuorum : 1);
}

// True if kWriteQuorum members answer a request that is sent after the call, and are still members then.
Task<bool> RootWriter::confirm_members() {
    const SlotMask members = drives_.get_live_members(committed_.members);
    size_t open_count = count_slots(members);
    if (open_count < kWriteQuorum) co_return false;
    size_t reply_count = 0;
    const Promise<bool> outcome;
    TaskScope calls(co_await GetExecutor{});
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!has_slot(members, slot)) continue;
        const Member member = committed_.members[slot];
        calls.spawn(forward_result(drives_.call(slot, ConfirmEpochs{}), [&, slot, member](const auto& response) {
            reply_count += response.ok() && committed_.members[slot] == member;
            if (--open_count == 0 || reply_count == kWriteQuorum) outcome.set_value(reply_count >= kWriteQuorum);
        }));
    }
    co_return co_await outcome.get_future();
}

// One request per drive at a time, so that a paused drive accumulates nothing.
Task<> RootWriter::run_replica(size_t slot) {
    Replica& replica = replicas_[slot];
    Throttle warning_throttle;
    while (true) {
        const uint64_t connection_number = drives_.get_connection_number(slot);
        uint64_t revision = latest_.root.revision;
        const bool is_current = replica.connection_number == connection_number && replica.stored_revision == revision;
        if (is_current || !has_slot(drives_.get_slots_of_array(latest_.root.array_id), slot)) {
            co_await progress_.wait();
            continue;
        }
        const Member member = drives_.get_report(slot).member;
        // If the whole group has restarted, the current root would make old log devices look current.
        if (member != committed_.members[slot] && member != replica.member) {
            if (!co_await confirm_members() || drives_.get_connection_number(slot) != connection_number) {
                co_await sleep_for(kRetryInterval);
                continue;
            }
            revision = latest_.root.revision;
        }
        const auto response = co_await drives_.call(slot, latest_);
        if (!response.ok()) {
            if (!absl::IsUnavailable(response.status()) &&
                warning_throttle.try_acquire(tasks_.get_executor().get_time())) {
                spdlog::warn("shard {}: retrying a root that {} has refused: {}", committed_.shard,
                             drives_.get_drive_names(get_slot_bit(slot)), get_message(response.status()));
            }
            co_await sleep_for(kRetryInterval);
        } else if (response->body.rejection) {
            on_rejection_(*response->body.rejection);
            co_return;
        } else {
            replica = {connection_number, member, revision};
            announce_commit(slot);
            progress_.notify_all();
        }
    }
}

void RootWriter::announce_commit(size_t slot) {
    Replica& replica = replicas_[slot];
    Channel* channel = drives_.get_channel(slot);
    if (channel == nullptr || replica.stored_revision > committed_revision_) return;
    if (std::exchange(replica.announced_revision, replica.stored_revision) == replica.stored_revision) return;
    channel->send(RootCommitted{committed_.shard, committed_.epoch, replica.stored_revision});
}

}  // namespace vdarray
