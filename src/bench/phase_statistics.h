#pragma once

#include <map>
#include <string>

#include "bench/latency_histogram.h"

namespace vdarray {

struct SecondStatistics {
    uint64_t reply_count = 0;  // Replies received in this second.
    LatencyHistogram latency;  // Of the requests scheduled in this second.

    void merge(const SecondStatistics& other) {
        reply_count += other.reply_count;
        latency.merge(other.latency);
    }
};

// Latency runs from a request's scheduled arrival to its reply. Every scheduled request is a sample: for one that was
// never sent, the latency runs to the time at which it was dropped.
struct PhaseStatistics {
    Duration duration{};
    uint64_t reply_count = 0;  // Replies received within `duration`.
    uint64_t unsent_count = 0;
    uint64_t resent_count = 0;
    Duration longest_stall{};  // The longest time for which a volume had pending requests and no reply.
    LatencyHistogram read_latency;
    LatencyHistogram write_latency;  // Includes zeroing.
    LatencyHistogram send_delay;     // The part of the latency before the request was submitted.
    std::map<std::string, LatencyHistogram> volume_latencies;
    std::vector<SecondStatistics> seconds;

    SecondStatistics& get_second(size_t index) {
        if (index >= seconds.size()) seconds.resize(index + 1);
        return seconds[index];
    }

    void merge(const PhaseStatistics& other) {
        duration = std::max(duration, other.duration);
        reply_count += other.reply_count;
        unsent_count += other.unsent_count;
        resent_count += other.resent_count;
        longest_stall = std::max(longest_stall, other.longest_stall);
        read_latency.merge(other.read_latency);
        write_latency.merge(other.write_latency);
        send_delay.merge(other.send_delay);
        for (const auto& [name, latency] : other.volume_latencies) volume_latencies[name].merge(latency);
        for (size_t index = 0; index < other.seconds.size(); ++index) get_second(index).merge(other.seconds[index]);
    }
};

}  // namespace vdarray
