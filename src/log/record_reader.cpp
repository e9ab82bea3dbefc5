#include "log/record_reader.h"

#include <algorithm>
#include <cstring>

#include "common/checksum.h"

namespace vdarray {
namespace {

constexpr Duration kHedgeDelay = 200ms;

}  // namespace

struct RecordReader::Fetch {
    struct Entry {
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
            } else if (std::optional<Record> record = decode_record(*entry.first_fragment, *fragment)) {
                complete(*index, *std::move(record));
            }
        }
    }

    std::vector<Sequence> sequences;
    std::vector<Entry> entries{sequences.size()};
    std::vector<Record> records{sequences.size()};
    size_t missing_count = sequences.size();
    std::vector<Buffer> attachments;
    std::array<size_t, kGroupSize> request_counts{};
    Condition answered;
};

RecordReader::RecordReader(DriveGroup& drives, Epoch reader, const Root& root, RecordHolders holders,
                           Callback<const ShardPromise&> on_rejection)
    : drives_(drives),
      reader_{root.shard, reader},
      root_{.ranges = root.ranges},
      holders_(std::move(holders)),
      on_rejection_(std::move(on_rejection)) {}

Task<std::vector<RecordHeader>> RecordReader::read_headers(std::vector<Sequence> sequences) {
    std::vector<RecordHeader> headers;
    headers.reserve(sequences.size());
    const std::vector<Record> records = co_await fetch_records<ReadHeaders>(std::move(sequences), 1);
    for (const Record& record : records) headers.push_back(record.header);
    co_return headers;
}

Task<std::vector<Record>> RecordReader::read_records(std::vector<Sequence> sequences) {
    return fetch_records<ReadFragments>(std::move(sequences), kDataFragmentCount);
}

template <typename Request>
Task<std::vector<Record>> RecordReader::fetch_records(std::vector<Sequence> sequences, size_t copy_count) {
    Fetch fetch{std::move(sequences)};
    TaskScope requests(co_await GetExecutor{});
    for (bool is_first_pass = true; fetch.missing_count > 0; is_first_pass = false) {
        auto plan = plan_requests(fetch, is_first_pass ? copy_count : kGroupSize);
        for (size_t slot = 0; slot < kGroupSize; ++slot) {
            for (RecordSet& records : plan[slot])
                requests.spawn(fetch_from_drive<Request>(fetch, slot, std::move(records)));
        }
        const Instant deadline = requests.get_executor().get_time() + kHedgeDelay;
        while (fetch.missing_count > 0 && (requests.get_task_count() > 0 || !is_first_pass)) {
            const Duration remaining = deadline - requests.get_executor().get_time();
            if (remaining <= 0ns) break;
            co_await fetch.answered.wait_for(remaining);
        }
    }
    co_return std::move(fetch.records);
}

// With `copy_count` equal to kGroupSize, also asks the drives that are not known holders.
std::array<std::vector<RecordSet>, kGroupSize> RecordReader::plan_requests(const Fetch& fetch, size_t copy_count) {
    SlotMask idle_slots = drives_.get_responding_slots();
    for (size_t slot = 0; slot < kGroupSize; ++slot) {
        if (fetch.request_counts[slot] > 0) idle_slots &= ~get_slot_bit(slot);
    }
    rotation_ = (rotation_ + 1) % kGroupSize;
    std::array<std::vector<RecordSet>, kGroupSize> plan;
    for (size_t index = 0; index < fetch.sequences.size(); ++index) {
        if (fetch.entries[index].is_complete) continue;
        const Sequence sequence = fetch.sequences[index];
        const SlotMask holders = copy_count == kGroupSize ? kAllSlots : holders_.get_slots(sequence);
        const SlotMask candidates = holders & idle_slots & ~fetch.entries[index].received_slots;
        const Epoch epoch = root_.get_assigned_epoch(sequence);
        for (size_t step = 0, chosen_count = 0; step < kGroupSize && chosen_count < copy_count; ++step) {
            const size_t slot = (rotation_ + step) % kGroupSize;
            if (!has_slot(candidates, slot)) continue;
            if (plan[slot].empty() || plan[slot].back().epoch != epoch) plan[slot].push_back({epoch, {sequence}});
            plan[slot].back().sequences.insert(sequence);
            ++chosen_count;
        }
    }
    return plan;
}

template <typename Request>
Task<> RecordReader::fetch_from_drive(Fetch& fetch, size_t slot, RecordSet records) {
    ++fetch.request_counts[slot];
    const auto response = co_await drives_.call(slot, Request{reader_, records});
    --fetch.request_counts[slot];
    fetch.answered.notify_all();
    if (!response.ok()) co_return;
    if (response->body.rejection) {
        on_rejection_(*response->body.rejection);
        co_return;
    }
    fetch.add_reply(slot, *response);
    records.sequences.visit_values([&](Sequence sequence) {
        const SlotMask received_slots = fetch.entries[*fetch.find_index(sequence)].received_slots;
        damaged_slots_ |= get_slot_bit(slot) & holders_.get_slots(sequence) & ~received_slots;
    });
}

}  // namespace vdarray
