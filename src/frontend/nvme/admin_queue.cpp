#include "frontend/nvme/admin_queue.h"

#include "catalog/namespace_ids.h"
#include "frontend/host_authentication.h"
#include "io/async.h"

namespace vdarray::nvme {
namespace {

constexpr Duration kDiscoveryIdleTimeout = 2min;
// Safety does not depend on the keep-alive timer, so a host that is merely late keeps its path.
constexpr Duration kKeepAliveMargin = 5s;
// A host that disconnects closes its I/O queues first, and then needs the admin queue for the shutdown.
constexpr Duration kShutdownTimeout = 4s;
constexpr Duration kProofCheckInterval = 500ms;
// For a host without a keep-alive timeout. Linux would reset the path after 30 s.
constexpr Duration kDefaultProofTimeout = 15s;
constexpr Duration kMinRescanDelay = 500ms;  // Doubles with each scan that rejects a namespace.
constexpr Duration kMaxRescanDelay = 8s;
constexpr Duration kQueueFreezeDelay = 50ms;  // Until then the host would replace each completed command.
// MQES, contiguous queues, a ready timeout of 7.5 s, and the NVM command set.
constexpr uint64_t kCapabilities = (kMaxQueueSize - 1) | 1ULL << 16 | 15ULL << 24 | 1ULL << 37;
constexpr uint32_t kExtendedHostId = 1 << 0;
constexpr uint64_t kAbortNotPerformed = 1;
constexpr size_t kEmptyLogSize = 64;
// A host resets the path if an admin command times out, and cannot reconnect while the catalog is unavailable.
constexpr Duration kCatalogTimeout = 5s;
// A page of this many namespaces costs about as much as an I/O command.
constexpr size_t kMaxUnpacedNamespaceCount = 64;

bool is_log_page_read(const Command& command, LogPage page_type) {
    return static_cast<AdminOpcode>(command.opcode) == AdminOpcode::kGetLogPage &&
           static_cast<LogPage>(command.dword10) == page_type;
}

// The host needs the ANA states for the shards that are still served. If the list of namespaces fails, Linux 6.1 probes
// every possible id. An outdated list still has every namespace that the host has found on this path.
bool can_use_cached_catalog(const Command& command) {
    return is_log_page_read(command, LogPage::kAna) ||
           (static_cast<AdminOpcode>(command.opcode) == AdminOpcode::kIdentify &&
            static_cast<IdentifyPage>(command.dword10) == IdentifyPage::kActiveNamespaces);
}

bool reads_namespaces(const Command& command) {
    if (static_cast<AdminOpcode>(command.opcode) == AdminOpcode::kIdentify) {
        const auto page_type = static_cast<IdentifyPage>(command.dword10);
        return page_type == IdentifyPage::kNamespace || page_type == IdentifyPage::kActiveNamespaces ||
               page_type == IdentifyPage::kNamespaceDescriptors;
    }
    return is_log_page_read(command, LogPage::kChangedNamespaces) ||
           (is_log_page_read(command, LogPage::kAna) && (command.dword10 & kLogAnaGroupsOnly) == 0);
}

}  // namespace

AdminQueue::AdminQueue(ConnectionContext context, Subsystem& subsystem, AdminQueueOptions options)
    : AuthenticatingQueue(std::move(context), options.settings),
      subsystem_(subsystem),
      host_(std::move(options.host)),
      host_id_(options.host_id),
      is_discovery_(options.is_discovery),
      keep_alive_timeout_(options.keep_alive_timeout),
      key_{options.controller_id},
      credential_(options.secret_id),
      catalog_(std::move(options.catalog)) {}

void AdminQueue::on_start() {
    if (key_.controller_id == 0) key_.controller_id = subsystem_.choose_controller_id();
    if (!subsystem_.try_register_admin_queue(key_.controller_id, *this)) {
        key_.controller_id = 0;
        return close_with_reason("another host took its controller id while it authenticated");
    }
    add_initial_namespaces();
    on_topology_change();
    if (!is_open()) return;
    changed_namespaces_.clear();
    pending_notices_ = 0;
    restart_keep_alive_timer();
    complete_connect(CommandStatus::kSuccess, key_.controller_id);
}

void AdminQueue::on_closed() {
    subsystem_.unregister_admin_queue(key_.controller_id);
    end_association();
    attachments_.clear();
}

// A queue that is still moving is closed too: here if it has not left, and otherwise by a message that follows it.
void AdminQueue::end_association() {
    key_.association = 0;
    shutdown_timer_.cancel();
    subsystem_.set_path_usable(*this, false);
    subsystem_.invalidate_host_paths();
    for (const auto& [queue_id, queue] : std::exchange(io_queues_, {})) {
        get_pool().close_connection(queue.connection);
        queue.pool->get_executor().post([location = queue] { location.pool->close_connection(location.connection); });
    }
    proofs_awaiting_notice_.clear();
    proofs_awaiting_response_.clear();
}

CommandStatus AdminQueue::add_io_queue(uint16_t queue_id, const HostIdentity& host, ConnectionPool& pool,
                                       ConnectionId connection) {
    if (host.nqn != host_.nqn) return CommandStatus::kConnectInvalidHost;
    if (!is_ready()) return CommandStatus::kSequenceError;
    if (is_discovery_ || queue_id > io_queue_limit_) return CommandStatus::kConnectInvalidParameters;
    // A second connection for a queue would share its association with the writes abandoned on the first.
    const bool is_new = io_queues_.emplace(queue_id, IoQueueLocation{&pool, connection}).second;
    subsystem_.invalidate_host_paths();
    if (io_queues_.size() == 1) get_pool().get_traffic_meter().record_attachment({host_.address, host_.nqn});
    if (is_new && io_queues_.size() == 1) subsystem_.set_path_usable(*this, true);
    return is_new ? CommandStatus::kSuccess : CommandStatus::kSequenceError;
}

void AdminQueue::handle_lost_io_queue() {
    if (shutdown_timer_.is_pending()) return;
    subsystem_.set_path_usable(*this, false);
    shutdown_timer_.start(kShutdownTimeout, [this] { close_with_reason("one of its I/O queues has ended"); });
}

std::optional<HostPath> AdminQueue::get_host_path() const {
    if (io_queues_.empty()) return std::nullopt;
    return HostPath{host_.nqn, keep_alive_timeout_, host_.address};
}

void AdminQueue::restart_keep_alive_timer() {
    keep_alive_time_ = get_pool().get_executor().get_time();
    const Duration default_timeout = is_discovery_ ? kDiscoveryIdleTimeout : 0s;
    set_timeout(keep_alive_timeout_ > 0s ? keep_alive_timeout_ + kKeepAliveMargin : default_timeout,
                "the keep-alive timeout expired");
}

void AdminQueue::execute_command(CommandIndex index) {
    yield_input();  // A page that lists thousands of namespaces costs as much as a full batch of I/O commands.
    const uint8_t opcode = get_command(index).opcode;
    if (opcode == kFabricsOpcode) return execute_fabrics_command(index);
    if ((configuration_ & kConfigurationEnable) == 0) return complete_command(index, CommandStatus::kSequenceError);
    switch (static_cast<AdminOpcode>(opcode)) {
        case AdminOpcode::kGetLogPage:
        case AdminOpcode::kIdentify:
            if (is_discovery_ || !reads_namespaces(get_command(index))) return execute_page_command(index);
            return spawn(execute_with_confirmed_catalog(index, key_.association));
        case AdminOpcode::kAbort:
            return complete_command(index, CommandStatus::kSuccess, kAbortNotPerformed);
        case AdminOpcode::kSetFeatures:
            return execute_feature_command(index, true);
        case AdminOpcode::kGetFeatures:
            return execute_feature_command(index, false);
        case AdminOpcode::kAsyncEventRequest:
            return execute_event_request(index);
        case AdminOpcode::kKeepAlive:
            restart_keep_alive_timer();
            return complete_command(index, CommandStatus::kSuccess);
    }
    complete_command(index, CommandStatus::kInvalidOpcode);
}

void AdminQueue::execute_fabrics_command(CommandIndex index) {
    const Command& command = get_command(index);
    const auto property = static_cast<Property>(command.dword11);
    switch (static_cast<FabricsType>(command.namespace_id)) {
        case FabricsType::kPropertyGet: {
            const std::optional<uint64_t> value = get_property(property);
            return complete_command(index, value ? CommandStatus::kSuccess : CommandStatus::kInvalidField,
                                    value.value_or(0));
        }
        case FabricsType::kPropertySet:
            if (property != Property::kConfiguration) return complete_command(index, CommandStatus::kInvalidField);
            set_configuration(command.dword12);
            return complete_command(index, CommandStatus::kSuccess);
        case FabricsType::kAuthenticationSend:
        case FabricsType::kAuthenticationReceive:
            return execute_authentication_command(index, subsystem_, host_);
        case FabricsType::kConnect:
            return complete_command(index, CommandStatus::kSequenceError);
    }
    complete_command(index, CommandStatus::kInvalidOpcode);
}

std::optional<uint64_t> AdminQueue::get_property(Property property) const {
    switch (property) {
        case Property::kCapabilities:
            return kCapabilities;
        case Property::kVersion:
            return kVersion;
        case Property::kConfiguration:
            return configuration_;
        case Property::kStatus:
            return ((configuration_ & kConfigurationEnable) != 0 ? kStatusReady : 0) |
                   ((configuration_ & kConfigurationShutdownMask) != 0 ? kStatusShutdownComplete : 0);
    }
    return std::nullopt;
}

bool AdminQueue::is_ready() const {
    return (configuration_ & (kConfigurationEnable | kConfigurationShutdownMask)) == kConfigurationEnable;
}

// A reset abandons the outstanding commands, so each period of readiness is an association of its own.
void AdminQueue::set_configuration(uint32_t configuration) {
    const bool was_ready = is_ready();
    configuration_ = configuration;
    if (is_ready() == was_ready) return;
    if (is_ready()) {
        key_.association = get_pool().get_runtime().random.generate_id();
        return;
    }
    end_association();
    device_features_ = {};
    if (event_request_) discard_command(*std::exchange(event_request_, std::nullopt));
}

// The host can know of a change from the other path, and shrinks or removes a device if this one contradicts it.
Task<> AdminQueue::execute_with_confirmed_catalog(CommandIndex index, uint64_t association) {
    std::optional<CatalogSnapshot> catalog;
    if (!is_catalog_unavailable_) catalog = co_await await_with_timeout(wait_for_committed_catalog(), kCatalogTimeout);
    // One confirmation resumes all the commands that waited for it. Each iteration builds one page per queue.
    if (namespaces_.size() > kMaxUnpacedNamespaceCount) {
        const Semaphore::Permit permit = co_await page_semaphore_.acquire_permit();
        co_await sleep_for(0ns);
    }
    if (association != key_.association) co_return discard_command(index);
    if (catalog && (*catalog)->version > catalog_->version) update_namespaces(*catalog);
    if (!is_open()) co_return;
    if (!catalog && !std::exchange(is_catalog_unavailable_, true)) spawn(request_rescan_after_outage());
    if (catalog || can_use_cached_catalog(get_command(index))) {
        execute_page_command(index);
    } else {
        complete_command(index, CommandStatus::kInternalPathError);
    }
    send_pending_notice();
}

// A host keeps its namespaces after a retryable error, but does not repeat its scan without a notice.
Task<> AdminQueue::request_rescan_after_outage() {
    co_await wait_for_committed_catalog();
    is_catalog_unavailable_ = false;
    pending_notices_ |= kEnableNamespaceNotice;
    send_pending_notice();
}

void AdminQueue::execute_page_command(CommandIndex index) {
    if (static_cast<AdminOpcode>(get_command(index).opcode) == AdminOpcode::kIdentify) return execute_identify(index);
    execute_get_log_page(index);
}

void AdminQueue::execute_identify(CommandIndex index) {
    const Command& command = get_command(index);
    const auto page_type = static_cast<IdentifyPage>(command.dword10);
    const auto send_page = [&](const Bytes& page) { complete_with_data(index, Buffer::copy_from(page)); };
    if (is_discovery_ && page_type != IdentifyPage::kController) {
        return complete_command(index, CommandStatus::kInvalidField);
    }
    const NamespaceId id = command.namespace_id;
    const bool is_active = namespaces_.contains(id);
    const VolumeId volume = is_active ? namespaces_.at(id).volume : 0;
    switch (page_type) {
        case IdentifyPage::kController:
            return send_page(make_controller_page(*catalog_, is_discovery_ ? kDiscoveryNqn : subsystem_.get_nqn(),
                                                  key_.controller_id));
        case IdentifyPage::kCommandSetController:
            return send_page(make_command_set_controller_page());
        case IdentifyPage::kActiveNamespaces:
            return send_page(make_active_namespace_page(namespaces_, id));
        case IdentifyPage::kNamespace:
            if (id == 0 || id > kMaxNamespaceId) return complete_command(index, CommandStatus::kInvalidNamespace);
            if (!is_active) return send_page(Bytes(kIdentifySize));
            if (rejected_namespaces_.record_namespace_read(id))
                rescan_timer_.start(rescan_delay_, [this] { request_rescan_of_rejected_namespaces(); });
            spawn(release_io_for_scan(id));
            return spawn(send_namespace_page(index, *catalog_->find_namespace(volume), key_.association));
        case IdentifyPage::kNamespaceDescriptors:
            if (!is_active) return complete_command(index, CommandStatus::kInvalidNamespace);
            rejected_namespaces_.record_descriptor_read(id);
            return send_page(make_namespace_descriptor_page(catalog_->get_volume_creator_id(volume), volume));
    }
    complete_command(index, CommandStatus::kInvalidField);
}

Task<> AdminQueue::send_namespace_page(CommandIndex index, Volume volume, uint64_t association) {
    const uint64_t allocated_size = co_await get_service().get_allocated_size(volume.shard, volume.id);
    if (association != key_.association) co_return discard_command(index);
    complete_with_data(index, Buffer::copy_from(make_namespace_page(catalog_->get_volume_creator_id(volume.id), volume,
                                                                    allocated_size)));
}

// In a scan, Linux reads the size, stops new I/O on this path, waits for the outstanding I/O, and then stores that
// size, even if another path has reported a larger one meanwhile. So a limit must not prolong that wait. A scan reads
// the page twice, and only the scans that the array has requested are exempt.
Task<> AdminQueue::release_io_for_scan(NamespaceId id) {
    ActiveNamespace& entry = namespaces_.at(id);
    const Volume& volume = *catalog_->find_namespace(entry.volume);
    if ((volume.iops_limit == 0 && volume.bandwidth_limit == 0) || entry.exemption_count >= 2 * namespace_notice_count_)
        co_return;
    ++entry.exemption_count;
    const ActiveNamespace scanned = entry;
    co_await sleep_for(kQueueFreezeDelay);
    get_service().exempt_waiting_requests(scanned.shard, scanned.volume);
}

void AdminQueue::execute_get_log_page(CommandIndex index) {
    const Command& command = get_command(index);
    const uint64_t size = 4 * (uint64_t{command.dword11 << 16 | command.dword10 >> 16} + 1);
    const uint64_t offset = uint64_t{command.dword13} << 32 | command.dword12;
    if (size != command.data.length) return complete_command(index, CommandStatus::kInvalidSglLength);
    const std::optional<Bytes> page = read_log_page(command);
    if (!page) return complete_command(index, CommandStatus::kInvalidLogPage);
    // Hosts read the ANA log in portions, up to the maximum size that Identify implies.
    const size_t max_ana_log_size =
        sizeof(AnaLogHeader) + ana_states_.size() * sizeof(AnaGroup) + kMaxNamespaceCount * sizeof(VolumeId);
    const auto page_type = static_cast<LogPage>(command.dword10);
    if (offset % 4 != 0 || offset > (page_type == LogPage::kAna ? max_ana_log_size : page->size())) {
        return complete_command(index, CommandStatus::kInvalidField);
    }
    if (page_type == LogPage::kChangedNamespaces && (command.dword10 & kLogRetainEvent) == 0)
        changed_namespaces_.clear();
    const ByteSpan remainder = ByteSpan(*page).subspan(std::min<uint64_t>(offset, page->size()));
    Buffer data = Buffer::allocate_zeroed(size);
    std::copy_n(remainder.begin(), std::min<uint64_t>(size, remainder.size()), data.begin());
    complete_with_data(index, data);
}

std::optional<Bytes> AdminQueue::read_log_page(const Command& command) {
    const auto page_type = static_cast<LogPage>(command.dword10);
    if (is_discovery_ != (page_type == LogPage::kDiscovery)) return std::nullopt;
    switch (page_type) {
        case LogPage::kErrors:
        case LogPage::kReservationNotification:
            return Bytes(kEmptyLogSize);
        case LogPage::kHealth:
            return make_health_log(device_features_.is_temperature_beyond_threshold());
        case LogPage::kFirmware:
            return make_firmware_log();
        case LogPage::kChangedNamespaces:
            return make_changed_namespace_log(changed_namespaces_);
        case LogPage::kAna:
            if ((command.dword10 & kLogAnaGroupsOnly) != 0) return make_ana_log(ana_states_, {}, ana_change_count_);
            return make_ana_log(ana_states_, namespaces_, ana_change_count_);
        case LogPage::kDiscovery:
            return make_discovery_log(subsystem_.get_config(), subsystem_.get_nqn());
    }
    return std::nullopt;
}

void AdminQueue::execute_feature_command(CommandIndex index, bool is_setting) {
    const Command& command = get_command(index);
    const uint32_t value = command.dword11;
    if (is_setting && (command.dword10 & kFeatureSave) != 0) {
        return complete_command(index, CommandStatus::kFeatureNotSaveable);
    }
    switch (const auto feature = static_cast<Feature>(command.dword10)) {
        case Feature::kQueueCount: {
            const CommandStatus status = is_setting ? set_io_queue_limit(value) : CommandStatus::kSuccess;
            return complete_command(index, status, (io_queue_limit_ - 1) << 16 | (io_queue_limit_ - 1));
        }
        case Feature::kAsyncEventConfiguration:
            if (is_setting) enabled_notices_ = value & (kEnableNamespaceNotice | kEnableAnaNotice);
            complete_command(index, CommandStatus::kSuccess, enabled_notices_);
            return send_pending_notice();
        case Feature::kKeepAliveTimer:
            if (is_setting) {
                keep_alive_timeout_ = std::chrono::milliseconds(value);
                subsystem_.invalidate_host_paths();
                restart_keep_alive_timer();
            }
            return complete_command(index, CommandStatus::kSuccess, keep_alive_timeout_ / 1ms);
        case Feature::kHostBehavior: {
            constexpr size_t kDataSize = 512;  // The controller uses none of the behaviors that it can enable.
            if (is_setting) return complete_command(index, CommandStatus::kFeatureNotChangeable);
            return complete_with_data(index, Buffer::allocate_zeroed(kDataSize));
        }
        case Feature::kHostId:
            if (is_setting) return complete_command(index, CommandStatus::kSequenceError);
            if ((value & kExtendedHostId) == 0) return complete_command(index, CommandStatus::kInvalidField);
            return complete_with_data(index, Buffer::copy_from(host_id_));
        default:
            if (is_discovery_) return complete_command(index, CommandStatus::kInvalidField);
            const FeatureResult result = device_features_.execute_command(feature, value, is_setting);
            return complete_command(index, result.status, result.value);
    }
}

// Each half of `requested_counts` is a number of queues minus 1.
CommandStatus AdminQueue::set_io_queue_limit(uint32_t requested_counts) {
    const auto [lower, higher] = std::minmax({requested_counts & 0xffff, requested_counts >> 16});
    if (higher == 0xffff) return CommandStatus::kInvalidField;
    if (!io_queues_.empty()) return CommandStatus::kSequenceError;
    io_queue_limit_ = std::min(lower + 1, subsystem_.get_config().controller.nvme_queue_count);
    return CommandStatus::kSuccess;
}

void AdminQueue::request_proof(Callback<bool> on_proof) {
    if (proofs_awaiting_notice_.empty() && proofs_awaiting_response_.empty()) {
        proof_start_time_ = get_pool().get_executor().get_time();
        start_proof_timer();
    }
    proofs_awaiting_notice_.push_back(std::move(on_proof));
    send_pending_notice();
}

void AdminQueue::start_proof_timer() {
    proof_timer_.start(kProofCheckInterval, [this] {
        if (proofs_awaiting_notice_.empty() && proofs_awaiting_response_.empty()) return;
        const Instant deadline = keep_alive_timeout_ > 0s ? keep_alive_time_ + keep_alive_timeout_
                                                          : proof_start_time_ + kDefaultProofTimeout;
        if (get_pool().get_executor().get_time() <= deadline) return start_proof_timer();
        for (auto* proofs : {&proofs_awaiting_response_, &proofs_awaiting_notice_}) {
            for (Callback<bool>& on_proof : std::exchange(*proofs, {})) on_proof(false);
        }
    });
}

void AdminQueue::execute_event_request(CommandIndex index) {
    if (event_request_) return complete_command(index, CommandStatus::kAsyncEventLimitExceeded);
    event_request_ = index;
    proof_start_time_ = get_pool().get_executor().get_time();
    for (Callback<bool>& on_proof : std::exchange(proofs_awaiting_response_, {})) on_proof(true);
    send_pending_notice();
}

// Notices are not masked until their log page is read: a host without multipath never reads the ANA log, and must still
// receive challenges.
void AdminQueue::send_pending_notice() {
    const uint32_t due_notices = pending_notices_ & enabled_notices_;
    if (!event_request_ || (due_notices == 0 && proofs_awaiting_notice_.empty())) return;
    const bool is_namespace_notice = (due_notices & kEnableNamespaceNotice) != 0;
    pending_notices_ &= ~(is_namespace_notice ? kEnableNamespaceNotice : kEnableAnaNotice);
    namespace_notice_count_ += is_namespace_notice;
    proofs_awaiting_response_ = std::exchange(proofs_awaiting_notice_, {});
    complete_command(*std::exchange(event_request_, std::nullopt), CommandStatus::kSuccess,
                     is_namespace_notice ? kNamespaceNotice : kAnaNotice);
}

void AdminQueue::on_topology_change() {
    const CatalogSnapshot& catalog = get_service().get_cached_catalog();
    if (catalog->version > catalog_->version) update_namespaces(catalog);
    if (!is_open()) return;
    update_ana_states();
    send_pending_notice();
}

void AdminQueue::on_authentication_end(const Result<HostSecretId>& outcome) {
    if (!outcome.ok()) return;
    const bool was_restricted = std::exchange(credential_, QueueCredential(*outcome)).is_restricted();
    if (is_secret_removed(resolve_access(), *outcome)) return close_with_reason("its secret was removed");
    if (was_restricted) add_initial_namespaces();
    send_pending_notice();
}

HostAccess AdminQueue::resolve_access() const {
    return is_discovery_ ? HostAccess{} : catalog_->resolve_host_access(host_);
}

// All associations share one worker, so each examines only the volumes and grants that have changed.
void AdminQueue::update_namespaces(CatalogSnapshot catalog) {
    const HostAccess previous_access = resolve_access();
    const CatalogSnapshot previous_catalog = std::exchange(catalog_, std::move(catalog));
    const HostAccess access = resolve_access();
    const bool was_restricted = credential_.is_restricted();
    const std::string_view reason = credential_.apply_catalog(previous_access, previous_catalog->version, access);
    if (!reason.empty()) return close_with_reason(reason);
    const std::vector<VolumeId> renumbered_ids = list_renumbered_volumes(previous_access.host, access.host);
    for (const VolumeId id : renumbered_ids) remove_namespace(get_namespace_id(previous_access.host, id));
    for (const VolumeId id : renumbered_ids) update_namespace(id, access);
    if (was_restricted && !credential_.is_restricted()) add_initial_namespaces();
    if (!was_restricted && credential_.is_restricted())
        record_refusal(host_, "it predates the first secret of its host, and gets no later grant until it reconnects");
    if (access.is_unrestricted != previous_access.is_unrestricted) {
        for (const auto& [id, volume] : previous_catalog->volumes) update_namespace(id, access);
        for (const auto& [id, snapshot] : previous_catalog->granted_snapshots) update_namespace(id, access);
    }
    std::vector<VolumeId> ids = subsystem_.list_changed_volumes(*previous_catalog, *catalog_);
    std::ranges::set_symmetric_difference(previous_access.granted_volumes, access.granted_volumes,
                                          std::back_inserter(ids));
    for (const VolumeId id : ids) update_namespace(id, access);
}

void AdminQueue::add_initial_namespaces() {
    const HostAccess access = resolve_access();
    if (access.is_unrestricted) {
        for (const auto& [id, volume] : catalog_->volumes) update_namespace(id, access);
        for (const auto& [id, snapshot] : catalog_->granted_snapshots) update_namespace(id, access);
    }
    for (const VolumeId id : access.granted_volumes) update_namespace(id, access);
}

void AdminQueue::update_namespace(VolumeId volume_id, const HostAccess& access) {
    const NamespaceId id = get_namespace_id(access.host, volume_id);
    const bool is_visible = access.is_volume_visible(volume_id) && credential_.is_volume_allowed(volume_id);
    const Volume* volume = is_visible ? catalog_->find_namespace(volume_id) : nullptr;
    if (volume == nullptr) return remove_namespace(id);
    const auto [entry, is_new] = namespaces_.try_emplace(id);
    if (!is_new && entry->second.size_bytes == volume->size_bytes) return;
    entry->second = {volume->shard, volume->size_bytes, volume_id, entry->second.exemption_count};
    if (is_new) attachments_[id] = get_service().attach_volume(volume->get_attachment_id());
    if (is_new && id != volume_id) {
        rejected_namespaces_.add_namespace(id);
        rescan_delay_ = kMinRescanDelay;
    }
    record_namespace_change(id);
}

void AdminQueue::remove_namespace(NamespaceId id) {
    if (namespaces_.erase(id) == 0) return;
    attachments_.erase(id);
    rejected_namespaces_.remove_namespace(id);
    record_namespace_change(id);
}

void AdminQueue::record_namespace_change(NamespaceId id) {
    if (changed_namespaces_.size() < kMaxNamespaceCount) changed_namespaces_.insert(id);
    pending_notices_ |= kEnableNamespaceNotice;
    ++ana_change_count_;
}

void AdminQueue::request_rescan_of_rejected_namespaces() {
    const std::vector<NamespaceId> ids = rejected_namespaces_.list_rejected_namespaces();
    if (ids.empty()) return;
    for (const NamespaceId id : ids) record_namespace_change(id);
    rescan_delay_ = std::min(2 * rescan_delay_, kMaxRescanDelay);
    send_pending_notice();
}

// No group is ever inaccessible: a request for a shard without an owner waits, so a lost notice cannot park I/O.
void AdminQueue::set_path_index(size_t index, size_t path_count) {
    path_index_ = index;
    path_count_ = path_count;
    update_ana_states();
    send_pending_notice();
}

void AdminQueue::update_ana_states() {
    std::vector<AnaState> states(catalog_->shard_count);
    for (size_t shard = 0, local_rank = 0; shard < states.size(); ++shard) {
        const bool is_optimized = get_service().is_shard_local(shard) && local_rank++ % path_count_ == path_index_;
        states[shard] = is_optimized ? AnaState::kOptimized : AnaState::kNonOptimized;
    }
    if (states == ana_states_) return;
    ana_states_ = std::move(states);
    ++ana_change_count_;
    pending_notices_ |= kEnableAnaNotice;
}

}  // namespace vdarray::nvme
