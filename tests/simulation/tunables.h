// The parameters that differ from seed to seed.
#pragma once

#include "support/simulation.h"

namespace vdarray {

enum class FaultScope {
    kWithinBudget,     // One controller and two drives per drive group, and power cuts.
    kTransientExcess,  // Any number of nodes fail, but at most two per drive group lose log data.
    kDataLoss,         // Any number of log devices come back blank, so shards may stay offline.
};

struct WorkloadOptions {
    uint64_t active_size = 0;  // Requests go to this many bytes at the end of a volume.
    uint64_t hot_size = 0;     // Half of them go to this many bytes.
    size_t host_count = 0;     // Per volume.
    size_t queue_depth = 0;    // Per host.
    size_t burst_size = 0;     // Requests per volume that are sent back to back around a fault.
    Duration think_time{};     // The mean time between the other requests of one volume.
    Duration request_timeout{};
    double read_probability = 0;
    double zero_probability = 0;
    double large_probability = 0;
    double generation_probability = 0;  // That a host identifies itself with a client id and generation.
    bool is_compressible = false;
    bool uses_nvme = false;  // Instead of NBD. Only then do shards move between controllers for load.
};

struct Tunables {
    Config config;
    NetworkOptions network;
    LatencyModel disk_latency;
    LatencyModel bucket_latency;
    size_t listing_page_size = 0;
    WorkloadOptions workload;
    bool has_drill = false;  // See RecoveryDrill.
    bool has_bucket_outages = false;
    bool has_volume_churn = false;
    FaultScope fault_scope = FaultScope::kWithinBudget;
    size_t added_drive_group_count = 0;     // The last ones of `config`, which join only by an expansion.
    bool is_created_in_plaintext = false;   // Controller 1 then starts without a key.
    bool has_mixed_segment_widths = false;  // Controller 1 then writes narrow segments.
};

// Two controllers with one worker each, and sizes that are small but cause no backpressure.
Config make_base_config(size_t drive_group_count);
Tunables generate_tunables(SimulationRandom& random);
// Makes each round of random faults start during a bucket outage that has overflowed the write buffers.
void add_bucket_outages(Tunables& tunables);
// As on full local disks, an outage then keeps the writes only in the log.
void make_flush_wait_for_bucket(Tunables& tunables);
// Gives an array of one drive group 2 or 3 of them. A quarter of the seeds have mixed widths.
void use_wide_segments(Tunables& tunables);
std::string describe_tunables(const Tunables& tunables);

}  // namespace vdarray
