#include "frontend/nbd/negotiation.h"

#include "catalog/nbd_sessions.h"
#include "frontend/host_authentication.h"
#include "frontend/nbd/meta_contexts.h"
#include "frontend/nbd/protocol.h"
#include "frontend/nbd/transmission.h"
#include "frontend/nbd/writer_fence.h"
#include "frontend/visible_volumes.h"
#include "io/async.h"

namespace vdarray::nbd {
namespace {

constexpr size_t kMaxOptionSize = 16 * kKiB;

// Reads the fields of an option. After an overrun, every result is empty and is_complete() is false.
class OptionReader {
public:
    explicit OptionReader(ByteSpan input) : input_(input) {}

    ByteSpan read_bytes(size_t size) {
        has_failed_ |= size > input_.size();
        if (has_failed_) return {};
        return std::exchange(input_, input_.subspan(size)).first(size);
    }
    template <typename T>
    T read_integer() {
        return load_object<BigEndian<T>>(read_bytes(sizeof(T)));
    }
    std::string_view read_string() { return get_bytes_as_text(read_bytes(read_integer<uint32_t>())); }
    bool has_failed() const { return has_failed_; }
    bool is_complete() const { return !has_failed_ && input_.empty(); }

private:
    ByteSpan input_;
    bool has_failed_ = false;
};

ExportDescription describe_export(const Export& target) {
    constexpr uint16_t kFlags = kExportHasFlags | kExportSendFlush;
    constexpr uint16_t kWritableFlags = kExportSendFua | kExportSendTrim | kExportSendWriteZeroes | kExportSendFastZero;
    return {target.size_bytes, kFlags | (target.dataset.is_head() ? kWritableFlags : kExportReadOnly) |
                                   (target.has_structured_replies ? kExportSendDontFragment : 0) |
                                   (target.exclusive_writer ? 0 : kExportMultiConnection)};
}

class Negotiation final : public ClientConnection {
public:
    // `tls` is the stream of `context`, if NBD_OPT_STARTTLS has replaced it. The earlier options are then forgotten.
    Negotiation(ConnectionContext context, NegotiationServices services, const TlsServerConnection* tls = nullptr,
                ClientFlags client_flags = {})
        : ClientConnection(std::move(context)),
          services_(services),
          tls_(tls),
          host_{get_peer_address().host},
          client_flags_(client_flags) {}

private:
    enum class Input { kClientFlags, kOptionHeader, kOptionData };

    void restart_timeout() { set_timeout(kHandshakeTimeout, "no export was opened within the handshake timeout"); }

    void on_start() override {
        restart_timeout();
        if (tls_ != nullptr) return expect_option();
        send_object(ServerGreeting{});
        expect_object(client_flags_);
    }

    void on_input() override {
        switch (input_) {
            case Input::kClientFlags:
                if ((client_flags_ & ~uint32_t{kHandshakeFixedNewstyle | kHandshakeNoZeroes}) != 0) {
                    return close_with_reason("unknown client flags");
                }
                return expect_option();
            case Input::kOptionHeader:
                if (header_.magic != kOptionMagic) return close_with_reason("wrong option magic");
                input_ = Input::kOptionData;
                if (header_.length > kMaxOptionSize) return skip_input(header_.length);
                data_.resize(header_.length);
                return expect_input(data_);
            case Input::kOptionData:
                pause_input();
                return on_budget_available();
        }
    }

    // The reservation bounds the replies that a client can leave unread.
    void on_budget_available() override {
        if (try_reserve({})) spawn(serve_option());
    }

    void expect_option() {
        input_ = Input::kOptionHeader;
        expect_object(header_);
    }

    Task<> serve_option() {
        co_await dispatch_option();
        release_reservation({});
        expect_option();
        resume_input();
    }

    Task<> dispatch_option() {
        if (header_.length > kMaxOptionSize) {
            if (header_.option == Option::kExportName) co_return close_with_reason("the export name is too long");
            co_return send_error(OptionReply::kErrorTooBig,
                                 fmt::format("options are at most {} bytes", kMaxOptionSize));
        }
        if (services_.tls_policy.is_tls_required() && tls_ == nullptr && header_.option != Option::kStartTls &&
            header_.option != Option::kAbort)
            co_return refuse_option(
                absl::UnauthenticatedError("nbd.require_tls is set, and the client does not use TLS"));
        switch (Option{header_.option}) {
            case Option::kStartTls:
                co_return co_await handle_start_tls();
            case Option::kExportName:
                co_return co_await handle_export_name();
            case Option::kAbort:
                send_reply(OptionReply::kAck);
                co_return close_after_send();
            case Option::kList:
                co_return co_await handle_list();
            case Option::kInfo:
            case Option::kGo:
                co_return co_await handle_info();
            case Option::kStructuredReply:
                if (!data_.empty()) co_return send_malformed_error();
                has_structured_replies_ = true;
                co_return send_reply(OptionReply::kAck);
            case Option::kListMetaContext:
            case Option::kSetMetaContext:
                co_return co_await handle_meta_context();
        }
        send_error(OptionReply::kErrorUnsupported, "unsupported option");
    }

    Task<> handle_start_tls() {
        if (!data_.empty()) co_return send_malformed_error();
        if (tls_ != nullptr) co_return send_error(OptionReply::kErrorInvalid, "TLS has already started");
        const CatalogSnapshot catalog = co_await wait_for_catalog();
        if (!services_.tls_policy.is_tls_offered(*catalog, host_)) {
            co_return send_error(OptionReply::kErrorPolicy,
                                 "TLS needs nbd.tls_certificate_file, or `vdarray host add-secret`");
        }
        // Such plaintext would be taken for input of the TLS session.
        if (!get_unread_input().empty()) co_return close_with_reason("data followed NBD_OPT_STARTTLS before its reply");
        send_reply(OptionReply::kAck);
        move_to(get_pool(),
                [services = services_, catalog, host = host_, flags = client_flags_](ConnectionContext context) {
                    const auto on_failure = [&pool = context.pool, host](const Status& error) {
                        audit_host_refusal(pool, host, get_message(error));
                    };
                    auto stream = services.tls_policy.accept_tls(std::move(context.stream), catalog, host, on_failure);
                    const TlsServerConnection* tls = stream.get();
                    context.stream = std::move(stream);
                    return std::make_unique<Negotiation>(std::move(context), services, tls, flags);
                });
    }

    // `tls_` is destroyed when the connection closes.
    Result<HostSecretId> check_authentication(const Catalog& catalog) const {
        return authenticate_client(catalog.resolve_host_access(host_),
                                   tls_ != nullptr && is_open() ? tls_->get_key_identity() : "");
    }

    void refuse_option(const Status& error) {
        if (!is_open()) return;
        OptionReply reply = OptionReply::kErrorUnknownExport;
        if (absl::IsFailedPrecondition(error) || absl::IsResourceExhausted(error)) reply = OptionReply::kErrorPolicy;
        if (absl::IsUnauthenticated(error)) {
            audit_host_refusal(get_pool(), host_, get_message(error));
            reply = tls_ == nullptr ? OptionReply::kErrorTlsRequired : OptionReply::kErrorPolicy;
        }
        // That option has no error reply.
        header_.option == Option::kExportName ? close_with_reason(get_message(error))
                                              : send_error(reply, get_message(error));
    }

    Task<> handle_export_name() {
        const Result<Export> target = co_await resolve_export(get_bytes_as_text(data_), true);
        if (!target.ok()) co_return refuse_option(target.status());
        send_object(describe_export(*target));
        if ((client_flags_ & kHandshakeNoZeroes) == 0) send_object(std::array<uint8_t, kExportPaddingSize>{});
        start_transmission(*target);
    }

    Task<> handle_list() {
        if (!data_.empty()) co_return send_malformed_error();
        const CatalogSnapshot catalog = co_await wait_for_catalog();
        if (const Status status = check_authentication(*catalog).status(); !status.ok())
            co_return refuse_option(status);
        for (const Volume* volume : list_visible_volumes(*catalog, host_)) {
            send_numbered_name(OptionReply::kServer, volume->name.size(), volume->name);
        }
        send_reply(OptionReply::kAck);
    }

    Task<> handle_info() {
        OptionReader reader(data_);
        const std::string_view name = reader.read_string();
        reader.read_bytes(reader.read_integer<uint16_t>() * sizeof(InfoType));
        if (!reader.is_complete()) co_return send_malformed_error();
        const bool is_opening = header_.option == Option::kGo;
        const Result<Export> target = co_await resolve_export(name, is_opening);
        if (!target.ok()) co_return refuse_option(target.status());
        const BlockSizeInfo sizes{.minimum = kSectorSize, .preferred = kBlockSize, .maximum = kMaxTransferSize};
        send_reply(OptionReply::kInfo, get_object_bytes(ExportInfo{.description = describe_export(*target)}));
        send_reply(OptionReply::kInfo, get_object_bytes(sizes));
        send_reply(OptionReply::kAck);
        if (is_opening) co_return start_transmission(*target);
        // A client that describes each listed export in turn gets the whole timeout for each.
        const std::pair list_key(!target->dataset.is_head(), target->volume);
        if (list_key <= last_described_key_) co_return;
        last_described_key_ = list_key;
        restart_timeout();
    }

    Task<> handle_meta_context() {
        const bool is_selecting = header_.option == Option::kSetMetaContext;
        if (is_selecting) selected_contexts_.clear();
        OptionReader reader(data_);
        const std::string_view text = reader.read_string();
        std::vector<std::string_view> queries;
        for (auto count = reader.read_integer<uint32_t>(); count > 0 && !reader.has_failed(); --count) {
            queries.push_back(reader.read_string());
        }
        if (!reader.is_complete()) co_return send_malformed_error();
        if (is_selecting && !has_structured_replies_) {
            co_return send_error(OptionReply::kErrorInvalid, "meta contexts require structured replies");
        }
        // Every export has the allocation context, so the usual request need not wait for a confirmed catalog.
        CatalogSnapshot catalog = get_service().get_cached_catalog();
        if (queries != std::vector{kAllocationContext} || !check_authentication(*catalog).ok())
            catalog = co_await wait_for_catalog();
        if (const Status status = check_authentication(*catalog).status(); !status.ok())
            co_return refuse_option(status);
        // The option that opens the export reports any error.
        const Result<ExportName> name = parse_export_name(text);
        const Result<Volume> volume = name.ok() ? find_exported_volume(*catalog, *name, host_) : name.status();
        if (is_selecting) context_export_name_ = text;
        for (const NamedContext& match :
             match_contexts(*catalog, volume.ok() ? &*volume : nullptr, queries, !is_selecting)) {
            const uint32_t id = is_selecting ? kFirstContextId + selected_contexts_.size() : 0;
            send_numbered_name(OptionReply::kMetaContext, id, match.name);
            if (is_selecting) selected_contexts_.push_back(match.context);
        }
        send_reply(OptionReply::kAck);
    }

    Task<Result<Export>> resolve_export(std::string_view text, bool is_opening) {
        const Result<ExportName> name = parse_export_name(text);
        CO_RETURN_IF_ERROR(name.status());
        const CatalogSnapshot catalog = co_await wait_for_catalog();
        const Result<HostSecretId> secret_id = check_authentication(*catalog);
        CO_RETURN_IF_ERROR(secret_id.status());
        const HostAccess access = catalog->resolve_host_access(host_);
        const HostIdentity host{.address = host_.address, .name_hint = std::string(access.host_name)};
        const Result<Volume> volume = find_exported_volume(*catalog, *name, host);
        CO_RETURN_IF_ERROR(volume.status());
        Export target{.volume = volume->id,
                      .dataset = volume->get_dataset(),
                      .attachment_id = volume->get_attachment_id(),
                      .shard = volume->shard,
                      .size_bytes = volume->size_bytes,
                      .catalog_version = catalog->version,
                      .host = host,
                      .secret_id = *secret_id,
                      .client = volume->is_snapshot() ? std::nullopt : name->client,
                      .has_structured_replies = has_structured_replies_,
                      .session_key = make_session_key(name->volume_name, name->volume_id)};
        if (context_export_name_ == text) target.contexts = selected_contexts_;
        if (is_host_exclusive(access) && !volume->is_snapshot()) {
            target.exclusive_writer = {.association = get_pool().get_runtime().random.generate_id(),
                                       .previous_association = get_writer_association(*access.host, volume->id)};
        }
        CO_RETURN_IF_ERROR(check_new_connection(*catalog, target));
        if (is_opening) CO_RETURN_IF_ERROR(co_await services_.recorder.record_connection(catalog, target));
        co_return target;
    }

    void start_transmission(const Export& target) {
        move_to(services_.frontend.get_pool(get_service().get_home_worker(target.shard)),
                [&frontend = services_.frontend, target](ConnectionContext context) {
                    return make_transmission(std::move(context), frontend, target);
                });
    }

    void send_reply(OptionReply type, ByteSpan data = {}, std::string_view suffix = {}) {
        send_object(OptionReplyHeader{.option = header_.option, .type = type, .length = data.size() + suffix.size()});
        send_bytes(data);
        send_bytes(get_text_bytes(suffix));
    }
    void send_numbered_name(OptionReply type, BigEndian<uint32_t> number, std::string_view name) {
        send_reply(type, get_object_bytes(number), name);
    }
    void send_error(OptionReply type, std::string_view message) { send_reply(type, {}, message); }
    void send_malformed_error() {
        send_error(OptionReply::kErrorInvalid, "the option's length does not match its fields");
    }

    const NegotiationServices services_;
    const TlsServerConnection* const tls_;
    const HostIdentity host_;
    Input input_ = Input::kClientFlags;
    std::pair<bool, VolumeId> last_described_key_;  // Snapshots are listed after volumes.
    ClientFlags client_flags_;
    OptionHeader header_;
    std::vector<uint8_t> data_;
    bool has_structured_replies_ = false;
    std::vector<MetaContext> selected_contexts_;
    std::string context_export_name_;  // The export for which they were selected.
};

}  // namespace

std::unique_ptr<ClientConnection> make_negotiation(ConnectionContext context, NegotiationServices services) {
    return std::make_unique<Negotiation>(std::move(context), services);
}

}  // namespace vdarray::nbd
