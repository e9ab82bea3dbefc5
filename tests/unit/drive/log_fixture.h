#pragma once

#include <gmock/gmock.h>

#include "support/drive_harness.h"

namespace vdarray {

constexpr Epoch kFirstEpoch{1};
constexpr Epoch kSecondEpoch{2};
constexpr ArrayId kTestArrayId = 77;

inline Root make_root(ShardId shard, Epoch epoch, uint64_t revision, Sequence flushed_sequence = 0) {
    return {.array_id = kTestArrayId,
            .shard = shard,
            .epoch = epoch,
            .revision = revision,
            .ranges = {{epoch, 1}},
            .checkpoint = {.flushed_sequence = flushed_sequence}};
}

inline RecordSet make_record_set(Epoch epoch, Sequence first, Sequence last) {
    RecordSet records{epoch, {first}};
    for (Sequence sequence = first; sequence <= last; ++sequence) records.sequences.insert(sequence);
    return records;
}

inline Buffer make_fragments(ShardId shard, Epoch epoch, Sequence first, Sequence last) {
    std::vector<Buffer> fragments;
    for (Sequence sequence = first; sequence <= last; ++sequence) {
        fragments.push_back(make_test_fragment(shard, epoch, sequence));
    }
    return concatenate_buffers(fragments);
}

inline std::vector<Sequence> get_sequences(const Fence::Reply& reply, Epoch epoch) {
    std::vector<Sequence> sequences;
    for (const HeldRecords& held : reply.held) {
        if (held.records.epoch == epoch)
            held.records.sequences.visit_values([&](Sequence value) { sequences.push_back(value); });
    }
    return sequences;
}

// The helpers act on shard 0.
class LogFixture : public testing::Test, public DriveHarness {
protected:
    static constexpr uint64_t kRingSize = 1 * kMiB;

    LogFixture() : DriveHarness(kRingSize) { start_drive(); }

    Append::Reply append_records(Sequence first, Sequence last, Epoch epoch = kFirstEpoch, Append request = {}) {
        return call(request, make_fragments(0, epoch, first, last)).body;
    }
    Fence::Reply send_fence(Epoch epoch, Epoch view = {}) { return call(Fence{{0, epoch, view}}).body; }
    std::vector<Sequence> get_held_sequences(Epoch epoch = kFirstEpoch) {
        return get_sequences(send_fence(call(QueryShard{0}).body.promise.epoch), epoch);
    }
    Buffer read_fragments(Sequence first, Sequence last) {
        return call(ReadFragments{{0, kFirstEpoch}, make_record_set(kFirstEpoch, first, last)}).attachment;
    }
    void set_device_latency(Duration latency) { device.latency = {.minimum = latency, .maximum = latency}; }
    // Leaves an append in flight on the device for 100 ms.
    void start_slow_append(Sequence sequence) {
        set_device_latency(100ms);
        get_channel().send(Append{}, 1, make_fragments(0, kFirstEpoch, sequence, sequence));
        simulation.run_for(1ms);
        set_device_latency(100us);
    }
};

}  // namespace vdarray
