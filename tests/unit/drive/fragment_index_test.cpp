#include "drive/fragment_index.h"

#include <map>

#include "log_fixture.h"

namespace vdarray {
namespace {

// Records arrive mostly in order, as resends and repairs fill gaps. Each takeover leaves an unassigned tail.
TEST(FragmentIndex, TrimKeepsExactlyTheNeededRecordsAndTheirOldestPosition) {
    Simulation simulation;
    SimulationRandom& random = simulation.get_random();
    Executor& executor = simulation.add_process("drive", 1).get_runtime().executor;
    FragmentIndex index;
    std::map<std::pair<Epoch, Sequence>, LogPosition> expected;
    Root root = make_root(0, kFirstEpoch, 1);
    Sequence& flushed_sequence = root.checkpoint.flushed_sequence;
    Sequence last_sequence = 0;
    for (LogPosition position = 0; position < 20'000; ++position) {
        last_sequence += 1 + random.generate_below(100);
        const Sequence sequence =
            last_sequence - (random.generate_bool(0.3) ? random.generate_below(last_sequence - flushed_sequence) : 0);
        const Epoch epoch = random.generate_bool(0.01) ? root.ranges.front().epoch : root.get_assigned_epoch(sequence);
        index.insert_fragment({{.epoch = epoch, .sequence = sequence}, {position}});
        expected.emplace(std::pair(epoch, sequence), position);
        if (random.generate_bool(0.002)) {
            root.epoch = Epoch::make(root.epoch.get_counter() + 1, 0, 0);
            root.ranges.push_back({root.epoch, std::max(sequence, root.ranges.back().first_sequence + 1)});
        }
        if (!random.generate_bool(0.2)) continue;

        flushed_sequence += random.generate_below(1 + (last_sequence - flushed_sequence) / 4);
        simulation.run_task(executor, index.trim_records(root));
        std::erase_if(expected, [&](const auto& entry) {
            const Sequence held_sequence = entry.first.second;
            return held_sequence <= flushed_sequence || root.get_assigned_epoch(held_sequence) != entry.first.first;
        });
        size_t held_count = 0;
        for (const HeldRecords& held : index.get_held_records()) held_count += held.records.sequences.count_values();
        ASSERT_EQ(held_count, expected.size()) << "position=" << position;
        LogPosition oldest_position = FragmentIndex::kNoPosition;
        for (const auto& entry : expected) oldest_position = std::min(oldest_position, entry.second);
        ASSERT_EQ(index.get_oldest_position(), oldest_position) << "position=" << position;
    }
}

}  // namespace
}  // namespace vdarray
