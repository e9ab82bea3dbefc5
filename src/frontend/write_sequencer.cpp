#include "frontend/write_sequencer.h"

#include "controller/piece.h"

namespace vdarray {
namespace {

// No write passes more deferred ones, which bounds the comparisons. An NVMe queue holds no more.
constexpr size_t kMaxPassedWriteCount = 128;

bool needs_ordering(const ClientRequest& request) {
    return (request.io.writer.host != 0 || request.must_await_overlaps) && is_mutation(request.io.operation);
}

uint64_t get_end_offset(const IoRequest& request) { return request.offset + request.length; }

// The copy takes the measurement, and returns it if it is refused.
ClientRequest copy_for_submission(ClientRequest& write) {
    return {write.io,
            write.tag,
            write.detail,
            write.submission_number,
            write.must_await_overlaps,
            std::move(write.measurement)};
}

}  // namespace

bool WriteSequencer::try_start_request(ClientRequest& request) {
    if (!needs_ordering(request)) return true;
    VolumeWrites& writes = volumes_[request.io.volume];
    RequestList& deferred = writes.deferred_writes;
    if (deferred.size() < kMaxPassedWriteCount && writes.try_open_range(request.io, deferred.end())) {
        writes.record_submission(request);
        return true;
    }
    const auto write = deferred.insert(deferred.end(), std::move(request));
    if (++writes.unsubmitted_count > 1 || !writes.try_submit_conditionally(write)) return false;
    request = copy_for_submission(*write);
    return true;
}

bool WriteSequencer::handle_refusal(ClientRequest& write) {
    VolumeWrites& writes = volumes_[write.io.volume];
    writes.set_refusal_version(0);
    const auto entry = writes.submitted_deferred_writes.extract(write.submission_number);
    write.io.writer.expected_refusal_version = 0;
    if (entry.empty()) return true;
    entry.mapped()->io.writer.expected_refusal_version = entry.mapped()->submission_number = 0;
    entry.mapped()->io.stream = write.io.stream;
    entry.mapped()->measurement = std::move(write.measurement);
    --writes.submitted_count;
    --writes.outdated_count;
    ++writes.unsubmitted_count;
    return false;
}

std::vector<ClientRequest> WriteSequencer::finish_request(const ClientRequest& request, uint64_t refusal_version) {
    if (!needs_ordering(request)) return {};
    VolumeWrites& writes = volumes_[request.io.volume];
    const bool was_condition_known = writes.is_condition_known();
    if (const auto entry = writes.submitted_deferred_writes.extract(request.submission_number)) {
        writes.deferred_writes.erase(entry.mapped());
    } else {
        writes.start_offsets.erase(get_end_offset(request.io));
    }
    --writes.submitted_count;
    if (request.submission_number <= writes.last_outdated_number) --writes.outdated_count;
    if (refusal_version != 0 && refusal_version != writes.refusal_version) writes.set_refusal_version(refusal_version);
    std::vector<ClientRequest> started_writes = writes.open_deferred_writes();
    // With the same condition and the same first unsubmitted write, that write is still too large.
    if (writes.is_condition_known() && (!was_condition_known || !started_writes.empty()))
        writes.submit_deferred_writes(started_writes);
    return started_writes;
}

void WriteSequencer::VolumeWrites::set_refusal_version(uint64_t version) {
    refusal_version = version;
    last_outdated_number = last_submission_number;
    outdated_count = submitted_count;
}

void WriteSequencer::VolumeWrites::record_submission(ClientRequest& write) {
    write.submission_number = ++last_submission_number;
    ++submitted_count;
}

// A write of several pieces could be refused in part, and only a proof resumes that.
bool WriteSequencer::VolumeWrites::try_submit_conditionally(RequestList::iterator write) {
    if (!is_condition_known() || write->must_await_overlaps || get_data_size(write->io) > kMaxRecordPayload)
        return false;
    write->io.writer.expected_refusal_version = refusal_version;
    record_submission(*write);
    submitted_deferred_writes[write->submission_number] = write;
    --unsubmitted_count;
    return true;
}

bool WriteSequencer::VolumeWrites::try_open_range(const IoRequest& write, RequestList::iterator position) {
    const auto next = start_offsets.upper_bound(write.offset);
    if (next != start_offsets.end() && next->second < get_end_offset(write)) return false;
    const auto is_overlapping = [&write](const ClientRequest& earlier) {
        return earlier.io.offset < get_end_offset(write) && write.offset < get_end_offset(earlier.io);
    };
    if (std::any_of(std::make_reverse_iterator(position), deferred_writes.rend(), is_overlapping)) return false;
    start_offsets.insert(next, {get_end_offset(write), write.offset});
    return true;
}

// This runs for each finished write, so it passes blocked writes only if that can start one.
std::vector<ClientRequest> WriteSequencer::VolumeWrites::open_deferred_writes() {
    std::vector<ClientRequest> started_writes;
    size_t passed_count = 0;
    for (auto write = deferred_writes.begin(); write != deferred_writes.end() && passed_count < kMaxPassedWriteCount;) {
        if (!try_open_range(write->io, write)) {
            if (unsubmitted_count == 0) break;
            ++write;
            ++passed_count;
            continue;
        }
        if (write->submission_number == 0) {
            record_submission(*write);
            started_writes.push_back(std::move(*write));
            --unsubmitted_count;
        } else {
            submitted_deferred_writes.erase(write->submission_number);
        }
        write = deferred_writes.erase(write);
    }
    return started_writes;
}

void WriteSequencer::VolumeWrites::submit_deferred_writes(std::vector<ClientRequest>& started_writes) {
    for (auto write = deferred_writes.begin(); unsubmitted_count > 0; ++write) {
        if (write->submission_number != 0) continue;
        if (!try_submit_conditionally(write)) break;
        started_writes.push_back(copy_for_submission(*write));
    }
}

}  // namespace vdarray
