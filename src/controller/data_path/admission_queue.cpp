#include "controller/data_path/admission_queue.h"

namespace vdarray {

void AdmissionQueue::add_piece(Piece&& piece, Holds holds) {
    const uint64_t number = next_arrival_number_++;
    arrival_numbers_[{piece.id.controller, piece.id.number}] = number;
    ranges_.add_mutation(piece.request, number);
    deferred_count_ += holds.is_deferred;
    update_readiness(entries_.emplace_hint(entries_.end(), number, Entry{std::move(piece), holds}));
}

AdmissionQueue::EntryMap::iterator AdmissionQueue::find_entry(const PieceId& id) {
    const auto number = arrival_numbers_.find({id.controller, id.number});
    if (number == arrival_numbers_.end()) return entries_.end();
    const auto entry = entries_.find(number->second);
    return entry->second.piece.id == id ? entry : entries_.end();
}

void AdmissionQueue::update_readiness(EntryMap::iterator entry) {
    if (entry == entries_.end() || entry->second.holds.is_held()) return;
    if (const auto predecessor = ranges_.find_earlier_overlap(entry->second.piece.request, entry->first)) {
        successors_.emplace(*predecessor, entry->first);
    } else {
        ready_numbers_.insert(entry->first);
    }
}

AdmissionQueue::EntryMap::iterator AdmissionQueue::erase_entry(EntryMap::iterator entry) {
    const uint64_t number = entry->first;
    const Piece& piece = entry->second.piece;
    arrival_numbers_.erase({piece.id.controller, piece.id.number});
    ranges_.remove_mutation(piece.request, number);
    ready_numbers_.erase(number);
    deferred_count_ -= entry->second.holds.is_deferred;
    while (const auto successor = successors_.extract(number)) update_readiness(entries_.find(successor.mapped()));
    return entries_.erase(entry);
}

void AdmissionQueue::confirm_piece(const PieceId& id) {
    const auto entry = find_entry(id);
    if (entry != entries_.end() && std::exchange(entry->second.holds.needs_confirmation, false))
        update_readiness(entry);
}

void AdmissionQueue::release_deferred_pieces(PiecePredicate must_defer) {
    for (auto entry = entries_.begin(); deferred_count_ > 0 && entry != entries_.end(); ++entry) {
        if (!entry->second.holds.is_deferred || must_defer(entry->second.piece)) continue;
        entry->second.holds.is_deferred = false;
        --deferred_count_;
        update_readiness(entry);
    }
}

bool AdmissionQueue::remove_piece(const PieceId& id) {
    const auto entry = find_entry(id);
    if (entry == entries_.end()) return false;
    erase_entry(entry);
    return true;
}

void AdmissionQueue::remove_pieces(ControllerIndex controller) {
    for (auto entry = entries_.begin(); entry != entries_.end();)
        entry = entry->second.piece.id.controller == controller ? erase_entry(entry) : std::next(entry);
}

void AdmissionQueue::admit_pieces(Admission try_to_admit) {
    while (!ready_numbers_.empty()) {
        const auto entry = entries_.find(*ready_numbers_.begin());
        if (!try_to_admit(entry->second.piece)) return;
        erase_entry(entry);
    }
}

void AdmissionQueue::admit_pieces_out_of_order(Admission try_to_admit) {
    for (const uint64_t number : std::vector(ready_numbers_.begin(), ready_numbers_.end())) {
        const auto entry = entries_.find(number);
        if (try_to_admit(entry->second.piece)) erase_entry(entry);
    }
}

}  // namespace vdarray
