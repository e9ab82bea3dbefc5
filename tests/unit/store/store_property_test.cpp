// Compares the store with a byte array per volume, under random records, faults and changes of owner.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/store_harness.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

constexpr VolumeId kVolumeCount = 3;
constexpr uint64_t kVolumeSize = 512 * kKiB;

enum class Action {
    kWrite,
    kWriteBurst,
    kZeroRange,
    kDropVolume,
    kStartRead,
    kCheckAllocation,
    kRequestFlush,
    kAdvanceTime,
    kToggleObjectStore,
    kOverflowWriteBuffer,
    kToggleFetches,
    kDeposeOwner,
    kCrashOwners,
    kRestoreFromBucket,
    kHideSegments,
};

// An action, and the seed of its parameters.
using Step = std::pair<Action, uint32_t>;

class StoreChecker {
public:
    StoreChecker(uint64_t seed, const std::optional<StoreSettings>& settings)
        : simulation_(seed), harness_(simulation_, storage_, settings ? *settings : generate_settings()) {
        harness_.pool_capacity = simulation_.get_random().choose_from({2 * kMiB, 4 * kMiB, kGiB});
    }

    void run_step(Action action, uint32_t seed) {
        SimulationRandom random(seed);
        switch (action) {
            case Action::kWrite:
                return write_randomly(random);
            case Action::kWriteBurst:
                for (size_t count = random.generate_between(10, 150); count > 0; --count) write_randomly(random);
                return;
            case Action::kZeroRange:
                return apply_change({Operation::kZeroRange, generate_range(random, kVolumeSize)});
            case Action::kDropVolume:
                return apply_change({Operation::kDropVolume, {generate_range(random, kBlockSize).volume, 0, 0}});
            case Action::kStartRead:
                return start_read(generate_range(random, kVolumeSize));
            case Action::kCheckAllocation:
                return check_allocation(generate_range(random, kVolumeSize));
            case Action::kRequestFlush:
                return harness_.get_store().request_flush();
            case Action::kAdvanceTime:
                return simulation_.run_for(random.generate_log_duration(100us, 5s));
            case Action::kToggleObjectStore:
                storage_.is_object_store_paused = harness_.get_durable_state().is_copy_paused =
                    random.generate_bool(.4);
                return;
            case Action::kOverflowWriteBuffer:
                storage_.is_object_store_paused = true;
                run_step(Action::kWriteBurst, seed);
                return simulation_.run_for(2 * WriteCache::kFlushStallTimeout);
            case Action::kToggleFetches:
                harness_.get_durable_state().are_fetches_paused = random.generate_bool(.5);
                return;
            case Action::kDeposeOwner:
                return harness_.depose_owner();
            case Action::kCrashOwners:
                reads_.cancel_all();
                return harness_.crash_owners();
            case Action::kRestoreFromBucket:
                return restore_from_bucket();
            case Action::kHideSegments:
                return write_with_hidden_segments(random);
        }
    }

    // Checks all the data before and after a flush and a crash, then that deleting it leaves no segment behind.
    void check_final_state() {
        harness_.get_durable_state().are_fetches_paused = false;
        check_contents();
        storage_.is_object_store_paused = harness_.get_durable_state().is_copy_paused = false;
        check_contents();
        harness_.flush_records();
        check_contents();
        RC_ASSERT(simulation_.run_until([this] { return open_read_counts_[harness_.get_durable_state().epoch] == 0; }));
        run_step(Action::kCrashOwners, 0);
        check_contents();
        for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) apply_change({Operation::kDropVolume, {volume}});
        harness_.flush_records();
        RC_ASSERT(simulation_.run_until([this] { return storage_.segments.empty(); }));
        RC_ASSERT(wrong_read_count_ == 0U);
    }

private:
    struct Range {
        VolumeId volume = 0;
        uint64_t offset = 0;
        uint64_t length = 0;
    };
    struct Change {
        Operation operation;
        Range range;
        Buffer payload;
    };

    StoreSettings generate_settings() {
        SimulationRandom& random = simulation_.get_random();
        return {.strip_size = random.choose_from({16 * kKiB, 40 * kKiB, 256 * kKiB}),
                .flush_age = random.choose_from<Duration>({20ms, 30s}),
                .write_buffer_size = random.choose_from({32 * kKiB, 256 * kKiB, 16 * kMiB}),
                .map_cache_size = random.choose_from({1 * kKiB, 16 * kKiB, 16 * kMiB}),
                .collection_step_size = random.choose_from({4 * kKiB, 64 * kKiB, kGiB})};
    }

    static Range generate_range(SimulationRandom& random, uint64_t max_length) {
        const uint64_t unit = random.choose_from({kSectorSize, kBlockSize});
        const uint64_t limit = random.choose_from<uint64_t>({kBlockSize, std::min(16 * kKiB, max_length), max_length});
        const uint64_t length = unit * random.generate_between(1, limit / unit);
        return {static_cast<VolumeId>(random.generate_between(1, kVolumeCount)),
                unit * random.generate_between(0, (kVolumeSize - length) / unit), length};
    }

    std::span<uint8_t> get_expected_bytes(const Range& range) {
        return std::span(volumes_[range.volume - 1]).subspan(range.offset, range.length);
    }

    void write_randomly(SimulationRandom& random) {
        const Range range = generate_range(random, kMaxRecordPayload);
        const Buffer payload = make_random_buffer(range.length, random.generate_uint64());
        if (random.generate_bool(0.3)) std::fill(payload.begin() + 16, payload.end(), payload.data()[0]);
        apply_change({Operation::kWrite, range, payload});
    }

    void apply_change(const Change& change) {
        const Range& range = change.range;
        harness_.apply_record(change.operation, range.volume, range.offset, range.length, change.payload);
        update_model(changes_.emplace_back(change));
    }

    void update_model(const Change& change) {
        const bool is_drop = change.operation == Operation::kDropVolume;
        const auto bytes = get_expected_bytes(is_drop ? Range{change.range.volume, 0, kVolumeSize} : change.range);
        std::ranges::fill(bytes, 0);
        std::ranges::copy(change.payload, bytes.begin());
    }

    void restore_from_bucket() {
        reads_.cancel_all();
        harness_.restore_from_bucket();
        changes_.resize(harness_.get_durable_state().get_last_sequence());
        for (Bytes& volume : volumes_) std::ranges::fill(volume, 0);
        for (const Change& change : changes_) update_model(change);
    }

    // Blocks, map pages and footers are unreadable for a while, which must cause no lasting loss.
    void write_with_hidden_segments(SimulationRandom& random) {
        run_step(Action::kCrashOwners, 0);
        simulation_.run_for(random.generate_log_duration(100us, 1s));
        for (const auto& [id, strips] : storage_.segments) {
            if (random.generate_bool(0.3)) storage_.hidden_segments.insert(id);
        }
        for (size_t count = random.generate_below(30); count > 0; --count) {
            using enum Action;
            const Action action = random.choose_from(
                {kWrite, kWriteBurst, kZeroRange, kRequestFlush, kAdvanceTime, kAdvanceTime, kCrashOwners});
            run_step(action, random.generate_uint64());
        }
        storage_.hidden_segments.clear();
        simulation_.run_for(10s);
    }

    // The read runs beside the following steps. It must return the state after some record applied meanwhile.
    void start_read(const Range& range) {
        const auto initial = get_expected_bytes(range);
        size_t& open_count = ++open_read_counts_[harness_.get_durable_state().epoch];
        reads_.spawn(forward_result(harness_.get_store().read(range.volume, range.offset, range.length),
                                    [this, &open_count, range, first = changes_.size(),
                                     initial = Bytes(initial.begin(), initial.end())](auto result) {
                                        --open_count;
                                        if (!result.ok() || !is_snapshot(range, initial, first, *result))
                                            ++wrong_read_count_;
                                    }));
    }

    bool is_snapshot(const Range& range, Bytes expected, size_t first_change_index, ByteSpan actual) const {
        for (const auto& [operation, changed, payload] : std::span(changes_).subspan(first_change_index)) {
            if (std::ranges::equal(expected, actual)) return true;
            if (changed.volume != range.volume) continue;
            const uint64_t length = operation == Operation::kDropVolume ? kVolumeSize : changed.length;
            const uint64_t end = std::min(range.offset + range.length, changed.offset + length);
            for (uint64_t offset = std::max(range.offset, changed.offset); offset < end; ++offset) {
                expected[offset - range.offset] = payload.empty() ? 0 : payload.data()[offset - changed.offset];
            }
        }
        return std::ranges::equal(expected, actual);
    }

    void check_allocation(Range range) {
        while (range.length > 0) {
            const auto extents = simulation_.run_task(
                harness_.get_executor(), harness_.get_store().get_allocation(range.volume, range.offset, range.length));
            RC_ASSERT(extents.ok() && !extents->empty());
            for (const AllocationExtent& extent : *extents) {
                RC_ASSERT(extent.length > 0U && extent.length <= range.length);
                const auto bytes = get_expected_bytes({range.volume, range.offset, extent.length});
                RC_ASSERT(extent.is_allocated || std::ranges::count(bytes, 0) == std::ssize(bytes));
                range.offset += extent.length;
                range.length -= extent.length;
            }
        }
    }

    void check_contents() {
        for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
            const Result<Buffer> bytes = harness_.read(volume, 0, kVolumeSize);
            RC_ASSERT(bytes.ok());
            RC_ASSERT(std::ranges::equal(*bytes, volumes_[volume - 1]));
        }
    }

    Simulation simulation_;
    FakeSegmentStorage storage_{simulation_.get_random()};
    StoreHarness harness_;
    std::vector<Bytes> volumes_{kVolumeCount, Bytes(kVolumeSize)};
    std::vector<Change> changes_;  // Element `index` has sequence `index + 1`.
    size_t wrong_read_count_ = 0;
    std::map<Epoch, size_t> open_read_counts_;
    TaskScope reads_{harness_.get_executor()};
};

void check_random_steps(uint64_t seed, const std::optional<StoreSettings>& settings) {
    const auto action = rc::gen::weightedElement<Action>({{20, Action::kWrite},
                                                          {10, Action::kWriteBurst},
                                                          {8, Action::kZeroRange},
                                                          {1, Action::kDropVolume},
                                                          {20, Action::kStartRead},
                                                          {3, Action::kCheckAllocation},
                                                          {8, Action::kRequestFlush},
                                                          {25, Action::kAdvanceTime},
                                                          {5, Action::kToggleObjectStore},
                                                          {2, Action::kOverflowWriteBuffer},
                                                          {3, Action::kToggleFetches},
                                                          {2, Action::kDeposeOwner},
                                                          {2, Action::kCrashOwners},
                                                          {1, Action::kRestoreFromBucket},
                                                          {2, Action::kHideSegments}});
    const auto step = rc::gen::pair(action, rc::gen::noShrink(rc::gen::resize(100, rc::gen::arbitrary<uint32_t>())));
    const auto steps = *rc::gen::scale(3, rc::gen::container<std::vector<Step>>(step));
    StoreChecker checker(seed, settings);
    for (const auto& [next_action, step_seed] : steps) checker.run_step(next_action, step_seed);
    checker.check_final_state();
}

RC_GTEST_PROP(StoreProperty, MatchesModel, (uint64_t seed)) { check_random_steps(seed, std::nullopt); }

RC_GTEST_PROP(StoreProperty, MatchesModelAtTheLimitsOfEachSetting, (uint64_t seed)) {
    check_random_steps(seed, StoreSettings{.strip_size = *rc::gen::element(64 * kKiB, 64 * kMiB),
                                           .flush_age = *rc::gen::element<Duration>(10ms, 24h),
                                           .collection_step_size = *rc::gen::element(4 * kKiB, 1024 * kGiB)});
}

}  // namespace
}  // namespace vdarray
