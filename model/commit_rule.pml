/*
 * The commit of one record: RecordQueue::is_durable and AppendBatcher::on_reply. See docs/model.md.
 *
 * shard_log.pml shows that a record on WRITE_QUORUM members survives. This model adds the appends of other records, of any
 * shard, which show that a further member works. Their sending, execution and reply are separate steps.
 *
 * The search is bounded to one request in flight per drive, and MAX_REQUESTS in all.
 */

#define FOR_SLOTS for (slot_index : 0 .. SLOTS - 1)

/* The request in flight. */
#define NO_REQUEST 0
#define THE_RECORD 1
#define NEW_RECORD 2     /* Or a probe. */
#define RESENT_RECORD 3  /* The drive can hold it already. */
#define REQUEST_MASK 3

/* The other bits of a slot's state. */
#define IS_LATER 4       /* The request was sent after the record arrived. */
#define IS_EXECUTED 8
#define IS_REFUSED 16    /* The log is full, or an epoch is rejected. */
#define MESSAGE_MASK (31 | IS_FOR_FORMER_MEMBER)
#define HAS_FAILED 32    /* The log device completes no write. The drive can still answer. */
#define HAS_RECORD 64
#define IS_HOLDER 128    /* These two are what the owner knows. */
#define IS_WORKING 256
#define IS_FOR_FORMER_MEMBER 512  /* The request in flight. Part of MESSAGE_MASK. */

#define HAS(flags) ((state & (flags)) != 0)
#define REQUEST (state & REQUEST_MASK)
#define IS_UNEXECUTED (REQUEST != NO_REQUEST && !HAS(IS_EXECUTED))
#define MAX_REQUESTS 2
#define CAN_SEND (REQUEST == NO_REQUEST && request_count < MAX_REQUESTS)
#define state states[slot]

short states[SLOTS];
bool has_arrived, is_beyond_budget;
byte request_count, restart_count;

hidden byte slot_index, other_index, slot_count;
hidden short swapped_state, late_reply;

inline count_slots(flag) {
    slot_count = 0;
    FOR_SLOTS { slot_count = slot_count + ((states[slot_index] & flag) != 0) }
    skip
}

/* Merges the states that differ by a permutation of slots, and updates request_count. */
inline end_step() {
    FOR_SLOTS {
        for (other_index : slot_index + 1 .. SLOTS - 1) {
            if
            :: states[other_index] < states[slot_index] ->
                swapped_state = states[slot_index];
                states[slot_index] = states[other_index];
                states[other_index] = swapped_state
            :: else
            fi
        }
    }
    count_slots(REQUEST_MASK);
    request_count = slot_count
}

inline set_flags(flags) {
    state = state | flags;
    end_step()
}

inline receive_reply() {
    if
#if !WITHOUT_IgnoreRepliesOfFormerMembers
    :: HAS(IS_FOR_FORMER_MEMBER)
#endif
#if !WITHOUT_IgnoreRefusals
    :: HAS(IS_REFUSED)
#endif
#if !WITHOUT_CountOnlyLaterBatches
    :: !HAS(IS_LATER)
#endif
#if !WITHOUT_IgnoreResentRecords
    :: REQUEST == RESENT_RECORD
#endif
    :: else -> state = state | IS_WORKING | (REQUEST == THE_RECORD && !HAS(IS_REFUSED) -> IS_HOLDER : 0)
    fi
    state = state & ~MESSAGE_MASK;
    end_step()
}

proctype Link(byte slot) {
end:
    do
    :: d_step { CAN_SEND && has_arrived -> set_flags(THE_RECORD | IS_LATER) }
    :: d_step { CAN_SEND -> set_flags(NEW_RECORD | has_arrived * IS_LATER) }
    :: d_step { CAN_SEND -> set_flags(RESENT_RECORD | has_arrived * IS_LATER) }
    :: d_step { IS_UNEXECUTED && !HAS(HAS_FAILED) -> set_flags(IS_EXECUTED | (REQUEST == THE_RECORD) * HAS_RECORD) }
    :: d_step { IS_UNEXECUTED && (REQUEST == RESENT_RECORD || (REQUEST == THE_RECORD && HAS(HAS_RECORD))) ->
                set_flags(IS_EXECUTED) }
    :: d_step { IS_UNEXECUTED -> set_flags(IS_EXECUTED | IS_REFUSED) }
    :: d_step { HAS(IS_EXECUTED) -> receive_reply() }
    :: d_step { REQUEST != NO_REQUEST -> state = state & ~MESSAGE_MASK; end_step() }
    /* A later failure only prevents steps, which need never happen anyway. */
    :: d_step { !has_arrived -> set_flags(HAS_FAILED) }
    /* A new member with an empty log takes the slot. A reply of the former one can still arrive. */
    :: d_step { restart_count < MAX_RESTARTS ->
                restart_count++;
                late_reply = (HAS(IS_EXECUTED) -> (state & MESSAGE_MASK) | IS_FOR_FORMER_MEMBER : 0);
#if WITHOUT_ForgetReplacedMember
                state = (state & (HAS_FAILED | IS_HOLDER | IS_WORKING)) | late_reply;
#else
                state = (state & HAS_FAILED) | late_reply;
#endif
                end_step() }
    od
}

#if WITHOUT_DurableOnWriteQuorum
#define MIN_HOLDER_COUNT (WRITE_QUORUM - 1)
#else
#define MIN_HOLDER_COUNT WRITE_QUORUM
#endif

#if WITHOUT_CommitOnFenceQuorum
#define MIN_WORKING_COUNT WRITE_QUORUM
#else
#define MIN_WORKING_COUNT FENCE_QUORUM
#endif

hidden byte is_committed;

inline check_properties() {
    count_slots(IS_HOLDER);
    is_committed = slot_count >= MIN_HOLDER_COUNT;
    count_slots(IS_WORKING);
    is_committed = is_committed && slot_count >= MIN_WORKING_COUNT;
    count_slots(HAS_RECORD);
    assert(!is_committed || slot_count >= WRITE_QUORUM);  /* P1 */
    assert(!is_committed || !is_beyond_budget)            /* P4 */
}

init {
    byte slot;
    atomic {
        for (slot : 0 .. SLOTS - 1) { run Link(slot) }
    }
end:
    do
    :: d_step { !has_arrived ->
                has_arrived = true;
                count_slots(HAS_FAILED);
                is_beyond_budget = slot_count > SLOTS - FENCE_QUORUM }
    :: d_step { check_properties() }
    od
}
