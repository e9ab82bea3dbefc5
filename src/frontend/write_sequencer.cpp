#include "frontend/write_sequencer.h"

#include "controller/piece.h"

namespace vdarray {
namespace {

// No write passes more deferred ones, which bounds the comparisons. An NVMe queue holds no more.
constexpr size_t kMaxPassedWriteCount = 128;

bool may_need_proof(const IoRequest& request) { return request.writer.host != 0 && is_mutation(request.operation); }

uint64_t get_end_offset(const IoRequest& request) { return request.offset + request.length; }

}  // namespace

bool WriteSequencer::try_start_request(ClientRequest& request) {
    if (!may_need_proof(request.io)) return true;
    if (deferred_writes_.size() < kMaxPassedWriteCount && try_open_range(request.io, deferred_writes_.end()))
        return true;
    deferred_writes_.push_back(std::move(request));
    return false;
}

std::vector<ClientRequest> WriteSequencer::finish_request(const IoRequest& request) {
    if (!may_need_proof(request)) return {};
    start_offsets_.erase({request.volume, get_end_offset(request)});
    std::vector<ClientRequest> started_writes;
    size_t passed_count = 0;
    for (auto write = deferred_writes_.begin();
         write != deferred_writes_.end() && passed_count < kMaxPassedWriteCount;) {
        if (try_open_range(write->io, write)) {
            started_writes.push_back(std::move(*write));
            write = deferred_writes_.erase(write);
        } else {
            ++write;
            ++passed_count;
        }
    }
    return started_writes;
}

bool WriteSequencer::try_open_range(const IoRequest& write, RequestList::iterator position) {
    const auto next = start_offsets_.upper_bound({write.volume, write.offset});
    if (next != start_offsets_.end() && next->first.first == write.volume && next->second < get_end_offset(write))
        return false;
    const auto is_overlapping = [&write](const ClientRequest& earlier) {
        return earlier.io.volume == write.volume && earlier.io.offset < get_end_offset(write) &&
               write.offset < get_end_offset(earlier.io);
    };
    if (std::any_of(deferred_writes_.begin(), position, is_overlapping)) return false;
    start_offsets_.insert(next, {{write.volume, get_end_offset(write)}, write.offset});
    return true;
}

}  // namespace vdarray
