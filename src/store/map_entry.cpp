#include "store/map_entry.h"

#include <algorithm>
#include <functional>
#include <iterator>

namespace vdarray {
namespace {

// The part of a list that an overlay has yet to output.
using RemainingEntries = std::span<MapEntry>;

void skip_keys_below(RemainingEntries& entries, size_t stack_size, BlockKey key) {
    if (key >= entries.front().keys.end) {
        entries = entries.subspan(stack_size);
    } else {
        for (MapEntry& entry : entries.first(stack_size)) entry.keys.begin = key;
    }
}

// Consumes a prefix of the first stacks of `newer` and `older`, whose keys overlap.
void overlay_first_stacks(RemainingEntries& newer, RemainingEntries& older, EntryList& result) {
    const KeyRange newer_keys = newer.front().keys;
    const KeyRange older_keys = older.front().keys;
    EntryStack newer_stack = get_first_stack(newer);
    EntryStack older_stack = get_first_stack(older);
    KeyRange keys{newer_keys.begin, std::min(newer_keys.end, older_keys.end)};
    // Entries that are wholly replaced do not split a tombstone.
    if (newer_keys.begin <= older_keys.begin &&
        std::ranges::includes(newer_stack, older_stack, std::greater(), &MapEntry::version, &MapEntry::version)) {
        return skip_keys_below(older, older_stack.size(), keys.end);
    }
    if (newer_keys.begin != older_keys.begin) {
        keys = {std::min(newer_keys.begin, older_keys.begin), std::max(newer_keys.begin, older_keys.begin)};
        (newer_keys.begin == keys.begin ? older_stack : newer_stack) = {};
    }
    const size_t first_index = result.size();
    std::ranges::set_union(newer_stack, older_stack, std::back_inserter(result), std::greater(), &MapEntry::version,
                           &MapEntry::version);
    for (MapEntry& entry : std::span(result).subspan(first_index)) entry.keys = keys;
    skip_keys_below(newer, newer_stack.size(), keys.end);
    skip_keys_below(older, older_stack.size(), keys.end);
}

void copy_entries_below(RemainingEntries& entries, BlockKey key, EntryList& result) {
    auto next = entries.begin();
    for (; next != entries.end() && next->keys.end <= key; ++next) result.push_back(*next);
    entries = {next, entries.end()};
}

EntryList overlay_pair(EntryList newer_list, EntryList older_list) {
    EntryList result;
    result.reserve(newer_list.size() + older_list.size());
    RemainingEntries newer = newer_list;
    RemainingEntries older = older_list;
    while (!newer.empty() && !older.empty()) {
        if (older.front().keys.end <= newer.front().keys.begin) {
            copy_entries_below(older, newer.front().keys.begin, result);
        } else if (newer.front().keys.end <= older.front().keys.begin) {
            copy_entries_below(newer, older.front().keys.begin, result);
        } else {
            overlay_first_stacks(newer, older, result);
        }
    }
    for (const RemainingEntries entries : {newer, older}) result.insert(result.end(), entries.begin(), entries.end());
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
    for (auto entry = result.begin(); entry != result.end() && entry->keys.begin < range.begin; ++entry) {
        entry->keys.begin = range.begin;
    }
    for (auto entry = result.rbegin(); entry != result.rend() && entry->keys.end > range.end; ++entry) {
        entry->keys.end = range.end;
    }
    return result;
}

}  // namespace vdarray
