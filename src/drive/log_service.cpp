#include "drive/log_service.h"

#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "common/mutation.h"
#include "drive/fence_reply_limit.h"
#include "format/strip_messages.h"

namespace vdarray {
namespace {

constexpr size_t kLookupsPerStep = 4;
constexpr size_t kMaxWaitingRequests = 16384;
constexpr size_t kMaxQueuedReplyBytes = 512 * kMiB;

bool has_valid_ids(const DriveHeartbeat& request) { return request.controller < kControllerCount; }
bool has_valid_ids(const Fence& request) { return is_valid_shard(request.promise.shard); }
bool has_valid_ids(const StoreRoot& request) {
    return is_valid_shard(request.root.shard) && request.root.array_id != 0;
}
bool has_valid_ids(const RootCommitted& request) { return is_valid_shard(request.shard); }
bool has_valid_ids(const QueryShard& request) { return is_valid_shard(request.shard); }
bool has_valid_ids(const ExchangeLogProgress& request) { return request.array_id != 0; }
bool has_valid_ids(const ExchangeFeatureVersion& request) { return request.array_id != 0; }
bool has_valid_ids(const ConfirmEpochs& request) {
    return std::ranges::all_of(request.shards, is_valid_shard, &ShardEpoch::shard);
}
template <MessageType Type>
bool has_valid_ids(const ReadRecords<Type>& request) {
    return is_valid_shard(request.owner.shard);
}

void add_rejection(std::vector<ShardPromise>& rejections, const ShardPromise& promise) {
    if (std::ranges::count(rejections, promise.shard, &ShardPromise::shard) == 0) rejections.push_back(promise);
}

// An unfinished restore has retired the catalog. No controller must fence it, so that the restore can be repeated.
Epoch get_catalog_epoch(const ShardMetadata& catalog) {
    return catalog.root && catalog.root->revision == Root::kRetiredRevision ? Epoch{} : catalog.promise.epoch;
}

void close_with_warning(Channel& channel, const Status& error) {
    spdlog::warn("closing a log connection: {}", get_message(error));
    channel.close(error);
}

}  // namespace

LogService::LogService(const Runtime& runtime, const Config::Drive& config, size_t drive_index, LogDevice& device,
                       LogMetrics& metrics, StripService& strips, DriveBucketAccess& bucket_access)
    : executor_(runtime.executor),
      directory_(*runtime.directory),
      slot_(drive_index % kDriveGroupSize),
      member_{device.get_log_id(), device.get_boot_id()},
      device_(device),
      metrics_(metrics),
      strips_(strips),
      bucket_access_(bucket_access),
      read_pacer_(runtime.executor, config),
      urgent_reader_(runtime.executor, device, metrics),
      bulk_reader_(runtime.executor, device, metrics, &read_pacer_),
      eraser_(runtime.executor, device, strips),
      lookup_tasks_(runtime.executor),
      pending_replies_(runtime.executor),
      pending_probes_(runtime.executor) {
    directory_.set_array_id(device.get_array_id());
    lookup_tasks_.spawn(run_lookups(urgent_lookups_));
    lookup_tasks_.spawn(run_lookups(bulk_lookups_));
    if (device.get_array_id() != 0) strips.set_array_id(device.get_array_id());
}

void LogService::on_message(Channel& channel, const Message& message) {
    switch (message.type) {
        case Append::kType:
            return handle_append(channel, message);
        case DriveHeartbeat::kType:
            return dispatch_request<DriveHeartbeat>(channel, message);
        case ConfirmEpochs::kType:
            return dispatch_request<ConfirmEpochs>(channel, message);
        case Fence::kType:
            return dispatch_request<Fence>(channel, message);
        case StoreRoot::kType:
            return dispatch_request<StoreRoot>(channel, message);
        case RootCommitted::kType:
            return dispatch_request<RootCommitted>(channel, message);
        case ReadHeaders::kType:
            return dispatch_request<ReadHeaders>(channel, message);
        case ReadFragments::kType:
            return dispatch_request<ReadFragments>(channel, message);
        case Echo::kType:
            if (channel.get_queued_bytes() > kMaxQueuedReplyBytes)
                return close_with_warning(channel, absl::ResourceExhaustedError("echo replies are not being read"));
            return channel.send_reply(message.request_id, Echo{}, message.retain_attachment());
        case ExchangeLogProgress::kType:
            return dispatch_request<ExchangeLogProgress>(channel, message);
        case ExchangeFeatureVersion::kType:
            return dispatch_request<ExchangeFeatureVersion>(channel, message);
        case QueryShard::kType:
            return dispatch_request<QueryShard>(channel, message);
        default:
            return strips_.handle_message(channel, message);
    }
}

void LogService::on_close(Channel& channel, const Status& /*reason*/) {
    for (std::optional<ReceivedPresence>& presence : presences_) {
        if (!presence || presence->channel != &channel) continue;
        presence.reset();
        directory_.release_claim(channel.get_peer());
    }
}

template <typename Request>
void LogService::dispatch_request(Channel& channel, const Message& message) {
    std::optional<Request> request = channel.parse_body<Request>(message);
    if (!request) return;
    const size_t waiting_count = urgent_lookups_.size() + bulk_lookups_.size() + pending_replies_.get_task_count();
    if (!has_valid_ids(*request)) {
        close_with_warning(channel, make_error(StatusCode::kInvalidArgument, "an id in message type {} is out of range",
                                               static_cast<uint16_t>(message.type)));
    } else if (waiting_count >= kMaxWaitingRequests || channel.get_queued_bytes() > kMaxQueuedReplyBytes) {
        close_with_warning(channel, make_error(StatusCode::kResourceExhausted, "{} requests and {} reply bytes wait",
                                               waiting_count, channel.get_queued_bytes()));
    } else {
        handle_request({channel.shared_from_this(), message.request_id}, *std::move(request));
    }
}

std::optional<ShardPromise> LogService::check_epoch(ShardId shard, Epoch epoch) {
    const ShardPromise& promise = device_.get_metadata(shard).promise;
    if (epoch < promise.epoch && is_rule_enabled(Rule::kRejectStaleEpoch)) return promise;
    return std::nullopt;
}

// The retired root of a data shard reports a committed move, which a late fence of the source does not undo.
std::optional<ShardPromise> LogService::check_root_epoch(ShardId shard, Epoch epoch, uint64_t revision) {
    if (shard != kCatalogShard && revision == Root::kRetiredRevision) return std::nullopt;
    return check_epoch(shard, epoch);
}

std::vector<ShardPromise> LogService::check_epochs(std::span<const ShardEpoch> owners) {
    std::vector<ShardPromise> rejections;
    for (const auto& [shard, epoch] : owners) {
        if (const auto rejection = check_epoch(shard, epoch)) add_rejection(rejections, *rejection);
    }
    return rejections;
}

void LogService::handle_append(Channel& channel, const Message& message) {
    const Instant arrival_time = executor_.get_time();
    const std::optional<Append> request = channel.parse_body<Append>(message);
    if (!request) return;
    if (!std::ranges::all_of(request->epoch_checks, is_valid_shard, &ShardEpoch::shard)) {
        return close_with_warning(channel, absl::InvalidArgumentError("an append checks a shard that is out of range"));
    }
    Append::Reply reply{.rejections = check_epochs(request->epoch_checks)};
    if (request->may_use_reserve && message.attachment.empty()) {
        const Caller caller{channel.shared_from_this(), message.request_id};
        return pending_probes_.spawn(
            forward_result(device_.probe_writes(), [caller, reply](Unit) { caller.send_reply(reply); }));
    }
    if (const Status status = select_fragments(*request, message.attachment, reply.rejections); !status.ok()) {
        return close_with_warning(channel, status);
    }
    if (!has_space_for_selected(message.attachment.size(), *request)) {
        metrics_.full_refusals.Increment();
        device_.request_flush();
        reply.is_log_full = true;
        return channel.send_reply(message.request_id, reply);
    }
    // The reads behind these checks wait for this append's reply, so their data can share a packet with a reply.
    if (!request->epoch_checks.empty()) channel.set_batch_deadline(arrival_time + ReadStrip::kMaxBatchDelay);
    LogPosition first_position = FragmentIndex::kNoPosition;
    for (const FragmentView& fragment : selected_fragments_) {
        first_position = std::min(first_position, device_.store_fragment(fragment));
    }
    device_.get_writer().notify_when_durable(first_position,
                                             [this, caller = Caller{channel.shared_from_this(), message.request_id},
                                              reply = std::move(reply), arrival_time, first_position] {
                                                 if (first_position != FragmentIndex::kNoPosition)
                                                     device_.record_durable_write(first_position);
                                                 complete_append(caller, reply, arrival_time);
                                             });
}

void LogService::complete_append(const Caller& caller, const Append::Reply& reply, Instant arrival_time) {
    const Duration latency = executor_.get_time() - arrival_time;
    caller.send_reply(Append::Reply{reply.is_log_full, reply.rejections, static_cast<uint32_t>(latency / 1us)});
    // Unless a later append has moved the deadline, there may be no further reply to wait for.
    if (caller.channel->get_batch_deadline() == arrival_time + ReadStrip::kMaxBatchDelay) {
        caller.channel->set_batch_deadline(arrival_time);
    }
    metrics_.record_append(latency);
    read_pacer_.record_append_latency(latency);
    strips_.record_append_latency(latency);
}

// Verifies the fragments in `input`, and puts those that pass the epoch check in `selected_fragments_`.
Status LogService::select_fragments(const Append& request, ByteSpan input, std::vector<ShardPromise>& rejections) {
    selected_fragments_.clear();
    while (!input.empty()) {
        const std::optional<FragmentView> fragment = parse_fragment(input);
        if (!fragment) return absl::DataLossError("an append has a malformed fragment or a wrong checksum");
        const RecordHeader& record = fragment->header.record;
        if (fragment->header.index != slot_ || record.shard >= kMaxShardCount) {
            return make_error(StatusCode::kInvalidArgument, "slot {} received a fragment with index={} shard={}", slot_,
                              fragment->header.index, record.shard);
        }
        if (const auto rejection = check_epoch(record.shard, request.repair_epoch.value_or(record.epoch))) {
            add_rejection(rejections, *rejection);
        } else {
            selected_fragments_.push_back(*fragment);
        }
    }
    return {};
}

bool LogService::has_space_for_selected(size_t attachment_size, const Append& request) {
    if (device_.has_space(attachment_size, request)) return true;
    size_t needed_size = 0;
    for (const FragmentView& fragment : selected_fragments_) {
        if (device_.needs_fragment(fragment.header.record)) needed_size += fragment.bytes.size();
    }
    return device_.has_space(needed_size, request);
}

void LogService::handle_request(Caller caller, const DriveHeartbeat& request) {
    const Instant now = executor_.get_time();
    if (request.presence) {
        presences_[request.controller] = {*request.presence, now, caller.channel.get()};
        device_.set_max_index_entry_count(request.controller, request.max_index_entry_count);
        directory_.renew_claim(caller.channel->get_peer(), request.presence->last_view, now);
        directory_.set_controller(request.controller, request.presence->node);
    }
    if (request.must_erase_free_space) eraser_.start_erasure();
    DriveHeartbeat::Reply reply{.member = member_,
                                .array_id = device_.get_array_id(),
                                .catalog_epoch = get_catalog_epoch(device_.get_metadata(kCatalogShard)),
                                .log_capacity_bytes = device_.get_capacity_bytes(),
                                .log_used_bytes = device_.get_effective_used_bytes(),
                                .log_durable_position = device_.get_writer().get_durable_position(),
                                .device_id = device_.get_device_id(),
                                .has_copied_catalog = device_.has_copied_catalog(),
                                .uptime = now - start_time_,
                                .is_log_hung = device_.is_hung(),
                                .shards_to_flush = device_.get_shards_to_flush(),
                                .local_disk = strips_.get_status(),
                                .unerased_bytes = eraser_.get_remaining_bytes()};
    if (request.lists_roots) reply.roots = device_.list_roots();
    if (request.presence) reply.refusals = directory_.list_refusals(now);
    for (size_t index = 0; index < kControllerCount; ++index) {
        if (const auto& received = presences_[index])
            reply.controllers[index] = {received->presence, now - received->time};
    }
    bucket_access_.complete_heartbeat(reply);
    caller.send_reply(reply);
    metrics_.publish_totals(reply.log_used_bytes, reply.log_capacity_bytes);
}

void LogService::handle_request(Caller caller, const ExchangeFeatureVersion& request) {
    if (request.array_id != device_.get_array_id()) return caller.send_reply(ExchangeFeatureVersion::Reply{});
    if (const Status status = directory_.raise_feature_version(request.feature_version); !status.ok())
        return close_with_warning(*caller.channel, status);
    pending_replies_.spawn(forward_result(
        device_.raise_feature_version(request.feature_version),
        [caller](FeatureVersion version) { caller.send_reply(ExchangeFeatureVersion::Reply{version}); }));
}

void LogService::handle_request(Caller caller, const ConfirmEpochs& request) {
    caller.send_reply(ConfirmEpochs::Reply{check_epochs(request.shards)});
}

// The report is taken on arrival, so that it names only what is durable when it is sent.
void LogService::handle_request(Caller caller, const Fence& request) {
    const ShardId shard = request.promise.shard;
    const ShardMetadata& metadata = device_.get_metadata(shard);
    if (check_epoch(shard, request.promise.epoch) || request.promise.view < metadata.promise.view) {
        return caller.send_reply(Fence::Reply{.rejection = metadata.promise});
    }
    device_.update_metadata(request.promise, std::nullopt);
    Fence::Reply reply{.root = metadata.root,
                       .held = device_.get_index(shard).get_held_records(),
                       .former_log_ids = device_.get_former_log_ids(),
                       .lost_fragment_headers = device_.encode_lost_fragment_headers(shard),
                       .copied_log_ids = device_.get_copied_log_ids()};
    limit_fence_reply(reply);
    pending_replies_.spawn(reply_when_durable(std::move(caller), shard, std::move(reply)));
}

void LogService::handle_request(Caller caller, StoreRoot request) {
    const ShardPromise promise{request.root.shard, request.root.epoch, request.root.view};
    if (const Status status = validate_root(request.root); !status.ok()) return caller.send_error(status);
    if (const auto rejection = check_root_epoch(promise.shard, promise.epoch, request.root.revision)) {
        return caller.send_reply(StoreRoot::Reply{rejection});
    }
    if (device_.get_array_id() == 0) strips_.set_array_id(request.root.array_id);
    directory_.set_array_id(request.root.array_id);
    device_.update_metadata(promise, std::move(request.root));
    if (!is_rule_enabled(Rule::kTrimOnlyOnCommittedRoot)) device_.trim_shard(promise.shard);
    pending_replies_.spawn(reply_when_durable(std::move(caller), promise.shard, StoreRoot::Reply{}));
}

Status LogService::validate_root(const Root& root) const {
    if (device_.get_array_id() != 0 && device_.get_array_id() != root.array_id) {
        return make_error(StatusCode::kFailedPrecondition,
                          "the drive belongs to array {:016x}, not to array {:016x}; wipe its log device to reuse it",
                          device_.get_array_id(), root.array_id);
    }
    const size_t max_size = root.shard == kCatalogShard ? kMaxCatalogRootSize : kMaxDataRootSize;
    if (const size_t size = encode(root).size(); size > max_size) {
        return make_error(StatusCode::kInvalidArgument, "the root of shard {} has {} bytes; the limit is {}",
                          root.shard, size, max_size);
    }
    return {};
}

void LogService::handle_request(Caller /*caller*/, const RootCommitted& request) {
    const std::optional<Root>& root = device_.get_metadata(request.shard).root;
    if (request.shard == kCatalogShard || check_root_epoch(request.shard, request.epoch, request.revision)) return;
    if (root && root->get_version() == std::tuple(request.epoch, request.revision)) device_.trim_shard(request.shard);
}

void LogService::handle_request(Caller caller, const QueryShard& request) {
    const ShardMetadata& metadata = device_.get_metadata(request.shard);
    QueryShard::Reply reply{metadata.promise, metadata.root};
    if (request.lists_records) reply.held = device_.get_index(request.shard).get_held_records();
    pending_replies_.spawn(reply_when_durable(std::move(caller), request.shard, std::move(reply)));
}

void LogService::handle_request(Caller caller, const ExchangeLogProgress& request) {
    if (request.array_id != device_.get_array_id()) return caller.send_reply(ExchangeLogProgress::Reply{});
    for (const LogProgressEntry& entry : request.entries) device_.record_log_progress(entry);
    device_.record_watermarks(request.watermarks);
    device_.raise_beacon_serial_numbers(request.beacon_serial_numbers);
    const ExchangeLogProgress::Reply reply{device_.get_log_progress(), device_.get_watermarks(),
                                           device_.get_beacon_serial_numbers(), device_.get_former_watermarks(),
                                           device_.get_history()};
    if (!request.must_be_durable) return caller.send_reply(reply);
    pending_replies_.spawn(forward_result(device_.store_log_progress(),
                                          [caller = std::move(caller), reply](Unit) { caller.send_reply(reply); }));
}

template <typename Reply>
Task<> LogService::reply_when_durable(Caller caller, ShardId shard, Reply reply) {
    Future<> appends =
        std::is_same_v<Reply, Fence::Reply> ? device_.get_writer().wait_until_durable() : make_ready_future(Unit{});
    co_await device_.wait_until_metadata_durable(shard);
    co_await appends;
    caller.send_reply(reply);
}

template <MessageType Type>
void LogService::handle_request(Caller caller, ReadRecords<Type> request) {
    if (const auto rejection = check_epoch(request.owner.shard, request.owner.epoch)) {
        return caller.send_reply(typename ReadRecords<Type>::Reply{rejection});
    }
    const ShardEpoch owner = request.owner;
    if (const LogPosition position = device_.get_index(owner.shard).prepare_read(owner.epoch, request.records)) {
        return pending_replies_.spawn(
            forward_result(index_loader_.load_records(owner.shard, position),
                           [this, caller, request](Unit) { handle_request(caller, request); }));
    }
    std::deque<Task<>>& lookups = request.is_bulk ? bulk_lookups_ : urgent_lookups_;
    lookups.push_back(look_up_records(std::move(caller), std::move(request)));
    lookup_added_.notify_all();
}

Task<> LogService::run_lookups(std::deque<Task<>>& lookups) {
    for (size_t count = 1;; ++count) {
        while (lookups.empty()) co_await lookup_added_.wait();
        co_await std::move(lookups.front());
        lookups.pop_front();
        if (count % kLookupsPerStep == 0) co_await sleep_for(0ns);
    }
}

Task<> LogService::look_up_records(Caller caller, ReadHeaders request) {
    if (!caller.channel->is_open()) co_return;
    const Result<Buffer> headers = co_await read_headers(device_.get_index(request.owner.shard), request.records);
    if (!headers.ok()) co_return caller.send_error(headers.status());
    caller.send_reply(ReadHeaders::Reply{.header_checksum = compute_crc32c(*headers)}, *headers);
}

Task<> LogService::look_up_records(Caller caller, ReadFragments request) {
    FragmentReader& reader = request.is_bulk ? bulk_reader_ : urgent_reader_;
    co_await reader.wait_for_queue_space();
    if (!caller.channel->is_open()) co_return;
    auto fragments = co_await find_fragments(device_.get_index(request.owner.shard), request.records);
    if (!fragments.ok()) co_return caller.send_error(fragments.status());
    const bool is_replay = request.records.epoch < request.owner.epoch;
    pending_replies_.spawn(
        forward_result(reader.read_fragments(*std::move(fragments), is_replay),
                       [caller](Buffer bytes) { caller.send_reply(ReadFragments::Reply{}, std::move(bytes)); }));
}

}  // namespace vdarray
