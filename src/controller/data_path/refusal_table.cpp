#include "controller/data_path/refusal_table.h"

namespace vdarray {

RefusalTable::RouterRefusals& RefusalTable::get_refusals(const PieceId& id) {
    RouterRefusals& refusals = routers_[id.controller];
    if (refusals.session != id.session) refusals = {.session = id.session};
    return refusals;
}

bool RefusalTable::has_missed_refusal(const Piece& piece) {
    if (piece.request.writer.host == 0) return false;
    RouterRefusals& refusals = get_refusals(piece.id);
    if (piece.known_refusal_count == refusals.count) {
        if (std::exchange(refusals.erased_count, refusals.count) != refusals.count) refusals.last_numbers.clear();
        return false;
    }
    const auto entry = refusals.last_numbers.find(get_writer_key(piece.request));
    return piece.known_refusal_count < (entry == refusals.last_numbers.end() ? refusals.erased_count : entry->second);
}

uint64_t RefusalTable::record_refusal(const Piece& piece) {
    RouterRefusals& refusals = get_refusals(piece.id);
    return refusals.last_numbers[get_writer_key(piece.request)] = ++refusals.count;
}

void RefusalCounter::record_refusal(uint64_t number) {
    if (number > known_count_) later_numbers_.insert(number);
    while (later_numbers_.erase(known_count_ + 1) != 0) ++known_count_;
}

}  // namespace vdarray
