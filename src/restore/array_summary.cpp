#include "restore/array_summary.h"

#include <fmt/format.h>

#include "common/unix_time.h"

namespace vdarray {
namespace {

std::string describe_origin(const Result<Catalog>& catalog) {
    if (!catalog.ok()) return std::string(get_message(catalog.status()));
    const RestoreRecord& restore = catalog->restore;
    const std::string time = catalog->creation_time_ms == 0 ? "" : " at " + format_unix_time(catalog->creation_time_ms);
    const std::string origin =
        restore.source_id == 0
            ? "original, created"
            : fmt::format("{}restored from {:016x}", restore.is_drill ? "drill, " : "", restore.source_id);
    return fmt::format("{}{}; {} volume(s)", origin, time, catalog->volumes.size());
}

}  // namespace

std::vector<std::string> ArraySummary::list_hold_names() const {
    std::vector<std::string> names;
    for (const StoredState& state : states.valid) {
        const Hold* hold = state.find_own_hold();
        if (hold != nullptr && std::ranges::count(names, hold->get_qualified_name()) == 0)
            names.push_back(hold->get_qualified_name());
    }
    return names;
}

std::string describe_arrays(std::span<const ArraySummary> arrays) {
    std::vector<std::string> lines;
    for (const ArraySummary& array : arrays) {
        std::string& line =
            lines.emplace_back(fmt::format("  {:016x}: {}", array.array_id, describe_origin(array.catalog)));
        if (!array.has_served) line += "; never started";
        uint64_t last_flush_ms = 0;
        for (const auto& [shard, root] : array.root_copies) {
            if (shard != kCatalogShard) last_flush_ms = std::max(last_flush_ms, root.checkpoint.restore_point_ms);
        }
        if (last_flush_ms != 0) line += "; last flush at " + format_unix_time(last_flush_ms);
        if (array.root_copies.empty() && !array.states.valid.empty())
            line += "; last restore point at " + format_unix_time(array.states.valid.back().time_ms);
        if (std::ranges::count(arrays, array.bucket, &ArraySummary::bucket) != std::ssize(arrays))
            line += fmt::format("; in [{}]", array.bucket);
        for (const std::string& name : array.list_hold_names()) line += "; hold " + name;
    }
    return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace vdarray
