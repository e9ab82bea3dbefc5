#include "drive/fragment_index.h"

#include "io/async.h"

namespace vdarray {
namespace {

constexpr size_t kWindowsPerTrimStep = 256;
constexpr size_t kInitialWindowCapacity = 16;
// A longer run of missing sequences starts another HeldRecords, so that a bitmap's size follows what is held.
constexpr Sequence kMaxReportedGap = 4096;

}  // namespace

void FragmentIndex::Window::insert_fragment(const IndexedFragment& fragment) {
    const uint64_t bit = get_bit(fragment.header.sequence);
    if ((mask & bit) != 0) return;
    fragments.reserve(kInitialWindowCapacity);
    fragments.insert(fragments.begin() + get_rank(bit), fragment);
    mask |= bit;
    oldest_position = std::min(oldest_position, fragment.location.write_position);
    highest_commit_sequence = std::max(highest_commit_sequence, fragment.header.get_commit_sequence());
}

void FragmentIndex::Window::retain_fragments(uint64_t retained_mask) {
    if ((mask & ~retained_mask) == 0) return;
    const Window previous = std::exchange(*this, {});
    if ((previous.mask & retained_mask) == 0) return;
    for (const IndexedFragment& fragment : previous.fragments) {
        if ((get_bit(fragment.header.sequence) & retained_mask) != 0) insert_fragment(fragment);
    }
}

const IndexedFragment* FragmentIndex::find_fragment(Epoch epoch, Sequence sequence) const {
    const WindowKey key = get_key(epoch, sequence);
    if (windows_.empty()) return nullptr;
    // Appends almost always concern the last window, or one after it.
    auto window = std::prev(windows_.end());
    if (key < window->first) window = windows_.lower_bound(key);
    if (window->first != key || (window->second.mask & get_bit(sequence)) == 0) return nullptr;
    return &window->second.fragments[window->second.get_rank(get_bit(sequence))];
}

void FragmentIndex::insert_fragment(const IndexedFragment& fragment) {
    const auto hint = windows_.empty() ? windows_.end() : std::prev(windows_.end());
    const auto window = windows_.try_emplace(hint, get_key(fragment.header.epoch, fragment.header.sequence));
    if (window->second.mask == 0) window->second.precedes_later_windows = std::next(window) == windows_.end();
    if (fragment.header.epoch < checked_epoch_) checked_epoch_ = {};
    window->second.insert_fragment(fragment);
    oldest_position_ = std::min(oldest_position_, fragment.location.write_position);
    oldest_retained_position_ = std::min(oldest_retained_position_, fragment.location.write_position);
}

std::vector<HeldRecords> FragmentIndex::get_held_records() const {
    std::vector<HeldRecords> held;
    Sequence previous_sequence = 0;
    for (const auto& [key, window] : windows_) {
        const auto [epoch, first_sequence] = key;
        if (held.empty() || held.back().records.epoch != epoch ||
            first_sequence - previous_sequence > kMaxReportedGap) {
            held.push_back({.records = {epoch, {first_sequence}}});
        }
        HeldRecords& entry = held.back();
        entry.records.sequences.insert_word(first_sequence, window.mask);
        entry.highest_commit_sequence = std::max(entry.highest_commit_sequence, window.highest_commit_sequence);
        previous_sequence = first_sequence;
    }
    return held;
}

void FragmentIndex::evict_fragments(const WindowKey& key, const Window& window, uint64_t mask,
                                    EvictedRecords& evicted) {
    if (mask == 0) return;
    EvictedRecords::Span span;
    for (const IndexedFragment& fragment : window.fragments) {
        if ((get_bit(fragment.header.sequence) & mask) != 0) span.add_span(fragment.get_span());
    }
    evicted.add_records(key.first, key.second, mask, span);
}

Task<> FragmentIndex::trim_records(const Root& root, const Sequence& eviction_sequence, EvictedRecords* evicted) {
    oldest_retained_position_ = kNoPosition;
    const bool has_only_assigned_records = std::exchange(checked_epoch_, root.epoch) == root.epoch;
    auto window = windows_.begin();
    for (size_t visited_count = 1; window != windows_.end(); ++visited_count) {
        if (visited_count % kWindowsPerTrimStep == 0) {
            const WindowKey key = window->first;
            co_await sleep_for(0ns);
            window = windows_.find(key);
        }
        const auto [epoch, first_sequence] = window->first;
        const uint64_t needed_mask = get_retained_mask(epoch, first_sequence, root, root.checkpoint.flushed_sequence);
        const uint64_t retained_mask = needed_mask & get_retained_mask(epoch, first_sequence, root, eviction_sequence);
        if (evicted != nullptr)
            evict_fragments(window->first, window->second, window->second.mask & needed_mask & ~retained_mask,
                            *evicted);
        window->second.retain_fragments(retained_mask);
        oldest_retained_position_ = std::min(oldest_retained_position_, window->second.oldest_position);
        // Only a prefix is flushed, and a backlog has thousands of further windows.
        if (has_only_assigned_records && window->second.precedes_later_windows) break;
        window = window->second.mask == 0 ? windows_.erase(window) : std::next(window);
    }
    oldest_position_ = oldest_retained_position_;
}

}  // namespace vdarray
