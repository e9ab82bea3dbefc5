// The rate limits of each volume: the one that backpressure sets, and the one that the administrator sets.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "controller/data_path/scheduler/flow.h"

namespace vdarray {

class RateLimits {
public:
    // `on_release` returns a flow that try_to_admit has kept.
    RateLimits(Executor& executor, Callback<Flow&> on_release)
        : executor_(executor), on_release_(std::move(on_release)) {}

    void set_volume_limits(const Catalog& catalog);
    // Charges the next piece of `flow`, once. If a limit delays it, keeps the flow and returns false. The flows that
    // wait for one limit take turns by piece.
    bool try_to_admit(Flow& flow);
    bool is_limited(const Flow& flow) const;
    bool has_volume_limit(VolumeId volume) const { return !volume_limits_.empty() && volume_limits_.contains(volume); }
    // Lets the requests of `volume` that have an IoRequest::limit_deadline pass the administrator's limit, up to
    // `last_arrival_number`. The volume repays their cost afterwards, with half of its rate and all of its idle time.
    // With `includes_all_mutations`, those without a deadline pass too.
    void exempt_requests(VolumeId volume, uint64_t last_arrival_number, bool includes_all_mutations = false);
    // Returns the number of requests that wait for a limit. A volume can have several entries.
    std::vector<std::pair<VolumeId, uint64_t>> count_throttled_requests() const;
    void remove_flows(absl::FunctionRef<bool(const Flow*)> should_remove);

private:
    enum class Kind : uint8_t { kSparseBackpressure, kBacklogBackpressure, kBulkBackpressure, kAdministrator };
    using Key = std::pair<VolumeId, Kind>;

    struct VolumeLimit {
        uint64_t iops = 0;
        uint64_t bandwidth = 0;

        bool operator==(const VolumeLimit&) const = default;
    };
    struct TokenBucket {
        explicit TokenBucket(Executor& executor) : timer(executor) {}
        bool is_exempt(const Flow& flow) const;

        Instant next_admission_time;
        Duration debt{};
        uint64_t first_limited_arrival_number = 0;
        uint64_t first_limited_mutation_number = 0;  // For mutations without a deadline.
        std::list<Flow*> flows;
        Timer timer;
    };

    bool try_to_pass(Kind kind, Flow& flow);
    void charge_piece(Kind kind, TokenBucket& bucket, Flow& flow);
    Duration compute_piece_duration(Kind kind, const Flow& flow) const;
    Duration compute_volume_limit_duration(const RoutedRequest& request, uint32_t piece_index) const;
    void start_timer(Kind kind, TokenBucket& bucket);
    void release_flows(Kind kind, TokenBucket& bucket);

    Executor& executor_;
    Callback<Flow&> on_release_;
    absl::flat_hash_map<VolumeId, VolumeLimit> volume_limits_;
    std::map<Key, TokenBucket> buckets_;
};

// Returns the backpressure, from 0 to 1, above which the backlogged flows of a volume cannot write `bytes_per_second`.
double compute_limiting_backpressure(double bytes_per_second);

}  // namespace vdarray
