#include "drive/strip_index.h"

namespace vdarray {
namespace {

constexpr size_t kRememberedDeletionCount = 16384;
constexpr SegmentId kMaxSegmentId{Epoch{UINT64_MAX}, UINT64_MAX};

// Calls `visitor` for the keys of the shard of `first`, from `first` up to but excluding segment `end`.
void visit_keys(const auto& strips, const StripKey& first, SegmentId end, const auto& visitor) {
    const StripKey end_key{first.array_id, first.drive, first.shard, end};
    for (auto strip = strips.lower_bound(first); strip != strips.end() && strip->first < end_key; ++strip) {
        visitor(strip->first);
    }
}

}  // namespace

Task<> StripIndex::wait_until_unlocked(StripKey key) {
    while (is_locked(key)) co_await changed_.wait();
}

void StripIndex::set_stored(const StripKey& key, uint32_t size) {
    erase(key);
    stored_[key] = {size, generation_};
    stored_bytes_ += size;
    if (is_dead(key)) pending_removals_.insert(key);
    if (live_sets_.get_live_size(key).value_or(size) != size) add_suspect(key, Verification::kLocalCopy);
}

void StripIndex::set_missing(const StripKey& key, uint32_t size) {
    erase(key);
    missing_[key] = size;
    missing_bytes_ += size;
    if (is_dead(key)) pending_removals_.insert(key);
}

void StripIndex::erase(const StripKey& key) {
    if (const auto node = stored_.extract(key)) stored_bytes_ -= node.mapped().size;
    if (const auto node = missing_.extract(key)) missing_bytes_ -= node.mapped();
    changed_.notify_all();
}

Status StripIndex::update_live_set(const UpdateLiveSet& update, uint16_t drive) {
    const Result<LiveSets::Difference> difference = live_sets_.apply_update(update);
    RETURN_IF_ERROR(difference.status());
    if (difference->segments.empty() && difference->old_floor == difference->new_floor) return {};
    for (const SegmentId& segment : difference->segments) {
        apply_liveness({update.array_id, drive, update.shard, segment});
    }
    const StripKey first{update.array_id, drive, update.shard, difference->old_floor};
    const auto queue_if_dead = [this](const StripKey& key) {
        if (is_dead(key)) pending_removals_.insert(key);
    };
    visit_keys(stored_, first, difference->new_floor, queue_if_dead);
    visit_keys(missing_, first, difference->new_floor, queue_if_dead);
    changed_.notify_all();
    return {};
}

void StripIndex::apply_liveness(const StripKey& key) {
    const std::optional<uint32_t> size = live_sets_.get_live_size(key);
    if (!size || deleted_.contains(key)) {
        clear_object_marks(key);
        pending_removals_.insert(key);
    } else if (!stored_.contains(key)) {
        set_missing(key, *size);
    } else if (damaged_.erase(key) > 0 || get_stored_size(key) != size) {
        add_suspect(key, Verification::kLocalCopy);
    }
}

UpdateLiveSet::Reply StripIndex::describe_shard(ArrayId array_id, uint16_t drive, ShardId shard) const {
    const StripKey first{array_id, drive, shard};
    const StripKey end{array_id, drive, shard, kMaxSegmentId};
    const auto has_strips = [&](const auto& strips) { return strips.lower_bound(first) != strips.lower_bound(end); };
    UpdateLiveSet::Reply reply{.has_missing_copies = has_strips(missing_) || has_strips(absent_objects_)};
    for (auto strip = lost_.lower_bound(first); strip != lost_.end() && strip->first < end; ++strip) {
        if (reply.lost_segments.size() == UpdateLiveSet::Reply::kMaxLostSegmentCount) break;
        reply.lost_segments.push_back(strip->first.segment);
    }
    return reply;
}

std::optional<StripKey> StripIndex::take_dead_strip() {
    for (auto position = pending_removals_.begin(); position != pending_removals_.end();) {
        const StripKey key = *position;
        if (is_locked(key)) {
            ++position;
            continue;
        }
        position = pending_removals_.erase(position);
        damaged_.erase(key);
        if (is_dead(key) && (stored_.contains(key) || missing_.contains(key))) return key;
    }
    return std::nullopt;
}

bool StripIndex::mark_object_absent(const StripKey& key) {
    changed_.notify_all();
    return is_live(key) && absent_objects_.insert(key).second;
}

StripIndex::LostStrip* StripIndex::mark_lost(const StripKey& key, Instant now) {
    mark_object_absent(key);
    if (!is_live(key)) return nullptr;
    LostStrip& strip = lost_.try_emplace(key, LostStrip{now, live_sets_.get_update_count(key.shard)}).first->second;
    ++strip.failure_count;
    return &strip;
}

void StripIndex::clear_object_marks(const StripKey& key) {
    absent_objects_.erase(key);
    lost_.erase(key);
    changed_.notify_all();
}

std::optional<uint32_t> StripIndex::get_stored_size(const StripKey& key) const {
    const auto position = stored_.find(key);
    return position == stored_.end() ? std::nullopt : std::optional(position->second.size);
}

void StripIndex::mark_deleted(const StripKey& key) {
    if (!deleted_.insert(key).second) return;
    clear_object_marks(key);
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
    invalid_local_copies_.erase(key);
}

void StripIndex::record_local_verification(const StripKey& key, bool is_valid) {
    if (is_valid) {
        invalid_local_copies_.erase(key);
    } else if (suspects_.contains(key) || deferred_suspects_.contains(key)) {
        invalid_local_copies_.insert(key);
    }
    changed_.notify_all();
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

void StripIndex::add_uncommitted_suspects(ArrayId array_id, uint16_t drive) {
    for (const auto& [shard, floor] : live_sets_.get_floors()) {
        visit_keys(stored_, {array_id, drive, shard, floor}, kMaxSegmentId, [this](const StripKey& key) {
            if (!is_live(key)) add_suspect(key, Verification::kBothCopies);
        });
    }
}

void StripIndex::add_lost_suspects() {
    for (const auto& [key, strip] : lost_) add_suspect(key, Verification::kBothCopies);
}

std::vector<StripEntry> StripIndex::list_strips(bool includes_stored) const {
    std::vector<StripEntry> strips;
    for (const auto& [key, size] : missing_) strips.push_back({key, size});
    if (!includes_stored) return strips;
    for (const auto& [key, strip] : stored_) strips.push_back({key, strip.size});
    return strips;
}

bool StripIndex::is_confirmed(const StripKey& key) const {
    const auto position = stored_.find(key);
    return position != stored_.end() && position->second.generation == generation_;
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

std::vector<StripEntry> StripIndex::list_last_missing(const StripKey& key, size_t max_count) const {
    std::vector<StripEntry> strips;
    auto strip = std::make_reverse_iterator(missing_.upper_bound({key.array_id, key.drive, key.shard, kMaxSegmentId}));
    for (; strip != missing_.rend() && strip->first.shard == key.shard && strips.size() < max_count; ++strip)
        strips.push_back({strip->first, strip->second});
    return strips;
}

StripKey StripIndex::find_last_stored_in_shard(const StripKey& key) const {
    const auto end = stored_.upper_bound({key.array_id, key.drive, key.shard, kMaxSegmentId});
    return end == stored_.begin() ? key : std::max(key, std::prev(end)->first);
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
    const StripKey& key = entry->first;
    return StripEntry{key, is_missing(key) ? missing_.at(key) : get_stored_size(key).value_or(0)};
}

}  // namespace vdarray
