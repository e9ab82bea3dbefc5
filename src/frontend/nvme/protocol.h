// The subset of NVMe over TCP that the array speaks. Every struct has its little-endian wire layout.
#pragma once

#include "frontend/wire.h"

namespace vdarray::nvme {

// Transport. A PDU is a header, an optional header digest, padding up to data_offset, data and an optional data digest.

enum class PduType : uint8_t {
    kInitializeRequest = 0,
    kInitializeResponse = 1,
    kHostTermination = 2,
    kControllerTermination = 3,
    kCommand = 4,
    kResponse = 5,
    kHostData = 6,
    kControllerData = 7,
    kReadyToTransfer = 9,
};

constexpr uint8_t kPduHeaderDigest = 1 << 0;
constexpr uint8_t kPduDataDigest = 1 << 1;
constexpr uint8_t kPduLastData = 1 << 2;
constexpr uint8_t kPduSuccess = 1 << 3;
constexpr size_t kDigestSize = 4;  // A digest is a CRC32C.

struct PduHeader {
    PduType type{};
    uint8_t flags = 0;
    uint8_t header_length = 0;  // Without the header digest.
    uint8_t data_offset = 0;    // 0 if there is no data.
    uint32_t pdu_length = 0;
};

// kInitializeRequest and kInitializeResponse. These never carry digests.
struct InitializePdu {
    PduHeader header;
    uint16_t format_version = 0;
    uint8_t data_alignment = 0;   // The sender requires data_offset to be a multiple of 4 * (data_alignment + 1).
    uint8_t digests = 0;          // kPduHeaderDigest and kPduDataDigest.
    uint32_t transfer_limit = 0;  // Request: MAXR2T. Response: MAXH2CDATA.
    std::array<uint8_t, 112> reserved{};
};
static_assert(sizeof(InitializePdu) == 128);

enum class FatalError : uint16_t {
    kInvalidHeaderField = 1,
    kSequenceError = 2,
    kHeaderDigestError = 3,
    kDataOutOfRange = 4,
    kDataLimitExceeded = 5,
    kUnsupportedParameter = 6,
};

struct TerminationPdu {
    PduHeader header;
    FatalError error{};
    std::array<uint8_t, 14> reserved{};
};
static_assert(sizeof(TerminationPdu) == 24);

// kHostData, kControllerData and kReadyToTransfer.
struct TransferPdu {
    PduHeader header;
    uint16_t command_id = 0;
    uint16_t transfer_tag = 0;
    uint32_t offset = 0;
    uint32_t length = 0;
    uint32_t reserved = 0;
};
static_assert(sizeof(TransferPdu) == 24);

// Commands.

enum class AdminOpcode : uint8_t {
    kGetLogPage = 0x02,
    kIdentify = 0x06,
    kAbort = 0x08,
    kSetFeatures = 0x09,
    kGetFeatures = 0x0a,
    kAsyncEventRequest = 0x0c,
    kKeepAlive = 0x18,
};

enum class IoOpcode : uint8_t {
    kFlush = 0x00,
    kWrite = 0x01,
    kRead = 0x02,
    kWriteZeroes = 0x08,
    kDatasetManagement = 0x09,
    kReservationRegister = 0x0d,
    kReservationReport = 0x0e,
    kReservationAcquire = 0x11,
    kReservationRelease = 0x15,
};

constexpr uint8_t kFabricsOpcode = 0x7f;  // The low byte of namespace_id is then a FabricsType.
enum class FabricsType : uint8_t {
    kPropertySet = 0x00,
    kConnect = 0x01,
    kPropertyGet = 0x04,
    kAuthenticationSend = 0x05,
    kAuthenticationReceive = 0x06,
};

constexpr uint8_t kCommandUsesSgl = 0x40;
constexpr uint8_t kCommandFusedMask = 0x03;
constexpr uint8_t kSglInCapsule = 0x01;
constexpr uint8_t kSglTransport = 0x5a;
constexpr uint32_t kAllNamespaces = 0xffffffff;

struct SglDescriptor {
    uint64_t offset = 0;
    uint32_t length = 0;
    std::array<uint8_t, 3> reserved{};
    uint8_t type = kSglTransport;
};

// Read, write and write zeroes: dword10 and dword11 are the first LBA, and the low half of dword12 is the count - 1.
// Connect: the high half of dword10 is the queue id, the low half of dword11 is the queue size - 1, and dword12
// is the keep-alive timeout in ms.
// Property get and set: dword11 is the Property, and dword12 is the value to set.
struct Command {
    uint8_t opcode = 0;
    uint8_t flags = kCommandUsesSgl;
    uint16_t command_id = 0;
    uint32_t namespace_id = 0;  // The VolumeId.
    std::array<uint8_t, 16> reserved{};
    SglDescriptor data;
    uint32_t dword10 = 0;
    uint32_t dword11 = 0;
    uint32_t dword12 = 0;
    uint32_t dword13 = 0;
    uint32_t dword14 = 0;
    uint32_t dword15 = 0;
};
static_assert(sizeof(Command) == 64);

struct CommandPdu {
    PduHeader header;
    Command command;
};

// Status code type << 8 | status code.
enum class CommandStatus : uint16_t {
    kSuccess = 0x000,
    kInvalidOpcode = 0x001,
    kInvalidField = 0x002,
    kInternalError = 0x006,
    kInvalidNamespace = 0x00b,
    kSequenceError = 0x00c,
    kInvalidSglLength = 0x00f,
    kInvalidSglType = 0x011,
    kHostIdInconsistentFormat = 0x018,
    kAbortedByPreemption = 0x01b,
    kNamespaceWriteProtected = 0x020,
    kTransientTransportError = 0x022,
    kLbaOutOfRange = 0x080,
    kCapacityExceeded = 0x081,
    kReservationConflict = 0x083,
    kAsyncEventLimitExceeded = 0x105,
    kInvalidLogPage = 0x109,
    kFeatureNotSaveable = 0x10d,
    kFeatureNotChangeable = 0x10e,
    kConnectIncompatibleFormat = 0x180,
    kConnectControllerBusy = 0x181,
    kConnectInvalidParameters = 0x182,
    kConnectInvalidHost = 0x184,
    kAuthenticationRequired = 0x191,
    kUnrecoveredReadError = 0x281,
    kInternalPathError = 0x300,
};
constexpr uint16_t kDoNotRetry = 1 << 15;

struct Completion {
    uint64_t result = 0;
    uint16_t queue_head = 0;
    uint16_t queue_id = 0;
    uint16_t command_id = 0;
    uint16_t status = 0;  // CommandStatus << 1, with kDoNotRetry.
};

struct ResponsePdu {
    PduHeader header;
    Completion completion;
};
static_assert(sizeof(ResponsePdu) == 24);

// Fabrics.

constexpr std::string_view kDiscoveryNqn = "nqn.2014-08.org.nvmexpress.discovery";
constexpr uint16_t kDynamicControllerId = 0xffff;
constexpr uint32_t kConnectNeedsAuthentication = 1 << 17;  // In the result of Connect.

using NqnField = std::array<char, 256>;  // Terminated by a zero byte.

// The result of Connect is the controller id.
struct ConnectData {
    std::array<uint8_t, 16> host_id{};
    uint16_t controller_id = kDynamicControllerId;
    std::array<uint8_t, 238> reserved1{};
    NqnField subsystem_nqn{};
    NqnField host_nqn{};
    std::array<uint8_t, 256> reserved2{};
};
static_assert(sizeof(ConnectData) == 1024);

enum class Property : uint32_t { kCapabilities = 0x00, kVersion = 0x08, kConfiguration = 0x14, kStatus = 0x1c };

constexpr uint32_t kConfigurationEnable = 1 << 0;
constexpr uint32_t kConfigurationShutdownMask = 3 << 14;
constexpr uint32_t kStatusReady = 1 << 0;
constexpr uint32_t kStatusShutdownComplete = 2 << 2;

// Admin commands. Each selector is the low byte of dword10.

enum class IdentifyPage : uint8_t {
    kNamespace = 0x00,
    kController = 0x01,
    kActiveNamespaces = 0x02,
    kNamespaceDescriptors = 0x03,
    kCommandSetController = 0x06,
};
constexpr size_t kIdentifySize = 4096;

// Get Log Page: the high half of dword10 and the low half of dword11 are the dword count - 1, and dword12 and dword13
// are the byte offset.
enum class LogPage : uint8_t {
    kErrors = 0x01,
    kHealth = 0x02,
    kFirmware = 0x03,
    kChangedNamespaces = 0x04,
    kAna = 0x0c,
    kDiscovery = 0x70,
    kReservationNotification = 0x80,
};
constexpr uint32_t kLogAnaGroupsOnly = 1 << 8;
constexpr uint32_t kLogRetainEvent = 1 << 15;

enum class Feature : uint8_t {
    kArbitration = 0x01,
    kPowerManagement = 0x02,
    kTemperatureThreshold = 0x04,
    kErrorRecovery = 0x05,
    kQueueCount = 0x07,
    kInterruptCoalescing = 0x08,
    kInterruptVector = 0x09,
    kWriteAtomicity = 0x0a,
    kAsyncEventConfiguration = 0x0b,
    kKeepAliveTimer = 0x0f,
    kHostBehavior = 0x16,
    kHostId = 0x81,
    kReservationNotificationMask = 0x82,
    kReservationPersistence = 0x83,
};
constexpr uint32_t kFeatureSave = 1U << 31;  // In dword10 of Set Features.

// Bits of kAsyncEventConfiguration.
constexpr uint32_t kEnableNamespaceNotice = 1 << 8;
constexpr uint32_t kEnableAnaNotice = 1 << 11;

// Results of kAsyncEventRequest: log page << 16 | event information << 8 | event type.
constexpr uint32_t kNamespaceNotice = 0x040002;
constexpr uint32_t kAnaNotice = 0x0c0302;

enum class AnaState : uint8_t { kOptimized = 1, kNonOptimized = 2 };

// The ANA log is this header and then, for each group, an AnaGroup and its 32-bit namespace ids.
struct AnaLogHeader {
    uint64_t change_count = 0;
    uint16_t drive_group_count = 0;
    std::array<uint8_t, 6> reserved{};
};

struct AnaGroup {
    uint32_t group_id = 0;  // The ShardId + 1.
    uint32_t namespace_count = 0;
    uint64_t change_count = 0;
    AnaState state{};
    std::array<uint8_t, 15> reserved{};
};
static_assert(sizeof(AnaGroup) == 32);

// Dataset management: the low byte of dword10 is the range count - 1.
constexpr uint32_t kDatasetDeallocate = 1 << 2;  // In dword11.

struct DatasetRange {
    uint32_t attributes = 0;
    uint32_t lba_count = 0;
    uint64_t first_lba = 0;
};

// Reservation Register, Acquire and Release: dword10 has the action, and the ReservationType in its second byte.
// Reservation Report: dword10 is the dword count - 1.
constexpr uint32_t kReservationActionMask = 7;
constexpr uint32_t kReservationIgnoreKey = 1 << 3;
constexpr uint32_t kReservationExtendedReport = 1 << 0;  // In dword11.

// The data of Reservation Release has only the first member.
struct ReservationKeys {
    uint64_t current_key = 0;
    uint64_t argument_key = 0;  // The new key, or the key to preempt.
};

// The array's limits, as its Identify data reports them.

constexpr uint32_t kLbaSize = kSectorSize;
constexpr uint32_t kMaxInCapsuleSize = 64 * kKiB;  // So that a large commit needs no round trip for its data.
constexpr size_t kCapsuleSizeOffset = 1792;  // Of IOCCSZ in Identify Controller, which counts kCapsuleSizeUnit bytes.
constexpr uint32_t kCapsuleSizeUnit = 16;
constexpr uint32_t kMaxDataSize = 1 * kMiB;
constexpr uint32_t kMaxQueueSize = 128;
constexpr uint32_t kMaxIoQueueCount = 64;

}  // namespace vdarray::nvme
