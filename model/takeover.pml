/* Takeover: src/log/takeover_attempt.cpp and src/log/recovery_plan.cpp. */

#define reported roots[owner.reported_root]

#if WITHOUT_FenceQuorum
#define FENCE_MEMBER_COUNT (FENCE_QUORUM - 1)
#else
#define FENCE_MEMBER_COUNT FENCE_QUORUM
#endif

#if WITHOUT_TakeoverOnFenceQuorumOfSlots
#define TAKEOVER_SLOT_COUNT 0
#else
#define TAKEOVER_SLOT_COUNT FENCE_MEMBER_COUNT
#endif

#if WITHOUT_RestartedMembersNeedAllSlots
#define RESTART_SLOT_COUNT 0
#else
#define RESTART_SLOT_COUNT SLOTS
#endif

#if WITHOUT_FillNeedsIntactLogs
#define FILL_SLOT_COUNT 0
#else
#define FILL_SLOT_COUNT FENCE_QUORUM
#endif

#if WITHOUT_FillOnlyNeededSlots
#define CAN_FILL true
#else
#define CAN_FILL (COUNT(substitute_slots) < needed_count)
#endif

/* A second round of fences with the same identities proves that all of them ran at one instant. The model plans at
 * that instant. */
#if WITHOUT_SubstitutionNeedsSecondFence
#define IS_REPLY_CURRENT(slot) (owner.reported_members[slot] != VACANT)
#else
#define IS_REPLY_CURRENT(slot) (owner.reported_members[slot] == drives[slot].member)
#endif

hidden byte replied_slots, current_slots, member_slots, substitute_slots, vacant_slots, needed_count;

inline raise_promise() {
    drive.promised_epoch = (epoch > drive.promised_epoch -> epoch : drive.promised_epoch)
}

inline fence_drive() {
    raise_promise();
    owner.reported_members[slot] = drive.member;
    owner.reported_root = (drive.root > owner.reported_root -> drive.root : owner.reported_root);
    for (record_index : 0 .. RECORD_COUNT - 1) {
        owner.holders[record_index] = owner.holders[record_index] | (drive.records >> record_index & 1) << slot
    }
    skip
}

/* Sets needed_count, and member_slots, including the drives that stand for members or fill vacant slots. */
inline find_fence_quorum() {
    replied_slots = 0;
    current_slots = 0;
    member_slots = 0;
    substitute_slots = 0;
    vacant_slots = 0;
    FOR_SLOTS {
        replied_slots = replied_slots | (owner.reported_members[slot_index] != VACANT) << slot_index;
        current_slots = current_slots | IS_REPLY_CURRENT(slot_index) << slot_index;
        if
        :: reported.members[slot_index] == VACANT -> vacant_slots = vacant_slots | BIT(slot_index)
        :: else ->
            member_slots = member_slots | (owner.reported_members[slot_index] == reported.members[slot_index]) << slot_index;
            substitute_slots = substitute_slots |
                               (LOG_ID(owner.reported_members[slot_index]) == LOG_ID(reported.members[slot_index])) << slot_index
        fi
    }
    needed_count = FENCE_MEMBER_COUNT - (vacant_slots != 0);
    if
    :: COUNT(substitute_slots) < needed_count && COUNT(substitute_slots | vacant_slots) >= FILL_SLOT_COUNT ->
        FOR_SLOTS { substitute_slots = substitute_slots | (HAS(vacant_slots & replied_slots, slot_index) && CAN_FILL) << slot_index }
        skip
    :: else
    fi;
    if
    :: COUNT(member_slots) < needed_count && COUNT(current_slots) >= RESTART_SLOT_COUNT -> member_slots = substitute_slots
    :: else
    fi
}

/* Sets `slots` to the reported holders of the record that counts at sequence_index. */
inline get_holders() {
    record_index = RECORD(reported.assigned_epochs[sequence_index], sequence_index);
    slots = owner.holders[record_index];
#if WITHOUT_RecordAssignedByRoot
    for (epoch_index : 1 .. EPOCHS) { slots = slots | owner.holders[RECORD(epoch_index, sequence_index)] }
#endif
    skip
}

/* Sets last_sequence to the end of the contiguous run, and known_commit to the highest reported commit_sequence. */
inline find_recoverable_run() {
    last_sequence = reported.flushed_sequence;
    known_commit = reported.commit_sequence;
    FOR_SEQUENCES {
        get_holders();
        known_commit = (slots != 0 && header_commits[record_index] > known_commit -> header_commits[record_index] - 1 : known_commit);
        last_sequence = (sequence_index == last_sequence + 1 && COUNT(slots) >= DATA_FRAGMENTS -> sequence_index : last_sequence)
    }
    skip
}

inline make_successor_root() {
    owner.latest_root = FIRST_ROOT(epoch);
    owner.committed_root = owner.latest_root;
    owner.commit_sequence = last_sequence;
    latest.commit_sequence = last_sequence;
    latest.flushed_sequence = reported.flushed_sequence;
    FOR_SLOTS {
        latest.members[slot_index] = (HAS(member_slots, slot_index) -> owner.reported_members[slot_index] : reported.members[slot_index])
    }
    FOR_SEQUENCES {
        latest.assigned_epochs[sequence_index] = (sequence_index <= last_sequence -> reported.assigned_epochs[sequence_index] : epoch)
    }
    skip
}

inline plan_repair() {
#if !WITHOUT_RepairTail
    for (sequence_index : known_commit + 1 .. last_sequence) {
        get_holders();
        owner.records_to_repair = owner.records_to_repair | (COUNT(slots & member_slots) < WRITE_QUORUM) << record_index
    }
#endif
    owner.phase = (owner.records_to_repair != 0 -> REPAIRING : STORING_FIRST_ROOT)
}

/* Dead variables are cleared, here and elsewhere, so that equivalent states are equal. */
inline discard_reports() {
    owner.reported_root = 0;
    FOR_SLOTS { owner.reported_members[slot_index] = VACANT }
    for (record_index : 0 .. RECORD_COUNT - 1) { owner.holders[record_index] = 0 }
    skip
}

inline plan_recovery() {
    find_fence_quorum();
    find_recoverable_run();
    if
    :: COUNT(member_slots) >= needed_count && COUNT(replied_slots) >= TAKEOVER_SLOT_COUNT && last_sequence >= known_commit ->
        make_successor_root();
        plan_repair();
        discard_reports()
    :: else
    fi
}

inline repair_drive() {
    drive.records = drive.records | owner.records_to_repair;
    owner.voting_slots = owner.voting_slots | BIT(slot);
    if
    :: COUNT(owner.voting_slots) >= WRITE_QUORUM ->
        owner.phase = STORING_FIRST_ROOT;
        owner.records_to_repair = 0;
        owner.voting_slots = 0
    :: else
    fi
}
