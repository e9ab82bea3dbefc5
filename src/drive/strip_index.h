#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "drive/live_sets.h"
#include "io/async.h"

namespace vdarray {

// What a drive knows about its strips. After a restart it is rebuilt from the local disk, the live sets and the bucket.
//
// By the word of its shard's owner, a strip is *live*, *dead*, or neither yet. On the local disk it is *stored*,
// *missing* (due for refill) or unknown. A live strip can have an *absent object*, and is *lost* if its last repair
// found no source. Independently, a strip can be *suspect*: queued for verification. A suspect whose verification
// failed is *deferred* to a second queue. Whoever changes a strip's local copy or object holds its lock.
class StripIndex {
public:
    enum class Verification { kLocalCopy, kBothCopies };

    struct LostStrip {
        Instant first_failure_time;
        uint64_t live_set_update_count = 0;  // Of its shard, at `first_failure_time`.
        uint32_t failure_count = 0;          // Consecutive repairs that found no source.
        bool is_reported = false;
    };

    class [[nodiscard]] Lock {
    public:
        Lock(StripIndex& index, const StripKey& key) : index_(index), key_(key) { index.locked_.insert(key); }
        Lock(const Lock&) = delete;
        ~Lock() {
            index_.locked_.erase(key_);
            index_.changed_.notify_all();
        }

    private:
        StripIndex& index_;
        StripKey key_;
    };

    // Construct a Lock directly after this returns.
    Task<> wait_until_unlocked(StripKey key);
    bool is_locked(const StripKey& key) const { return locked_.contains(key); }
    // Notified when a lock is released, and when sizes or queued work change.
    Condition& get_change_condition() { return changed_; }

    void set_stored(const StripKey& key, uint32_t size);
    void set_missing(const StripKey& key, uint32_t size);
    void erase(const StripKey& key);
    std::optional<uint32_t> get_stored_size(const StripKey& key) const;
    // 0 unless the strip is stored, and has not failed a verification since.
    uint32_t get_valid_size(const StripKey& key) const {
        return invalid_local_copies_.contains(key) ? 0 : get_stored_size(key).value_or(0);
    }
    bool is_missing(const StripKey& key) const { return missing_.contains(key); }

    LiveSets& get_live_sets() { return live_sets_; }
    // Queues the refill of the strips that become live, and the removal of those that become dead.
    Status update_live_set(const UpdateLiveSet& update, uint16_t drive);
    UpdateLiveSet::Reply describe_shard(ArrayId array_id, uint16_t drive, ShardId shard) const;
    // The latest deletions are remembered, because they can precede the live set that omits the strip.
    void mark_deleted(const StripKey& key);
    bool is_live(const StripKey& key) const { return live_sets_.get_live_size(key) && !deleted_.contains(key); }
    bool is_dead(const StripKey& key) const { return live_sets_.is_dead(key) || deleted_.contains(key); }
    // Returns an unlocked dead strip that is stored or missing. The caller removes it.
    std::optional<StripKey> take_dead_strip();

    // Returns true if the strip is live and the mark is new.
    bool mark_object_absent(const StripKey& key);
    // Counts a repair that found no source. Returns null unless the strip is live. Any change invalidates the result.
    LostStrip* mark_lost(const StripKey& key, Instant now);
    void clear_object_marks(const StripKey& key);
    bool is_upload_due(const StripKey& key) const { return absent_objects_.contains(key) && !is_lost(key); }
    bool is_lost(const StripKey& key) const { return lost_.contains(key); }
    // Has a stored strip verified once it becomes live.
    void mark_damaged(const StripKey& key) { damaged_.insert(key); }

    void add_suspect(const StripKey& key, Verification verification);
    void remove_suspect(const StripKey& key);
    void record_local_verification(const StripKey& key, bool is_valid);
    // True while the local copy of a suspect has failed a verification.
    bool has_invalid_local_copy() const { return !invalid_local_copies_.empty(); }
    // Does nothing unless the strip is suspect. It stays deferred until remove_suspect.
    void defer_suspect(const StripKey& key);
    Verification get_verification(const StripKey& key) const;
    // Queues the local copies of the `count` highest segments of each shard.
    void add_newest_suspects(size_t count);
    // Queues the stored strips that are neither live nor dead although their shard has a live set.
    void add_uncommitted_suspects(ArrayId array_id, uint16_t drive);
    void add_lost_suspects();

    // Starts a comparison with the local disk. set_stored confirms a strip.
    void begin_comparison() { ++generation_; }
    bool is_confirmed(const StripKey& key) const;
    // Returns the stored, unlocked strips that were not confirmed since begin_comparison.
    std::vector<StripEntry> get_unconfirmed_strips() const;

    // Returns the missing strips, and the stored ones if `includes_stored`.
    std::vector<StripEntry> list_strips(bool includes_stored) const;
    // Returns at most `max_count` missing strips of the shard of `key`, in descending order.
    std::vector<StripEntry> list_last_missing(const StripKey& key, size_t max_count) const;
    // Returns the last stored strip of the shard of `key`, or `key` if none follows it.
    StripKey find_last_stored_in_shard(const StripKey& key) const;
    // Each returns the first unlocked strip after `previous`, wrapping around at the end.
    std::optional<StripKey> find_next_stored(const StripKey& previous) const;
    std::optional<StripEntry> find_next_missing(const StripKey& previous) const;
    std::optional<StripEntry> find_next_suspect(const StripKey& previous) const;
    std::optional<StripEntry> find_next_deferred(const StripKey& previous) const;
    // `position` is below get_stored_count(). Takes linear time.
    StripKey get_stored_key(size_t position) const { return std::next(stored_.begin(), position)->first; }

    size_t get_stored_count() const { return stored_.size(); }
    bool is_suspect(const StripKey& key) const { return suspects_.contains(key); }  // And not deferred.
    size_t get_suspect_count() const { return suspects_.size(); }                   // Without the deferred ones.
    size_t get_deferred_count() const { return deferred_suspects_.size(); }
    size_t get_absent_object_count() const { return absent_objects_.size() - lost_.size(); }  // Without lost strips.
    size_t get_lost_count() const { return lost_.size(); }
    uint64_t get_stored_bytes() const { return stored_bytes_; }
    uint64_t get_missing_bytes() const { return missing_bytes_; }

private:
    struct StoredStrip {
        uint32_t size = 0;
        uint32_t generation = 0;
    };

    using SuspectMap = absl::btree_map<StripKey, Verification>;

    void apply_liveness(const StripKey& key);
    std::optional<StripEntry> find_next_entry(const SuspectMap& suspects, const StripKey& previous) const;
    template <typename Map>
    const typename Map::value_type* find_next_unlocked(const Map& strips, const StripKey& previous) const;

    LiveSets live_sets_;
    absl::btree_map<StripKey, StoredStrip> stored_;
    absl::btree_map<StripKey, uint32_t> missing_;
    absl::btree_set<StripKey> absent_objects_;  // Includes damaged objects and `lost_`.
    absl::btree_map<StripKey, LostStrip> lost_;
    absl::btree_set<StripKey> damaged_;
    absl::btree_set<StripKey> pending_removals_;
    SuspectMap suspects_;
    SuspectMap deferred_suspects_;
    absl::btree_set<StripKey> invalid_local_copies_;
    absl::flat_hash_set<StripKey> locked_;
    absl::flat_hash_set<StripKey> deleted_;
    std::deque<StripKey> deletion_order_;
    uint64_t stored_bytes_ = 0;
    uint64_t missing_bytes_ = 0;
    uint32_t generation_ = 0;
    Condition changed_;
};

}  // namespace vdarray
