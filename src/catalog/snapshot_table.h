// The snapshots of an array, as the catalog stores them. See docs/formats/roots.md.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/codec.h"
#include "format/object_keys.h"
#include "format/versions.h"

namespace vdarray {

// Keys and values that an administrator attaches to an object. The array does not interpret them.
using Labels = std::map<std::string, std::string>;

// One volume of a snapshot.
struct SnapshotMember {
    VolumeId volume = 0;
    BranchId branch = kNoBranch;
    uint64_t size_bytes = 0;

    VDARRAY_FIELDS(volume, branch, size_bytes)
};

// Only an active snapshot is visible to hosts and administrators. The shards keep the blocks of all of them.
enum class SnapshotState : uint8_t {
    kPending,      // The leader activates it once its barrier has succeeded.
    kPendingUndo,  // Likewise, but it is never abandoned, as no other dataset has the branches that a rollback
                   // replaced.
    kActive,
    kDeleting,  // The leader removes it once the bucket has a catalog in which it is not active.
};

struct Snapshot {
    Generation generation = 0;      // While it is pending, that of the next or current attempt.
    std::string name;               // Unique among the snapshots of each member, except those being deleted.
    uint64_t creation_time_ms = 0;  // Unix time.
    SnapshotState state = SnapshotState::kPending;
    bool is_scheduled = false;
    std::vector<SnapshotMember> members;  // Ascending by volume, and not empty.
    uint64_t lock_end_time_ms = 0;        // Unix time. Until then, neither it nor its volumes can be deleted.
    // The holds that were pending at the deletion of this snapshot. They include it, even if their marker is later.
    std::vector<HoldId> pending_hold_ids;
    Labels labels;

    bool is_pending() const { return state == SnapshotState::kPending || state == SnapshotState::kPendingUndo; }
    bool is_active() const { return state == SnapshotState::kActive; }
    const SnapshotMember* find_member(VolumeId volume) const;
};

// Immutable. Copies share the snapshots and their encoding, so an update of the catalog that leaves the snapshots
// unchanged neither copies nor compresses them.
class SnapshotTable {
public:
    SnapshotTable() = default;
    explicit SnapshotTable(std::vector<Snapshot> snapshots);

    // In the order of their requests.
    const std::vector<Snapshot>& get_entries() const { return contents_->snapshots; }
    size_t get_member_count() const { return contents_->member_count; }
    size_t get_encoded_size() const { return contents_->compressed_bytes.size(); }
    size_t get_uncompressed_size() const { return contents_->uncompressed_size; }
    // True if it is too large to decode, or was decoded from invalid input. In the second case it is empty.
    bool is_malformed() const { return contents_->is_malformed; }

    void visit_fields(auto&& visitor) const { visitor(contents_->uncompressed_size, contents_->compressed_bytes); }
    void visit_fields(auto&& visitor) {
        Contents contents;
        visitor(contents.uncompressed_size, contents.compressed_bytes);
        decode_contents(std::move(contents));
    }

private:
    struct Contents {
        std::vector<Snapshot> snapshots;
        size_t member_count = 0;
        uint32_t uncompressed_size = 0;
        Bytes compressed_bytes;
        bool is_malformed = false;
    };

    void decode_contents(Contents contents);
    void set_contents(Contents contents);
    static std::shared_ptr<const Contents> make_empty_contents();

    std::shared_ptr<const Contents> contents_ = make_empty_contents();
};

}  // namespace vdarray
