// Which controller should lead, as pure functions. They affect only availability: fencing provides safety.
#pragma once

#include "controller/control_plane/drive_watcher.h"
#include "controller/control_plane/stall_resolver.h"

namespace vdarray {

enum class ElectionChoice { kWait, kLead, kStandBy };

struct ElectionInput {
    ControllerIndex controller = 0;
    bool is_eligible = false;
    Epoch view;  // The view that this controller has just left, with its clients still connected. Zero in standby.
    DriveSurvey survey;
    bool has_waited_for_peer = false;  // The peer has had time to start a new view.
    size_t catalog_drive_count = 0;    // The reachable drives of that drive group, as the peer is told.
    bool has_recent_fault = false;     // See ControllerPresence.
    bool is_handing_over = false;
    bool is_partly_eligible = false;  // See ControllerPresence::partial_fitness.
};

// For two controllers that are both eligible, or both ineligible.
inline bool is_preferred_leader(const ElectionInput& input, const ControllerPresence& peer) {
    if (input.is_handing_over != peer.is_handing_over) return peer.is_handing_over;
    // The numbers of drives do not show that a controller reaches too few members.
    if (!input.is_eligible && input.is_partly_eligible != is_eligible(peer.partial_fitness))
        return input.is_partly_eligible;
    const size_t peer_count = count_reachable_drives(peer.reachable_slots, kCatalogDriveGroup);
    if (!input.is_eligible && input.catalog_drive_count != peer_count) return input.catalog_drive_count > peer_count;
    // The other controller will reset its clients, so it should be the one whose fault ended the session.
    return input.has_recent_fault == peer.has_recent_fault ? input.controller == 0 : peer.has_recent_fault;
}

// For a controller that is neither leader nor follower.
inline ElectionChoice choose_action(const ElectionInput& input) {
    const DriveSurvey& survey = input.survey;
    const bool is_in_standby = input.view == Epoch{};
    const bool is_peer_active = survey.peer && survey.peer->is_active;
    const bool is_peer_eligible = survey.peer && is_eligible(survey.peer->fitness) && !survey.peer->is_handing_over;
    const bool has_peer_fenced =
        survey.catalog_epoch > input.view && survey.catalog_epoch.get_controller() != input.controller;
    const bool outranks_peer =
        !survey.peer ||
        (input.is_eligible == is_peer_eligible ? is_preferred_leader(input, *survey.peer) : input.is_eligible);
    if (!is_in_standby && is_peer_active && (has_peer_fenced || (!outranks_peer && input.has_waited_for_peer))) {
        return ElectionChoice::kStandBy;
    }
    if (!survey.has_catalog_quorum || survey.catalog_epoch == Epoch{}) return ElectionChoice::kWait;
    // A controller that has clients goes before one that has none.
    const bool should_lead = is_in_standby ? outranks_peer && !is_peer_active : outranks_peer || !is_peer_active;
    return should_lead ? ElectionChoice::kLead : ElectionChoice::kWait;
}

}  // namespace vdarray
