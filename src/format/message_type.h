#pragma once

#include "common/types.h"

namespace vdarray {

// A message body is a struct with VDARRAY_FIELDS and `static constexpr MessageType kType`. A request that is answered
// also has a member type `Reply`.
enum class MessageType : uint16_t {
    // rpc/
    kHello = 1,
    kAuthenticate = 2,
    kReply = 3,
    kErrorReply = 4,

    // format/log_messages.h
    kDriveHeartbeat = 16,
    kAppend = 17,
    kConfirmEpochs = 18,
    kFence = 19,
    kStoreRoot = 20,
    kRootCommitted = 21,
    kReadHeaders = 22,
    kReadFragments = 23,
    kQueryShard = 24,
    kAnnounceDrive = 32,
    kEcho = 40,

    // format/log_progress.h
    kExchangeLogProgress = 44,
    kGetLogProgress = 45,

    // format/strip_messages.h: 48 to 63
    kWriteStrip = 48,
    kReadStrip = 49,
    kReportStrip = 50,
    kDeleteStrips = 51,
    kVerifyObject = 52,
    kConfirmReplies = 53,
    kStoreStrip = 54,
    kUploadStrip = 55,
    kQueryStrips = 56,

    // format/live_set_messages.h
    kUpdateLiveSet = 64,
    kReadBucketBeacon = 65,
    kSetBucketVerdict = 66,
    kVerifyStrips = 67,
    kSetExpectedBeacon = 68,

    // format/replica_messages.h
    kReplicateStrip = 76,

    // controller/peer_messages.h
    kPeerHeartbeat = 80,
    kPeerState = 81,
    kGetReport = 82,
    kReadCatalog = 83,
    kReplaceCatalog = 84,
    kAcquireShard = 85,
    kReleaseShard = 86,
    kForceTakeover = 87,
    kShardAnnouncement = 88,
    kForwardedPiece = 89,
    kForwardedResult = 90,
    kMarkerRequest = 91,
    kRelayObjectRequest = 110,

    // controller/traffic_messages.h
    kGetVolumeReport = 140,
    kGetTrafficHistory = 141,

    // controller/control_plane/event_exchange.h
    kGetPendingEvents = 142,

    // format/upgrade_messages.h
    kExchangeFeatureVersion = 150,
};

}  // namespace vdarray
