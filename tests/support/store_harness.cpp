#include "support/store_harness.h"

#include <algorithm>
#include <numeric>

#include "common/bytes.h"
#include "store/record_encoder.h"
#include "support/test_data.h"

namespace vdarray {
namespace {

constexpr size_t kBackgroundThreadCount = 2;
constexpr LatencyModel kLogLatency{100us, 2ms, 0.01, 200ms};
constexpr LatencyModel kCopyLatency{20ms, 60ms};

Task<> wait_until_cleared(const bool& flag) {
    while (flag) co_await sleep_for(10ms);
}

Task<> wait_until_cancelled() { co_await Promise<>().get_future(); }

}  // namespace

Task<> FakeSegmentStorage::wait_for_object_store() {
    co_await sleep_for(object_latency.generate_latency(random_) / 2);
    co_await wait_until_cleared(is_object_store_paused);
}

Task<> FakeSegmentStorage::write_segment(ShardAddress /*shard*/, SegmentId segment, SegmentData data) {
    const uint64_t size = segment.get_data_strip_count() * std::ranges::max(data.get_sizes());
    local_disk_bytes_ += size;
    ASSERT_INVARIANT(local_sizes_.emplace(segment, size).second, "segment number={} was written twice", segment.number);
    if (are_new_writes_held) held_writes.insert(segment);
    while (held_writes.contains(segment)) co_await sleep_for(10ms);
    co_await wait_for_object_store();
    for (size_t index = 0; index < segment.get_data_strip_count(); ++index) {
        Bytes& strip = segments[segment].emplace_back();
        strip.assign(data.get_strip(index).begin(), data.get_strip(index).end());
        strip.resize(std::ranges::max(data.get_sizes()));
    }
    co_await wait_for_object_store();
}

Task<Result<Buffer>> FakeSegmentStorage::read_strip(ShardAddress /*shard*/, StripRead read) {
    ++read_count;
    co_await sleep_for(read_latency.generate_latency(random_));
    co_await wait_until_cleared(are_reads_paused);
    while (unreachable_segments.contains(read.segment)) {
        co_await sleep_for(1s);
        if (read.has_retry_limit) co_return absl::UnavailableError("the segment is unreachable");
    }
    const auto segment = segments.find(read.segment);
    const bool is_falsely_absent = false_absence_count > 0;
    if (is_falsely_absent) --false_absence_count;
    if (is_falsely_absent || segment == segments.end() || hidden_segments.contains(read.segment))
        co_return make_error(StatusCode::kNotFound, "no segment {}", read.segment.number);
    const Bytes& strip = segment->second.at(read.strip_index);
    Bytes bytes;
    for (const ByteRange& range : read.ranges) {
        ASSERT_INVARIANT(range.offset + range.length <= strip.size(), "offset={} is out of range", range.offset);
        bytes.insert(bytes.end(), strip.begin() + range.offset, strip.begin() + range.offset + range.length);
    }
    if (!read.is_valid(bytes)) co_return make_error(StatusCode::kDataLoss, "corrupt segment {}", read.segment.number);
    co_return Buffer::copy_from(bytes);
}

Task<std::vector<SegmentId>> FakeSegmentStorage::delete_segments(ShardAddress /*shard*/, std::vector<SegmentId> ids,
                                                                 int /*max_attempt_count*/) {
    co_await wait_until_cleared(are_deletions_paused);
    for (const SegmentId& id : ids) local_disk_bytes_ -= std::exchange(local_sizes_[id], 0);
    co_await wait_for_object_store();
    for (const SegmentId& id : ids) segments.erase(id);
    co_await wait_for_object_store();
    co_return std::vector<SegmentId>();
}

Task<Result<std::vector<ListedSegment>>> FakeSegmentStorage::list_segments(ShardAddress /*shard*/,
                                                                           bool /*needs_all_strips*/) {
    co_await wait_for_object_store();
    if (is_listing_failing) co_return make_error(StatusCode::kUnavailable, "injected listing failure");
    std::vector<ListedSegment> ids;
    ids.reserve(segments.size());
    for (const auto& [id, strips] : segments) ids.push_back({id});
    co_await wait_for_object_store();
    co_return ids;
}

uint64_t FakeSegmentStorage::get_stored_bytes() const {
    uint64_t size = 0;
    for (const auto& [id, strips] : segments) size += strips.size() * strips.front().size();
    return size;
}

size_t FakeSegmentStorage::corrupt_bytes(ByteSpan pattern) {
    size_t count = 0;
    for (auto& [id, strips] : segments) {
        for (Bytes& strip : strips) {
            for (auto match = std::ranges::search(strip, pattern); !match.empty();
                 match = std::ranges::search(strip, pattern)) {
                *match.begin() ^= 1;
                ++count;
            }
        }
    }
    return count;
}

FakeStoreLog::FakeStoreLog(SimulationRandom& random, DurableShardState& state)
    : random_(random),
      state_(state),
      epoch_(state.epoch),
      last_recovered_sequence_(state.get_last_sequence()),
      next_header_sequence_(state.checkpoint.flushed_sequence + 1) {}

Task<> FakeStoreLog::confirm_epoch() {
    co_await sleep_for(kLogLatency.generate_latency(random_));
    if (state_.epoch != epoch_) co_await wait_until_cancelled();
}

Task<> FakeStoreLog::scan_recovered_headers(HeaderConsumer consumer) {
    co_await confirm_epoch();
    for (; next_header_sequence_ <= last_recovered_sequence_; ++next_header_sequence_) {
        if (random_.generate_bool(0.001)) co_await confirm_epoch();
        consumer(state_.unflushed_records.at(next_header_sequence_ - state_.checkpoint.flushed_sequence - 1).header);
    }
}

Task<std::vector<Record>> FakeStoreLog::read_records(std::vector<Sequence> sequences) {
    co_await wait_until_cleared(state_.are_fetches_paused);
    co_return co_await copy_records(std::move(sequences));
}

Task<std::vector<Record>> FakeStoreLog::copy_records(std::vector<Sequence> sequences) {
    co_await confirm_epoch();
    std::vector<Record> records;
    for (const Sequence sequence : sequences) {
        if (sequence <= state_.checkpoint.flushed_sequence) co_await wait_until_cancelled();
        records.push_back(state_.unflushed_records.at(sequence - state_.checkpoint.flushed_sequence - 1));
    }
    co_return records;
}

Task<std::vector<Record>> FakeStoreLog::load_records(RecordRun run) {
    std::vector<Sequence> sequences(run.last_sequence + 1 - run.first_sequence);
    std::iota(sequences.begin(), sequences.end(), run.first_sequence);
    return copy_records(std::move(sequences));
}

Task<> FakeStoreLog::commit_checkpoint(Checkpoint checkpoint, bool /*is_latest*/) {
    ASSERT_INVARIANT(checkpoint.state.size() <= kMaxCheckpointStateSize, "state size={}", checkpoint.state.size());
    co_await confirm_epoch();
    ASSERT_INVARIANT(next_header_sequence_ > last_recovered_sequence_, "header {} is unread", next_header_sequence_);
    ASSERT_INVARIANT(checkpoint.flushed_sequence >= state_.checkpoint.flushed_sequence &&
                         checkpoint.segment_floor >= state_.checkpoint.segment_floor,
                     "the checkpoint at flushed_sequence={} regresses", checkpoint.flushed_sequence);
    const auto first = state_.unflushed_records.begin();
    state_.unflushed_records.erase(first, first + (checkpoint.flushed_sequence - state_.checkpoint.flushed_sequence));
    state_.checkpoint = std::move(checkpoint);
    co_await confirm_epoch();
}

Task<> FakeStoreLog::wait_until_checkpoint_is_copied() {
    co_await sleep_for(kCopyLatency.generate_latency(random_));
    co_await wait_until_cleared(state_.is_copy_paused);
    co_await confirm_epoch();
    state_.copied_checkpoint = state_.checkpoint;
}

StoreHarness::StoreHarness(Simulation& simulation, SegmentStorage& storage, StoreSettings settings,
                           Checkpoint checkpoint)
    : simulation_(simulation),
      process_(simulation.add_process(fmt::format("shard-{}", settings.shard), 1 + kBackgroundThreadCount)),
      storage_(storage),
      settings_(settings),
      config_{.store = {.strip_size = settings.strip_size,
                        .flush_age = settings.flush_age,
                        .collection_step_size = settings.collection_step_size}},
      state_{.checkpoint = checkpoint, .copied_checkpoint = checkpoint},
      scope_(get_executor()) {
    if (settings.is_encrypted) add_data_key();
    ciphers_.emplace_back(key_ring_, key_random_);
    for (size_t index = 1; index <= kBackgroundThreadCount; ++index) {
        background_threads_.push_back({&background_scopes_.emplace_back(process_.get_runtime(index).executor), &storage,
                                       &ciphers_.emplace_back(key_ring_, key_random_)});
    }
    depose_owner();
    scope_.spawn(report_pool_space());
}

void StoreHarness::add_data_key() {
    data_keys_.push_back(load_object<EncryptionKey>(make_random_buffer(sizeof(EncryptionKey), data_keys_.size())));
    key_ring_.set_keys(data_keys_, data_keys_.size());
}

void StoreHarness::depose_owner() {
    state_.epoch = Epoch::make(state_.epoch.get_counter() + 1, 0, 0);
    Owner& owner = owners_.emplace_back(Owner{std::make_unique<FakeStoreLog>(simulation_.get_random(), state_)});
    owner.write_cache = std::make_unique<WriteCache>(get_executor());
    owner.store = make_store({.runtime = process_.get_runtime(),
                              .config = config_,
                              .log = *owner.log,
                              .storage = storage_,
                              .cipher = ciphers_.front(),
                              .write_cache = *owner.write_cache,
                              .background_threads = background_threads_,
                              .bulk_read_threads = background_threads_,
                              .address = {.array_id = 1, .shard = settings_.shard},
                              .epoch = state_.epoch,
                              .checkpoint = state_.checkpoint,
                              .last_recovered_sequence = state_.get_last_sequence(),
                              .write_buffer_size = settings_.write_buffer_size,
                              .map_cache_size = settings_.map_cache_size,
                              .collection_budget = settings_.collection_budget});
    owner.store->set_version_tree(version_tree_);
}

void StoreHarness::crash_owners() {
    owners_.clear();
    depose_owner();
}

void StoreHarness::restore_from_bucket() {
    state_.checkpoint = state_.copied_checkpoint;
    state_.unflushed_records.clear();
    crash_owners();
}

void StoreHarness::apply_record(Operation operation, BranchId branch, uint64_t offset, uint64_t length,
                                Buffer payload) {
    const RecordHeader header{.epoch = state_.epoch,
                              .sequence = state_.get_last_sequence() + 1,
                              .offset = offset,
                              .length = length,
                              .is_encrypted = ciphers_.front().is_active() && !payload.empty(),
                              .branch = branch,
                              .operation = operation};
    Record& record = state_.unflushed_records.emplace_back(Record{header, std::move(payload)});
    encode_payload(record, version_tree_->get_family(branch), ciphers_.front(), encrypted_payloads_,
                   /*defers_compression=*/header.sequence % 3 == 0);
    get_store().apply(record);
}

Result<Buffer> StoreHarness::read_dataset(VolumeDataset dataset, uint64_t offset, uint32_t length) {
    return simulation_.run_task(get_executor(), get_store().read(dataset, offset, length));
}

void StoreHarness::flush_records() {
    get_store().request_flush();
    if (!simulation_.run_until([this] { return get_store().get_status().usage.unflushed_bytes == 0; }, 10min)) {
        throw std::runtime_error("the flush did not finish");
    }
}

double StoreHarness::get_counter(const std::string& name, const Metrics::Labels& labels) {
    return process_.get_metrics().get_counter(name, "", labels).Value();
}

Task<> StoreHarness::report_pool_space() {
    for (;;) {
        co_await sleep_for(config_.array.heartbeat_interval);
        for (const Owner& owner : owners_) {
            owner.store->set_pool_space(pool_space.value_or(
                PoolSpace::make(drive_groups.empty() ? std::vector{DriveGroupCapacity{pool_capacity}} : drive_groups,
                                owner.store->get_status().usage, segment_width)));
        }
    }
}

}  // namespace vdarray
