// The mutations that wait at a shard's owner, for whatever reason. They enter the log in arrival order, except that a
// piece passes the held ones that it does not overlap. Overlaps with the other router's pieces count too, because a
// client can abandon a write and repeat it through the other controller.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "controller/data_path/range_index.h"
#include "controller/piece.h"

namespace vdarray {

class AdmissionQueue {
public:
    struct Holds {
        bool is_held() const { return needs_confirmation || is_deferred; }

        bool needs_confirmation = false;  // See local_mutation_counter.h.
        bool is_deferred = false;         // Until the owner has the recovered headers, or a later catalog.
    };
    using PiecePredicate = absl::FunctionRef<bool(const Piece&)>;
    // Returns false, and leaves the piece unchanged, if it has to wait. It may take only the piece's data.
    using Admission = absl::FunctionRef<bool(Piece&)>;

    bool is_empty() const { return entries_.empty(); }
    // A piece is ready if it is not held, and overlaps no earlier one.
    bool has_ready_pieces() const { return !ready_numbers_.empty(); }
    bool has_deferred_pieces() const { return deferred_count_ > 0; }

    void add_piece(Piece&& piece, Holds holds);
    void confirm_piece(const PieceId& id);
    void release_deferred_pieces(PiecePredicate must_defer);
    // Returns false if the piece is not in the queue.
    bool remove_piece(const PieceId& id);
    void remove_pieces(ControllerIndex controller);

    // Offers the ready pieces in arrival order, until one has to wait.
    void admit_pieces(Admission try_to_admit);
    // Offers every ready piece.
    void admit_pieces_out_of_order(Admission try_to_admit);

private:
    struct Entry {
        Piece piece;
        Holds holds;
    };
    using EntryMap = std::map<uint64_t, Entry>;  // By arrival number.

    EntryMap::iterator find_entry(const PieceId& id);
    // Call once the entry has arrived, has lost a hold, or has lost its predecessor.
    void update_readiness(EntryMap::iterator entry);
    EntryMap::iterator erase_entry(EntryMap::iterator entry);

    EntryMap entries_;
    absl::flat_hash_map<std::pair<ControllerIndex, uint64_t>, uint64_t> arrival_numbers_;  // By PieceId::number.
    RangeIndex ranges_;
    absl::btree_set<uint64_t> ready_numbers_;
    absl::btree_multimap<uint64_t, uint64_t> successors_;  // The entries that are not held, by an earlier overlap.
    uint64_t next_arrival_number_ = 0;
    size_t deferred_count_ = 0;
};

}  // namespace vdarray
