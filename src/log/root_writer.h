// Commits the successive roots of one shard under one epoch.
//
// Invariant: one root is uncommitted at a time. It is committed when kWriteQuorum drives that are members of both it
// and its predecessor hold it. Every drive of the drive group, member or not, is brought up to date so that it can trim
// its log.
//
// An epoch's first root must also be on kFenceQuorum slots, members or not. That set shares three slots with a rival's
// fence, so the rivals meet even if two drives come back with old devices and have forgotten a promise.
#pragma once

#include <deque>

#include "log/drive_group.h"

namespace vdarray {

class RootWriter {
public:
    // Starts to commit `first_root`, whose members count as its predecessor's.
    RootWriter(Executor& executor, DriveGroup& drives, Root first_root, Callback<const ShardPromise&> on_rejection);

    // Commits a root that `edit` derives from its predecessor, whether or not the result is awaited. If that
    // root fails check_root_order, it is not stored, and `on_rejection` ends the epoch.
    Future<> update(Callback<Root&> edit);
    Task<> wait_until_first_root_is_committed();

    // The first root until a later one is committed.
    const Root& get_root() const { return committed_; }
    Instant get_commit_time() const { return commit_time_; }
    // Notified by each commit.
    Condition& get_committed() { return committed_condition_; }

private:
    struct Update {
        Callback<Root&> edit;
        Promise<> promise;
    };
    // What the drive at the other end of one connection has.
    struct Replica {
        uint64_t connection_number = 0;
        Member member;
        uint64_t stored_revision = 0;
        uint64_t announced_revision = 0;
    };

    Task<> run_updates();
    Task<> run_replica(size_t slot);
    Task<bool> confirm_members();
    void announce_commit(size_t slot);
    bool has_quorum() const;

    DriveGroup& drives_;
    Callback<const ShardPromise&> on_rejection_;
    Root committed_;
    Instant commit_time_;
    StoreRoot latest_;
    uint64_t committed_revision_ = 0;
    std::deque<Update> updates_;
    std::array<Replica, kDriveGroupSize> replicas_;
    Condition progress_;
    Condition committed_condition_;
    TaskScope tasks_;
};

}  // namespace vdarray
