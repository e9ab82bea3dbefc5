#include "drive/shard_index.h"

#include "common/mutation.h"

namespace vdarray {

// A new owner can start from the durable checkpoint. This also ends the evictions of a running trim.
void ShardIndex::raise_owner_epoch(Epoch epoch) {
    if (epoch <= owner_epoch_) return;
    owner_epoch_ = epoch;
    unneeded_sequence_ = 0;
    load_.reset();
}

void ShardIndex::follow_local_checkpoint(const Root& root) {
    raise_owner_epoch(root.epoch);
    if (root.epoch == owner_epoch_ && root.local_checkpoint)
        unneeded_sequence_ = std::max(unneeded_sequence_, root.local_checkpoint->flushed_sequence);
}

void ShardIndex::recover_fragment(const IndexedFragment& fragment, const std::optional<Root>& root) {
    if (root) follow_local_checkpoint(*root);
    const Sequence sequence = fragment.header.sequence;
    if (!root || sequence > unneeded_sequence_ || root->get_assigned_epoch(sequence) != fragment.header.epoch)
        return insert_fragment(fragment);
    const Sequence bit_index = sequence % OffsetBitmap::kWordBitCount;
    evicted_.add_records(fragment.header.epoch, sequence - bit_index, uint64_t{1} << bit_index, fragment.get_span());
}

std::vector<HeldRecords> ShardIndex::get_held_records() const {
    std::vector<HeldRecords> held = evicted_.get_held_records();
    std::ranges::move(resident_.get_held_records(), std::back_inserter(held));
    return held;
}

Task<> ShardIndex::trim_records(const Root& root) {
    follow_local_checkpoint(root);
    const Checkpoint& checkpoint =
        is_rule_enabled(Rule::kTrimOnlyToDurableCheckpoint) ? root.checkpoint : root.get_latest_checkpoint();
    co_await resident_.trim_records(root, unneeded_sequence_, &evicted_);
    co_await loaded_.trim_records(root, unneeded_sequence_);
    evicted_.trim_records(root, checkpoint.flushed_sequence);
}

LogPosition ShardIndex::prepare_read(Epoch reader_epoch, const RecordSet& records) {
    raise_owner_epoch(reader_epoch);
    if (evicted_.is_empty()) return 0;
    LogPosition end = 0;
    records.sequences.visit_values([&](Sequence sequence) {
        const EvictedRecords::Span* span = evicted_.find_record(records.epoch, sequence);
        if (span != nullptr && sequence > unneeded_sequence_ && find_fragment(records.epoch, sequence) == nullptr)
            end = std::max(end, span->last_position + 1);
    });
    if (end == 0) return 0;
    if (!load_) load_ = {evicted_.get_total_span().first_position, evicted_.get_total_span().last_position + 1};
    // The load has then passed the position of a record without finding it intact.
    return get_load_position() < end ? end : 0;
}

void ShardIndex::load_fragment(const IndexedFragment& fragment) {
    const RecordHeader& header = fragment.header;
    if (header.sequence > unneeded_sequence_ && evicted_.find_record(header.epoch, header.sequence) != nullptr)
        loaded_.insert_fragment(fragment);
}

}  // namespace vdarray
