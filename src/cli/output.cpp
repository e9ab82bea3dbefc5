#include "cli/output.h"

#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include "common/units.h"

namespace vdarray {

void print_table(const Table& rows) {
    std::vector<size_t> widths;
    for (const auto& row : rows) {
        widths.resize(std::max(widths.size(), row.size()));
        for (size_t index = 0; index < row.size(); ++index) widths[index] = std::max(widths[index], row[index].size());
    }
    for (const auto& row : rows) {
        for (size_t index = 0; index + 1 < row.size(); ++index) fmt::print("{:{}}  ", row[index], widths[index]);
        fmt::print("{}\n", row.back());
    }
}

std::string format_cell(const Json& value) {
    if (value.empty() || value == "") return "-";
    if (value.is_string()) return value;
    if (!value.is_array()) return value.dump();
    return absl::StrJoin(value, ",", [](std::string* output, const Json& item) { *output += format_cell(item); });
}

std::string format_size_cell(const Json& bytes) { return format_approximate_size(bytes); }

std::string format_drive_activity(const Json& drive) {
    if (drive.at("activity") != "refilling") return drive.at("activity") == "none" ? "-" : drive.at("activity");
    const Json& seconds = drive.at("refill_remaining_seconds");
    const std::string estimate =
        seconds.is_null() ? "" : ", about " + absl::FormatDuration(absl::Seconds(seconds.get<int64_t>()));
    return fmt::format("refilling: {} left{}", format_size_cell(drive.at("refill_remaining_bytes")), estimate);
}

void print_snapshots(const Json& snapshots) {
    Table table = {{"SNAPSHOT", "CREATED", "SIZE", "EXCLUSIVE", "GRANTED", "ATTACHED", "LOCKED UNTIL"}};
    for (const Json& snapshot : snapshots) {
        const Json& exclusive_bytes = snapshot.at("exclusive_bytes");
        table.push_back({snapshot.at("name"), snapshot.at("creation_time"), format_size(snapshot.at("size_bytes")),
                         exclusive_bytes.is_null() ? "-" : format_size_cell(exclusive_bytes),
                         snapshot.at("namespace_id").is_null() ? "no" : "yes",
                         snapshot.at("is_attached") == true ? "yes" : "no", format_cell(snapshot.at("lock_end_time"))});
    }
    print_table(table);
}

void print_problems(const Json& problems) {
    for (const Json& problem : problems) {
        fmt::print("\n{}: {}\n  Next: {}\n", format_cell(problem.at("severity")),
                   format_cell(problem.at("description")), format_cell(problem.at("action")));
    }
}

void print_holds(const Json& holds) {
    Table table = {{"HOLD", "STATE", "CREATED"}};
    for (const Json& hold : holds) table.push_back({hold.at("name"), hold.at("state"), hold.at("creation_time")});
    print_table(table);
}

}  // namespace vdarray
