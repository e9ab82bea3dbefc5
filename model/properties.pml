/* Checked in every reachable state. make_visible also asserts that a sequence never has two visible records. */

#define highest roots[highest_committed_root]

/* P3: the newest owner keeps every record that was acknowledged or could be read. */
inline check_visible_record_is_kept() {
    assert(highest.assigned_epochs[sequence_index] == visible_epochs[sequence_index])
}

/* P1: until it is flushed, a visible record survives the rest of the failure budget. */
inline check_visible_record_is_durable() {
    slots = 0;
    FOR_SLOTS { slots = slots | HAS(drives[slot_index].records, RECORD(visible_epochs[sequence_index], sequence_index)) << slot_index }
    assert(sequence_index <= highest.flushed_sequence || COUNT(slots) + COUNT(lost_slots) >= WRITE_QUORUM)
}

/* P2: once a newer owner serves, an older one cannot confirm its epoch for a read. */
inline check_deposed_owner_cannot_read() {
    slots = 0;
    FOR_SLOTS { slots = slots | (IS_VOTER(slot_index, epoch_index) && ACCEPTS(slot_index, epoch_index)) << slot_index }
    assert(owners[epoch_index].phase != SERVING || COUNT(slots) < WRITE_QUORUM)
}

inline check_properties() {
    FOR_SEQUENCES {
        if
        :: visible_epochs[sequence_index] != 0 ->
            check_visible_record_is_kept();
            check_visible_record_is_durable()
        :: else
        fi
    }
    for (epoch_index : 1 .. ROOT_EPOCH(highest_committed_root) - 1) { check_deposed_owner_cannot_read() }
    skip
}
