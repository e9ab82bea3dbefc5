#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "format/strip_messages.h"
#include "io/async.h"

namespace vdarray {

// What a drive knows about its strips. It is rebuilt from the local directory and the bucket after a restart.
//
// A strip is *stored* (it has a local file), *missing* (the bucket is believed to have it, and the disk does not) or
// unknown. Independently, it can be *suspect*: queued for verification. A suspect whose verification failed is
// *deferred* to a second queue. Whoever changes a strip's file or object holds its lock.
class StripIndex {
public:
    enum class Verification { kLocalCopy, kBothCopies };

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
    // Records that the bucket has the strip.
    void add_object(const StripKey& key, uint32_t size);
    std::optional<uint32_t> get_stored_size(const StripKey& key) const;
    bool is_missing(const StripKey& key) const { return missing_.contains(key); }

    // The latest deletions are remembered, so that a delayed write or listing does not recreate the strip.
    void mark_deleted(const StripKey& key);
    bool is_deleted(const StripKey& key) const { return deleted_.contains(key); }

    void add_suspect(const StripKey& key, Verification verification);
    void remove_suspect(const StripKey& key);
    // Does nothing unless the strip is suspect. It stays deferred until remove_suspect.
    void defer_suspect(const StripKey& key);
    Verification get_verification(const StripKey& key) const;
    // Queues the local copies of the `count` highest segments of each shard.
    void add_newest_suspects(size_t count);

    // Starts a comparison with a listing. set_stored and add_object confirm a strip.
    void begin_comparison() { ++generation_; }
    // Returns the stored, unlocked strips that were not confirmed since begin_comparison.
    std::vector<StripEntry> get_unconfirmed_strips() const;

    // Each returns the first unlocked strip after `previous`, wrapping around at the end.
    std::optional<StripKey> find_next_stored(const StripKey& previous) const;
    std::optional<StripEntry> find_next_missing(const StripKey& previous) const;
    std::optional<StripEntry> find_next_suspect(const StripKey& previous) const;
    std::optional<StripEntry> find_next_deferred(const StripKey& previous) const;
    // `position` is below get_stored_count(). Takes linear time.
    StripKey get_stored_key(size_t position) const { return std::next(stored_.begin(), position)->first; }

    size_t get_stored_count() const { return stored_.size(); }
    size_t get_suspect_count() const { return suspects_.size(); }  // Without the deferred ones.
    uint64_t get_stored_bytes() const { return stored_bytes_; }
    uint64_t get_missing_bytes() const { return missing_bytes_; }

private:
    struct StoredStrip {
        uint32_t size = 0;
        uint32_t generation = 0;
    };

    using SuspectMap = absl::btree_map<StripKey, Verification>;

    std::optional<StripEntry> find_next_entry(const SuspectMap& suspects, const StripKey& previous) const;
    template <typename Map>
    const typename Map::value_type* find_next_unlocked(const Map& strips, const StripKey& previous) const;

    absl::btree_map<StripKey, StoredStrip> stored_;
    absl::btree_map<StripKey, uint32_t> missing_;
    SuspectMap suspects_;
    SuspectMap deferred_suspects_;
    absl::flat_hash_set<StripKey> locked_;
    absl::flat_hash_set<StripKey> deleted_;
    std::deque<StripKey> deletion_order_;
    uint64_t stored_bytes_ = 0;
    uint64_t missing_bytes_ = 0;
    uint32_t generation_ = 0;
    Condition changed_;
};

}  // namespace vdarray
