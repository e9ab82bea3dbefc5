#include "store/manifest.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <set>

#include "common/mutation.h"
#include "segment/local_segments.h"
#include "store/merge_validation.h"

namespace vdarray {
namespace {

constexpr Duration kOpenRetryDelay = 2s;
constexpr Duration kFirstLoadTimeout = 10s;  // Flush then starts without the remaining footers.
constexpr Duration kMaxLoadTimeout = 1h;
constexpr size_t kMaxIndexedVolumeCount = 256;  // Fits in StoreLog::kMaxCheckpointStateSize beside the runs.

VolumeIndex make_volume_index(const RunList& runs) {
    std::vector<OldestVolumeRun> index;
    absl::flat_hash_set<VolumeId> indexed_volumes;
    uint16_t older_run_count = 0;
    for (auto position = runs.rbegin(); position != runs.rend(); ++position) {
        const Run& run = **position;
        if (run.is_placeholder()) {
            if (!run.unloaded_volumes) return std::nullopt;
            index = *run.unloaded_volumes;
            for (const OldestVolumeRun& entry : index) indexed_volumes.insert(entry.volume);
            older_run_count = run.unloaded_references.size();
            continue;
        }
        if (run.reference.format_version == 1) return std::nullopt;  // Its footer lists no volumes.
        for (const VolumeUsage& usage : run.footer.volumes) {
            if (usage.is_dropped && !run.is_partial()) {
                indexed_volumes.erase(usage.volume);
                std::erase_if(index, [&](const OldestVolumeRun& entry) { return entry.volume == usage.volume; });
            }
            const bool has_entries = !usage.is_dropped || usage.block_count > 0;
            if (has_entries && !run.is_partial() && indexed_volumes.insert(usage.volume).second) {
                index.push_back({usage.volume, older_run_count});
            }
            if (index.size() > kMaxIndexedVolumeCount) return std::nullopt;
        }
        ++older_run_count;
    }
    return index;
}

// True if the loaded runs drop every volume of the placeholder at the end of `runs`.
bool is_placeholder_shadowed(const RunList& runs) {
    const VolumeIndex& volumes = runs.back()->unloaded_volumes;
    return volumes && std::ranges::all_of(*volumes, [&](const OldestVolumeRun& entry) {
               return std::ranges::any_of(runs, [&](const RunPointer& run) {
                   return !run->is_partial() && find_volume_usage(run->footer.volumes, entry.volume).is_dropped;
               });
           });
}

std::optional<std::vector<SegmentId>> list_segment_ids(const std::shared_ptr<const RunList>& runs) {
    if (!runs || std::ranges::any_of(*runs, &Run::is_placeholder)) return std::nullopt;
    return list_live_segments(*runs);
}

// Gives false after any error.
Task<bool> is_checkpoint_in_bucket(const JobContext& context, ManifestState state) {
    const auto listed = co_await context.reader.storage.list_segments(context.reader.shard, /*needs_all_strips=*/true);
    if (!listed.ok()) co_return false;
    std::set<SegmentId> ids;
    for (const ListedSegment& segment : *listed) ids.insert(segment.id);
    const Result<ManifestState> result = std::move(state);
    const auto runs = co_await await_with_timeout(load_runs(context.reader, result), kFirstLoadTimeout);
    co_return runs && runs->ok() && std::ranges::includes(ids, list_live_segments(**runs));
}

// Tells a loss beyond parity from drives that do not answer. The uploads stop at the first lost segment of the backlog.
// Without a backlog, only a footer of `runs` can have been unreadable.
Task<bool> confirm_local_loss(const JobContext& context, std::vector<RunReference> runs) {
    const ChunkReader& reader = context.reader;
    LocalSegments& local_segments = reader.storage.get_local_segments();
    if (const std::vector<SegmentId> ids = reader.upload_backlog->list_segments(1); !ids.empty()) {
        const std::optional<bool> is_uploaded = co_await await_with_timeout(
            local_segments.upload_segment(reader.shard.get_strip_keys(ids.front()), kMaxLoadTimeout),
            kFirstLoadTimeout);
        co_return is_uploaded == false && reader.upload_backlog->contains_segment(ids.front());
    }
    std::vector<SegmentKeys> segments;
    segments.reserve(runs.size());
    for (const RunReference& run : runs) segments.push_back(reader.shard.get_strip_keys(run.address.segment));
    const auto presences = co_await local_segments.query_strips(segments);
    bool have_all_drives_answered = !runs.empty();
    for (size_t index = 0; index < segments.size(); ++index) {
        const auto& [stored_strips, absent_strips, strip_size] = presences[index];
        if (absent_strips.count() > kParityStripCount) co_return true;
        have_all_drives_answered &= (stored_strips | absent_strips).count() == segments[index].size();
    }
    co_return have_all_drives_answered;
}

}  // namespace

std::vector<SegmentId> list_live_segments(const RunList& runs) {
    std::vector<SegmentId> ids;
    for (const RunPointer& run : runs) {
        for (const SegmentUsage& segment : run->footer.segments) {
            if (!segment.is_released()) ids.push_back(segment.id);
        }
    }
    std::ranges::sort(ids);
    return ids;
}

Bytes encode_manifest_state(const ManifestState& state, uint8_t format_version) {
    Bytes bytes;
    Encoder(bytes, format_version)(format_version, state);
    return bytes;
}

Result<ManifestState> decode_manifest_state(ByteSpan bytes) {
    if (bytes.empty()) return ManifestState();
    if (bytes.size() > StoreLog::kMaxCheckpointStateSize) {
        return make_error(StatusCode::kDataLoss, "the manifest has size={}, expected at most {}", bytes.size(),
                          StoreLog::kMaxCheckpointStateSize);
    }
    if (!is_supported_format_version(bytes.front())) {
        return make_error(StatusCode::kDataLoss, "store format version={} is not between 1 and {}", bytes.front(),
                          kFormatVersion);
    }
    return decode<ManifestState>(bytes.subspan(1), bytes.front());
}

Generation get_checkpoint_generation(const Checkpoint& checkpoint) {
    return decode_manifest_state(checkpoint.state).value_or(ManifestState()).generation;
}

void set_checkpoint_generation(Checkpoint& checkpoint, Generation generation) {
    Result<ManifestState> state = decode_manifest_state(checkpoint.state);
    if (!state.ok() || state->generation == generation) return;
    state->generation = generation;
    checkpoint.state = encode_manifest_state(*state);
}

Task<Result<RunList>> load_runs(const ChunkReader& reader, const Result<ManifestState>& state, bool omits_lost_runs) {
    CO_RETURN_IF_ERROR(state.status());
    std::vector<Task<Result<RunPointer>>> loads;
    for (const RunReference& reference : state->runs) loads.push_back(load_run(reader, reference));
    RunList runs;
    for (const Result<RunPointer>& run : co_await await_all(std::move(loads))) {
        if (omits_lost_runs && (absl::IsNotFound(run.status()) || absl::IsDataLoss(run.status()))) {
            std::erase_if(runs, std::mem_fn(&Run::is_partial));
            break;
        }
        CO_RETURN_IF_ERROR(run.status());
        runs.push_back(*run);
    }
    co_return runs;
}

Manifest::Manifest(const StoreOptions& options, JobRunner& jobs)
    : log_(options.log),
      jobs_(jobs),
      shard_(options.address.shard),
      flushed_sequence_(options.checkpoint.flushed_sequence),
      restore_point_ms_(options.checkpoint.restore_point_ms),
      queued_sequence_(flushed_sequence_),
      uploader_(options, jobs, commit_requested_, std::bind_front(&Manifest::request_return, this)),
      returns_(options.runtime.executor),
      scope_(options.runtime.executor) {
    const Checkpoint& durable = options.durable_checkpoint ? *options.durable_checkpoint : options.checkpoint;
    committed_checkpoint_ = {durable.flushed_sequence, durable.segment_floor, durable.state};
    if (options.durable_checkpoint) {
        requested_commit_number_ = local_commit_number_ = 1;
        scope_.spawn(open_local_checkpoint(options.checkpoint));
    } else {
        scope_.spawn(open_runs(options.checkpoint.state));
    }
}

// It has no placeholder, because the segments that await upload are known only from all the footers.
Task<> Manifest::open_local_checkpoint(Checkpoint checkpoint) {
    const SegmentId epoch_floor = get_segment_floor();
    const Result<ManifestState> state = decode_manifest_state(checkpoint.state);
    state_ = state.value_or(ManifestState());
    co_await sleep_for(0ns);  // The log may not be usable until the constructor of the store's owner has returned.
    UploadBacklog& backlog = *jobs_.get_upload_backlog();
    const auto add_segment = [&](SegmentId id) {
        if (id >= checkpoint.segment_floor) backlog.add_segment(id);
    };
    // The uploader notices a loss long before the read of a footer times out.
    for (const RunReference& reference : state_.runs) add_segment(reference.address.segment);
    uploader_.start_uploads();
    RunList runs;
    for (Duration timeout = kFirstLoadTimeout;; runs.clear()) {
        const Status status = state.ok() ? co_await load_footers(state->runs, timeout, runs) : state.status();
        if (status.ok()) break;
        if (absl::IsDeadlineExceeded(status)) timeout = std::min(2 * timeout, kMaxLoadTimeout);
        request_return(std::string(get_message(status)));
        co_await sleep_for(kOpenRetryDelay);
    }
    for (const RunPointer& run : runs) {
        for (const SegmentUsage& segment : run->footer.segments) {
            if (!segment.is_released()) add_segment(segment.id);
        }
    }
    uploader_.start_uploads();
    ++merge_count_;
    set_runs(std::move(runs));
    local_runs_ = runs_;
    queue_checkpoint({local_commit_number_,
                      {flushed_sequence_, epoch_floor, std::move(checkpoint.state), restore_point_ms_},
                      runs_,
                      backlog.get_highest_segment()});
    update_superseded_segments();
    is_loaded_ = true;
    commit_requested_.notify_all();
}

Task<SegmentList> Manifest::load_durable_runs(std::shared_ptr<const RunList> opened_runs) {
    if (committed_runs_) co_return SegmentList();
    Result<ManifestState> state = decode_manifest_state(committed_checkpoint_.state);
    if (!state.ok()) co_return SegmentList();
    RunList shared_runs;
    for (const RunPointer& run : *opened_runs) {
        const auto is_same_run = [&](const RunReference& other) { return other.address == run->reference.address; };
        if (std::erase_if(state->runs, is_same_run) > 0) shared_runs.push_back(run);
    }
    RunList runs;
    for (Duration timeout = kFirstLoadTimeout; !state->runs.empty(); runs.clear()) {
        const Status status = co_await load_footers(state->runs, timeout, runs);
        if (committed_runs_) co_return SegmentList();
        if (status.ok()) break;
        if (absl::IsDeadlineExceeded(status)) timeout = std::min(2 * timeout, kMaxLoadTimeout);
        co_await sleep_for(kOpenRetryDelay);
    }
    SegmentList segments = list_omitted_segments(runs, *opened_runs);
    runs.insert(runs.end(), shared_runs.begin(), shared_runs.end());
    inherited_durable_runs_ = std::make_shared<const RunList>(std::move(runs));
    commit_requested_.notify_all();
    co_return segments;
}

void Manifest::request_return(std::string cause) {
    if (returns_.get_task_count() == 0) returns_.spawn(return_to_durable_checkpoint(std::move(cause)));
}

// Once a merge has replaced one of its runs, the durable checkpoint can need the bucket: release 0.6 let the drives
// drop such segments. A return without the bucket would then stop every read, and not just those of the lost strips. If
// the bucket has lost segments of it, the local checkpoint is kept unless it is certainly damaged.
Task<> Manifest::return_to_durable_checkpoint(std::string cause) {
    const ManifestState durable_state = decode_manifest_state(committed_checkpoint_.state).value_or(ManifestState());
    const bool needs_bucket = !std::ranges::all_of(durable_state.runs, [this](const RunReference& reference) {
        return std::ranges::count(state_.runs, reference.address, &RunReference::address) > 0;
    });
    if (needs_bucket) {
        const auto copy = co_await await_with_timeout(log_.read_copied_checkpoint(), kFirstLoadTimeout);
        if (!copy || absl::IsUnavailable(copy->status()) || absl::IsPermissionDenied(copy->status())) co_return;
        const auto check_bucket = [durable_state](const JobContext& context) {
            return is_checkpoint_in_bucket(context, durable_state);
        };
        const auto check_drives = [runs = is_open() ? std::vector<RunReference>() : state_.runs](
                                      const JobContext& context) { return confirm_local_loss(context, runs); };
        if (!co_await jobs_.run_job(check_bucket) && !co_await jobs_.run_job(check_drives)) co_return;
        if (!has_local_checkpoint()) co_return;  // The uploads have finished meanwhile.
    }
    log_.return_to_durable_checkpoint(cause);
}

void Manifest::commit_opened_runs() {
    local_runs_ = committed_runs_ = runs_;
    complete_captures();
}

Manifest::~Manifest() {
    scope_.cancel_all();
    returns_.cancel_all();
    current_runs_->set_runs(nullptr, merge_count_);
    jobs_.dispose_value(std::tuple(std::move(runs_), std::move(committed_runs_), std::move(local_runs_),
                                   std::move(queue_), std::move(retired_runs_), std::move(inherited_durable_runs_),
                                   std::move(superseded_segments_)));
}

void Manifest::dispose_retired_runs() {
    std::vector<std::pair<RunPointer, PartitionList>> unused_runs;
    for (RunPointer& run : retired_runs_) {
        if (run.use_count() > 1) continue;
        // An eviction from the map cache locks the run, and so can still become its last owner.
        PartitionList partitions = run->is_resident() ? PartitionList() : std::exchange(run->cached_partitions, {});
        unused_runs.emplace_back(std::move(run), std::move(partitions));
    }
    if (std::erase(retired_runs_, nullptr) > 0) jobs_.dispose_value(std::move(unused_runs));
}

Task<> Manifest::open_runs(Bytes encoded_state) {
    const Result<ManifestState> state = decode_manifest_state(encoded_state);
    if (!state.ok()) co_return record_open_failure(state.status());
    state_ = *state;
    if (!encoded_state.empty() && encoded_state.front() == 1)
        state_.drive_group_bytes.add_segment_bytes(jobs_.get_address().get_drive_groups({}), state_.stored_bytes);
    std::span<const RunReference> references = state->runs;
    RunList runs;
    Duration timeout = kFirstLoadTimeout;
    for (int attempt_count = 1;; ++attempt_count, runs.clear()) {
        const Status status = co_await load_footers(references, timeout, runs);
        if (status.ok()) break;
        // A successor may have deleted the runs, in which case this does not return.
        co_await log_.confirm_epoch();
        if (absl::IsNotFound(status) && attempt_count < ChunkReader::kNotFoundAttemptCount) continue;
        if (!is_open()) {
            while (!runs.empty() && runs.back()->is_partial()) runs.pop_back();  // Those of one pass stay together.
            references = references.subspan(runs.size());
            runs.push_back(make_placeholder(runs));
            set_runs(runs);
            commit_opened_runs();
        }
        if (is_placeholder_shadowed(*runs_)) {
            spdlog::info("shard {}: releasing the unreadable runs, whose volumes have all been deleted", shard_);
            runs.clear();
            break;
        }
        if (absl::IsDeadlineExceeded(status)) {
            timeout = std::min(2 * timeout, kMaxLoadTimeout);
        } else {
            record_open_failure(status);
            co_await sleep_for(kOpenRetryDelay);
        }
    }
    if (is_open()) runs.insert(runs.begin(), runs_->begin(), runs_->end() - 1);
    ++merge_count_;
    set_runs(std::move(runs));
    // The live sets are partial while the committed runs end with the placeholder.
    if (requested_commit_number_ > 0) {
        co_await commit_changes_locally();
    } else {
        commit_opened_runs();
        committed_locally_.notify_all();
        live_set_changed_.notify_all();
    }
    is_loaded_ = true;
    changed_.notify_all();
}

Task<Status> Manifest::load_footers(std::span<const RunReference> references, Duration timeout, RunList& runs) {
    const auto load_all = [references = std::vector(references.begin(), references.end()),
                           timeout](const JobContext& context) {
        std::vector<Task<std::optional<Result<RunPointer>>>> loads;
        loads.reserve(references.size());
        for (const RunReference& reference : references) {
            loads.push_back(await_with_timeout(load_run(context.reader, reference), timeout));
        }
        return await_all(std::move(loads));
    };
    for (const std::optional<Result<RunPointer>>& run : co_await jobs_.run_job(load_all)) {
        if (!run) co_return absl::DeadlineExceededError("the read of a footer timed out");
        CO_RETURN_IF_ERROR(run->status());
        runs.push_back(**run);
    }
    co_return Status();
}

void Manifest::record_open_failure(const Status& error) {
    if (!has_open_failed_) spdlog::error("shard {}: cannot open the manifest: {}", shard_, get_message(error));
    has_open_failed_ = true;
    complete_captures();
    changed_.notify_all();
}

RunPointer Manifest::make_placeholder(const RunList& loaded_runs) const {
    const auto placeholder = std::make_shared<Run>(jobs_.get_address(), RunReference(), RunFooter{.tier = kBottomTier},
                                                   std::span<const ChunkAddress>());
    placeholder->unloaded_references.assign(state_.runs.begin() + loaded_runs.size(), state_.runs.end());
    placeholder->unloaded_volumes = state_.volumes;
    if (placeholder->unloaded_volumes) {
        std::erase_if(*placeholder->unloaded_volumes, [&](const OldestVolumeRun& entry) {
            return entry.older_run_count >= placeholder->unloaded_references.size();
        });
    }
    RunUsage& usage = placeholder->usage = get_usage();
    placeholder->drive_group_bytes = state_.drive_group_bytes;
    // A restore that drops runs stores totals of 0.
    const auto subtract_bytes = [](uint64_t& total, uint64_t size) { total -= std::min(total, size); };
    for (const RunPointer& run : loaded_runs) {
        subtract_bytes(usage.stored_bytes, run->usage.stored_bytes);
        if (run->footer.tier == kBottomTier) subtract_bytes(usage.live_bytes, run->usage.live_bytes);
        placeholder->drive_group_bytes.subtract_bytes(run->drive_group_bytes);
    }
    return placeholder;
}

Task<> Manifest::wait_until_loaded() {
    while (!is_loaded_) co_await changed_.wait();
}

Task<> Manifest::wait_until_open() {
    while (!is_open()) co_await changed_.wait();
}

SpaceUsage Manifest::get_usage_with_jobs() const {
    SpaceUsage usage{.stored_bytes = state_.stored_bytes,
                     .live_bytes = state_.live_bytes,
                     .unmerged_bytes = unmerged_bytes_,
                     .drive_group_bytes = state_.drive_group_bytes};
    for (const auto& [first_segment, size] : pins_) size->add_to_usage(usage);
    return usage;
}

uint64_t Manifest::get_plaintext_bytes() const {
    if (!is_open()) return state_.stored_bytes;
    uint64_t size = 0;
    for (const RunPointer& run : *runs_)
        size += run->is_placeholder() ? std::max<uint64_t>(run->usage.stored_bytes, 1) : run->plaintext_bytes;
    return size;
}

void Manifest::set_runs(RunList runs) {
    std::erase(runs, nullptr);
    state_ = {.volumes = make_volume_index(runs), .generation = state_.generation};
    unmerged_bytes_ = 0;
    for (const RunPointer& run : runs) {
        if (!run->is_placeholder()) state_.runs.push_back(run->reference);
        std::ranges::copy(run->unloaded_references, std::back_inserter(state_.runs));
        state_.stored_bytes += run->usage.stored_bytes;
        state_.drive_group_bytes.add_bytes(run->drive_group_bytes);
        if (run->footer.tier == kBottomTier) {
            state_.live_bytes += run->usage.live_bytes;
        } else if (run->is_upper()) {
            unmerged_bytes_ += run->usage.stored_bytes;
        }
    }
    runs_ = std::make_shared<const RunList>(std::move(runs));
    current_runs_->set_runs(runs_, merge_count_);
    changed_.notify_all();
}

void Manifest::add_flushed_run(RunPointer run, Sequence flushed_sequence, Generation next_generation) {
    if (run && flush_observer_) flush_observer_(*run);
    RunList runs{std::move(run)};
    runs.insert(runs.end(), runs_->begin(), runs_->end());
    flushed_sequence_ = flushed_sequence;
    state_.generation = next_generation;
    set_runs(std::move(runs));
}

Status Manifest::replace_runs(const RunList& inputs, const MergeOutput& output) {
    RETURN_IF_ERROR(validate_merge_output(inputs, output));
    RunList runs = *runs_;
    const auto first = std::search(runs.begin(), runs.end(), inputs.begin(), inputs.end());
    ASSERT_INVARIANT(first != runs.end(), "the {} merged runs are not adjacent in the manifest", inputs.size());
    const bool is_partial = output.is_partial;
    const size_t replaced_count = is_partial ? std::ranges::count_if(inputs, &Run::is_partial) : inputs.size();
    retired_runs_.insert(retired_runs_.end(), first, first + replaced_count);
    const auto merged = runs.insert(runs.erase(first, first + replaced_count), output.merged_run);
    runs.insert(is_partial || is_rule_enabled(Rule::kRelocationBelowNewerWrites) ? merged : runs.begin(),
                output.relocation_run);
    ++merge_count_;
    set_runs(std::move(runs));
    return {};
}

Task<> Manifest::commit_changes() {
    const uint64_t number = ++requested_commit_number_;
    commit_requested_.notify_all();
    while (completed_commit_number_ < number) co_await committed_.wait();
}

Task<> Manifest::commit_changes_locally() {
    const uint64_t number = ++requested_commit_number_;
    commit_requested_.notify_all();
    while (local_commit_number_ < number) co_await committed_locally_.wait();
}

Task<> Manifest::commit_checkpoints() {
    const UploadBacklog& backlog = *jobs_.get_upload_backlog();
    const auto is_captured = std::bind_front(&Manifest::is_capture_pending, this);
    for (;;) {
        update_superseded_segments();
        const uint64_t number = requested_commit_number_;
        const bool has_changes = local_commit_number_ < number;
        const SegmentId floor = get_segment_floor();
        const std::shared_ptr<const RunList> runs = has_changes ? runs_ : nullptr;
        if (has_changes) {
            queue_checkpoint({number,
                              {flushed_sequence_, floor, encode_manifest_state(state_), restore_point_ms_},
                              runs,
                              backlog.get_highest_segment()});
            uploader_.start_uploads();
        }
        if (std::optional<CheckpointQueue::Entry> entry = queue_.take_uploaded_entry(backlog, is_captured)) {
            co_await commit_durable_checkpoint(*std::move(entry));
        } else if (!has_changes) {
            co_await commit_requested_.wait();
        }
        if (!has_changes) continue;
        if (!queue_.is_empty()) {
            Checkpoint checkpoint = queue_.get_last_entry().checkpoint;
            const std::vector<SegmentId> lowest_ids = backlog.list_segments(1);
            checkpoint.segment_floor = lowest_ids.empty() ? jobs_.get_next_segment_id() : lowest_ids.front();
            co_await log_.commit_local_checkpoint(std::move(checkpoint));
        }
        if (runs) local_runs_ = runs;
        local_floor_ = floor;
        local_commit_number_ = number;
        update_superseded_segments();
        committed_locally_.notify_all();
        live_set_changed_.notify_all();
    }
}

void Manifest::queue_checkpoint(CheckpointQueue::Entry entry) {
    queued_sequence_ = entry.checkpoint.flushed_sequence;
    queue_.add_entry(std::move(entry), std::bind_front(&Manifest::is_capture_pending, this));
}

void Manifest::update_superseded_segments() {
    if (!local_runs_) return;
    std::optional<RunList> earlier_runs;
    if (const auto& durable_runs = committed_runs_ ? committed_runs_ : inherited_durable_runs_) {
        earlier_runs = queue_.list_runs();
        earlier_runs->insert(earlier_runs->end(), durable_runs->begin(), durable_runs->end());
    }
    if (superseded_segments_.update_segments(std::move(earlier_runs), *local_runs_)) live_set_changed_.notify_all();
}

Task<> Manifest::commit_durable_checkpoint(CheckpointQueue::Entry entry) {
    co_await log_.commit_checkpoint(entry.checkpoint, /*is_latest=*/queue_.is_empty());
    completed_commit_number_ = entry.commit_number;
    if (entry.runs) committed_runs_ = std::move(entry.runs);
    inherited_durable_runs_.reset();
    committed_floor_ = entry.checkpoint.segment_floor;
    committed_checkpoint_ = std::move(entry.checkpoint);
    complete_captures();
    committed_.notify_all();
}

void Manifest::abandon_segments(std::span<const SegmentId> ids) {
    queue_.remove_optional_entries(std::bind_front(&Manifest::is_capture_pending, this));
    const std::vector<SegmentId> needed_ids = list_live_segments(queue_.list_runs());
    for (const SegmentId id : ids) {
        if (!std::ranges::binary_search(needed_ids, id) && !uploader_.is_uploading(id))
            jobs_.get_upload_backlog()->remove_segment(id);
    }
    commit_requested_.notify_all();
}

CaptureId Manifest::capture_checkpoint(Sequence sequence, Callback<CapturedCheckpoint> on_capture) {
    const CaptureId id = ++last_capture_id_;
    captures_.emplace(sequence, Capture{id, std::move(on_capture), jobs_.get_version_tree()});
    complete_captures();
    return id;
}

void Manifest::cancel_capture(CaptureId id) {
    std::erase_if(captures_, [id](const auto& entry) { return entry.second.id == id; });
}

bool Manifest::is_capture_pending(Sequence sequence) const {
    return captures_.contains(sequence) && is_rule_enabled(Rule::kFlushExactlyToMarker);
}

std::shared_ptr<const VersionTree> Manifest::get_pruning_tree(Sequence sequence) const {
    const auto capture = captures_.lower_bound(std::max(sequence, queued_sequence_ + 1));
    return capture == captures_.end() ? jobs_.get_version_tree() : capture->second.version_tree;
}

void Manifest::complete_captures() {
    if (!committed_runs_ && !has_open_failed_) return;
    while (!captures_.empty() && captures_.begin()->first <= committed_checkpoint_.flushed_sequence) {
        auto capture = captures_.extract(captures_.begin());
        capture.mapped().on_capture({committed_checkpoint_, std::bind_front(list_segment_ids, committed_runs_)});
    }
}

}  // namespace vdarray
