#include "drive/strip_index.h"

namespace vdarray {
namespace {

constexpr size_t kRememberedDeletionCount = 16384;

}  // namespace

Task<> StripIndex::wait_until_unlocked(StripKey key) {
    while (is_locked(key)) co_await changed_.wait();
}

void StripIndex::set_stored(const StripKey& key, uint32_t size) {
    erase(key);
    stored_[key] = {size, generation_};
    stored_bytes_ += size;
}

void StripIndex::set_missing(const StripKey& key, uint32_t size) {
    erase(key);
    missing_[key] = size;
    missing_bytes_ += size;
}

void StripIndex::erase(const StripKey& key) {
    if (const auto node = stored_.extract(key)) stored_bytes_ -= node.mapped().size;
    if (const auto node = missing_.extract(key)) missing_bytes_ -= node.mapped();
    changed_.notify_all();
}

void StripIndex::add_object(const StripKey& key, uint32_t size) {
    if (is_deleted(key)) return;
    const auto position = stored_.find(key);
    if (position == stored_.end()) return set_missing(key, size);
    position->second.generation = generation_;
    if (position->second.size != size) add_suspect(key, Verification::kBothCopies);
}

std::optional<uint32_t> StripIndex::get_stored_size(const StripKey& key) const {
    const auto position = stored_.find(key);
    return position == stored_.end() ? std::nullopt : std::optional(position->second.size);
}

void StripIndex::mark_deleted(const StripKey& key) {
    if (!deleted_.insert(key).second) return;
    deletion_order_.push_back(key);
    if (deletion_order_.size() <= kRememberedDeletionCount) return;
    deleted_.erase(deletion_order_.front());
    deletion_order_.pop_front();
}

void StripIndex::add_suspect(const StripKey& key, Verification verification) {
    Verification& queued = (deferred_suspects_.contains(key) ? deferred_suspects_ : suspects_)[key];
    queued = std::max(queued, verification);
    changed_.notify_all();
}

void StripIndex::remove_suspect(const StripKey& key) {
    suspects_.erase(key);
    deferred_suspects_.erase(key);
}

void StripIndex::defer_suspect(const StripKey& key) { deferred_suspects_.insert(suspects_.extract(key)); }

StripIndex::Verification StripIndex::get_verification(const StripKey& key) const {
    const SuspectMap& suspects = deferred_suspects_.contains(key) ? deferred_suspects_ : suspects_;
    const auto position = suspects.find(key);
    return position == suspects.end() ? Verification::kLocalCopy : position->second;
}

void StripIndex::add_newest_suspects(size_t count) {
    std::optional<ShardId> shard;
    size_t remaining_count = 0;
    for (auto position = stored_.rbegin(); position != stored_.rend(); ++position) {
        if (std::exchange(shard, position->first.shard) != position->first.shard) remaining_count = count;
        if (remaining_count == 0) continue;
        --remaining_count;
        add_suspect(position->first, Verification::kLocalCopy);
    }
}

std::vector<StripEntry> StripIndex::get_unconfirmed_strips() const {
    std::vector<StripEntry> strips;
    for (const auto& [key, strip] : stored_) {
        if (strip.generation != generation_ && !is_locked(key)) strips.push_back({key, strip.size});
    }
    return strips;
}

template <typename Map>
const typename Map::value_type* StripIndex::find_next_unlocked(const Map& strips, const StripKey& previous) const {
    auto position = strips.upper_bound(previous);
    for (size_t count = 0; count < strips.size(); ++count, ++position) {
        if (position == strips.end()) position = strips.begin();
        if (!is_locked(position->first)) return &*position;
    }
    return nullptr;
}

std::optional<StripKey> StripIndex::find_next_stored(const StripKey& previous) const {
    const auto* entry = find_next_unlocked(stored_, previous);
    return entry == nullptr ? std::nullopt : std::optional(entry->first);
}

std::optional<StripEntry> StripIndex::find_next_missing(const StripKey& previous) const {
    const auto* entry = find_next_unlocked(missing_, previous);
    return entry == nullptr ? std::nullopt : std::optional(StripEntry{entry->first, entry->second});
}

std::optional<StripEntry> StripIndex::find_next_suspect(const StripKey& previous) const {
    return find_next_entry(suspects_, previous);
}

std::optional<StripEntry> StripIndex::find_next_deferred(const StripKey& previous) const {
    return find_next_entry(deferred_suspects_, previous);
}

std::optional<StripEntry> StripIndex::find_next_entry(const SuspectMap& suspects, const StripKey& previous) const {
    const auto* entry = find_next_unlocked(suspects, previous);
    if (entry == nullptr) return std::nullopt;
    return StripEntry{entry->first, get_stored_size(entry->first).value_or(0)};
}

}  // namespace vdarray
