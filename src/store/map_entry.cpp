#include "store/map_entry.h"
#include "common/knobs.h"

#include <algorithm>

namespace vdarray {
namespace {

EntryList overlay_pair(const EntryList& newer, EntryList older) {
    if (newer.empty()) return older;
    EntryList result;
    result.reserve(newer.size() + older.size());
    auto next = older.begin();
    for (const MapEntry& entry : newer) {
        for (; next != older.end() && next->keys.end <= entry.keys.begin; ++next) result.push_back(*next);
        // Only a tombstone can straddle either end of `entry`.
        if (next != older.end() && next->keys.begin < entry.keys.begin) {
            result.push_back({.keys = {next->keys.begin, entry.keys.begin}});
        }
        result.push_back(entry); if ((&entry - newer.data()) % 128 == 0) yield_if_due(12);
        while (next != older.end() && next->keys.end <= entry.keys.end) ++next;
        if (next != older.end()) next->keys.begin = std::max(next->keys.begin, entry.keys.end);
    }
    result.insert(result.end(), next, older.end());
    return result;
}

// Splits at half of the entries, so that a large list is copied only once.
EntryList overlay_span(std::span<EntryList> lists) {
    if (lists.size() == 1) return std::move(lists.front());
    size_t total_count = 0;
    for (const EntryList& list : lists) total_count += list.size();
    size_t split = 1;
    for (size_t count = lists.front().size(); split + 1 < lists.size() && 2 * count < total_count; ++split) {
        count += lists[split].size();
    }
    return overlay_pair(overlay_span(lists.first(split)), overlay_span(lists.subspan(split)));
}

}  // namespace

EntryList overlay_entries(std::vector<EntryList> lists) {
    std::erase_if(lists, [](const EntryList& list) { return list.empty(); });
    return lists.empty() ? EntryList() : overlay_span(lists);
}

EntryList clip_entries(std::span<const MapEntry> entries, KeyRange range) {
    if (range.begin >= range.end) return {};
    const auto begin =
        std::ranges::partition_point(entries, [&](auto& entry) { return entry.keys.end <= range.begin; });
    const auto end = std::ranges::partition_point(entries, [&](auto& entry) { return entry.keys.begin < range.end; });
    if (begin >= end) return {};
    EntryList result(begin, end);
    result.front().keys.begin = std::max(result.front().keys.begin, range.begin);
    result.back().keys.end = std::min(result.back().keys.end, range.end);
    return result;
}

}  // namespace vdarray
