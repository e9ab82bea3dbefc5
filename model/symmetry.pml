/* Symmetry reduction: every step ends by sorting the slots, so states that differ by a permutation of slots are equal.
 * Only the choice among several vacant slots depends on their order. A slot becomes vacant by a restart and a root
 * update, so the reduction is exact within these bounds. Defining WITHOUT_SYMMETRY as 1 disables it. */
#define HAS_SYMMETRY (!WITHOUT_SYMMETRY && \
                      (INITIAL_VACANCIES + MAX_UPDATES <= 1 || INITIAL_VACANCIES + MAX_RESTARTS <= 1))

#if HAS_SYMMETRY
hidden byte unsorted_slot, right_slot, swapped_value;
hidden short slot_order;
#define left_slot (right_slot - 1)

/* Lists all the state of left_slot and right_slot. */
#define VISIT_SLOT_PAIR(VISIT_VALUES, VISIT_MASK) \
    VISIT_VALUES(drives[left_slot].member, drives[right_slot].member); \
    VISIT_VALUES(drives[left_slot].promised_epoch, drives[right_slot].promised_epoch); \
    VISIT_VALUES(drives[left_slot].root, drives[right_slot].root); \
    VISIT_VALUES(drives[left_slot].records, drives[right_slot].records); \
    VISIT_MASK(lost_slots); \
    for (record_index : 1 .. ROOT_COUNT - 1) { \
        VISIT_VALUES(roots[record_index].members[left_slot], roots[record_index].members[right_slot]) \
    }; \
    for (epoch_index : 1 .. EPOCHS) { \
        VISIT_VALUES(owners[epoch_index].reported_members[left_slot], owners[epoch_index].reported_members[right_slot]); \
        for (record_index : 0 .. RECORD_COUNT - 1) { VISIT_MASK(owners[epoch_index].holders[record_index]) }; \
        VISIT_MASK(owners[epoch_index].voting_slots); \
        VISIT_MASK(owners[epoch_index].storing_slots); \
        VISIT_MASK(owners[epoch_index].retired_slots) \
    }; \
    skip

#define COMPARE_VALUES(left, right) slot_order = (slot_order != 0 -> slot_order : (left) - (right))
#define COMPARE_BITS(mask) COMPARE_VALUES(HAS(mask, left_slot), HAS(mask, right_slot))
#define SWAP_VALUES(left, right) swapped_value = left; left = right; right = swapped_value
#define SWAP_BITS(mask) mask = mask ^ (HAS(mask, left_slot) != HAS(mask, right_slot)) * 3 << left_slot

inline sort_slots() {
    for (unsorted_slot : 1 .. SLOTS - 1) {
        right_slot = unsorted_slot;
        do
        :: right_slot > 0 ->
            slot_order = 0;
            VISIT_SLOT_PAIR(COMPARE_VALUES, COMPARE_BITS);
            if
            :: slot_order > 0 -> VISIT_SLOT_PAIR(SWAP_VALUES, SWAP_BITS); right_slot--
            :: else -> right_slot = 0
            fi
        :: else -> break
        od
    }
    skip
}

#define IS_NEXT_TO_RESTART true
#else
inline sort_slots() { skip }

/* The initial members are symmetric, and so are the initial vacancies, so each kind restarts for the first time in
 * ascending order. */
#define IS_NEXT_TO_RESTART (slot == 0 || slot == INITIAL_MEMBER_COUNT || drives[slot - 1].member != FIRST_MEMBER)
#endif
