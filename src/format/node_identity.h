// What a process says about itself in the handshake.
#pragma once

#include "common/config.h"
#include "common/release.h"
#include "common/status.h"

namespace vdarray {

// A tool is a command such as `array create`.
enum class ProcessRole : uint8_t { kTool, kController, kDrive };

struct NodeIdentity {
    ProcessRole role = ProcessRole::kTool;
    uint16_t index = 0;  // In Config::controllers or Config::drives.
    std::string name;
    std::string address;  // HOST:ADMIN_PORT, which tells two processes of one name apart in messages.
    uint64_t process_id = 0;
    ArrayId array_id = 0;  // 0 until the process knows it.
    Epoch last_view;       // The latest view that a controller process has led or followed.

    std::string array_name;
    std::string bucket;
    Duration heartbeat_interval{};
    Duration failure_timeout{};
    uint32_t worker_count = 0;
    bool reserves_failover_workers = false;

    Release release;
    FeatureVersion feature_version = kUnknownFeatureVersion;  // The highest that the process has seen in its array.

    VDARRAY_TAGGED_FIELDS(role, index, name, address, process_id, array_id, last_view, array_name, bucket,
                          heartbeat_interval, failure_timeout, worker_count, reserves_failover_workers, release,
                          feature_version)
};

// A process that is kept out of the array.
struct NodeRefusal {
    std::string name;
    std::string address;
    std::string cause;

    VDARRAY_FIELDS(name, address, cause)
};

std::string format_node_address(const NodeConfig& node);
NodeIdentity make_node_identity(const Config& config, ProcessRole role, size_t index, uint64_t process_id);
// Gives kPermissionDenied for different arrays and kFailedPrecondition for releases or settings, with names and values.
Status check_compatibility(const NodeIdentity& first, const NodeIdentity& second);

}  // namespace vdarray
