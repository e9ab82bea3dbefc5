#include "drive/log_device.h"

#include <spdlog/spdlog.h>

#include "common/bytes.h"
#include "drive/foreign_data.h"
#include "drive/log_recovery.h"
#include "drive/superblock_rebuild.h"
#include "format/backlog_index.h"

namespace vdarray {
namespace {

// Bounds how long damage to the last writes could pass for an unfinished write.
constexpr Duration kPositionStoreInterval = 1s;
// Bounds the memory of fragments that wait for a slow device.
constexpr uint64_t kMaxUnwrittenBytes = 64 * kMiB;
constexpr uint64_t kMaxReserveDivisor = 4;
constexpr size_t kReservedWindowCount = 3;  // One for the owner, and the others for takeovers.
constexpr uint64_t kFlushThresholdDivisor = 4;
// A window of FragmentIndex has capacity for all its records, of which a drive normally gets 5 in 7.
constexpr uint64_t kIndexBytesPerFragment = sizeof(IndexedFragment) * 7 / 5;
constexpr size_t kMaxLostFragmentHeadersSize = 8 * kMiB;  // Half of the largest reply.

void append_log_id(std::vector<uint64_t>& log_ids, uint64_t log_id) {
    if (std::ranges::count(log_ids, log_id) > 0) return;
    if (log_ids.size() >= kMaxFormerLogIdCount) log_ids.erase(log_ids.begin());
    log_ids.push_back(log_id);
}

// Format version 3 stored each serial number as the revision of an entry with one of these sources.
void move_legacy_beacon_serial_numbers(Superblock& superblock) {
    for (size_t controller = 0; controller < kControllerCount; ++controller) {
        const auto entry = std::ranges::find(superblock.log_progress, LogProgressEntry::kRefusalSource + 1 + controller,
                                             &LogProgressEntry::source);
        if (entry == superblock.log_progress.end()) continue;
        superblock.beacon_serial_numbers[controller] = entry->progress.revision;
        superblock.log_progress.erase(entry);
    }
}

}  // namespace

LogDevice::LogDevice(Executor& executor, FailStopDisk& disk, LogMetrics& metrics, uint64_t memory_bytes)
    : executor_(executor),
      disk_(disk),
      metrics_(metrics),
      max_fragment_count_(memory_bytes / 2 / kIndexBytesPerFragment),
      stored_superblock_(executor, disk, kSuperblockRegion),
      lease_(executor, disk, stored_superblock_),
      ring_(disk, superblock_),
      scope_(executor) {}

LogDevice::Shard& LogDevice::get_shard(ShardId shard) {
    return shards_.try_emplace(shard, executor_, disk_, shard).first->second;
}

Task<Status> LogDevice::open(uint16_t drive_index, Random& random,
                             std::function<Status(FeatureVersion)> accept_feature_version) {
    if (disk_.get_size() < kLogRingOffset + kMinLogRingSize) {
        co_return make_error(StatusCode::kFailedPrecondition,
                             "the log device has {} bytes and needs at least {}; raise log.device_size",
                             disk_.get_size(), kLogRingOffset + kMinLogRingSize);
    }
    const Status recovery = co_await load_superblock(drive_index, random);
    if (absl::IsFailedPrecondition(recovery)) co_return recovery;
    if (accept_feature_version) CO_RETURN_IF_ERROR(accept_feature_version(superblock_.feature_version));
    if (!recovery.ok()) format(recovery, {drive_index}, random);
    const bool is_blank = !recovery.ok() || apply_next_slot(drive_index, random);
    CO_RETURN_IF_ERROR(co_await lease_.acquire(superblock_));
    if (!is_blank) CO_RETURN_IF_ERROR(co_await recover(random));
    superblock_.disk_id = disk_.get_properties().disk_id;
    ++superblock_.boot_number;
    superblock_.durable_position = superblock_.boot_position;
    boot_id_ = random.generate_id();
    record_boot();
    co_await stored_superblock_.wait_until_durable(store_superblock());
    if (LogHead* head = disk_.get_external_head(); head != nullptr && head->device_id != superblock_.device_id)
        *head = {superblock_.device_id, superblock_.log_generation};
    durable_tail_position_ = superblock_.tail_position;
    writer_.emplace(executor_, ring_, metrics_, superblock_.boot_position);
    scope_.spawn(store_positions_periodically());
    co_return Status();
}

void LogDevice::record_boot() {
    if (superblock_.feature_version < kSecondFeatureVersion) return;
    if (!superblock_.history) superblock_.history = {superblock_.boot_position};
    std::vector<LogHistory::Boot>& boots = superblock_.history->boots;
    if (!boots.empty() && boots.back().boot_id == boot_id_) return;
    if (!boots.empty()) boots.back().end_position = superblock_.boot_position;
    if (boots.size() >= kMaxRecordedBootCount) {
        // The device counts as an old copy for a shard whose root names an omitted boot.
        const auto unnamed_boot = std::ranges::find_if(boots, [this](const LogHistory::Boot& boot) {
            return !is_named_by_root({superblock_.log_id, boot.boot_id});
        });
        boots.erase(unnamed_boot == boots.end() ? boots.begin() : unnamed_boot);
    }
    boots.push_back({boot_id_});
}

bool LogDevice::is_named_by_root(const Member& member) const {
    return !member.is_vacant() && std::ranges::any_of(shards_, [&](const auto& entry) {
        return entry.second.metadata.root && std::ranges::count(entry.second.metadata.root->members, member) > 0;
    });
}

bool LogDevice::apply_next_slot(uint16_t drive_index, Random& random) {
    const DriveSlot slot = get_slot();
    // The configuration file can list an unused spare as a drive.
    const bool is_unused_spare = slot.is_spare() && !superblock_.former_slot;
    const DriveSlot next_slot =
        std::exchange(superblock_.next_slot, {}).value_or(is_unused_spare ? DriveSlot{drive_index} : slot);
    superblock_.slot_generation = next_slot.generation;
    if (next_slot.index == slot.index) return false;
    const FormerSlot former_slot{superblock_.array_id, slot.index};
    format({}, next_slot, random);
    if (next_slot.is_spare()) superblock_.former_slot = former_slot;
    return true;
}

Task<> LogDevice::store_next_slot(DriveSlot slot) {
    superblock_.next_slot = slot;
    return stored_superblock_.wait_until_durable(store_superblock());
}

// Errors: kNotFound (blank), kDataLoss (corrupt) and kFailedPrecondition (refused, and left unchanged).
Task<Status> LogDevice::load_superblock(uint16_t drive_index, Random& random) {
    Future<Status> signature_check = start_task(scope_, check_no_foreign_signature(disk_));
    Result<Superblock> superblock = co_await stored_superblock_.load_value<Superblock>();
    CO_RETURN_IF_ERROR(co_await signature_check);
    if (superblock.ok()) {
        superblock_ = *std::move(superblock);
        if (superblock_.disk_id == 0) move_legacy_beacon_serial_numbers(superblock_);
        co_return validate_superblock(drive_index);
    }
    CO_RETURN_IF_ERROR(co_await check_no_foreign_data(disk_));
    if (!absl::IsDataLoss(superblock.status())) co_return superblock.status();
    std::optional<Superblock> rebuilt_superblock = co_await rebuild_superblock(disk_);
    if (!rebuilt_superblock) co_return superblock.status();
    superblock_ = *std::move(rebuilt_superblock);
    // Without the durable position, damage to the last writes would pass for unfinished writes.
    record_corruption(superblock.status(), random);
    std::erase(superblock_.former_log_ids, 0);
    co_return validate_superblock(drive_index);
}

Task<Status> LogDevice::recover(Random& random) {
    Status metadata_damage;
    for (const ShardId shard : std::exchange(superblock_.shards, {})) {
        const Status status = co_await load_shard(shard);
        if (absl::IsFailedPrecondition(status)) co_return status;
        if (status.ok()) superblock_.shards.push_back(shard);
        metadata_damage.Update(status);
    }
    if (get_array_id() == 0 && !metadata_damage.ok()) {  // The fragments belong to no known array.
        format(metadata_damage, get_slot(), random);
        co_return Status();
    }
    co_await repair_metadata(0ns);

    const RecoveredRing ring =
        co_await recover_ring(ring_, superblock_, [this](const RecordHeader& header, FragmentLocation location) {
            Shard& shard = get_shard(header.shard);
            shard.index.recover_fragment({header, location}, shard.metadata.root);
            count_fragment(header, location.write_position);
        });
    for (const RecordHeader& header : ring.salvaged_headers) get_shard(header.shard).salvaged_headers.push_back(header);
    superblock_.boot_position = ring.head_position;
    const LogHead head = get_external_head();
    const bool is_copy = (superblock_.disk_id != 0 && superblock_.disk_id != disk_.get_properties().disk_id) ||
                         (ring.damage.ok() && std::tie(superblock_.log_generation, ring.head_position) <
                                                  std::tie(head.log_generation, head.position));
    if (is_copy) record_copy(random);
    if (!ring.damage.ok()) {
        record_corruption(ring.damage, random);
        superblock_.damage_end_position = ring.head_position;
        superblock_.intact_fragment_count = ring.intact_fragment_count;
    }
    if (!metadata_damage.ok()) {
        record_corruption(metadata_damage, random);
        superblock_.former_log_ids.clear();
        superblock_.copied_log_ids.clear();
    }
    flush_position_ = superblock_.damage_end_position;
    co_return Status();
}

LogHead LogDevice::get_external_head() const {
    const LogHead* head = disk_.get_external_head();
    return head != nullptr && head->device_id == superblock_.device_id ? *head : LogHead{};
}

void LogDevice::record_durable_write(LogPosition write_position) {
    acknowledged_position_ = std::max(acknowledged_position_, write_position + kBlockSize);
    if (LogHead* head = disk_.get_external_head())
        *head = {superblock_.device_id, superblock_.log_generation, acknowledged_position_};
}

// Under a new id the drive is no member, so its lack of a record proves nothing. Its fragments can still be read.
uint64_t LogDevice::replace_log_id(Random& random) {
    superblock_.log_generation = std::max(superblock_.log_generation, get_external_head().log_generation) + 1;
    return std::exchange(superblock_.log_id, random.generate_id());
}

void LogDevice::record_corruption(const Status& damage, Random& random) {
    spdlog::error("the log device is corrupt, and rejoins with its intact fragments: {}", get_message(damage));
    metrics_.corruptions.Increment();
    for (const uint64_t log_id : superblock_.copied_log_ids) append_log_id(superblock_.former_log_ids, log_id);
    append_log_id(superblock_.former_log_ids, replace_log_id(random));
}

void LogDevice::record_copy(Random& random) {
    spdlog::warn("the log device is a copy, and counts as failed until its drive group has admitted it");
    for (const uint64_t log_id : superblock_.former_log_ids) append_log_id(superblock_.copied_log_ids, log_id);
    append_log_id(superblock_.copied_log_ids, replace_log_id(random));
}

bool LogDevice::has_copied_catalog() {
    const std::optional<Root>& root = get_metadata(kCatalogShard).root;
    const size_t slot = superblock_.drive_index % kDriveGroupSize;
    return root && std::ranges::count(superblock_.copied_log_ids, root->members[slot].log_id) > 0;
}

Status LogDevice::validate_superblock(uint16_t drive_index) const {
    constexpr LogPosition kMaxPosition = LogPosition{1} << 62;
    const bool is_index_configured = drive_index != kSpareIndex && !get_slot().is_spare() && get_slot().generation == 0;
    if (is_index_configured && superblock_.drive_index != drive_index) {
        return make_error(StatusCode::kFailedPrecondition,
                          "the log device belongs to drive index {}, and this drive has index {}; correct log_path or "
                          "the order of the drives in the configuration file",
                          superblock_.drive_index, drive_index);
    }
    if (superblock_.ring_size > disk_.get_size() - kLogRingOffset) {
        return make_error(StatusCode::kFailedPrecondition,
                          "the log device was formatted with {} bytes and now has {}; restore its size, or replace it",
                          kLogRingOffset + superblock_.ring_size, disk_.get_size());
    }
    const auto is_valid_position = [this](LogPosition position) {
        return position % kBlockSize == 0 && position <= superblock_.tail_position + superblock_.ring_size;
    };
    const bool is_well_formed =
        is_valid_position(superblock_.durable_position) && is_valid_position(superblock_.damage_end_position) &&
        superblock_.former_log_ids.size() <= kMaxFormerLogIdCount && superblock_.log_id != 0 &&
        superblock_.ring_size >= kMinLogRingSize && superblock_.ring_size % kBlockSize == 0 &&
        superblock_.tail_position < kMaxPosition && superblock_.tail_position % kBlockSize == 0 &&
        superblock_.log_progress.size() <= kMaxLogProgressEntryCount &&
        std::ranges::all_of(superblock_.shards, is_valid_shard);
    return is_well_formed ? Status() : absl::DataLossError("the superblock has a value out of range");
}

Task<Status> LogDevice::load_shard(ShardId id) {
    Shard& shard = get_shard(id);
    if (shard.listing_generation) co_return make_error(StatusCode::kDataLoss, "shard {} is listed twice", id);
    Result<ShardMetadata> metadata = co_await shard.stored_metadata.load_value<ShardMetadata>();
    if (absl::IsFailedPrecondition(metadata.status())) co_return metadata.status();
    if (!metadata.ok() || metadata->promise.shard != id) {
        co_return make_error(StatusCode::kDataLoss, "both copies of the promise and root of shard {} are damaged", id);
    }
    shard.metadata = *std::move(metadata);
    shard.listing_generation = stored_superblock_.get_generation();
    if (shard.metadata.root) superblock_.array_id = shard.metadata.root->array_id;
    co_return Status();
}

// The new ring key and the empty shard list invalidate all earlier contents, so only the superblock is written.
void LogDevice::format(const Status& cause, DriveSlot slot, Random& random) {
    if (absl::IsDataLoss(cause)) {
        spdlog::error("the log device is corrupt and is reformatted as a blank one: {}", get_message(cause));
        metrics_.corruptions.Increment();
        metrics_.reformats.Increment();
    }
    shards_.clear();
    superblock_ = {.log_id = random.generate_id(),
                   .drive_index = slot.index,
                   .ring_size = (disk_.get_size() - kLogRingOffset) / kBlockSize * kBlockSize,
                   .ring_key = random.generate_id(),
                   .lock_id = disk_.get_properties().lock_id};
    superblock_.device_id = superblock_.log_id;
    superblock_.slot_generation = slot.generation;
}

void LogDevice::update_metadata(const ShardPromise& promise, std::optional<Root> root) {
    Shard& shard = get_shard(promise.shard);
    ShardMetadata& metadata = shard.metadata;
    const bool is_newer_root = root && (!metadata.root || root->get_version() > metadata.root->get_version());
    if (!is_newer_root && promise.epoch <= metadata.promise.epoch && promise.view <= metadata.promise.view) return;
    metadata.promise.epoch = std::max(metadata.promise.epoch, promise.epoch);
    metadata.promise.view = std::max(metadata.promise.view, promise.view);
    if (is_newer_root) {
        superblock_.array_id = root->array_id;
        metadata.root = std::move(root);
    }
    metadata.log = {superblock_.log_id,    superblock_.drive_index, superblock_.ring_size,      superblock_.ring_key,
                    superblock_.device_id, superblock_.disk_id,     superblock_.slot_generation};
    shard.stored_metadata.store_value(encode(metadata));
}

Task<> LogDevice::wait_until_metadata_durable(ShardId shard) {
    Shard& state = get_shard(shard);
    const MirroredValue::Generation generation = state.stored_metadata.get_generation();
    if (generation == 0) co_return;
    co_await state.stored_metadata.wait_until_durable(generation);
    // A region is listed only after it was written, so that a listed region with no intact copy proves corruption.
    if (!state.listing_generation) {
        superblock_.shards.push_back(shard);
        state.listing_generation = store_superblock();
    }
    co_await stored_superblock_.wait_until_durable(*state.listing_generation);
}

MirroredValue::Generation LogDevice::store_superblock() {
    has_unstored_log_progress_ = false;
    return stored_superblock_.store_value(encode(superblock_));
}

void LogDevice::record_log_progress(const LogProgressEntry& entry) {
    std::vector<LogProgressEntry>& entries = superblock_.log_progress;
    if (std::ranges::count(entries, entry) > 0) return;
    std::erase_if(entries, [&](const LogProgressEntry& other) {
        return other.drive_group == entry.drive_group && other.source == entry.source;
    });
    if (entries.size() >= kMaxKeptLogProgressEntryCount) entries.erase(entries.begin());
    entries.push_back(entry);
    has_unstored_log_progress_ = true;
}

// A drive that has restarted must not replace the evidence for the shards that have not admitted it.
void LogDevice::record_watermarks(const LogWatermarks& watermarks) {
    std::vector<LogWatermark>& former_watermarks = superblock_.former_watermarks;
    std::erase_if(former_watermarks, [this](const LogWatermark& former) { return !is_named_by_root(former.member); });
    for (size_t slot = 0; slot < kDriveGroupSize; ++slot) {
        const LogWatermark& watermark = watermarks[slot];
        LogWatermark& stored = superblock_.watermarks[slot];
        if (watermark.member == stored.member && watermark.position <= stored.position) continue;
        // The controller has not heard from the slot's later process yet.
        const auto former = std::ranges::find(former_watermarks, watermark.member, &LogWatermark::member);
        if (former != former_watermarks.end() && watermark.position <= former->position) continue;
        if (!is_named_by_root(watermark.member)) continue;
        if (former != former_watermarks.end()) former_watermarks.erase(former);
        if (watermark.member != stored.member && is_named_by_root(stored.member)) {
            if (superblock_.feature_version >= kSecondFeatureVersion) {
                if (former_watermarks.size() >= kMaxFormerWatermarkCount) continue;
                former_watermarks.push_back(stored);
            } else if (watermark.member.log_id == stored.member.log_id && watermark.position < stored.position) {
                continue;
            }
        }
        stored = watermark;
        has_unstored_log_progress_ = true;
    }
}

void LogDevice::raise_beacon_serial_numbers(const BeaconSerialNumbers& serial_numbers) {
    for (size_t controller = 0; controller < kControllerCount; ++controller) {
        if (serial_numbers[controller] <= superblock_.beacon_serial_numbers[controller]) continue;
        superblock_.beacon_serial_numbers[controller] = serial_numbers[controller];
        has_unstored_log_progress_ = true;
    }
}

Task<FeatureVersion> LogDevice::raise_feature_version(FeatureVersion version) {
    version = std::max(version, superblock_.feature_version);
    if (std::exchange(superblock_.feature_version, version) != version) {
        record_boot();
        store_superblock();
    }
    co_await stored_superblock_.wait_until_durable(stored_superblock_.get_generation());
    co_return version;
}

Task<> LogDevice::store_log_progress() {
    if (has_unstored_log_progress_) store_superblock();
    co_await stored_superblock_.wait_until_durable(stored_superblock_.get_generation());
}

Bytes LogDevice::encode_lost_fragment_headers(ShardId id) {
    Bytes bytes;
    for (const RecordHeader& header : get_shard(id).salvaged_headers) {
        if (needs_fragment(header) && bytes.size() < kMaxLostFragmentHeadersSize)
            std::ranges::copy(get_object_bytes(header), std::back_inserter(bytes));
    }
    return bytes;
}

bool LogDevice::needs_fragment(const RecordHeader& header) {
    const Shard& shard = get_shard(header.shard);
    const Root* root = shard.committed_root.get();
    // A late copy of a flushed record would pin the tail until the shard's next root.
    const bool is_flushed =
        root != nullptr && header.epoch <= root->epoch && header.sequence <= root->checkpoint.flushed_sequence;
    return !is_flushed && shard.index.find_fragment(header.epoch, header.sequence) == nullptr;
}

bool LogDevice::has_space(uint64_t fragments_size, const Append& request) const {
    if (fragments_size == 0) return true;
    const uint64_t size = get_used_bytes() + LogWriter::get_required_space(fragments_size);
    if (request.repair_epoch) return size <= ring_.get_size();
    // The rest of the reserve is never lent, so that a takeover can repair the tail without the bucket.
    if (request.may_use_reserve) return size <= get_capacity_bytes() + get_reserve_size(1);
    return size <= get_capacity_bytes() && fragments_.get_count() < max_fragment_count_ &&
           index_entries_.get_count() < get_max_index_entry_count() &&
           writer_->get_head_position() - writer_->get_durable_position() < kMaxUnwrittenBytes;
}

void LogDevice::count_fragment(const RecordHeader& header, LogPosition write_position) {
    fragments_.add_fragment(write_position);
    index_entries_.add_fragment(write_position, count_index_entries(header));
}

LogPosition LogDevice::store_fragment(const FragmentView& fragment) {
    const RecordHeader& header = fragment.header.record;
    ShardIndex& index = get_shard(header.shard).index;
    if (needs_fragment(header)) {
        const FragmentLocation location = writer_->append_fragment(fragment);
        index.insert_fragment({header, location});
        count_fragment(header, location.write_position);
        return location.write_position;
    }
    const IndexedFragment* stored = index.find_fragment(header.epoch, header.sequence);
    const bool is_in_flight = stored != nullptr && stored->location.write_position >= writer_->get_durable_position();
    return is_in_flight ? stored->location.write_position : FragmentIndex::kNoPosition;
}

void LogDevice::trim_shard(ShardId shard) { scope_.spawn(run_trim(shard)); }

Task<> LogDevice::run_trim(ShardId id) {
    Shard& shard = get_shard(id);
    auto root = std::make_shared<const Root>(*shard.metadata.root);
    // After a crash, the device must not report a root that needs records which it has freed.
    co_await wait_until_metadata_durable(id);
    if (shard.committed_root && shard.committed_root->get_version() > root->get_version()) co_return;
    shard.committed_root = root;
    if (std::exchange(shard.is_trimming, true)) co_return;
    do {
        root = shard.committed_root;
        co_await shard.index.trim_records(*root);
    } while (root != shard.committed_root);
    shard.is_trimming = false;
    co_await store_positions();
}

Task<> LogDevice::store_positions() {
    const LogPosition durable_position = writer_->get_durable_position();
    LogPosition tail_position = durable_position;
    for (const auto& [id, shard] : shards_) tail_position = std::min(tail_position, shard.index.get_oldest_position());
    if (tail_position < superblock_.damage_end_position) tail_position = superblock_.tail_position;
    const bool has_moved =
        tail_position != superblock_.tail_position || durable_position != superblock_.durable_position;
    if (!has_moved && !has_unstored_log_progress_) co_return;
    superblock_.tail_position = tail_position;
    superblock_.durable_position = durable_position;
    co_await stored_superblock_.wait_until_durable(store_superblock());
    durable_tail_position_ = std::max(durable_tail_position_, tail_position);
    fragments_.remove_fragments_before(durable_tail_position_);
    index_entries_.remove_fragments_before(durable_tail_position_);
}

Task<> LogDevice::store_positions_periodically() {
    for (;;) {
        co_await sleep_for(kPositionStoreInterval);
        if (co_await stored_superblock_.has_foreign_image()) co_return disk_.report_failure(make_other_writer_error());
        co_await store_positions();
    }
}

uint64_t LogDevice::get_reserve_size(size_t window_count) const {
    const uint64_t size = superblock_.shards.size() * LogWriter::get_required_space(kMaxUncommittedFragmentBytes);
    return std::min(window_count * size, ring_.get_size() / kMaxReserveDivisor);
}

uint64_t LogDevice::get_capacity_bytes() const { return ring_.get_size() - get_reserve_size(kReservedWindowCount); }

uint64_t LogDevice::get_effective_used_bytes() const {
    const double fill = std::max(static_cast<double>(fragments_.get_count()) / max_fragment_count_,
                                 static_cast<double>(index_entries_.get_count()) / get_max_index_entry_count());
    return std::max<uint64_t>(get_used_bytes(), std::min(1.0, fill) * get_capacity_bytes());
}

std::vector<ShardId> LogDevice::get_shards_to_flush() const {
    const LogPosition head_position = writer_->get_head_position();
    const uint64_t threshold = std::min(head_position, get_capacity_bytes() / kFlushThresholdDivisor);
    const LogPosition limit =
        std::max({flush_position_, head_position - threshold,
                  fragments_.get_position_of_newest(max_fragment_count_ / kFlushThresholdDivisor),
                  index_entries_.get_position_of_newest(get_max_index_entry_count() / kFlushThresholdDivisor)});
    std::vector<ShardId> shards;
    for (const auto& [id, shard] : shards_) {
        if (shard.index.get_oldest_position() < limit) shards.push_back(id);
    }
    std::ranges::sort(shards, {},
                      [this](ShardId id) { return std::pair(shards_.at(id).index.get_oldest_position(), id); });
    return shards;
}

void LogDevice::report_damage(LogPosition write_position) {
    if (write_position < std::max(get_tail_position(), reported_damage_end_)) return;
    spdlog::error("the log write at position {} is corrupt; requesting a flush of every shard", write_position);
    metrics_.corruptions.Increment();
    request_flush();
    reported_damage_end_ = flush_position_;
}

Task<> LogDevice::repair_metadata(Duration delay_per_shard) {
    size_t repaired_count = co_await stored_superblock_.repair_copies();
    for (auto& [id, shard] : shards_) {
        co_await sleep_for(delay_per_shard);
        repaired_count += co_await shard.stored_metadata.repair_copies();
    }
    if (repaired_count == 0) co_return;
    spdlog::warn("rewrote {} damaged or unfinished metadata copies on the log device", repaired_count);
    metrics_.repaired_metadata_copies.Increment(repaired_count);
}

std::vector<RootSummary> LogDevice::list_roots() const {
    std::vector<RootSummary> roots;
    for (const auto& [id, shard] : shards_) {
        if (const std::optional<Root>& root = shard.metadata.root)
            roots.push_back({id, root->epoch, root->revision, root->checkpoint.flushed_sequence, root->members});
    }
    return roots;
}

}  // namespace vdarray
