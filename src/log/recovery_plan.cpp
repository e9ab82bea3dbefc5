#include "log/recovery_plan.h"

#include <cstring>
#include <ranges>

#include "common/bytes.h"
#include "common/mutation.h"

namespace vdarray {
namespace {

// Sets `plan.replied_members`, and substitutes restarted drives if too few members still run.
Status find_fence_quorum(const FenceReports& reports, bool is_forced, RecoveryPlan& plan) {
    SlotMask replied = 0;
    SlotMask restarted = 0;
    SlotMask vacant = 0;
    SlotMask damaged = 0;
    SlotMask copied = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const Member& member = plan.root.members[slot];
        if (member.is_vacant()) vacant |= get_slot_bit(slot);
        if (!reports[slot]) continue;
        replied |= get_slot_bit(slot);
        if (std::ranges::count(reports[slot]->reply.copied_log_ids, member.log_id) > 0) copied |= get_slot_bit(slot);
        if (reports[slot]->member == member) {
            plan.replied_members |= get_slot_bit(slot);
        } else if (reports[slot]->member.log_id == member.log_id) {
            restarted |= get_slot_bit(slot);
        } else if (std::ranges::count(reports[slot]->reply.former_log_ids, member.log_id) > 0) {
            damaged |= get_slot_bit(slot);
        }
    }
    if (count_slots(replied) < kFenceQuorum && is_rule_enabled(Rule::kFenceQuorum) &&
        is_rule_enabled(Rule::kTakeoverOnFenceQuorumOfSlots)) {
        return make_error(StatusCode::kUnavailable, "{}", kTakeoverCondition);
    }
    const size_t needed_count = is_rule_enabled(Rule::kFenceQuorum) ? kFenceQuorum - (vacant != 0 ? 1 : 0) : 2;
    if (count_slots(plan.replied_members) >= needed_count) return {};

    // A damaged or copied device counts as lost while the failure budget allows it. Beyond that, its promise and root
    // still count. Those of a copy need the verdict of a RestartCheck.
    if (count_slots(plan.replied_members | restarted | vacant) < kFenceQuorum) {
        plan.damaged_members = damaged;
        plan.copied_members = copied;
        restarted |= damaged | copied;
    }

    // Two lost logs and two vacant slots leave too few members to commit a root. No record depends on a vacant slot, so
    // its drive can join as if it had restarted. Only as many join as are needed, so that every quorum of the new root
    // contains every intact member.
    const SlotMask intact = plan.replied_members | restarted;
    if (count_slots(intact | vacant) >= kFenceQuorum) {
        for (SlotMask slots = vacant & replied; slots != 0 && count_slots(intact | restarted) < needed_count;
             slots &= slots - 1) {
            restarted |= get_slot_bit(std::countr_zero(slots));
        }
    }
    const size_t intact_count = count_slots(plan.replied_members | restarted);
    if (intact_count < needed_count) {
        return make_error(
            StatusCode::kUnavailable,
            "takeover needs all {} drives, at least {} of them with intact log devices, and has {} such devices",
            kDriveGroupSize, needed_count, intact_count);
    }
    if (replied != kAllSlots && !is_forced && is_rule_enabled(Rule::kRestartedMembersNeedAllSlots)) {
        return make_error(StatusCode::kUnavailable,
                          "{} drives have restarted, and one may have an old log device, so all {} drives must answer",
                          count_slots(restarted), kDriveGroupSize);
    }
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (has_slot(restarted, slot)) plan.root.members[slot] = reports[slot]->member;
    }
    plan.may_have_missed_fence = count_slots(plan.replied_members) <= kDriveGroupSize - kFenceQuorum;
    plan.may_have_missed_root = count_slots(plan.replied_members) <= kDriveGroupSize - kWriteQuorum;
    plan.replied_members |= restarted;
    plan.restarted_members = restarted;
    plan.relies_on_all_slots = replied == kAllSlots;
    return {};
}

constexpr uint64_t kWordLength = OffsetBitmap::kWordBitCount;

// True if one range assigns all kWordLength records from `first_sequence` on to `epoch`.
bool is_word_assigned(const Root& root, Sequence first_sequence, Epoch epoch) {
    for (const EpochRange& range : root.ranges | std::views::reverse) {
        if (range.first_sequence <= first_sequence) return range.epoch == epoch;
        if (range.first_sequence - first_sequence < kWordLength) return false;
    }
    return false;
}

// Adds `slot` to element `first_index + index` for each set bit of `word`. A long outage leaves millions of words.
void add_holder(std::vector<SlotMask>& slots, size_t first_index, uint64_t word, size_t slot) {
    static_assert(sizeof(SlotMask) == 1 && std::endian::native == std::endian::little);
    constexpr uint64_t kLowBits = 0x0101010101010101;
    if (slots.size() < first_index + kWordLength) slots.resize(first_index + kWordLength);
    for (SlotMask* masks = slots.data() + first_index; word != 0; word >>= 8, masks += 8) {
        const uint64_t spread_bits =
            ((((word & 0xff) * kLowBits & 0x8040201008040201) + 0x7f * kLowBits) >> 7) & kLowBits;
        const uint64_t value = load_object<uint64_t>({masks, 8}) | spread_bits << slot;
        std::memcpy(masks, &value, sizeof(value));
    }
}

// A fragment is the same whoever holds it, so the reports of non-members also count here.
void collect_record_holders(const FenceReports& reports, RecoveryPlan& plan) {
    const Root& root = plan.root;
    RecordHolders& holders = plan.holders;
    holders.first_sequence = root.checkpoint.flushed_sequence + 1;
    plan.commit_sequence = root.commit_sequence;
    size_t reported_count = plan.salvaged_headers.size();  // No contiguous run is longer than this.
    for (const auto& report : reports) {
        if (!report) continue;
        for (const HeldRecords& held : report->reply.held) reported_count += held.records.sequences.count_values();
    }
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!reports[slot]) continue;
        for (const HeldRecords& held : reports[slot]->reply.held) {
            const Epoch epoch = held.records.epoch;
            // root.commit_sequence already covers every closed range.
            if (!root.ranges.empty() && epoch == root.ranges.back().epoch) {
                plan.commit_sequence = std::max(plan.commit_sequence, held.highest_commit_sequence);
            }
            const OffsetBitmap& sequences = held.records.sequences;
            for (size_t word_index = 0; word_index < sequences.words.size(); ++word_index) {
                const Sequence first_sequence = sequences.first_value + word_index * kWordLength;
                const uint64_t first_index = first_sequence - holders.first_sequence;
                if (first_sequence >= holders.first_sequence && first_index < reported_count &&
                    reported_count - first_index >= kWordLength && is_word_assigned(root, first_sequence, epoch)) {
                    add_holder(holders.slots, first_index, sequences.words[word_index], slot);
                    continue;
                }
                sequences.visit_word(word_index, [&](Sequence sequence) {
                    const uint64_t index = sequence - holders.first_sequence;
                    if (sequence < holders.first_sequence || index >= reported_count) return;
                    if (root.get_assigned_epoch(sequence) != epoch && is_rule_enabled(Rule::kRecordAssignedByRoot))
                        return;
                    if (index >= holders.slots.size()) holders.slots.resize(index + 1);
                    holders.slots[index] |= get_slot_bit(slot);
                });
            }
        }
    }
    while (!holders.slots.empty() && holders.slots.back() == 0) holders.slots.pop_back();
}

bool has_too_few_fragments(SlotMask holders) { return count_slots(holders) < kDataFragmentCount; }

void keep_first_records(RecoveryPlan& plan, size_t record_count) {
    plan.next_record_holders = record_count < plan.holders.slots.size() ? plan.holders.slots[record_count] : 0;
    plan.holders.slots.resize(record_count);
}

void find_record_holders(const FenceReports& reports, RecoveryPlan& plan) {
    collect_record_holders(reports, plan);
    const std::vector<SlotMask>& slots = plan.holders.slots;
    keep_first_records(plan, std::ranges::find_if(slots, has_too_few_fragments) - slots.begin());
}

// Their checksum is short, so a header is omitted if its copies differ.
std::map<Sequence, RecordHeader> collect_salvaged_headers(const FenceReports& reports, const Root& root) {
    std::map<Sequence, RecordHeader> headers;
    std::vector<Sequence> conflicting_sequences;
    for (const auto& report : reports) {
        if (!report) continue;
        const Bytes& bytes = report->reply.lost_fragment_headers;
        for (size_t offset = 0; offset + sizeof(RecordHeader) <= bytes.size(); offset += sizeof(RecordHeader)) {
            const auto header = load_object<RecordHeader>(ByteSpan(bytes).subspan(offset));
            if (header.epoch != root.get_assigned_epoch(header.sequence)) continue;
            if (std::memcmp(&headers.try_emplace(header.sequence, header).first->second, &header, sizeof(header)) != 0)
                conflicting_sequences.push_back(header.sequence);
        }
    }
    for (const Sequence sequence : conflicting_sequences) headers.erase(sequence);
    return headers;
}

// Only an undamaged member shows that it never held a record.
bool may_have_lost_next_record(const RecoveryPlan& plan, const Root& root) {
    const SlotMask non_holders = plan.replied_members & ~plan.damaged_members & ~plan.next_record_holders;
    size_t possible_holder_count = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        possible_holder_count += !root.members[slot].is_vacant() && !has_slot(non_holders, slot);
    }
    return plan.damaged_members != 0 && root.shard != kCatalogShard && possible_holder_count >= kWriteQuorum;
}

// Extends `plan.holders` to the last restorable record before which every gap is a lost record with a known header.
void include_lost_records(const FenceReports& reports, const Root& root, RecoveryPlan& plan) {
    const size_t first_gap_index = plan.holders.slots.size();
    plan.salvaged_headers = collect_salvaged_headers(reports, root);
    collect_record_holders(reports, plan);
    size_t record_count = first_gap_index;
    for (size_t index = first_gap_index; index < plan.holders.slots.size(); ++index) {
        const Sequence sequence = plan.holders.first_sequence + index;
        plan.next_record_holders = plan.holders.slots[index];
        if (!has_too_few_fragments(plan.next_record_holders)) {
            record_count = index + 1;
            continue;
        }
        const bool has_header =
            plan.salvaged_headers.contains(sequence) || (plan.next_record_holders != 0 && plan.damaged_members != 0);
        if (!has_header || (sequence > plan.commit_sequence && !may_have_lost_next_record(plan, root))) break;
    }
    if (record_count > first_gap_index) plan.first_lost_sequence = plan.holders.first_sequence + first_gap_index;
    keep_first_records(plan, record_count);
}

// A committed record is on kWriteQuorum drives, unless one of them has returned with an old log device. Any restarted
// drive that lacks the record can be that one. A former member already counts as failed until the record is flushed.
void record_lagging_members(RecoveryPlan& plan) {
    SlotMask former_members = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!plan.root.members[slot].is_vacant()) former_members |= get_slot_bit(slot) & ~plan.replied_members;
    }
    LaggingMembers& lagging = plan.root.lagging_members;
    lagging.slots = plan.root.get_lagging_slots();
    for (Sequence sequence = plan.holders.first_sequence; sequence <= plan.commit_sequence; ++sequence) {
        const SlotMask holders = plan.holders.get_slots(sequence) & plan.replied_members;
        if (count_slots(holders | former_members) >= kWriteQuorum) continue;
        lagging.slots |= plan.restarted_members & ~holders;
        lagging.last_sequence = std::max(lagging.last_sequence, sequence);
    }
}

}  // namespace

const Root* find_highest_root(const FenceReports& reports) {
    const Root* highest = nullptr;
    for (const auto& report : reports) {
        if (!report || !report->reply.root) continue;
        if (highest == nullptr || report->reply.root->get_version() > highest->get_version())
            highest = &*report->reply.root;
    }
    return highest;
}

Sequence find_last_restorable_sequence(const FenceReports& reports, const Root& root) {
    RecoveryPlan plan{root};
    find_record_holders(reports, plan);
    return plan.holders.get_last_sequence();
}

SlotMask find_next_record_holders(const FenceReports& reports, const Root& root) {
    RecoveryPlan plan{root};
    find_record_holders(reports, plan);
    return plan.next_record_holders;
}

bool has_later_restorable_record(const FenceReports& reports, const Root& root, Sequence sequence) {
    std::map<Sequence, size_t> fragment_counts;
    bool is_found = false;
    for (const auto& report : reports) {
        if (!report) continue;
        for (const HeldRecords& held : report->reply.held) {
            held.records.sequences.visit_values([&](Sequence value) {
                if (!is_found && value > sequence && root.get_assigned_epoch(value) == held.records.epoch)
                    is_found = ++fragment_counts[value] == kDataFragmentCount;
            });
        }
    }
    return is_found;
}

bool has_fence_quorum(const std::array<Member, kDriveGroupSize>& members,
                      const std::array<Member, kDriveGroupSize>& drives) {
    FenceReports reports;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!drives[slot].is_vacant()) reports[slot] = FenceReport{drives[slot]};
    }
    RecoveryPlan plan;
    plan.root.members = members;
    return find_fence_quorum(reports, /*is_forced=*/false, plan).ok();
}

void truncate_log(RecoveryPlan& plan, Sequence last_sequence) {
    plan.holders.slots.resize(last_sequence + 1 - plan.holders.first_sequence);
    plan.commit_sequence = std::min(plan.commit_sequence, last_sequence);
    plan.root.lagging_members.last_sequence = std::min(plan.root.lagging_members.last_sequence, last_sequence);
}

Result<RecoveryPlan> plan_recovery(const FenceReports& reports, bool is_forced, bool accepts_record_loss) {
    const Root* root = find_highest_root(reports);
    if (root == nullptr)
        return make_error(StatusCode::kNotFound, "{}; none that answered has a root for the shard", kTakeoverCondition);
    if (root->revision == Root::kRetiredRevision)
        return absl::NotFoundError("the log has moved to another drive group");
    RecoveryPlan plan{*root};
    RETURN_IF_ERROR(find_fence_quorum(reports, is_forced, plan));
    find_record_holders(reports, plan);
    const bool have_all_replied = std::ranges::all_of(reports, &std::optional<FenceReport>::has_value);
    if (is_forced && have_all_replied && (plan.damaged_members != 0 || accepts_record_loss)) {
        include_lost_records(reports, *root, plan);
        plan.accepts_damage =
            plan.holders.get_last_sequence() < plan.commit_sequence || may_have_lost_next_record(plan, *root);
        truncate_log(plan, plan.holders.get_last_sequence());
    }
    const Sequence last_sequence = plan.holders.get_last_sequence();
    if (last_sequence < plan.commit_sequence) {
        return make_error(StatusCode::kDataLoss,
                          "committed record {} has fewer than {} fragments on the drives that answered",
                          last_sequence + 1, kDataFragmentCount);
    }
    if (!is_forced && may_have_lost_next_record(plan, *root)) {
        return make_error(StatusCode::kDataLoss,
                          "{} log devices are damaged, and may have lost the shard's last records",
                          count_slots(plan.damaged_members));
    }
    if (plan.restarted_members != 0) record_lagging_members(plan);
    return plan;
}

SlotMask find_complete_logs(const FenceReports& reports, const Root& root, const RecordHolders& committed,
                            Sequence last_recovered_sequence) {
    RecoveryPlan plan{root};
    find_record_holders(reports, plan);
    if (plan.holders.get_last_sequence() < committed.get_last_sequence()) return 0;
    SlotMask complete_logs = 0;
    SlotMask member_devices = 0;
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (!reports[slot]) continue;
        complete_logs |= get_slot_bit(slot);
        if (reports[slot]->member.log_id == root.members[slot].log_id) member_devices |= get_slot_bit(slot);
    }
    for (Sequence sequence = plan.holders.first_sequence; sequence <= committed.get_last_sequence(); ++sequence) {
        const SlotMask holders = plan.holders.get_slots(sequence);
        if (sequence > last_recovered_sequence) {
            complete_logs &= holders | ~committed.get_slots(sequence);
        } else if (count_slots(holders & member_devices) < kWriteQuorum) {
            complete_logs &= holders;
        }
    }
    return complete_logs;
}

}  // namespace vdarray
