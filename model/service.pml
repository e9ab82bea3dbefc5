/* Appends, roots, member replacement and trimming: src/log/record_queue.cpp, root_writer.cpp and shard_log.cpp, and
 * src/drive/fragment_index.cpp. */

#if WITHOUT_DurableOnWriteQuorum
#define RECORD_QUORUM (WRITE_QUORUM - 1)
#else
#define RECORD_QUORUM WRITE_QUORUM
#endif

#if WITHOUT_RootCommittedOnQuorum
#define ROOT_QUORUM 1
#else
#define ROOT_QUORUM WRITE_QUORUM
#endif

/* The last epoch only takes over: nothing follows it that could undo its work. */
#define IS_ACTIVE (owner.phase == SERVING && epoch < EPOCHS)
#define CAN_APPEND(sequence) (IS_ACTIVE && sequence > latest.commit_sequence && IS_VOTER(slot, epoch) && \
                              ACCEPTS(slot, epoch) && !HAS(drive.records, RECORD(epoch, sequence)))
#define CAN_STORE_ROOT (ACCEPTS(slot, epoch) && (IS_ACTIVE || owner.phase == STORING_FIRST_ROOT) && \
                        (drive.root < owner.latest_root || !latest.is_committed))
#define CAN_UPDATE_ROOT (IS_ACTIVE && latest.is_committed && update_count < MAX_UPDATES)
#define IS_DURABLE(sequence) (COUNT(owner.holders[RECORD(epoch, sequence)]) >= RECORD_QUORUM)

inline make_visible(sequence, record_epoch) {
    assert(visible_epochs[sequence] == 0 || visible_epochs[sequence] == record_epoch);
    visible_epochs[sequence] = record_epoch
}

inline commit_durable_records() {
    FOR_SEQUENCES {
        if
#if WITHOUT_CommitInOrder
        :: IS_DURABLE(sequence_index) && sequence_index > owner.commit_sequence ->
#else
        :: IS_DURABLE(sequence_index) && sequence_index == owner.commit_sequence + 1 ->
#endif
            owner.commit_sequence = sequence_index;
            owner.holders[RECORD(epoch, sequence_index)] = 0;
            make_visible(sequence_index, epoch)
        :: else
        fi
    }
    skip
}

inline append_record(sequence) {
    record_index = RECORD(epoch, sequence);
    header_commits[record_index] = (header_commits[record_index] == 0 -> owner.commit_sequence + 1 : header_commits[record_index]);
    drive.records = drive.records | BIT(record_index);
    owner.holders[record_index] = owner.holders[record_index] | (sequence > owner.commit_sequence) << slot;
    commit_durable_records()
}

inline commit_root() {
    latest.is_committed = true;
    highest_committed_root = (owner.latest_root > highest_committed_root -> owner.latest_root : highest_committed_root);
    for (sequence_index : 1 .. latest.commit_sequence) { make_visible(sequence_index, latest.assigned_epochs[sequence_index]) }
    FOR_SLOTS {
        if
        :: latest.members[slot_index] == VACANT -> owner.retired_slots = owner.retired_slots & ~BIT(slot_index)
        :: latest.members[slot_index] == drives[slot_index].member && committed.members[slot_index] != latest.members[slot_index] ->
            lost_slots = lost_slots & ~BIT(slot_index)
        :: else
        fi
    }
    owner.retirement_sequence = (owner.retired_slots == 0 -> 0 : owner.retirement_sequence);
    owner.phase = SERVING;
    owner.committed_root = owner.latest_root;
    owner.voting_slots = 0;
    owner.storing_slots = 0
}

inline store_root() {
    raise_promise();
    drive.root = (owner.latest_root > drive.root -> owner.latest_root : drive.root);
    if
    :: !latest.is_committed ->
        owner.voting_slots = owner.voting_slots | (IS_MEMBER(slot, latest) && IS_MEMBER(slot, committed)) << slot;
        owner.storing_slots = owner.storing_slots | (owner.phase != SERVING) << slot;
        if
        :: COUNT(owner.voting_slots) >= ROOT_QUORUM &&
           (owner.phase == SERVING || COUNT(owner.storing_slots) >= TAKEOVER_SLOT_COUNT) -> commit_root()
        :: else
        fi
    :: else
    fi
}

inline start_root_update() {
    update_count++;
    owner.latest_root++;
    latest.commit_sequence = committed.commit_sequence;
    latest.flushed_sequence = committed.flushed_sequence;
    FOR_SLOTS { latest.members[slot_index] = committed.members[slot_index] }
    FOR_SEQUENCES { latest.assigned_epochs[sequence_index] = committed.assigned_epochs[sequence_index] }
    skip
}

inline start_checkpoint() {
    start_root_update();
    latest.commit_sequence = owner.commit_sequence;
    latest.flushed_sequence = owner.commit_sequence
}

#if WITHOUT_FlushBeforeReplacingMember
#define IS_RETIREMENT_FLUSHED true
#else
#define IS_RETIREMENT_FLUSHED (committed.flushed_sequence >= owner.retirement_sequence)
#endif

/* One step for a slot whose drive is not the member: retire the member, vacate the slot, or admit the drive. A
 * vacant slot whose drive does not answer stays vacant while the owner replaces other members. */
inline advance_replacement() {
    if
    :: owner.retired_slots == 0 && committed.members[slot] != VACANT ->
        owner.retired_slots = BIT(slot);
        owner.retirement_sequence = owner.commit_sequence;
        for (record_index : 0 .. RECORD_COUNT - 1) { owner.holders[record_index] = owner.holders[record_index] & ~BIT(slot) }
        skip
    :: HAS(owner.retired_slots, slot) && IS_RETIREMENT_FLUSHED ->
        start_root_update();
        latest.members[slot] = VACANT
    :: owner.retired_slots == 0 && committed.members[slot] == VACANT ->
        start_root_update();
        latest.members[slot] = drive.member
    :: else
    fi
}

/* Replaces a member without a flush, if its drive lacks only records that a write quorum of members' devices holds. */
inline readmit_drive() {
    last_sequence = 0;  /* The last record that prevents it. */
    for (sequence_index : committed.flushed_sequence + 1 .. owner.commit_sequence) {
        record_index = RECORD(committed.assigned_epochs[sequence_index], sequence_index);
        slots = 0;
        FOR_SLOTS {
            slots = slots | (HAS(drives[slot_index].records, record_index) &&
                             LOG_ID(drives[slot_index].member) == LOG_ID(committed.members[slot_index])) << slot_index
        }
#if !WITHOUT_ReadmitOnlyCompleteLogs
        last_sequence = (HAS(drive.records, record_index) || COUNT(slots) >= WRITE_QUORUM -> last_sequence : sequence_index)
#endif
    }
    if
    :: last_sequence == 0 ->
        owner.retired_slots = owner.retired_slots & ~BIT(slot);
        for (record_index : 0 .. RECORD_COUNT - 1) { owner.holders[record_index] = owner.holders[record_index] & ~BIT(slot) }
        start_root_update();
        latest.members[slot] = drive.member
    :: else
    fi
}

#define held roots[drives[slot_index].root]
#if WITHOUT_TrimOnlyOnCommittedRoot
#define CAN_TRIM (drives[slot_index].root != 0)
#else
#define CAN_TRIM held.is_committed
#endif

inline trim_logs() {
    FOR_SLOTS {
        for (epoch_index : 1 .. EPOCHS) {
            FOR_SEQUENCES {
                if
                :: CAN_TRIM && (sequence_index <= held.flushed_sequence ||
                                (epoch_index < ROOT_EPOCH(drives[slot_index].root) &&
                                 held.assigned_epochs[sequence_index] != epoch_index)) ->
                    drives[slot_index].records = drives[slot_index].records & ~BIT(RECORD(epoch_index, sequence_index))
                :: else
                fi
            }
        }
    }
    skip
}
