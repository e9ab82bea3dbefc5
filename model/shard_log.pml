/*
 * The log of one shard: roots, takeover, tail repair and member replacement, as src/log and src/drive implement them.
 * See docs/model.md. check.py sets the parameters.
 *
 * Each epoch is one owner. Epoch 1 starts in service, and every other epoch may start its takeover at any time. A
 * request, its effect and its reply are one step that may happen at any later time or never. That covers crashes,
 * pauses, partitions, and lost or reordered messages.
 */

/* SLOTS, DATA_FRAGMENTS, WRITE_QUORUM, FENCE_QUORUM: the geometry.
 * EPOCHS, SEQUENCES, MAX_UPDATES, MAX_RESTARTS: the bounds of the search.
 * INITIAL_VACANCIES: the number of slots, the last ones, that are vacant in the first root. */
#define FAILURE_BUDGET (SLOTS - FENCE_QUORUM)
#define INITIAL_MEMBER_COUNT (SLOTS - INITIAL_VACANCIES)

#define BIT(index) (1 << (index))
#define HAS(mask, index) ((((mask) >> (index)) & 1) == 1)
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + \
                     ((mask) >> 4 & 1) + ((mask) >> 5 & 1) + ((mask) >> 6 & 1))
#define FOR_SLOTS for (slot_index : 0 .. SLOTS - 1)
#define FOR_SEQUENCES for (sequence_index : 1 .. SEQUENCES)

/* A member is log_id * 16 + boot_id. */
#define VACANT 0
#define FIRST_MEMBER 17
#define LOG_ID(member) ((member) >> 4)

/* Records and roots are numbered. A higher root number is a higher (epoch, revision), and 0 is no root. */
#define RECORD(epoch, sequence) (((epoch) - 1) * SEQUENCES + (sequence) - 1)
#define RECORD_COUNT (EPOCHS * SEQUENCES)
#define FIRST_ROOT(epoch) (((epoch) - 1) * (MAX_UPDATES + 1) + 1)
#define ROOT_EPOCH(root) (((root) - 1) / (MAX_UPDATES + 1) + 1)
#define ROOT_COUNT FIRST_ROOT(EPOCHS + 1)

/* check.py removes one rule by defining WITHOUT_<rule> as 1. An undefined name is 0 in #if. */

typedef Root {
    byte members[SLOTS];
    byte assigned_epochs[SEQUENCES + 1];
    byte commit_sequence;
    byte flushed_sequence;
    bool is_committed
}

typedef Drive {
    byte member;
    byte promised_epoch;
    byte root;
    byte records  /* A mask of record numbers. */
}

mtype = { FENCING, REPAIRING, STORING_FIRST_ROOT, SERVING };

typedef Owner {
    mtype phase;
    byte reported_members[SLOTS];  /* VACANT until the slot answers the fence. */
    byte reported_root;
    byte holders[RECORD_COUNT];    /* Slot masks: from fence reports, then from replies to appends. */
    byte records_to_repair;
    byte latest_root;
    byte committed_root;
    byte voting_slots;             /* The members that stored the repair or the latest root. */
    byte storing_slots;            /* The drives, members or not, that stored the first root. */
    byte commit_sequence;
    byte retired_slots;            /* The member that is being replaced. */
    byte retirement_sequence       /* It holds no committed record above this. */
}

Root roots[ROOT_COUNT];
Drive drives[SLOTS];
Owner owners[EPOCHS + 1];
byte header_commits[RECORD_COUNT];  /* The commit_sequence in each record's header, plus 1. 0: never sent. */
byte update_count, restart_count;
byte lost_slots;                    /* The slots whose device was lost, until an owner admits their drive. */
bool has_old_device;

/* For the properties: what clients may have seen, and the highest committed root. */
byte visible_epochs[SEQUENCES + 1];
byte highest_committed_root;

hidden byte slot_index, sequence_index, record_index, epoch_index, slots, last_sequence, known_commit;

#define owner owners[epoch]
#define drive drives[slot]
#define latest roots[owner.latest_root]
#define committed roots[owner.committed_root]

#if WITHOUT_RejectStaleEpoch
#define ACCEPTS(slot, epoch) true
#else
#define ACCEPTS(slot, epoch) (drives[slot].promised_epoch <= (epoch))
#endif

#if WITHOUT_OnlyMembersVote
#define IS_MEMBER(slot, root) true
#else
#define IS_MEMBER(slot, root) (drives[slot].member == root.members[slot])
#endif

#define IS_VOTER(slot, epoch) (IS_MEMBER(slot, roots[owners[epoch].committed_root]) && \
                               !HAS(owners[epoch].retired_slots, slot))

#include "takeover.pml"
#include "service.pml"
#include "properties.pml"
#include "symmetry.pml"

/* The requests of one owner to one drive. */
proctype Link(byte epoch; byte slot) {
end:
    do
    :: d_step { owner.phase == FENCING && owner.reported_members[slot] == VACANT && ACCEPTS(slot, epoch) -> fence_drive(); sort_slots() }
    :: d_step { owner.phase == REPAIRING && IS_MEMBER(slot, latest) && ACCEPTS(slot, epoch) -> repair_drive(); sort_slots() }
    :: d_step { CAN_STORE_ROOT -> store_root(); sort_slots() }
    :: d_step { CAN_APPEND(1) -> append_record(1); sort_slots() }
#if SEQUENCES > 1
    :: d_step { CAN_APPEND(2) -> append_record(2); sort_slots() }
#endif
    :: d_step { CAN_UPDATE_ROOT && drive.member != committed.members[slot] -> advance_replacement(); sort_slots() }
    :: d_step { CAN_UPDATE_ROOT && drive.member != committed.members[slot] && committed.members[slot] != VACANT -> readmit_drive(); sort_slots() }
    od
}

/* The decisions of one owner. */
proctype Decisions(byte epoch) {
end:
    do
    :: d_step { owner.phase == FENCING && owner.reported_root != 0 -> plan_recovery(); sort_slots() }
    :: d_step { CAN_UPDATE_ROOT && committed.flushed_sequence < owner.commit_sequence -> start_checkpoint(); sort_slots() }
    od
}

inline restart_drive() {
    restart_count++;
    drive.member++
}

inline lose_device(initial_root) {
    lost_slots = lost_slots | BIT(slot);
    drive.promised_epoch = initial_root;
    drive.root = initial_root;
    drive.records = 0
}

/* Blank devices may exceed the failure budget, unless there is also an old one. An old device is a copy from when the
 * array was created. */
#define CAN_RESTART (restart_count < MAX_RESTARTS && IS_NEXT_TO_RESTART)
#define IS_WITHIN_BUDGET (COUNT(lost_slots | BIT(slot)) <= FAILURE_BUDGET)

proctype Faults(byte slot) {
end:
    do
    :: d_step { CAN_RESTART -> restart_drive(); sort_slots() }
    :: d_step { CAN_RESTART && (IS_WITHIN_BUDGET || !has_old_device) ->
                restart_drive(); lose_device(0); drive.member = drive.member + 16; sort_slots() }
    :: d_step { CAN_RESTART && IS_WITHIN_BUDGET && LOG_ID(drive.member) == LOG_ID(FIRST_MEMBER) ->
                restart_drive(); lose_device(1); has_old_device = true; sort_slots() }
    od
}

proctype Background() {
end:
    do
    :: d_step { trim_logs(); sort_slots() }
    :: d_step { check_properties() }
    od
}

init {
    byte epoch, slot;
    atomic {
        FOR_SEQUENCES { roots[1].assigned_epochs[sequence_index] = 1 }
        roots[1].is_committed = true;
        highest_committed_root = 1;
        for (slot : 0 .. SLOTS - 1) {
            roots[1].members[slot] = (slot < INITIAL_MEMBER_COUNT -> FIRST_MEMBER : VACANT);
            drive.member = FIRST_MEMBER;
            drive.promised_epoch = 1;
            drive.root = 1;
            run Faults(slot)
        }
        for (epoch : 1 .. EPOCHS) {
            owner.phase = FENCING;
            run Decisions(epoch);
            for (slot : 0 .. SLOTS - 1) { run Link(epoch, slot) }
        }
        owners[1].phase = SERVING;
        owners[1].latest_root = 1;
        owners[1].committed_root = 1;
        run Background()
    }
}
