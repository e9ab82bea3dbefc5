// The subset of the NBD wire protocol that the array speaks. Every struct has its wire layout.
#pragma once

#include "frontend/wire.h"

namespace vdarray::nbd {

// Negotiation.

constexpr uint64_t kServerMagic = 0x4e42444d41474943;  // "NBDMAGIC"
constexpr uint64_t kOptionMagic = 0x49484156454f5054;  // "IHAVEOPT"
constexpr uint64_t kOptionReplyMagic = 0x0003e889045565a9;

constexpr uint16_t kHandshakeFixedNewstyle = 1 << 0;
constexpr uint16_t kHandshakeNoZeroes = 1 << 1;

struct ServerGreeting {
    BigEndian<uint64_t> server_magic = kServerMagic;
    BigEndian<uint64_t> option_magic = kOptionMagic;
    BigEndian<uint16_t> flags = kHandshakeFixedNewstyle | kHandshakeNoZeroes;
};

using ClientFlags = BigEndian<uint32_t>;  // The client's answer to ServerGreeting, with the same flag bits.

enum class Option : uint32_t {
    kExportName = 1,
    kAbort = 2,
    kList = 3,
    kStartTls = 5,
    kInfo = 6,  // Data: 32-bit name length, name, 16-bit count, that many InfoType values.
    kGo = 7,    // As kInfo.
    kStructuredReply = 8,
    kListMetaContext = 9,  // Data: 32-bit name length, name, 32-bit count, that many length-prefixed queries.
    kSetMetaContext = 10,  // As kListMetaContext.
};

struct OptionHeader {
    BigEndian<uint64_t> magic = kOptionMagic;
    BigEndian<Option> option;
    BigEndian<uint32_t> length;
};

constexpr uint32_t kOptionReplyErrorBit = 1U << 31;  // The data of such a reply is a message for the user.

enum class OptionReply : uint32_t {
    kAck = 1,
    kServer = 2,
    kInfo = 3,
    kMetaContext = 4,
    kErrorUnsupported = kOptionReplyErrorBit | 1,
    kErrorPolicy = kOptionReplyErrorBit | 2,
    kErrorInvalid = kOptionReplyErrorBit | 3,
    kErrorTlsRequired = kOptionReplyErrorBit | 5,
    kErrorUnknownExport = kOptionReplyErrorBit | 6,
    kErrorTooBig = kOptionReplyErrorBit | 9,
};

struct OptionReplyHeader {
    BigEndian<uint64_t> magic = kOptionReplyMagic;
    BigEndian<Option> option;
    BigEndian<OptionReply> type;
    BigEndian<uint32_t> length;
};

constexpr uint16_t kExportHasFlags = 1 << 0;
constexpr uint16_t kExportReadOnly = 1 << 1;
constexpr uint16_t kExportSendFlush = 1 << 2;
constexpr uint16_t kExportSendFua = 1 << 3;
constexpr uint16_t kExportSendTrim = 1 << 5;
constexpr uint16_t kExportSendWriteZeroes = 1 << 6;
constexpr uint16_t kExportSendDontFragment = 1 << 7;
constexpr uint16_t kExportMultiConnection = 1 << 8;
constexpr uint16_t kExportSendFastZero = 1 << 11;

// The reply to kExportName. Without kHandshakeNoZeroes, kExportPaddingSize zero bytes follow.
struct ExportDescription {
    BigEndian<uint64_t> size;
    BigEndian<uint16_t> flags;
};
constexpr size_t kExportPaddingSize = 124;

enum class InfoType : uint16_t { kExport = 0, kBlockSize = 3 };

struct ExportInfo {
    BigEndian<InfoType> type = InfoType::kExport;
    ExportDescription description;
};

struct BlockSizeInfo {
    BigEndian<InfoType> type = InfoType::kBlockSize;
    BigEndian<uint32_t> minimum;
    BigEndian<uint32_t> preferred;
    BigEndian<uint32_t> maximum;
};

constexpr std::string_view kAllocationContext = "base:allocation";
// Followed by the name of a snapshot. Backup tools and nbdinfo know this namespace of QEMU.
constexpr std::string_view kChangesContextPrefix = "qemu:dirty-bitmap:";
constexpr uint32_t kFirstContextId = 1;

// Transmission.

constexpr uint32_t kRequestMagic = 0x25609513;
constexpr uint32_t kSimpleReplyMagic = 0x67446698;
constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

enum class Command : uint16_t {
    kRead = 0,
    kWrite = 1,
    kDisconnect = 2,
    kFlush = 3,
    kTrim = 4,
    kWriteZeroes = 6,
    kBlockStatus = 7,
};

constexpr uint16_t kCommandFua = 1 << 0;
constexpr uint16_t kCommandNoHole = 1 << 1;
constexpr uint16_t kCommandDontFragment = 1 << 2;
constexpr uint16_t kCommandRequestOne = 1 << 3;
constexpr uint16_t kCommandFastZero = 1 << 4;

// For kWrite, `length` bytes of payload follow.
struct Request {
    BigEndian<uint32_t> magic = kRequestMagic;
    BigEndian<uint16_t> flags;
    BigEndian<Command> command;
    uint64_t cookie = 0;  // Opaque to the server.
    BigEndian<uint64_t> offset;
    BigEndian<uint32_t> length;
} __attribute__((packed));
static_assert(sizeof(Request) == 28);

enum class Error : uint32_t { kNone = 0, kNotPermitted = 1, kIo = 5, kInvalid = 22, kNoSpace = 28, kShutdown = 108 };

// For a successful kRead, the data follows.
struct SimpleReply {
    BigEndian<uint32_t> magic = kSimpleReplyMagic;
    BigEndian<Error> error;
    uint64_t cookie = 0;
};
static_assert(sizeof(SimpleReply) == 16);

constexpr uint16_t kChunkDone = 1 << 0;

enum class ChunkType : uint16_t {
    kNone = 0,
    kOffsetData = 1,       // Data: 64-bit offset, bytes.
    kBlockStatus = 5,      // Data: 32-bit context id, BlockDescriptor list.
    kError = 1 << 15 | 1,  // Data: ErrorChunk.
};

struct StructuredReply {
    BigEndian<uint32_t> magic = kStructuredReplyMagic;
    BigEndian<uint16_t> flags = kChunkDone;
    BigEndian<ChunkType> type;
    uint64_t cookie = 0;
    BigEndian<uint32_t> length;
} __attribute__((packed));
static_assert(sizeof(StructuredReply) == 20);

struct ErrorChunk {
    BigEndian<Error> error;
    BigEndian<uint16_t> message_length;
};

constexpr uint32_t kStateHole = 1 << 0;
constexpr uint32_t kStateZero = 1 << 1;
constexpr uint32_t kStateDirty = 1 << 0;  // In a context with kChangesContextPrefix.

struct BlockDescriptor {
    BigEndian<uint32_t> length;
    BigEndian<uint32_t> state;
};

}  // namespace vdarray::nbd
