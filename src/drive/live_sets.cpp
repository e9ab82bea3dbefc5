#include "drive/live_sets.h"

#include "common/mutation.h"

namespace vdarray {

Result<LiveSets::Difference> LiveSets::apply_update(const UpdateLiveSet& update) {
    ShardSet& set = shards_[update.shard];
    if (std::tie(update.epoch, update.stream_id) < std::tie(set.epoch, set.stream_id)) {
        return make_error(StatusCode::kAborted, "shard {} has a newer live set, of epoch {}", update.shard,
                          set.epoch.get_counter());
    }
    if (update.message_index == 0) {
        set.epoch = update.epoch;
        set.stream_id = update.stream_id;
        set.pending_changes.clear();
        set.is_replacement_pending = true;
    } else if (std::tie(update.epoch, update.stream_id, update.message_index) !=
                   std::tie(set.epoch, set.stream_id, set.next_message_index) &&
               is_rule_enabled(Rule::kLiveSetIncrementNeedsBase)) {
        return make_error(StatusCode::kFailedPrecondition,
                          "message_index={} does not continue the live set of shard {}", update.message_index,
                          update.shard);
    }
    set.next_message_index = update.message_index + 1;
    set.pending_changes.insert(set.pending_changes.end(), update.changes.begin(), update.changes.end());
    shard_count_ = update.shard_count;
    lineage_ = update.lineage;
    return update.segment_floor ? apply_pending_changes(set, *update.segment_floor, update.is_partial) : Difference();
}

LiveSets::Difference LiveSets::apply_pending_changes(ShardSet& set, SegmentId floor, bool is_partial) {
    if (!set.is_replacement_pending) ++set.update_count;
    Difference difference;
    if (std::exchange(set.is_replacement_pending, false)) {
        std::ranges::sort(set.pending_changes, {}, &LiveSetChange::segment);
        for (const auto& [segment, strip] : set.strips) {
            if (std::ranges::binary_search(set.pending_changes, segment, {}, &LiveSetChange::segment)) continue;
            set.omitted_segments.insert(segment);
        }
    }
    for (const auto& [segment, size] : std::exchange(set.pending_changes, {})) {
        const auto strip = set.strips.find(segment);
        const uint32_t old_size = strip == set.strips.end() ? 0 : strip->second.size;
        const bool is_changed = size != old_size;
        if (size == 0) {
            set.strips.erase(segment);
        } else if (is_changed) {
            set.strips[segment] = {size, generation_};
        }
        if (is_changed) difference.segments.push_back(segment);
        set.omitted_segments.erase(segment);
    }
    if (is_partial) return difference;
    for (const SegmentId& segment : std::exchange(set.omitted_segments, {})) {
        set.strips.erase(segment);
        difference.segments.push_back(segment);
    }
    difference.old_floor = set.floor.value_or(SegmentId());
    difference.new_floor = floor;
    if (!std::exchange(set.floor, floor)) ++received_count_;
    return difference;
}

std::optional<uint32_t> LiveSets::get_live_size(const StripKey& key) const {
    const auto set = shards_.find(key.shard);
    if (set == shards_.end()) return std::nullopt;
    const auto strip = set->second.strips.find(key.segment);
    return strip == set->second.strips.end() || strip->second.is_retained() ? std::nullopt
                                                                            : std::optional(strip->second.size);
}

bool LiveSets::is_dead(const StripKey& key) const {
    const auto position = shards_.find(key.shard);
    if (position == shards_.end()) return false;
    const ShardSet& set = position->second;
    if (!set.floor || set.strips.contains(key.segment)) return false;
    return key.segment < *set.floor || !is_rule_enabled(Rule::kDropOnlyBelowSegmentFloor);
}

uint64_t LiveSets::get_update_count(ShardId shard) const {
    const auto set = shards_.find(shard);
    return set == shards_.end() ? 0 : set->second.update_count;
}

std::map<ShardId, SegmentId> LiveSets::get_floors() const {
    std::map<ShardId, SegmentId> floors;
    for (const auto& [shard, set] : shards_) {
        if (!set.floor) continue;
        const auto strip =
            std::ranges::find_if(set.strips, [](const auto& entry) { return entry.second.is_retained(); });
        floors[shard] = strip == set.strips.end() ? *set.floor : std::min(*set.floor, strip->first);
    }
    return floors;
}

std::vector<StripEntry> LiveSets::list_strips(const StripKey& previous, const StripKey& last,
                                              uint32_t generation) const {
    std::vector<StripEntry> entries;
    for (auto set = shards_.lower_bound(previous.shard); set != shards_.end(); ++set) {
        const auto& strips = set->second.strips;
        auto strip = set->first == previous.shard ? strips.upper_bound(previous.segment) : strips.begin();
        for (; strip != strips.end(); ++strip) {
            const StripKey key{previous.array_id, previous.drive, set->first, strip->first};
            if (key > last) return entries;
            if (strip->second.generation <= generation && !strip->second.is_retained())
                entries.push_back({key, strip->second.size});
        }
    }
    return entries;
}

std::vector<StripKey> LiveSets::sample_keys(ArrayId array_id, uint16_t drive, size_t stride) const {
    std::vector<StripKey> keys;
    size_t strip_count = 0;
    for (const auto& [shard, set] : shards_) {
        for (const auto& [segment, strip] : set.strips) {
            if (++strip_count % stride == 0) keys.push_back({array_id, drive, shard, segment});
        }
    }
    return keys;
}

}  // namespace vdarray
