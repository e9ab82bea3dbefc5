#include "cli/traffic_output.h"

#include <fmt/format.h>

#include <algorithm>

namespace vdarray {
namespace {

std::string format_latency(double seconds) {
    if (seconds >= 1) return fmt::format("{:.{}f} s", seconds, seconds < 10 ? 2 : 1);
    return fmt::format("{:.{}f} ms", 1000 * seconds, seconds < 1e-4 ? 3 : seconds < 0.1 ? 2 : 0);
}

std::string format_operation(const Json& traffic, const std::string& operation) {
    if (traffic.at(operation + "_p99_seconds").is_null()) return "none completed";
    return fmt::format("{}/s, {}/s, mean {}, p99 {}, max {}", format_cell(traffic.at(operation + "s_per_second")),
                       format_size_cell(traffic.at(operation + "_bytes_per_second")),
                       format_latency(traffic.at(operation + "_mean_seconds")),
                       format_latency(traffic.at(operation + "_p99_seconds")),
                       format_latency(traffic.at(operation + "_max_seconds")));
}

std::string format_waiting_requests(const Json& traffic) {
    if (traffic.at("waiting_request_count") == 0) return "none";
    return fmt::format(
        "{} request(s), {} throttled, the oldest for {}", format_cell(traffic.at("waiting_request_count")),
        format_cell(traffic.at("throttled_request_count")), format_latency(traffic.at("oldest_waiting_seconds")));
}

}  // namespace

void add_traffic_rows(const Json& traffic, Table& table) {
    table.push_back({"Writes", format_operation(traffic, "write")});
    table.push_back({"Reads", format_operation(traffic, "read")});
    table.push_back({"Waiting", format_waiting_requests(traffic)});
}

std::string format_worst_latency(const Json& traffic) {
    const auto get_figure = [&](const char* field, std::string_view label) {
        return std::pair(traffic.at(field).is_null() ? 0 : traffic.at(field).get<double>(), label);
    };
    const auto [seconds, label] =
        std::max({get_figure("write_p99_seconds", "write p99"), get_figure("read_p99_seconds", "read p99"),
                  get_figure("oldest_waiting_seconds", "waiting")});
    return fmt::format("{} {}{}", label, format_latency(seconds),
                       traffic.at("throttled_request_count") == 0 ? "" : ", throttled");
}

}  // namespace vdarray
