#include "catalog/persistent_reservation_edits.h"

#include <absl/functional/function_ref.h>

#include "common/bytes.h"

namespace vdarray {
namespace {

using enum ReservationOutcome;

constexpr size_t kMaxCommandIdCount = 8;

template <typename T>
void append_with_limit(std::vector<T>& entries, T entry, size_t max_count) {
    entries.push_back(entry);
    if (entries.size() > max_count) entries.erase(entries.begin());
}

void set_reservation(PersistentReservation& state, ReservationType type, RegistrantId holder = 0) {
    state.type = type;
    state.holder = state.is_held_by_all_registrants() ? 0 : holder;
}

// Returns the number of removed registrants. A reservation ends with its last holder.
size_t remove_registrants(PersistentReservation& state, absl::FunctionRef<bool(const Registrant&)> is_selected) {
    const size_t count = std::erase_if(state.registrants, is_selected);
    const auto is_holder = [&](const Registrant& registrant) { return state.is_holder(registrant.id); };
    if (std::ranges::none_of(state.registrants, is_holder)) set_reservation(state, ReservationType::kNone);
    return count;
}

void clear_registrants(PersistentReservation& state) {
    remove_registrants(state, [](const Registrant&) { return true; });
}

ReservationOutcome register_host(PersistentReservation& state, const ReservationCommand& command) {
    if (command.argument_key == 0) return kInvalidArgument;
    if (const Registrant* existing = state.find_registrant(command.issuer.id))
        return existing->key == command.argument_key ? kSuccess : kConflict;
    if (state.registrants.size() >= kMaxRegistrantCount) return kTooManyRegistrants;
    state.registrants.emplace_back(command.issuer).key = command.argument_key;
    return kSuccess;
}

// Linux unregisters by replacing the key with 0.
void replace_key(PersistentReservation& state, RegistrantId id, uint64_t new_key) {
    std::ranges::find(state.registrants, id, &Registrant::id)->key = new_key;
    remove_registrants(state, [](const Registrant& registrant) { return registrant.key == 0; });
}

ReservationOutcome acquire_reservation(PersistentReservation& state, const ReservationCommand& command) {
    if (state.type == ReservationType::kNone) set_reservation(state, command.type, command.issuer.id);
    return state.is_holder(command.issuer.id) && state.type == command.type ? kSuccess : kConflict;
}

ReservationOutcome release_reservation(PersistentReservation& state, const ReservationCommand& command) {
    if (!state.is_holder(command.issuer.id)) return kSuccess;
    if (state.type != command.type) return kInvalidArgument;
    set_reservation(state, ReservationType::kNone);
    return kSuccess;
}

ReservationOutcome preempt_hosts(PersistentReservation& state, const ReservationCommand& command,
                                 uint64_t catalog_version) {
    const uint64_t key = command.argument_key;
    const Registrant* holder = state.find_registrant(state.holder);
    const bool takes_reservation =
        holder != nullptr ? key == holder->key : state.is_held_by_all_registrants() && key == 0;
    if (takes_reservation ? command.type == ReservationType::kNone : key == 0) return kInvalidArgument;
    const auto is_preempted = [&](const Registrant& registrant) {
        return (key == 0 || registrant.key == key) && !(takes_reservation && registrant.id == command.issuer.id);
    };
    for (const Registrant& registrant : state.registrants) {
        if (!is_preempted(registrant)) continue;
        std::erase_if(state.preemptions, [&](const Preemption& entry) { return entry.registrant == registrant.id; });
        append_with_limit(state.preemptions, {registrant.id, catalog_version}, kMaxRegistrantCount);
    }
    if (takes_reservation) set_reservation(state, command.type, command.issuer.id);
    return remove_registrants(state, is_preempted) > 0 || takes_reservation ? kSuccess : kConflict;
}

ReservationOutcome apply_action(PersistentReservation& state, const ReservationCommand& command,
                                uint64_t catalog_version) {
    using enum ReservationAction;
    const Registrant* issuer = state.find_registrant(command.issuer.id);
    if (command.action == kRegister || (command.action == kReplaceKey && command.ignores_current_key && !issuer))
        return register_host(state, command);
    if (issuer == nullptr || (issuer->key != command.issuer.key && !command.ignores_current_key)) return kConflict;
    if (command.action == kAcquire) return acquire_reservation(state, command);
    if (command.action == kRelease) return release_reservation(state, command);
    if (command.action == kPreempt) return preempt_hosts(state, command, catalog_version);
    if (command.action == kClear) {
        clear_registrants(state);
    } else {
        replace_key(state, issuer->id, command.action == kReplaceKey ? command.argument_key : 0);
    }
    return kSuccess;
}

}  // namespace

Registrant make_registrant(std::string_view nqn, const NvmeHostId& host_id) {
    return {.id = hash_host_name(std::string(get_bytes_as_text(host_id)).append(nqn)),
            .nqn_hash = hash_host_name(nqn),
            .host_id = host_id};
}

const PersistentReservation& get_persistent_reservation(const Catalog& catalog, VolumeId volume) {
    static const PersistentReservation empty_state;
    const auto entry = catalog.persistent_reservations.find(volume);
    return entry == catalog.persistent_reservations.end() ? empty_state : entry->second;
}

ReservationOutcome apply_reservation_command(Catalog& catalog, VolumeId volume, const ReservationCommand& command) {
    const PersistentReservation& previous = get_persistent_reservation(catalog, volume);
    if (std::ranges::count(previous.command_ids, command.id) > 0) return kSuccess;
    PersistentReservation state = previous;
    const ReservationOutcome outcome = apply_action(state, command, catalog.version + 1);
    if (outcome != kSuccess) return outcome;
    if (command.action != ReservationAction::kAcquire && command.action != ReservationAction::kRelease)
        ++state.generation;
    if (encode(state) == encode(previous)) return kSuccess;
    append_with_limit(state.command_ids, command.id, kMaxCommandIdCount);
    catalog.persistent_reservations[volume] = std::move(state);
    return kSuccess;
}

void clear_persistent_reservation(Catalog& catalog, VolumeId volume) {
    if (get_persistent_reservation(catalog, volume).registrants.empty()) return;
    PersistentReservation& state = catalog.persistent_reservations.at(volume);
    clear_registrants(state);
    ++state.generation;
}

}  // namespace vdarray
