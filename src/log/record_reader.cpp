#include "log/record_reader.h"

#include <algorithm>
#include <cstring>
#include <deque>
#include <numeric>

#include "common/checksum.h"
#include "common/mutation.h"

namespace vdarray {
namespace {

constexpr Duration kHedgeDelay = 200ms;
// A drive serves bulk reads by their position in its ring, so a fetch can wait behind many others on all its drives.
constexpr Duration kBulkQueueTimeout = 1s;
constexpr size_t kHeadersPerFetch = 1024;
constexpr size_t kConcurrentHeaderFetchCount = 64;  // A busy background thread takes milliseconds per round trip.

// Returns up to `count` of `candidates`. Appends go to each rotation of a set of slots equally often, so a choice that
// rotates with the set loads the drives equally.
SlotMask choose_slots(SlotMask candidates, size_t count, size_t rotation) {
    const size_t candidate_count = count_slots(candidates);
    if (candidate_count <= count) return candidates;
    const auto rotate = [&](size_t shift) { return (candidates | candidates << kDriveGroupSize) >> shift & kAllSlots; };
    size_t first_slot = 0;
    for (size_t slot = 1; slot < kDriveGroupSize; ++slot) {
        if (rotate(slot) < rotate(first_slot)) first_slot = slot;
    }
    SlotMask chosen = 0;
    for (size_t step = 0, rank = rotation * count; step < kDriveGroupSize; ++step) {
        const size_t slot = (first_slot + step) % kDriveGroupSize;
        if (has_slot(candidates, slot) && rank++ % candidate_count < count) chosen |= get_slot_bit(slot);
    }
    return chosen;
}

}  // namespace

struct RecordReader::Fetch {
    struct Entry {
        SlotMask answered_slots = 0;
        SlotMask received_slots = 0;
        bool is_complete = false;
        std::optional<FragmentView> first_fragment;  // Points into `attachments`.
    };

    std::optional<size_t> find_index(Sequence sequence) const {
        const auto position = std::ranges::lower_bound(sequences, sequence);
        if (position == sequences.end() || *position != sequence) return std::nullopt;
        return position - sequences.begin();
    }

    void complete(size_t index, Record record) {
        if (std::exchange(entries[index].is_complete, true)) return;
        records[index] = std::move(record);
        --missing_count;
    }

    void add_reply(size_t slot, const Response<ReadHeaders::Reply>& response) {
        const Buffer& bytes = response.attachment;
        if (compute_crc32c(bytes) != response.body.header_checksum) return;
        for (size_t offset = 0; offset + sizeof(RecordHeader) <= bytes.size(); offset += sizeof(RecordHeader)) {
            Record record;
            std::memcpy(&record.header, bytes.data() + offset, sizeof(RecordHeader));
            const std::optional<size_t> index = find_index(record.header.sequence);
            if (!index) continue;
            entries[*index].received_slots |= get_slot_bit(slot);
            complete(*index, std::move(record));
        }
    }

    void add_reply(size_t slot, const Response<ReadFragments::Reply>& response) {
        ByteSpan input = attachments.emplace_back(response.attachment);
        while (const std::optional<FragmentView> fragment = parse_fragment(input)) {
            const std::optional<size_t> index = find_index(fragment->header.record.sequence);
            if (!index) continue;
            Entry& entry = entries[*index];
            entry.received_slots |= get_slot_bit(slot);
            if (entry.is_complete) continue;
            if (!entry.first_fragment) {
                entry.first_fragment = fragment;
                continue;
            }
            Buffer payload = allocate_payload(fragment->header.record.get_payload_size());
            if (std::optional<Record> record = decode_record(*entry.first_fragment, *fragment, std::move(payload))) {
                complete(*index, *std::move(record));
            }
        }
    }

    Buffer allocate_payload(size_t size) const {
        for (; bulk != nullptr && !bulk->slabs.empty(); bulk->slabs.pop_back()) {
            Buffer& slab = bulk->slabs.back();
            if (size <= slab.size())
                return std::exchange(slab, slab.get_slice(size, slab.size() - size)).get_slice(0, size);
        }
        return Buffer::allocate(size);
    }

    // For the pass that began at `start_time`. The first reply of a queued fetch tells a long queue from a slow drive.
    Instant get_hedge_time(Instant start_time) const {
        if (is_queued && first_reply_time)
            return *first_reply_time + std::max(kHedgeDelay, *first_reply_time - start_time);
        return start_time + (is_queued ? kBulkQueueTimeout : kHedgeDelay) +
               (bulk != nullptr ? 2 * bulk->reply_latency : 0ns);
    }

    std::vector<Sequence> sequences;
    size_t rotation = 0;
    BulkReadState* bulk = nullptr;
    bool is_queued = false;
    std::optional<Instant> first_reply_time;
    std::vector<Entry> entries{sequences.size()};
    std::vector<Record> records{sequences.size()};
    size_t missing_count = sequences.size();
    std::vector<Buffer> attachments;
    std::array<size_t, kDriveGroupSize> request_counts{};
    Condition answered;
};

RecordReader::RecordReader(DriveGroup& drives, RecordSource source, Callback<const ShardPromise&> on_rejection,
                           BulkReadState* bulk)
    : drives_(drives),
      reader_(source.reader),
      root_{.ranges = std::move(source.ranges)},
      holders_(std::move(source.holders)),
      has_lagging_members_(source.has_lagging_members),
      on_rejection_(std::move(on_rejection)),
      bulk_(bulk) {}

void RecordReader::remove_records_through(Sequence sequence) {
    if (sequence < holders_.first_sequence + holders_.slots.size() / 2) return;  // Amortizes the move of the rest.
    holders_.slots.erase(holders_.slots.begin(), holders_.slots.begin() + (sequence + 1 - holders_.first_sequence));
    holders_.first_sequence = sequence + 1;
}

RecordSource RecordReader::get_source(Sequence first_sequence, Sequence last_sequence) const {
    const auto first = holders_.slots.begin() + (first_sequence - holders_.first_sequence);
    return {reader_, root_.ranges, {first_sequence, {first, first + (last_sequence + 1 - first_sequence)}}};
}

Task<> RecordReader::scan_headers(Sequence last_sequence, const HeaderConsumer& consumer) {
    TaskScope scope(co_await GetExecutor{});
    std::deque<Future<std::vector<Record>>> fetches;
    for (Sequence next = holders_.first_sequence; next <= last_sequence || !fetches.empty(); fetches.pop_front()) {
        for (; next <= last_sequence && fetches.size() < kConcurrentHeaderFetchCount; next += kHeadersPerFetch) {
            std::vector<Sequence> sequences(std::min<size_t>(last_sequence + 1 - next, kHeadersPerFetch));
            std::iota(sequences.begin(), sequences.end(), next);
            fetches.push_back(start_task(scope, read_headers(std::move(sequences))));
        }
        for (const Record& record : co_await fetches.front()) consumer(record.header);
    }
}

Task<std::vector<Record>> RecordReader::read_headers(std::vector<Sequence> sequences) {
    return fetch_records<ReadHeaders>({std::move(sequences), ++rotation_, bulk_}, 1);
}

Task<std::vector<Record>> RecordReader::read_records(std::vector<Sequence> sequences) {
    const bool is_bulk = bulk_ != nullptr;
    return fetch_records<ReadFragments>({std::move(sequences), is_bulk ? bulk_->rotation : ++rotation_, bulk_, is_bulk},
                                        kDataFragmentCount);
}

template <typename Request>
Task<std::vector<Record>> RecordReader::fetch_records(Fetch fetch, size_t copy_count) {
    TaskScope requests(co_await GetExecutor{});
    // A queued fetch first replaces only the missing fragments, because further copies would lengthen the queues.
    const size_t selective_pass_count = fetch.is_queued ? 2 : 1;
    for (size_t pass = 0; fetch.missing_count > 0; ++pass) {
        const bool is_selective = pass < selective_pass_count;
        auto plan = plan_requests(fetch, is_selective ? copy_count : kDriveGroupSize);
        if (pass > 0 && !is_rule_enabled(Rule::kReadFromOtherHolders)) plan = {};
        fetch.first_reply_time.reset();
        fetch.is_queued &= is_selective;
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            for (RecordSet& records : plan[slot])
                requests.spawn(fetch_from_drive<Request>(fetch, slot, std::move(records)));
        }
        const Instant start_time = requests.get_executor().get_time();
        while (fetch.missing_count > 0 && (requests.get_task_count() > 0 || !is_selective)) {
            const Duration remaining = fetch.get_hedge_time(start_time) - requests.get_executor().get_time();
            if (remaining <= 0ns) break;
            co_await fetch.answered.wait_for(remaining);
        }
    }
    co_return std::move(fetch.records);
}

// With `copy_count` equal to kDriveGroupSize, also asks the drives that are not known holders.
std::array<std::vector<RecordSet>, kDriveGroupSize> RecordReader::plan_requests(const Fetch& fetch, size_t copy_count) {
    SlotMask idle_slots = drives_.get_responding_slots();
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        if (fetch.request_counts[slot] > 0) idle_slots &= ~get_slot_bit(slot);
    }
    std::array<std::vector<RecordSet>, kDriveGroupSize> plan;
    // By the number of received fragments, and by the candidates.
    std::array<std::array<SlotMask, kAllSlots + 1>, kDataFragmentCount> choices{};
    for (size_t index = 0; index < fetch.sequences.size(); ++index) {
        if (fetch.entries[index].is_complete) continue;
        const Sequence sequence = fetch.sequences[index];
        const SlotMask holders = copy_count == kDriveGroupSize ? kAllSlots : holders_.get_slots(sequence);
        const SlotMask candidates = holders & idle_slots & ~fetch.entries[index].received_slots;
        const Epoch epoch = root_.get_assigned_epoch(sequence);
        const size_t received_count = fetch.entries[index].first_fragment ? 1 : 0;
        SlotMask& chosen = choices[received_count][candidates];
        if (chosen == 0) chosen = choose_slots(candidates, copy_count - received_count, fetch.rotation);
        for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
            if (!has_slot(chosen, slot)) continue;
            if (plan[slot].empty() || plan[slot].back().epoch != epoch) plan[slot].push_back({epoch, {sequence}});
            plan[slot].back().sequences.insert(sequence);
        }
    }
    return plan;
}

template <typename Request>
Task<> RecordReader::fetch_from_drive(Fetch& fetch, size_t slot, RecordSet records) {
    ++fetch.request_counts[slot];
    const Clock& clock = co_await GetExecutor{};
    const Instant start_time = clock.get_time();
    const auto response = co_await drives_.call(slot, Request{reader_, records, bulk_ != nullptr});
    --fetch.request_counts[slot];
    fetch.answered.notify_all();
    if (!response.ok()) co_return;
    if (response->body.rejection) {
        on_rejection_(*response->body.rejection);
        co_return;
    }
    if (bulk_ != nullptr) bulk_->reply_latency = clock.get_time() - start_time;
    if (!fetch.first_reply_time) fetch.first_reply_time = clock.get_time();
    fetch.add_reply(slot, *response);
    records.sequences.visit_values([&](Sequence sequence) {
        Fetch::Entry& entry = fetch.entries[*fetch.find_index(sequence)];
        damaged_slots_ |= get_slot_bit(slot) & holders_.get_slots(sequence) & ~entry.received_slots;
        entry.answered_slots |= get_slot_bit(slot);
        if (!on_loss_ || entry.is_complete || (drives_.get_responding_slots() & ~entry.answered_slots) != 0) return;
        const bool has_damaged_holder =
            (holders_.get_slots(sequence) & entry.answered_slots & ~entry.received_slots) != 0;
        // Nothing else reports this as an outage, so the peer would not be tried even if it reaches the holders.
        const bool is_quorum_insufficient = has_lagging_members_ && count_slots(entry.answered_slots) >= kFenceQuorum;
        if (entry.answered_slots == kAllSlots || ((has_damaged_holder || is_quorum_insufficient) && !needs_all_drives_))
            on_loss_(sequence);
    });
}

}  // namespace vdarray
