#include "frontend/nbd/transmission.h"

#include <list>

#include "controller/piece.h"
#include "frontend/host_authentication.h"
#include "frontend/nbd/connection_recorder.h"
#include "frontend/nbd/deleted_export.h"
#include "frontend/nbd/protocol.h"
#include "frontend/nbd/reply_probe.h"
#include "frontend/nbd/request_scanner.h"
#include "frontend/nbd/writer_fence.h"
#include "io/async.h"

namespace vdarray::nbd {
namespace {

// ClientRequest::detail has the flags of the command, and above them the index of a metadata context.
constexpr unsigned kContextIndexShift = 8;
// This many reads can wait for memory without holding the later requests of their connection.
constexpr size_t kMaxWaitingReadCount = 256;
constexpr size_t kMaxOvertakingReadCount = 64;  // That pass the oldest waiting read.
constexpr Duration kFirstProbeDelay = 1s;       // Doubles with each probe.
constexpr Duration kMaxAcknowledgementPollInterval = 16ms;
// A liveness proof needs one probe byte, and repeats after a write of the previous writer or a change of owner.
constexpr size_t kProofProbeReserveSize = 3;
constexpr Duration kMoveTimeout = 1500ms;  // For the started requests to end before a change of worker.
constexpr Duration kMoveRetryInterval = 30s;
// A revocation can end a structured read reply only between two chunks.
constexpr size_t kMaxChunkDataSize = 256 * kKiB;
constexpr size_t kMaxOutputSizeAfterRevocation = kMiB;

struct CommandRules {
    IoOperation operation;
    uint16_t allowed_flags;  // Besides kCommandFua, which every command may carry.
    bool has_payload;        // In the request or in the reply.
    Error out_of_range_error;
};

// Returns nullopt for a command that does not address a range.
std::optional<CommandRules> find_command_rules(Command command) {
    switch (command) {
        case Command::kRead:
            return CommandRules{IoOperation::kRead, kCommandDontFragment, true, Error::kInvalid};
        case Command::kWrite:
            return CommandRules{IoOperation::kWrite, 0, true, Error::kNoSpace};
        case Command::kTrim:
            return CommandRules{IoOperation::kZeroRange, 0, false, Error::kInvalid};
        case Command::kWriteZeroes:
            return CommandRules{IoOperation::kZeroRange, kCommandNoHole | kCommandFastZero, false, Error::kNoSpace};
        case Command::kBlockStatus:
            return CommandRules{IoOperation::kGetAllocation, kCommandRequestOne, false, Error::kInvalid};
        default:
            return std::nullopt;
    }
}

Error get_error(IoStatus status) {
    if (status == IoStatus::kReservationConflict) return Error::kNotPermitted;
    return status == IoStatus::kNoSpace ? Error::kNoSpace : Error::kIo;
}

class Transmission final : public ClientConnection {
public:
    // `header` is a request that another worker has received but not started.
    Transmission(ConnectionContext context, PooledFrontend& frontend, Export target,
                 std::vector<Attachment> attachments, std::optional<Request> header)
        : ClientConnection(std::move(context)),
          frontend_(frontend),
          export_(std::move(target)),
          writer_(make_writer_identity(export_)),
          attachments_(std::move(attachments)),
          path_(get_pool().get_traffic_meter().open_path({export_.volume, export_.host.address})),
          input_(header ? Input::kInheritedHeader : Input::kHeader),
          header_(header.value_or(Request{})) {}

private:
    enum class Input { kHeader, kInheritedHeader, kPayload };

    void on_start() override {
        input_ == Input::kHeader ? expect_header() : expect_input({});
        on_topology_change();
    }

    void on_closed() override { attachments_.clear(); }
    void on_output_drained() override { leave_if_finished(); }

    void on_topology_change() override {
        const Catalog& catalog = *get_service().get_cached_catalog();
        if (catalog.version <= export_.catalog_version || (is_session_ending_ && get_queued_output_size() == 0)) return;
        close_if_invalid(catalog);
        export_.catalog_version = catalog.version;
        const HostAccess access = catalog.resolve_host_access(export_.host);
        if (!is_authentication_required(access)) export_.secret_id = 0;  // It then predates the next first secret.
        if (export_.secret_id == 0) export_.first_secret_id = get_oldest_secret_id(access);
    }

    void close_if_invalid(const Catalog& catalog) { close_on_error(check_export(catalog, export_), catalog); }

    void close_on_error(const Status& status, const Catalog& catalog) {
        if (status.ok()) return;
        if (!absl::IsNotFound(status) || (!try_discard_backlog() && !is_export_deleted(catalog)))
            return close_with_reason(get_message(status));
        send_simple_reply({.error = Error::kShutdown, .cookie = UINT64_MAX});
        move_to(get_pool(), make_deleted_export_factory(export_, get_missing_payload_size(), get_header_prefix()));
    }

    bool is_export_deleted(const Catalog& catalog) const {
        return export_.dataset.is_head() ? catalog.find_volume(export_.volume) == nullptr
                                         : !catalog.find_snapshot(export_.dataset);
    }

    // A revoked host must not receive a backlog of read data, which precedes any further reply. The backlog of a
    // deleted volume could exceed the memory of DeletedExport, which would reset the connection.
    bool try_discard_backlog() {
        if (!has_output_backlog()) return true;
        const size_t queued_size = get_queued_output_size();
        if (!is_open() || !try_truncate_output(kMaxOutputSizeAfterRevocation)) return false;
        if (get_queued_output_size() < queued_size) probe_ = {};  // The probes were the last bytes.
        return true;
    }

    bool has_disconnect_request(ByteSpan unread_input) const override {
        return find_disconnect_request(unread_input, {});
    }

    bool find_disconnect_request(ByteSpan unread_input, ByteSpan final_input) const {
        return contains_disconnect_request(get_missing_payload_size(),
                                           {get_header_prefix(), unread_input, final_input});
    }

    size_t get_missing_payload_size() const { return input_ == Input::kPayload ? get_missing_input_size() : 0; }

    // Returns the received bytes of a request that has not started.
    ByteSpan get_header_prefix() const {
        return get_object_bytes(header_).first(input_ == Input::kPayload ? 0
                                                                         : sizeof(Request) - get_missing_input_size());
    }

    // The writes that precede a disconnect request may start at once, because the pause can be a wait for their memory.
    bool is_final_input_needed(ByteSpan bytes) const override {
        if (!find_disconnect_request(get_unread_input(), bytes)) return false;
        get_close_monitor()->set_disconnect_requested(true);
        return true;
    }

    void start_proof() override { spawn(confirm_writer()); }

    // A client that has requested a disconnection has abandoned no write, and can close without reading its replies.
    bool needs_liveness_proof() const {
        const std::optional<ExclusiveWriter>& writer = export_.exclusive_writer;
        return is_open() && writer && writer->previous_association != 0 && !writer->has_written &&
               !get_close_monitor()->is_disconnect_requested();
    }

    // Returns once the client has acknowledged a byte that was sent after this call, or the connection has closed.
    Task<> wait_for_acknowledgement() {
        const uint64_t written_size = get_send_state().written_size;
        if (request_count_ == 0 || !try_send_probe(export_.has_structured_replies))
            co_return close_with_reason("its first write cannot replace the host's previous writer");
        for (Duration interval = 1ms; needs_liveness_proof() && get_send_state().acknowledged_size <= written_size;
             interval = std::min(2 * interval, kMaxAcknowledgementPollInterval))
            co_await sleep_for(interval);
    }

    Task<> confirm_writer() {
        if (needs_liveness_proof()) co_await wait_for_acknowledgement();
        if (!is_open()) co_return complete_proof();
        while (true) {
            const CatalogSnapshot catalog = co_await wait_for_catalog();
            Status status = check_export(*catalog, export_);
            if (status.ok() && export_.exclusive_writer)
                status = co_await acquire_writer(get_service(), catalog, export_);
            if (!absl::IsUnavailable(status)) {
                close_on_error(status, *catalog);
                co_return complete_proof();
            }
            co_await sleep_for(kUpdateRetryInterval);
        }
    }

    Task<> close_after_session_end() {
        co_await end_session(get_service(), export_);
        close_after_send();
    }

    void expect_header() {
        input_ = Input::kHeader;
        expect_object(header_);
    }

    void on_input() override {
        if (input_ == Input::kPayload) return execute_request();
        if (header_.magic != kRequestMagic) return close_with_reason("wrong request magic");
        if (header_.command == Command::kDisconnect || should_change_worker()) {
            pause_input();
            is_leaving_ = true;
            move_timer_.cancel();
            if (header_.command != Command::kDisconnect) move_timer_.start(kMoveTimeout, [this] { postpone_move(); });
            return leave_if_finished();
        }
        rules_ = find_command_rules(header_.command);
        error_ = validate_request();
        const bool has_payload = error_ == Error::kNone && rules_ && rules_->has_payload;
        reservation_ = {{export_.volume, rules_ && is_mutation(rules_->operation)},
                        has_payload ? uint32_t{header_.length} : 0};
        if (error_ == Error::kNone && rules_) measurement_ = start_measurement(reservation_);
        is_header_waiting_ = !try_start_request();
        if (!is_header_waiting_) return;
        pause_input();
        start_probe_timer();
    }

    void start_probe_timer() {
        probe_timer_.start(kFirstProbeDelay * (1 << probe_.get_sent_size()), [this] { probe_paused_client(); });
    }

    // A client's close cannot pass its unsent requests. After a simple probe, a request with a structured reply waits
    // until the next reply is complete.
    void probe_paused_client() {
        if (!is_open() || !is_header_waiting_) return;
        check_receive_state();
        const bool is_probe_reserved = needs_liveness_proof() && probe_.get_remaining_size() <= kProofProbeReserveSize;
        const bool should_probe =
            request_count_ > 0 && structured_request_count_ == 0 && !has_peer_closed() && !is_probe_reserved;
        if (!should_probe || try_send_probe(/*is_structured=*/false)) start_probe_timer();
    }

    bool try_send_probe(bool is_structured) {
        const std::optional<uint8_t> byte = probe_.take_next_byte(is_structured);
        if (byte) send_object(*byte);
        return byte.has_value();
    }

    void send_reply_header(const auto& header) {
        const size_t sent_size = probe_.get_sent_size();
        send_bytes(get_object_bytes(header).subspan(sent_size));
        if (sent_size == 0) return;
        probe_ = {};
        probe_timer_.start(0ns, [this] {
            start_probe_timer();
            on_budget_available();
        });
    }

    // Any command can have a structured reply, which it needs after a structured probe.
    void send_simple_reply(const SimpleReply& reply) {
        if (!probe_.is_structured_reply_started()) return send_reply_header(reply);
        if (reply.error == Error::kNone)
            return send_reply_header(StructuredReply{.type = ChunkType::kNone, .cookie = reply.cookie});
        send_chunk_start(reply.cookie, ChunkType::kError, ErrorChunk{.error = reply.error}, 0);
    }

    void on_budget_available() override {
        while (!waiting_reads_.empty() && try_reserve(make_reservation(waiting_reads_.front().io))) {
            submit(std::move(waiting_reads_.front()));
            waiting_reads_.pop_front();
            overtaking_read_count_ = 0;
        }
        if (!is_header_waiting_ || !try_start_request()) return;
        is_header_waiting_ = false;
        resume_input();
    }

    Error validate_request() const {
        if (!rules_) return header_.command == Command::kFlush ? Error::kNone : Error::kInvalid;
        const uint64_t offset = header_.offset;
        const uint32_t length = header_.length;
        if ((header_.flags & ~(rules_->allowed_flags | kCommandFua)) != 0) return Error::kInvalid;
        if (length == 0 || (offset | length) % kSectorSize != 0) return Error::kInvalid;
        if (rules_->has_payload && length > kMaxTransferSize) return Error::kInvalid;
        if (header_.command == Command::kBlockStatus && export_.contexts.empty()) return Error::kInvalid;
        if (is_mutation(rules_->operation) && !export_.dataset.is_head()) return Error::kNotPermitted;
        const bool is_in_range = offset <= export_.size_bytes && length <= export_.size_bytes - offset;
        return is_in_range ? Error::kNone : rules_->out_of_range_error;
    }

    bool is_data_requested() const {
        return header_.command == Command::kRead || header_.command == Command::kBlockStatus;
    }

    bool try_start_read() {
        const bool can_overtake = reservation_.is_small_transfer() && overtaking_read_count_ < kMaxOvertakingReadCount;
        if ((waiting_reads_.empty() || can_overtake) && try_reserve(reservation_)) {
            overtaking_read_count_ += !waiting_reads_.empty();
            submit(take_request());
        } else if (waiting_reads_.size() < kMaxWaitingReadCount) {
            waiting_reads_.push_back(take_request());
        } else {
            return false;
        }
        ++request_count_;
        expect_header();
        return true;
    }

    bool try_start_request() {
        if (probe_.is_simple_reply_started() && export_.has_structured_replies && is_data_requested()) return false;
        if (header_.command == Command::kRead && error_ == Error::kNone) return try_start_read();
        if (!try_reserve(reservation_)) return false;
        ++request_count_;
        input_ = Input::kPayload;
        if (header_.command != Command::kWrite) {
            expect_input({});
        } else if (reservation_.data_size > 0) {
            payload_ = Buffer::allocate(header_.length);
            expect_input(payload_.get_span());
        } else {
            skip_input(header_.length);
        }
        return true;
    }

    void execute_request() {
        expect_header();
        if (error_ != Error::kNone || !rules_) {
            // A flush succeeds at once, because every acknowledged write is durable.
            send_status(header_.cookie, error_, is_data_requested());
            return finish_request(reservation_);
        }
        header_.command == Command::kBlockStatus ? submit_block_status(take_request()) : submit(take_request());
    }

    // The contexts are queried one at a time, so that the command is charged as one request.
    void submit_block_status(ClientRequest request) {
        const MetaContext& base = export_.contexts[request.detail >> kContextIndexShift];
        request.io.operation = base ? IoOperation::kGetChanges : IoOperation::kGetAllocation;
        request.io.base_dataset = base.value_or(VolumeDataset{});
        submit(std::move(request));
    }

    bool has_structured_reply(IoOperation operation) const {
        return export_.has_structured_replies && !is_mutation(operation);
    }

    ClientRequest take_request() {
        if (has_structured_reply(rules_->operation)) ++structured_request_count_;
        return {.io = {.operation = rules_->operation,
                       .shard = export_.shard,
                       .volume = export_.volume,
                       .offset = header_.offset,
                       .length = header_.length,
                       .writer = writer_,
                       .data = std::move(payload_),
                       .dataset = export_.dataset,
                       .host = host_key_,
                       .catalog_version = export_.catalog_version,
                       .close_monitor = is_mutation(rules_->operation) ? get_close_monitor() : nullptr},
                .tag = header_.cookie,
                .detail = header_.flags,
                .measurement = std::move(measurement_)};
    }

    void on_result(const ClientRequest& request, IoResult result) override {
        const bool is_read = request.io.operation == IoOperation::kRead;
        const bool is_block_status = !is_read && !is_mutation(request.io.operation);
        if (has_structured_reply(request.io.operation)) --structured_request_count_;
        if (result.status != IoStatus::kOk) {
            send_status(request.tag, get_error(result.status), is_read || is_block_status);
        } else if (is_read) {
            send_read_data(request, result.get_read_data());
        } else if (is_block_status) {
            const auto next_detail = static_cast<uint16_t>(request.detail + (1U << kContextIndexShift));
            const bool is_last = next_detail >> kContextIndexShift == std::ssize(export_.contexts);
            send_block_status(request, result.extents, is_last);
            if (!is_last) {
                ++structured_request_count_;
                return submit_block_status({request.io, request.tag, next_detail});
            }
        } else {
            if (export_.exclusive_writer) export_.exclusive_writer->has_written = true;
            send_simple_reply({.cookie = request.tag});
        }
        finish_request(make_reservation(request.io));
    }

    void finish_request(const Reservation& reservation) {
        release_reservation(reservation);
        --request_count_;
        leave_if_finished();
    }

    ConnectionPool& get_home_pool() const { return frontend_.get_pool(get_service().get_home_worker(export_.shard)); }

    // Such a stream can be reset by any reply, and a move would then lose the requests before a disconnect request.
    bool is_stream_ending() const {
        CloseMonitor& monitor = *get_close_monitor();
        return monitor.is_disconnect_requested() || monitor.query_state() != CloseMonitor::State::kOpen;
    }

    bool should_change_worker() const {
        if (&get_home_pool() == &get_pool() || is_stream_ending()) return false;
        return !move_timer_.is_pending() || (request_count_ == 0 && !has_output_backlog());
    }

    // Any worker can serve the connection, at the cost of a transfer between threads per request.
    void postpone_move() {
        if (!is_open()) return;
        is_leaving_ = false;
        move_timer_.start(kMoveRetryInterval, [] {});
        resume_input();
    }

    void leave_if_finished() {
        if (!is_leaving_ || request_count_ > 0) return;
        if (header_.command == Command::kDisconnect) {
            if (!std::exchange(is_session_ending_, true)) spawn(close_after_session_end());
            return;
        }
        if (has_output_backlog()) return;  // The other worker may have no memory for it.
        if (is_stream_ending()) return move_timer_.start(0ns, [this] { postpone_move(); });
        move_to(get_home_pool(), [&frontend = frontend_, target = export_, attachments = attachments_,
                                  header = header_](ConnectionContext context) {
            return std::make_unique<Transmission>(std::move(context), frontend, target, attachments, header);
        });
    }

    // With structured replies, a command that returns data must also report its error in a chunk.
    void send_status(uint64_t cookie, Error error, bool returns_data) {
        if (!returns_data || !export_.has_structured_replies) {
            return send_simple_reply({.error = error, .cookie = cookie});
        }
        send_chunk_start(cookie, ChunkType::kError, ErrorChunk{.error = error}, 0);
    }

    void send_read_data(const ClientRequest& request, std::span<Buffer> parts) {
        if (!export_.has_structured_replies) {
            send_simple_reply({.cookie = request.tag});
            for (Buffer& part : parts) send_buffer(std::move(part));
            return mark_output_boundary();
        }
        const size_t length = request.io.length;
        const size_t max_size = (request.detail & kCommandDontFragment) != 0 ? length : kMaxChunkDataSize;
        for (size_t offset = 0; offset < length; offset += max_size) {
            size_t size = std::min(max_size, length - offset);
            send_chunk_start(request.tag, ChunkType::kOffsetData, BigEndian(request.io.offset + offset), size,
                             offset + size == length ? kChunkDone : 0);
            for (; size > 0 && parts.front().size() <= size; parts = parts.subspan(1)) {
                size -= parts.front().size();
                send_buffer(std::move(parts.front()));
            }
            if (size > 0) {
                send_buffer(parts.front().get_slice(0, size));
                parts.front() = parts.front().get_slice(size, parts.front().size() - size);
            }
            mark_output_boundary();
        }
    }

    void send_block_status(const ClientRequest& request, std::span<const AllocationExtent> extents, bool is_last) {
        if ((request.detail & kCommandRequestOne) != 0) extents = extents.first(1);
        const BigEndian<uint32_t> context_id = kFirstContextId + (request.detail >> kContextIndexShift);
        send_chunk_start(request.tag, ChunkType::kBlockStatus, context_id, extents.size() * sizeof(BlockDescriptor),
                         is_last ? kChunkDone : 0);
        for (const AllocationExtent& extent : extents) {
            if (request.io.operation == IoOperation::kGetChanges) {
                send_object(BlockDescriptor{extent.length, extent.is_allocated ? kStateDirty : 0});
            } else {
                send_object(BlockDescriptor{extent.length, extent.is_allocated ? 0 : kStateHole | kStateZero});
            }
        }
        mark_output_boundary();
    }

    void send_chunk_start(uint64_t cookie, ChunkType type, const auto& fields, size_t remaining_size,
                          uint16_t flags = kChunkDone) {
        send_reply_header(
            StructuredReply{.flags = flags, .type = type, .cookie = cookie, .length = sizeof(fields) + remaining_size});
        send_object(fields);
    }

    PooledFrontend& frontend_;
    Export export_;
    const HostKey host_key_ = make_host_key(export_.host);
    const WriterIdentity writer_;
    std::vector<Attachment> attachments_;  // Of the export, and of the base of each dirty bitmap.
    const std::shared_ptr<const NbdPath> path_;
    size_t request_count_ = 0;  // Started and not yet answered.
    bool is_leaving_ = false;   // The connection closes or moves once the started requests are answered.
    bool is_session_ending_ = false;
    std::list<ClientRequest> waiting_reads_;  // For memory. They count as started.
    size_t overtaking_read_count_ = 0;
    size_t structured_request_count_ = 0;  // The started requests whose reply is structured.
    ReplyProbe probe_;
    Timer probe_timer_{get_pool().get_executor()};
    Timer move_timer_{get_pool().get_executor()};

    // The request being received.
    bool is_header_waiting_ = false;  // For memory, with the input paused.
    Input input_;
    Request header_;
    std::optional<CommandRules> rules_;
    Error error_ = Error::kNone;
    Reservation reservation_;
    RequestMeasurement measurement_;
    Buffer payload_;
};

}  // namespace

std::unique_ptr<ClientConnection> make_transmission(ConnectionContext context, PooledFrontend& frontend,
                                                    Export target) {
    VolumeService& service = context.pool.get_service();
    std::vector<Attachment> attachments{service.attach_volume(target.attachment_id)};
    for (const MetaContext& base : target.contexts) {
        if (!base) continue;
        attachments.push_back(
            service.attach_volume(Volume{.branch = base->branch, .generation = base->generation}.get_attachment_id()));
    }
    context.pool.get_traffic_meter().record_attachment(
        {target.host.address, /*nqn=*/"", target.volume, target.dataset});
    return std::make_unique<Transmission>(std::move(context), frontend, std::move(target), std::move(attachments),
                                          std::nullopt);
}

}  // namespace vdarray::nbd
