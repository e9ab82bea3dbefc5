// Keeps a writer's later pieces from passing one that the owner has refused.
//
// The owner numbers its refusals to each router, and each piece carries the number of those that its router had
// received. A piece that was sent without knowledge of its writer's last refusal is refused too. So an admitted piece
// was sent after every earlier piece of its writer had been sent for the last time.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "controller/piece.h"

namespace vdarray {

// The owner's side.
class RefusalTable {
public:
    // Returns true if `piece` must be refused to keep its writer's order.
    bool has_missed_refusal(const Piece& piece);
    // Returns the IoResult::refusal_number.
    uint64_t record_refusal(const Piece& piece);

private:
    struct RouterRefusals {
        uint64_t session = 0;
        uint64_t count = 0;
        uint64_t erased_count = 0;  // The refusals up to this number apply to every writer.
        absl::flat_hash_map<WriterKey, uint64_t> last_numbers;
    };

    RouterRefusals& get_refusals(const PieceId& id);

    std::array<RouterRefusals, kControllerCount> routers_;
};

// The router's side, for one epoch. Results can pass each other while the router moves between workers.
class RefusalCounter {
public:
    void record_refusal(uint64_t number);
    uint64_t get_known_count() const { return known_count_; }

private:
    uint64_t known_count_ = 0;
    absl::btree_set<uint64_t> later_numbers_;
};

}  // namespace vdarray
