// Compares the store with a byte array per dataset, under random records, snapshots, clones, faults and changes of
// owner.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <ranges>

#include "store/manifest.h"
#include "support/dataset_catalog.h"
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
    kTakeSnapshot,
    kClone,
    kRollBack,
    kRemoveDataset,
    kCheckChanges,
    kTakeOverWithOldCatalog,
};

// For RapidCheck, which prints the steps of a counterexample.
[[maybe_unused]] std::ostream& operator<<(std::ostream& stream, Action action) {
    return stream << static_cast<int>(action);
}

// An action, and the seed of its parameters.
using Step = std::pair<Action, uint32_t>;

class StoreChecker {
public:
    StoreChecker(uint64_t seed, const std::optional<StoreSettings>& settings)
        : simulation_(seed), harness_(simulation_, storage_, settings ? *settings : generate_settings()) {
        harness_.pool_capacity = simulation_.get_random().choose_from({2 * kMiB, 4 * kMiB, kGiB});
        for (VolumeId volume = 1; volume <= kVolumeCount; ++volume)
            datasets_[{BranchId{volume}}].family = FamilyId{volume};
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
                return apply_change({Operation::kZeroRange, generate_range(random, select_head(random), kVolumeSize)});
            case Action::kDropVolume:
                return discard_volume(select_head(random));
            case Action::kStartRead:
                return start_read(generate_range(random, select_dataset(random), kVolumeSize));
            case Action::kCheckAllocation:
                return check_changes(generate_range(random, select_dataset(random), kVolumeSize), std::nullopt);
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
            case Action::kTakeSnapshot:
                return take_snapshot(random);
            case Action::kClone:
            case Action::kRollBack:
                return add_branch(select_dataset(random), action == Action::kRollBack);
            case Action::kRemoveDataset:
                if (const VolumeDataset dataset = select_dataset(random);
                    !dataset.is_head() || list_heads().size() > 1) {
                    remove_dataset(dataset);
                }
                return;
            case Action::kCheckChanges: {
                const Range range = generate_range(random, select_dataset(random), kVolumeSize);
                return check_changes(range, select_dataset(random, datasets_.at(range.dataset).family));
            }
            case Action::kTakeOverWithOldCatalog:
                return take_over_with_old_catalog(random);
        }
    }

    // Checks all the data before and after a flush and a crash, then that deleting it leaves no segment behind.
    void check_final_state() {
        harness_.get_durable_state().are_fetches_paused = false;
        check_contents();
        storage_.is_object_store_paused = harness_.get_durable_state().is_copy_paused = false;
        check_contents();
        flush_backlog();
        check_contents();
        RC_ASSERT(simulation_.run_until([this] { return open_read_counts_[harness_.get_durable_state().epoch] == 0; }));
        run_step(Action::kCrashOwners, 0);
        check_contents();
        if (catalog_.get_last_generation() == 0) {
            for (const BranchId branch : list_heads()) apply_change({Operation::kDropVolume, {{branch}}});
        } else {
            while (!datasets_.empty()) remove_dataset(datasets_.begin()->first);
        }
        harness_.flush_records();
        RC_ASSERT(simulation_.run_until([this] { return storage_.segments.empty(); }));
        RC_ASSERT(wrong_read_count_ == 0U);
    }

private:
    struct Range {
        VolumeDataset dataset;
        uint64_t offset = 0;
        uint64_t length = 0;
    };
    struct Change {
        Operation operation;
        Range range;
        Buffer payload;
        Generation generation = 0;
    };
    struct DatasetModel {
        Bytes bytes = Bytes(kVolumeSize);
        // Of the last change of each block. 0: none, or one that discarded all of it.
        std::vector<Sequence> block_sequences = std::vector<Sequence>(kVolumeSize / kBlockSize);
        FamilyId family{};
    };

    // The steps ignore backpressure, so the backlog can be many times the pool, which slows flush to its minimum rate.
    void flush_backlog() {
        harness_.get_store().request_flush();
        const auto get_unflushed_bytes = [this] { return harness_.get_store().get_status().usage.unflushed_bytes; };
        while (const uint64_t unflushed_bytes = get_unflushed_bytes())
            RC_ASSERT(simulation_.run_until([&] { return get_unflushed_bytes() != unflushed_bytes; }, 2min));
    }

    StoreSettings generate_settings() {
        SimulationRandom& random = simulation_.get_random();
        return {.strip_size = random.choose_from({16 * kKiB, 40 * kKiB, 256 * kKiB}),
                .flush_age = random.choose_from<Duration>({20ms, 30s}),
                .write_buffer_size = random.choose_from({32 * kKiB, 256 * kKiB, 16 * kMiB}),
                .map_cache_size = random.choose_from({1 * kKiB, 16 * kKiB, 16 * kMiB}),
                .collection_step_size = random.choose_from({4 * kKiB, 64 * kKiB, kGiB})};
    }

    std::vector<BranchId> list_heads() const {
        std::vector<BranchId> branches;
        for (const auto& [dataset, model] : datasets_) {
            if (dataset.is_head()) branches.push_back(dataset.branch);
        }
        return branches;
    }

    VolumeDataset select_head(SimulationRandom& random) const {
        const std::vector<BranchId> branches = list_heads();
        return {branches[random.generate_below(branches.size())]};
    }

    VolumeDataset select_dataset(SimulationRandom& random, std::optional<FamilyId> family = std::nullopt) const {
        for (;;) {
            const auto& [dataset, model] = *std::next(datasets_.begin(), random.generate_below(datasets_.size()));
            if (!family || model.family == family) return dataset;
        }
    }

    static Range generate_range(SimulationRandom& random, VolumeDataset dataset, uint64_t max_length) {
        const uint64_t unit = random.choose_from({kSectorSize, kBlockSize});
        const uint64_t limit = random.choose_from<uint64_t>({kBlockSize, std::min(16 * kKiB, max_length), max_length});
        const uint64_t length = unit * random.generate_between(1, limit / unit);
        return {dataset, unit * random.generate_between(0, (kVolumeSize - length) / unit), length};
    }

    std::span<uint8_t> get_expected_bytes(const Range& range) {
        return std::span(datasets_.at(range.dataset).bytes).subspan(range.offset, range.length);
    }

    void write_randomly(SimulationRandom& random) {
        const Range range = generate_range(random, select_head(random), kMaxRecordPayload);
        const Buffer payload = make_random_buffer(range.length, random.generate_uint64());
        if (random.generate_bool(0.3)) std::fill(payload.begin() + 16, payload.end(), payload.data()[0]);
        apply_change({Operation::kWrite, range, payload});
    }

    size_t count_datasets(FamilyId family) const {
        return std::ranges::count(datasets_ | std::views::values, family, &DatasetModel::family);
    }

    // A drop would also delete the other datasets of the family.
    void discard_volume(VolumeDataset head) {
        const bool can_drop = count_datasets(datasets_.at(head).family) == 1 && head.branch < kFirstDerivedBranchId;
        apply_change({can_drop ? Operation::kDropVolume : Operation::kZeroRange, {head, 0, kVolumeSize}});
    }

    void apply_change(Change change) {
        const Range range = change.range;
        harness_.apply_record(change.operation, range.dataset.branch, range.offset, range.length, change.payload);
        change.generation = catalog_.get_last_generation();
        changes_.push_back(std::move(change));
        update_model(datasets_.at(range.dataset), changes_.size());
    }

    void update_model(DatasetModel& model, Sequence sequence) const {
        const Change& change = changes_[sequence - 1];
        const uint64_t begin = change.range.offset;
        const uint64_t end = change.operation == Operation::kDropVolume ? kVolumeSize : begin + change.range.length;
        std::fill(model.bytes.begin() + begin, model.bytes.begin() + end, 0);
        std::ranges::copy(change.payload, model.bytes.begin() + begin);
        for (uint64_t offset = begin - begin % kBlockSize; offset < end; offset += kBlockSize) {
            const bool is_discarded = change.payload.empty() && begin <= offset && offset + kBlockSize <= end;
            model.block_sequences[offset / kBlockSize] = is_discarded ? 0 : sequence;
        }
    }

    // A snapshot of no branch is like one of other volumes, or an abandoned one.
    void take_snapshot(SimulationRandom& random) {
        old_trees_.push_back(harness_.get_version_tree());
        std::vector<BranchId> branches = list_heads();
        std::erase_if(branches, [&](BranchId) { return random.generate_bool(0.4); });
        const Generation generation = catalog_.take_snapshot(branches);
        changes_.push_back({Operation::kMarker});
        for (const BranchId branch : branches) datasets_[{branch, generation}] = datasets_.at({branch});
    }

    void add_branch(VolumeDataset origin, bool replaces_head) {
        if (origin.is_head()) return;
        const BranchId branch = catalog_.clone_snapshot(origin);
        origins_[branch] = origin;
        datasets_[{branch}] = datasets_.at(origin);
        if (replaces_head) remove_dataset({origin.branch});
    }

    void remove_dataset(VolumeDataset dataset) {
        datasets_.erase(dataset);
        catalog_.remove_dataset(dataset);
        changes_.resize(harness_.get_durable_state().get_last_sequence());  // The last dataset of a family adds a drop.
    }

    void take_over_with_old_catalog(SimulationRandom& random) {
        const std::shared_ptr<const VersionTree> tree = harness_.get_version_tree();
        run_step(Action::kCrashOwners, 0);
        harness_.set_version_tree(old_trees_[random.generate_below(old_trees_.size())]);
        simulation_.run_for(random.generate_log_duration(100ms, 10s));
        harness_.set_version_tree(tree);
    }

    DatasetModel replay_changes(VolumeDataset dataset) const {
        const auto origin = origins_.find(dataset.branch);
        DatasetModel model = origin == origins_.end() ? DatasetModel{.family = get_first_branch_family(dataset.branch)}
                                                      : replay_changes(origin->second);
        for (Sequence sequence = 1; sequence <= changes_.size(); ++sequence) {
            const Change& change = changes_[sequence - 1];
            if (change.range.dataset.branch == dataset.branch &&
                (dataset.is_head() || change.generation < dataset.generation)) {
                update_model(model, sequence);
            }
        }
        return model;
    }

    void restore_from_bucket() {
        reads_.cancel_all();
        Checkpoint& checkpoint = harness_.get_durable_state().copied_checkpoint;
        const Generation last_complete_generation = get_checkpoint_generation(checkpoint);
        set_checkpoint_generation(checkpoint, catalog_.get_last_generation());
        harness_.restore_from_bucket();
        // A restore repeats the deletions that its checkpoint can lack.
        for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
            if (count_datasets(FamilyId{volume}) == 0) harness_.apply_record(Operation::kDropVolume, volume, 0, 0);
        }
        const DurableShardState& state = harness_.get_durable_state();
        changes_.resize(state.checkpoint.flushed_sequence);
        changes_.resize(state.get_last_sequence());
        for (auto entry = datasets_.begin(); entry != datasets_.end();) {
            if (const VolumeDataset dataset = (entry++)->first; dataset.generation > last_complete_generation) {
                remove_dataset(dataset);
            } else {
                datasets_[dataset] = replay_changes(dataset);
            }
        }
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
            if (catalog_.get_last_generation() > 0 && random.generate_bool(0.4))
                run_step(random.choose_from({kTakeSnapshot, kClone, kRollBack, kRemoveDataset}), count);
        }
        storage_.hidden_segments.clear();
        simulation_.run_for(10s);
    }

    // The read runs beside the following steps. It must return the state after some record applied meanwhile.
    void start_read(const Range& range) {
        const auto initial = get_expected_bytes(range);
        size_t& open_count = ++open_read_counts_[harness_.get_durable_state().epoch];
        const TrafficClass traffic_class = changes_.size() % 2 == 0 ? TrafficClass::kLowLatency : TrafficClass::kBulk;
        reads_.spawn(forward_result(harness_.get_store().read(range.dataset, range.offset, range.length, traffic_class),
                                    [this, &open_count, range, first = changes_.size(),
                                     initial = Bytes(initial.begin(), initial.end())](auto result) {
                                        --open_count;
                                        if (absl::IsNotFound(result.status()) && !datasets_.contains(range.dataset))
                                            return;
                                        if (!result.ok() || !is_snapshot(range, initial, first, *result))
                                            ++wrong_read_count_;
                                    }));
    }

    bool is_snapshot(const Range& range, Bytes expected, size_t first_change_index, ByteSpan actual) const {
        for (const auto& [operation, changed, payload, generation] : std::span(changes_).subspan(first_change_index)) {
            if (std::ranges::equal(expected, actual)) return true;
            if (changed.dataset != range.dataset) continue;
            const uint64_t length = operation == Operation::kDropVolume ? kVolumeSize : changed.length;
            const uint64_t end = std::min(range.offset + range.length, changed.offset + length);
            for (uint64_t offset = std::max(range.offset, changed.offset); offset < end; ++offset) {
                expected[offset - range.offset] = payload.empty() ? 0 : payload.data()[offset - changed.offset];
            }
        }
        return std::ranges::equal(expected, actual);
    }

    bool is_block_zero(VolumeDataset dataset, size_t index) {
        return std::ranges::max(get_expected_bytes({dataset, index * kBlockSize, kBlockSize})) == 0;
    }

    // Without `base_dataset`, checks the allocation.
    void check_changes(Range range, std::optional<VolumeDataset> base_dataset) {
        Store& store = harness_.get_store();
        const std::vector<Sequence>& sequences = datasets_.at(range.dataset).block_sequences;
        const std::vector<Sequence> base_sequences =
            base_dataset ? datasets_.at(*base_dataset).block_sequences : std::vector<Sequence>(sequences.size());
        while (range.length > 0) {
            const auto extents = simulation_.run_task(
                harness_.get_executor(),
                base_dataset ? store.get_changes(range.dataset, *base_dataset, range.offset, range.length)
                             : store.get_allocation(range.dataset, range.offset, range.length));
            RC_ASSERT(extents.ok() && !extents->empty());
            for (const AllocationExtent& extent : *extents) {
                RC_ASSERT(extent.length > 0U && extent.length <= range.length);
                for (size_t index = range.offset / kBlockSize; index * kBlockSize < range.offset + extent.length;
                     ++index) {
                    // Flush stores no block that partial discards have zeroed.
                    if (!extent.is_allocated && is_block_zero(range.dataset, index) &&
                        (!base_dataset || is_block_zero(*base_dataset, index)))
                        continue;
                    RC_ASSERT(extent.is_allocated == (sequences[index] != base_sequences[index]));
                }
                range.offset += extent.length;
                range.length -= extent.length;
            }
        }
    }

    void check_contents() {
        for (const auto& [dataset, model] : datasets_) {
            const Result<Buffer> bytes = harness_.read_dataset(dataset, 0, kVolumeSize);
            RC_ASSERT(bytes.ok());
            RC_ASSERT(std::ranges::equal(*bytes, model.bytes));
        }
    }

    Simulation simulation_;
    FakeSegmentStorage storage_{simulation_.get_random()};
    StoreHarness harness_;
    DatasetCatalog catalog_{harness_, kVolumeCount};
    std::vector<std::shared_ptr<const VersionTree>> old_trees_{harness_.get_version_tree()};
    std::map<VolumeDataset, DatasetModel> datasets_;
    std::map<BranchId, VolumeDataset> origins_;
    std::vector<Change> changes_;  // Element `index` has sequence `index + 1`.
    size_t wrong_read_count_ = 0;
    std::map<Epoch, size_t> open_read_counts_;
    TaskScope reads_{harness_.get_executor()};
};

rc::Gen<Action> generate_basic_action() {
    return rc::gen::weightedElement<Action>({{20, Action::kWrite},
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
}

void check_random_steps(uint64_t seed, const rc::Gen<Action>& action,
                        const std::optional<StoreSettings>& settings = std::nullopt) {
    const auto step = rc::gen::pair(action, rc::gen::noShrink(rc::gen::resize(100, rc::gen::arbitrary<uint32_t>())));
    const auto steps = *rc::gen::scale(3, rc::gen::container<std::vector<Step>>(step));
    StoreChecker checker(seed, settings);
    for (const auto& [next_action, step_seed] : steps) checker.run_step(next_action, step_seed);
    checker.check_final_state();
}

RC_GTEST_PROP(StoreProperty, MatchesModel, (uint64_t seed)) { check_random_steps(seed, generate_basic_action()); }

RC_GTEST_PROP(StoreProperty, MatchesModelWithSnapshots, (uint64_t seed)) {
    const auto snapshot_action = rc::gen::weightedElement<Action>({{6, Action::kTakeSnapshot},
                                                                   {3, Action::kClone},
                                                                   {3, Action::kRollBack},
                                                                   {12, Action::kRemoveDataset},
                                                                   {6, Action::kCheckChanges},
                                                                   {1, Action::kTakeOverWithOldCatalog}});
    check_random_steps(seed, rc::gen::weightedOneOf<Action>({{2, generate_basic_action()}, {1, snapshot_action}}));
}

RC_GTEST_PROP(StoreProperty, MatchesModelAtTheLimitsOfEachSetting, (uint64_t seed)) {
    check_random_steps(seed, generate_basic_action(),
                       StoreSettings{.strip_size = *rc::gen::element(64 * kKiB, 64 * kMiB),
                                     .flush_age = *rc::gen::element<Duration>(10ms, 24h),
                                     .collection_step_size = *rc::gen::element(4 * kKiB, 1024 * kGiB)});
}

}  // namespace
}  // namespace vdarray
