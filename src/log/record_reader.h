// Reads committed records from a shard's log.
#pragma once

#include "format/record.h"
#include "log/drive_group.h"

namespace vdarray {

// Which drives acknowledged each record, or reported it when they were fenced.
struct RecordHolders {
    Sequence first_sequence = 1;
    std::vector<SlotMask> slots;

    Sequence get_last_sequence() const { return first_sequence + slots.size() - 1; }
    SlotMask get_slots(Sequence sequence) const {
        return sequence < first_sequence ? 0 : slots.at(sequence - first_sequence);
    }
};

struct RecordSource {
    ShardEpoch reader;               // The epoch under which the records are requested.
    std::vector<EpochRange> ranges;  // Assigns the records to epochs.
    RecordHolders holders;
    bool has_lagging_members = false;  // See Root::lagging_members.
};

// Makes a RecordReader yield to the reads that clients wait for.
struct BulkReadState {
    // Readers with the same value take all the records of one append from the same drives, whatever their shard.
    size_t rotation = 0;
    // That of the latest reply to any reader of the thread. It tells a long queue from a slow drive.
    Duration& reply_latency;
    std::vector<Buffer> slabs;  // Unused memory for payloads.
};

// Asks as few holders as are needed, and more drives if that fails or is slow. Calls retry until they succeed.
class RecordReader {
public:
    RecordReader(DriveGroup& drives, RecordSource source, Callback<const ShardPromise&> on_rejection,
                 BulkReadState* bulk = nullptr);

    // Adds the record after the last one.
    void add_record(SlotMask holders) { holders_.slots.push_back(holders); }
    // The records up to `sequence` are no longer needed.
    void remove_records_through(Sequence sequence);
    const RecordHolders& get_holders() const { return holders_; }
    RecordSource get_source(Sequence first_sequence, Sequence last_sequence) const;

    // `sequences` are ascending, and the results are in the same order. A call for a removed record may never return.
    Task<std::vector<Record>> read_records(std::vector<Sequence> sequences);
    // The same without payloads. The drives answer from memory.
    Task<std::vector<Record>> read_headers(std::vector<Sequence> sequences);
    // Passes the headers of the records up to `last_sequence` to `consumer`, in order. None may be removed meanwhile.
    Task<> scan_headers(Sequence last_sequence, const HeaderConsumer& consumer);
    // The drives that reported a record and then answered a request without it.
    SlotMask get_damaged_slots() const { return damaged_slots_; }
    // `handler` receives the sequence of a record for which all 7 drives have answered with too few fragments.
    // Without `needs_all_drives`, the responding ones suffice if a holder among them lacks its fragment, or if they
    // are a fence quorum of a shard with lagging members.
    void set_loss_handler(Callback<Sequence> handler, bool needs_all_drives = true) {
        on_loss_ = std::move(handler);
        needs_all_drives_ = needs_all_drives;
    }

private:
    struct Fetch;

    template <typename Request>
    Task<std::vector<Record>> fetch_records(Fetch fetch, size_t copy_count);
    template <typename Request>
    Task<> fetch_from_drive(Fetch& fetch, size_t slot, RecordSet records);
    std::array<std::vector<RecordSet>, kDriveGroupSize> plan_requests(const Fetch& fetch, size_t copy_count);

    DriveGroup& drives_;
    ShardEpoch reader_;
    Root root_;
    RecordHolders holders_;
    const bool has_lagging_members_;
    Callback<const ShardPromise&> on_rejection_;
    Callback<Sequence> on_loss_;
    bool needs_all_drives_ = true;
    BulkReadState* bulk_;
    SlotMask damaged_slots_ = 0;
    size_t rotation_ = 0;
};

}  // namespace vdarray
