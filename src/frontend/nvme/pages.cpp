// Comments give each field's name in the NVMe specifications. Fields that are not set are zero.
#include "frontend/nvme/pages.h"

#include "frontend/nvme/device_features.h"

namespace vdarray::nvme {
namespace {

constexpr size_t kMaxListLength = kIdentifySize / sizeof(uint32_t);
constexpr uint16_t kAtomicWriteUnit = kMaxRecordPayload / kLbaSize - 1;
constexpr uint16_t kPreferredUnit = kBlockSize / kLbaSize - 1;
constexpr uint32_t kMaxZeroSize = 32 * kMiB;

// Transfer limits are a power of two of the minimum memory page size.
constexpr uint8_t encode_transfer_limit(uint32_t size) { return std::countr_zero(size / 4096); }

template <typename T>
void store_field(Bytes& page, size_t offset, std::type_identity_t<T> value) {
    std::memcpy(&page.at(offset), &value, sizeof(value));
}

void store_text(Bytes& page, size_t offset, size_t size, std::string_view text, char padding) {
    std::fill_n(&page.at(offset), size, padding);
    std::ranges::copy(text.substr(0, size), &page.at(offset));
}

void append_object(Bytes& page, const auto& object) {
    const ByteSpan bytes = get_object_bytes(object);
    page.insert(page.end(), bytes.begin(), bytes.end());
}

void store_namespace_guid(Bytes& page, size_t offset, ArrayId array_id, VolumeId volume) {
    store_field<std::array<BigEndian<uint64_t>, 2>>(page, offset, {array_id, volume});
}

void store_io_controller_fields(Bytes& page, uint32_t shard_count) {
    store_field<uint8_t>(page, 76, 0x0b);  // CMIC: multiple ports, multiple controllers, ANA.
    store_field<uint32_t>(page, 92, kEnableNamespaceNotice | kEnableAnaNotice);  // OAES
    store_field<uint8_t>(page, 260, 0x03);                                       // FRMW: one read-only slot.
    store_field<uint16_t>(page, 266, kWarningTemperature);                       // WCTEMP
    store_field<uint16_t>(page, 268, kCriticalTemperature);                      // CCTEMP
    store_field<uint8_t>(page, 342, 10);                                         // ANATT, in seconds.
    store_field<uint8_t>(page, 343, 0x03);                                       // ANACAP: the AnaState values.
    store_field<uint32_t>(page, 344, shard_count);                               // ANAGRPMAX
    store_field<uint32_t>(page, 348, shard_count);                               // NANAGRPID
    store_field<uint32_t>(page, 516, kMaxNamespaceId);                           // NN
    store_field<uint16_t>(page, 520, 0x2c);                // ONCS: dataset management, write zeroes, reservations.
    store_field<uint16_t>(page, 526, kAtomicWriteUnit);    // AWUN
    store_field<uint16_t>(page, 528, kAtomicWriteUnit);    // AWUPF
    store_field<uint32_t>(page, 540, kMaxNamespaceCount);  // MNAN
    store_field<uint32_t>(page, kCapsuleSizeOffset, (sizeof(Command) + kMaxInCapsuleSize) / kCapsuleSizeUnit);
    store_field<uint32_t>(page, 1796, sizeof(Completion) / kCapsuleSizeUnit);  // IORCSZ
}

}  // namespace

// AERL is 0, so a host has one event request outstanding. VWC is 0, so it sends no flushes.
Bytes make_controller_page(const Catalog& catalog, std::string_view subsystem_nqn, uint16_t controller_id) {
    const bool is_discovery = subsystem_nqn == kDiscoveryNqn;
    Bytes page(kIdentifySize);
    store_text(page, 4, 20, fmt::format("{:016x}", catalog.get_host_visible_id()), ' ');  // SN
    store_text(page, 24, 40, "vdarray", ' ');                                             // MN
    store_text(page, 64, 8, VDARRAY_VERSION, ' ');                                        // FR
    store_field<uint8_t>(page, 77, encode_transfer_limit(kMaxDataSize));                  // MDTS
    store_field<uint16_t>(page, 78, controller_id);                                       // CNTLID
    store_field<uint32_t>(page, 80, kVersion);                                            // VER
    store_field<uint32_t>(page, 96, 0x01);                  // CTRATT: 128-bit host identifiers.
    store_field<uint8_t>(page, 111, is_discovery ? 2 : 1);  // CNTRLTYPE
    store_field<uint8_t>(page, 261, 0x04);                  // LPA: offsets in Get Log Page.
    store_field<uint16_t>(page, 320, 1);                    // KAS, in units of 100 ms.
    store_field<uint8_t>(page, 512, 0x66);                  // SQES
    store_field<uint8_t>(page, 513, 0x44);                  // CQES
    store_field<uint16_t>(page, 514, kMaxQueueSize);        // MAXCMD
    store_field<uint32_t>(page, 536, 0x300001);             // SGLS: kSglInCapsule and kSglTransport.
    store_text(page, 768, 256, subsystem_nqn, '\0');        // SUBNQN
    store_field<uint8_t>(page, 1803, 1);                    // MSDBD
    if (!is_discovery) store_io_controller_fields(page, catalog.shard_count);
    return page;
}

Bytes make_command_set_controller_page() {
    Bytes page(kIdentifySize);
    store_field<uint8_t>(page, 1, encode_transfer_limit(kMaxZeroSize));  // WZSL
    return page;
}

Bytes make_namespace_page(ArrayId array_id, const Volume& volume, uint64_t allocated_size) {
    const uint64_t lba_count = volume.size_bytes / kLbaSize;
    Bytes page(kIdentifySize);
    store_field<uint64_t>(page, 0, lba_count);                                        // NSZE
    store_field<uint64_t>(page, 8, lba_count);                                        // NCAP
    store_field<uint64_t>(page, 16, std::min(allocated_size / kLbaSize, lba_count));  // NUSE
    store_field<uint8_t>(page, 24, 0x13);                             // NSFEAT: thin, with atomic and preferred units.
    store_field<uint8_t>(page, 30, 0x01);                             // NMIC: shared by controllers.
    store_field<uint8_t>(page, 31, volume.is_snapshot() ? 0 : 0xff);  // RESCAP: persistence and all types.
    store_field<uint8_t>(page, 33, 0x09);                             // DLFEAT: deallocated blocks read as zeros.
    store_field<uint16_t>(page, 34, kAtomicWriteUnit);                // NAWUN
    store_field<uint16_t>(page, 36, kAtomicWriteUnit);                // NAWUPF
    // NPWG, NPWA, NPDG, NPDA and NOWS.
    for (size_t offset = 64; offset <= 72; offset += 2) store_field<uint16_t>(page, offset, kPreferredUnit);
    store_field<uint32_t>(page, 92, volume.shard + 1);            // ANAGRPID
    store_field<uint8_t>(page, 99, volume.is_snapshot());         // NSATTR: write protected.
    store_namespace_guid(page, 104, array_id, volume.id);         // NGUID
    store_field<uint8_t>(page, 130, std::countr_zero(kLbaSize));  // LBADS of format 0.
    store_text(page, 384, 256, volume.name, '\0');                // Vendor specific.
    return page;
}

Bytes make_namespace_descriptor_page(ArrayId array_id, VolumeId volume) {
    Bytes page(kIdentifySize);
    store_field<uint8_t>(page, 0, 0x02);  // NIDT: NGUID.
    store_field<uint8_t>(page, 1, 16);    // NIDL
    store_namespace_guid(page, 4, array_id, volume);
    return page;
}

Bytes make_active_namespace_page(const NamespaceMap& namespaces, uint32_t after_id) {
    Bytes page;
    auto entry = namespaces.upper_bound(after_id);
    for (; entry != namespaces.end() && page.size() < kIdentifySize; ++entry) append_object(page, entry->first);
    page.resize(kIdentifySize);
    return page;
}

Bytes make_health_log(bool has_temperature_warning) {
    Bytes page(512);
    store_field<uint8_t>(page, 0, has_temperature_warning ? 0x02 : 0);  // Critical warning.
    store_field<uint16_t>(page, 1, kCompositeTemperature);
    store_field<uint8_t>(page, 3, 100);  // Available spare, in percent.
    return page;
}

Bytes make_firmware_log() {
    Bytes page(512);
    store_field<uint8_t>(page, 0, 1);              // AFI
    store_text(page, 8, 8, VDARRAY_VERSION, ' ');  // FRS1
    return page;
}

Bytes make_changed_namespace_log(const std::set<NamespaceId>& changed_ids) {
    Bytes page;
    if (changed_ids.size() > kMaxListLength) {
        append_object(page, kAllNamespaces);
    } else {
        for (const VolumeId id : changed_ids) append_object(page, id);
    }
    page.resize(kIdentifySize);
    return page;
}

Bytes make_ana_log(std::span<const AnaState> states, const NamespaceMap& namespaces, uint64_t change_count) {
    std::map<ShardId, std::vector<VolumeId>> ids_by_shard;
    for (const auto& [id, volume] : namespaces) ids_by_shard[volume.shard].push_back(id);
    Bytes page;
    append_object(page, AnaLogHeader{change_count, static_cast<uint16_t>(states.size())});
    for (uint32_t shard = 0; shard < states.size(); ++shard) {
        const std::vector<VolumeId>& ids = ids_by_shard[shard];
        append_object(page, AnaGroup{shard + 1, static_cast<uint32_t>(ids.size()), change_count, states[shard]});
        for (const VolumeId id : ids) append_object(page, id);
    }
    return page;
}

Bytes make_reservation_report(const PersistentReservation& state) {
    constexpr size_t kEntrySize = 64;  // Also the size of the header.
    Bytes page((1 + state.registrants.size()) * kEntrySize);
    store_field<uint32_t>(page, 0, state.generation);          // GEN
    store_field<ReservationType>(page, 4, state.type);         // RTYPE
    store_field<uint16_t>(page, 5, state.registrants.size());  // REGCTL
    store_field<uint8_t>(page, 9, 1);                          // PTPLS
    size_t start = 0;
    for (const Registrant& registrant : state.registrants) {
        start += kEntrySize;
        store_field<uint16_t>(page, start, kDynamicControllerId);               // CNTLID
        store_field<uint8_t>(page, start + 2, state.is_holder(registrant.id));  // RCSTS
        store_field<uint64_t>(page, start + 8, registrant.key);                 // RKEY
        store_field<NvmeHostId>(page, start + 16, registrant.host_id);          // HOSTID
    }
    return page;
}

Bytes make_discovery_log(const Config& config, std::string_view subsystem_nqn) {
    constexpr size_t kEntrySize = 1024;  // Also the size of the header.
    Bytes page((1 + config.controllers.size()) * kEntrySize);
    store_field<uint64_t>(page, 0, 1);                          // GENCTR
    store_field<uint64_t>(page, 8, config.controllers.size());  // NUMREC
    for (size_t port_id = 1; port_id <= config.controllers.size(); ++port_id) {
        const ControllerNodeConfig& controller = config.controllers[port_id - 1];
        const bool is_ipv6 = controller.host.find(':') != std::string::npos;
        const size_t start = port_id * kEntrySize;
        store_field<uint8_t>(page, start, 3);                                         // TRTYPE: TCP.
        store_field<uint8_t>(page, start + 1, is_ipv6 ? 2 : 1);                       // ADRFAM
        store_field<uint8_t>(page, start + 2, 2);                                     // SUBTYPE: NVM subsystem.
        store_field<uint16_t>(page, start + 4, port_id);                              // PORTID
        store_field<uint16_t>(page, start + 6, kDynamicControllerId);                 // CNTLID
        store_field<uint16_t>(page, start + 8, kMaxQueueSize);                        // ASQSZ
        store_text(page, start + 32, 32, std::to_string(controller.nvme_port), ' ');  // TRSVCID
        store_text(page, start + 256, 256, subsystem_nqn, '\0');                      // SUBNQN
        store_text(page, start + 512, 256, controller.host, ' ');                     // TRADDR
    }
    return page;
}

}  // namespace vdarray::nvme
