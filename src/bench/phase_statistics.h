#pragma once

#include <map>
#include <string>

#include "bench/database_mix.h"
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

struct StreamStatistics {
    uint64_t transferred_bytes = 0;  // Within the phase.
    LatencyHistogram latency;

    void merge(const StreamStatistics& other) {
        transferred_bytes += other.transferred_bytes;
        latency.merge(other.latency);
    }
};

// Latency runs from a request's scheduled arrival to its reply. Every scheduled request is a sample: for one that was
// never sent, the latency runs to the time at which it was dropped. Requests of bulk jobs count only in
// transferred_bytes, resent_count, longest_stall and streams.
struct PhaseStatistics {
    Duration duration{};
    uint64_t reply_count = 0;        // Replies received within `duration`.
    uint64_t transferred_bytes = 0;  // Within `duration`.
    uint64_t unsent_count = 0;
    uint64_t resent_count = 0;
    Duration longest_stall{};   // The longest time for which a volume had pending requests and no reply.
    Duration last_stall_end{};  // When the last such period of a second or more ended, since the start of the phase.
    LatencyHistogram read_latency;
    LatencyHistogram write_latency;  // Includes zeroing.
    LatencyHistogram send_delay;     // The part of the latency before the request was submitted.
    std::map<std::string, LatencyHistogram> volume_latencies;
    std::vector<SecondStatistics> seconds;
    std::map<std::pair<DatabaseStream, BulkJob>, StreamStatistics> streams;  // By the bulk job of the request's volume.

    SecondStatistics& get_second(size_t index) {
        if (index >= seconds.size()) seconds.resize(index + 1);
        return seconds[index];
    }

    void merge(const PhaseStatistics& other) {
        duration = std::max(duration, other.duration);
        reply_count += other.reply_count;
        transferred_bytes += other.transferred_bytes;
        unsent_count += other.unsent_count;
        resent_count += other.resent_count;
        longest_stall = std::max(longest_stall, other.longest_stall);
        last_stall_end = std::max(last_stall_end, other.last_stall_end);
        read_latency.merge(other.read_latency);
        write_latency.merge(other.write_latency);
        send_delay.merge(other.send_delay);
        for (const auto& [name, latency] : other.volume_latencies) volume_latencies[name].merge(latency);
        for (const auto& [key, stream] : other.streams) streams[key].merge(stream);
        for (size_t index = 0; index < other.seconds.size(); ++index) get_second(index).merge(other.seconds[index]);
    }
};

}  // namespace vdarray
