// Reads the records that earlier owners left in a shard's log.
#pragma once

#include "format/record.h"
#include "log/drive_group.h"

namespace vdarray {

// Which drives reported each record when they were fenced.
struct RecordHolders {
    Sequence first_sequence = 1;
    std::vector<SlotMask> slots;

    Sequence get_last_sequence() const { return first_sequence + slots.size() - 1; }
    SlotMask get_slots(Sequence sequence) const { return slots.at(sequence - first_sequence); }
};

// Asks as few holders as are needed, and every drive if that fails or is slow. Calls retry until they succeed.
class RecordReader {
public:
    // `root` assigns the records to epochs. `reader` is the epoch under which they are requested.
    RecordReader(DriveGroup& drives, Epoch reader, const Root& root, RecordHolders holders,
                 Callback<const ShardPromise&> on_rejection);

    const RecordHolders& get_holders() const { return holders_; }
    // `sequences` are ascending and among the holders'. The results are in the same order.
    Task<std::vector<RecordHeader>> read_headers(std::vector<Sequence> sequences);
    Task<std::vector<Record>> read_records(std::vector<Sequence> sequences);
    // The drives that reported a record and then answered a request without it.
    SlotMask get_damaged_slots() const { return damaged_slots_; }

private:
    struct Fetch;

    template <typename Request>
    Task<std::vector<Record>> fetch_records(std::vector<Sequence> sequences, size_t copy_count);
    template <typename Request>
    Task<> fetch_from_drive(Fetch& fetch, size_t slot, RecordSet records);
    std::array<std::vector<RecordSet>, kGroupSize> plan_requests(const Fetch& fetch, size_t copy_count);

    DriveGroup& drives_;
    ShardEpoch reader_;
    Root root_;
    RecordHolders holders_;
    Callback<const ShardPromise&> on_rejection_;
    SlotMask damaged_slots_ = 0;
    size_t rotation_ = 0;
};

}  // namespace vdarray
