#pragma once

#include <optional>
#include <utility>
#include <vector>

namespace vdarray {

// Holds unanswered requests under small, reusable ids.
template <typename Entry>
class PendingTable {
public:
    size_t add(Entry entry) {
        if (free_ids_.empty()) {
            entries_.emplace_back(std::move(entry));
            return entries_.size() - 1;
        }
        const size_t id = free_ids_.back();
        free_ids_.pop_back();
        entries_[id].emplace(std::move(entry));
        return id;
    }
    // Accepts any `id`.
    Entry* find(size_t id) { return id < entries_.size() && entries_[id] ? &*entries_[id] : nullptr; }
    Entry take(size_t id) {
        free_ids_.push_back(id);
        return *std::exchange(entries_[id], std::nullopt);
    }
    std::vector<Entry> take_all() {
        std::vector<Entry> taken;
        for (size_t id = 0; id < entries_.size(); ++id) {
            if (entries_[id]) taken.push_back(take(id));
        }
        return taken;
    }
    size_t get_size() const { return entries_.size() - free_ids_.size(); }

private:
    std::vector<std::optional<Entry>> entries_;
    std::vector<size_t> free_ids_;
};

}  // namespace vdarray
