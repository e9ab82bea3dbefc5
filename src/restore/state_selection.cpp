#include "restore/state_selection.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "common/unix_time.h"
#include "restore/timeline_graph.h"

namespace vdarray {
namespace {

StateList filter_states(StateList states, const auto& predicate) {
    std::erase_if(states, [&](const StoredState* state) { return !predicate(*state); });
    return states;
}

const StoredState* find_newest_state(const StateList& states) {
    return states.empty() ? nullptr : std::ranges::max(states, {}, &StoredState::get_version);
}

bool is_manifest(const StoredState& state) { return state.point_id.has_value(); }

bool is_initial_state(const StoredState& state) { return state.catalog_root.view == Epoch{}; }

// Omits the states that a repetition of `array create` or `array restore` has replaced.
StateList list_states(std::span<const ArraySummary> copies) {
    StateList states;
    for (const ArraySummary& copy : copies) {
        for (const StoredState& state : copy.states.valid) states.push_back(&state);
    }
    return filter_states(states,
                         [newest = find_newest_state(states), graph = TimelineGraph(states)](const StoredState& state) {
                             return !is_initial_state(state) || graph.is_ancestor(state, *newest);
                         });
}

bool has_later_key(const CorruptObject& object, const StoredState& state) {
    if (object.timeline_id && state.point_id) return RestorePointId{object.view, object.number} > *state.point_id;
    return std::tuple(object.view, object.number) > state.catalog_root.get_version();
}

bool has_newer_root(const ArraySummary& copy, const ArraySummary& other) {
    return std::ranges::any_of(copy.root_copies, [&](const auto& entry) {
        const auto other_entry = other.root_copies.find(entry.first);
        return other_entry != other.root_copies.end() && entry.second.get_version() > other_entry->second.get_version();
    });
}

class StateSelector {
public:
    StateSelector(std::span<const ArraySummary> copies, const ArraySelection& selection)
        : copies_(copies), selection_(selection) {}

    Result<std::vector<ArraySummary>> select_copies() {
        if (selection_.timeline_id) {
            const StoredState* head = find_newest_state(filter_states(
                states_, [&](const StoredState& state) { return state.get_timeline_id() == selection_.timeline_id; }));
            if (head == nullptr) return std::vector<ArraySummary>();
            states_ =
                filter_states(states_, [&](const StoredState& state) { return graph_.is_ancestor(state, *head); });
        }
        if (!selection_.hold_name.empty()) return select_hold();
        const StoredState* head = find_newest_state(states_);
        if (head == nullptr) {
            return make_error(
                StatusCode::kDataLoss,
                "cannot read the catalog of array {:016x}: every manifest and root copy of it is absent or corrupt",
                array_id_);
        }
        RETURN_IF_ERROR(check_single_fork(states_));
        const bool uses_root_copies = selection_.uses_newest_shards || !head->has_timelines();
        if (!selection_.timeline_id) RETURN_IF_ERROR(check_root_copy_views(*head, uses_root_copies));
        return uses_root_copies ? select_root_copies(*head) : select_manifest(*head);
    }

    std::vector<Catalog> list_later_catalogs(const StoredState& selected) const {
        const auto is_descendant = [&](const StoredState& state) { return graph_.is_ancestor(selected, state); };
        StateList states;
        for (const ArraySummary& copy : copies_) {
            if (const StoredState* newest = find_newest_state(filter_states(list_states_in(copy), is_descendant)))
                states.push_back(newest);
        }
        std::ranges::sort(states, {}, &StoredState::get_version);
        std::vector<Catalog> catalogs;
        for (const StoredState* state : states)
            catalogs.push_back(decode_catalog(state->catalog_root.checkpoint.state).value());
        return catalogs;
    }

private:
    StateList list_states_in(const ArraySummary& copy) const {
        StateList states;
        for (const StoredState& state : copy.states.valid) {
            if (std::ranges::count(states_, &state) > 0) states.push_back(&state);
        }
        return states;
    }

    std::set<Epoch> list_datasets(const StoredState& head) const {
        std::set<Epoch> views;
        for (const auto& [timeline_id, view] : graph_.list_ancestors(head)) views.insert(view);
        return views;
    }

    Status check_single_fork(const StateList& states) const {
        const StateList heads = graph_.find_heads(states);
        if (heads.size() <= 1) return {};
        std::string options;
        for (const StoredState* head : heads) {
            options += fmt::format("\n  --timeline {:016x}: view {}", head->get_timeline_id(),
                                   head->catalog_root.epoch.get_counter());
            if (head->time_ms != 0) options += ", last change at " + format_unix_time(head->time_ms);
            const StoredState* held = find_newest_state(filter_states(states_, [&](const StoredState& state) {
                return state.find_own_hold() != nullptr && graph_.is_ancestor(state, *head);
            }));
            if (held != nullptr) options += ", last hold " + held->find_own_hold()->get_qualified_name();
        }
        return make_error(StatusCode::kFailedPrecondition,
                          "the restore point is ambiguous: array {:016x} has several timelines, of which none is known "
                          "to continue the others, as after "
                          "a fork of its VMs or a revert to snapshots; choose one:{}",
                          array_id_, options);
    }

    // Root copies of lower views are accepted.
    // A shard keeps its view while its owner survives, and no root before format version 4 records the earlier views.
    // The root copies of the data shards then belong to the catalog's root copy, but not necessarily to a hold.
    Epoch get_first_known_view(const StoredState& head) const {
        const bool has_catalog_copy = std::ranges::count(states_, kNoHold, &StoredState::hold_id) > 0;
        return head.has_timelines() || has_catalog_copy ? *list_datasets(head).begin() : Epoch{};
    }

    // A view after that of `head` can be a successor whose catalog was not uploaded, or a fork.
    Status check_root_copy_views(const StoredState& head, bool uses_root_copies) const {
        const std::set<Epoch> views = list_datasets(head);
        const Epoch first_view = get_first_known_view(head);
        for (const ArraySummary& copy : copies_) {
            for (const auto& [shard, root] : copy.root_copies) {
                if (root.view == Epoch{} || views.contains(root.view) || root.view < first_view) continue;
                if (!uses_root_copies && root.view > *views.rbegin()) continue;
                return make_error(StatusCode::kFailedPrecondition,
                                  "the root copy under {0} is not known to belong to timeline {1:016x}, which has the "
                                  "newest catalog, so either can be from a fork of the array's VMs; add --timeline "
                                  "{1:016x} to use that timeline, or select a hold with --hold NAME@TIME",
                                  get_shard_roots_prefix(array_id_, kNoHold, shard), head.get_timeline_id());
            }
        }
        return {};
    }

    // Returns the newest matching hold that any catalog lists. The bucket can lack it.
    const Hold* find_listed_hold() const {
        const Hold* newest_hold = nullptr;
        StateList states = states_;
        std::ranges::sort(states, {}, &StoredState::get_version);
        for (const StoredState* state : states) {
            for (const auto& [id, hold] : state->listed_holds) {
                if (hold.name != selection_.hold_name && hold.get_qualified_name() != selection_.hold_name) continue;
                if (hold.state != HoldState::kReleasing || id == state->hold_id) newest_hold = &hold;
            }
        }
        return newest_hold;
    }

    Status check_hold_is_unambiguous(const Hold& hold, const StoredState* held) const {
        if (hold.name == selection_.hold_name) {
            RETURN_IF_ERROR(check_single_fork(states_));
            return selection_.timeline_id
                       ? Status()
                       : check_root_copy_views(*find_newest_state(states_), /*uses_root_copies=*/false);
        }
        // Each fork of an array with a pending hold completes it with its own writes.
        for (const StoredState* state : states_) {
            if (held != nullptr && state->lists_hold(hold)) RETURN_IF_ERROR(check_single_fork({held, state}));
        }
        return {};
    }

    // A bucket with only an earlier hold of that name is selected too, so that its verification fails.
    Result<std::vector<ArraySummary>> select_hold() const {
        std::vector<ArraySummary> selected;
        const Hold* hold = find_listed_hold();
        if (hold == nullptr) return selected;
        const auto has_name = [&](const StoredState& state) {
            return state.find_own_hold() != nullptr && state.find_own_hold()->name == hold->name;
        };
        const StoredState* newest = find_newest_state(filter_states(states_, [&](const StoredState& state) {
            return has_name(state) && state.find_own_hold()->get_qualified_name() == hold->get_qualified_name();
        }));
        RETURN_IF_ERROR(check_hold_is_unambiguous(*hold, newest));
        // A corrupt hold can have the same name.
        const std::vector<std::string> corrupt_keys = list_corrupt_keys([&](const CorruptObject& object) {
            return hold->name == selection_.hold_name && newest != nullptr &&
                   object.key.starts_with(get_holds_prefix(array_id_)) && has_later_key(object, *newest);
        });
        for (const ArraySummary& copy : copies_) {
            const StateList states = filter_states(list_states_in(copy), [&](const StoredState& state) {
                return has_name(state) && (newest == nullptr || state.get_version() <= newest->get_version());
            });
            if (states.empty()) continue;
            SelectedState& result =
                selected.emplace_back(copy).selected = {.hold = *hold, .corrupt_keys = corrupt_keys};
            for (const StoredState* state : states) {
                if (newest != nullptr && state->hold_id == newest->hold_id &&
                    state->get_version() == newest->get_version())
                    result.catalog_state = result.base_state = *state;
            }
        }
        return selected;
    }

    // Without --timeline, a corrupt manifest of an unknown timeline can be the newest one of another fork.
    std::vector<std::string> list_corrupt_manifests(const StoredState& head, const StoredState& manifest) const {
        const std::map<TimelineId, Epoch> ancestors = graph_.list_ancestors(head);
        return list_corrupt_keys([&](const CorruptObject& object) {
            if (!object.timeline_id) return false;
            return ancestors.contains(*object.timeline_id) ? has_later_key(object, manifest) : !selection_.timeline_id;
        });
    }

    std::vector<std::string> list_corrupt_keys(const auto& predicate) const {
        std::vector<std::string> keys;
        for (const ArraySummary& copy : copies_) {
            for (const CorruptObject& object : copy.states.corrupt) {
                if (predicate(object)) keys.push_back(object.key);
            }
        }
        return keys;
    }

    bool has_later_shards(const StoredState& head, const StoredState& manifest) const {
        const std::function<bool(Epoch)> accepts_view = make_view_filter(head);
        return std::ranges::any_of(copies_, [&](const ArraySummary& copy) {
            return std::ranges::any_of(manifest.shard_roots, [&](const Root& root) {
                const auto entry = copy.root_copies.find(root.shard);
                return entry != copy.root_copies.end() && accepts_view(entry->second.view) &&
                       entry->second.checkpoint.flushed_sequence > root.checkpoint.flushed_sequence;
            });
        });
    }

    Result<std::vector<ArraySummary>> select_manifest(const StoredState& head) const {
        const StateList manifests = filter_states(states_, is_manifest);
        const StoredState* newest = find_newest_state(manifests);
        const bool is_outdated = newest != nullptr && has_later_shards(head, *newest);
        // An array's own bucket has a manifest besides those of its holds, which can be months old.
        if (newest == nullptr || (is_outdated && !selection_.skips_incomplete_points &&
                                  std::ranges::count(manifests, kNoHold, &StoredState::hold_id) == 0)) {
            return make_error(StatusCode::kDataLoss,
                              "the newest restore point under {} is absent or corrupt; put it back, select a hold with "
                              "--hold NAME@TIME, or add --newest-shards for each shard's newest state, in which the "
                              "volumes do not share an instant",
                              get_restore_points_prefix(array_id_));
        }
        const bool needs_earlier_point = selection_.max_time_ms && newest->time_ms > *selection_.max_time_ms;
        std::vector<ArraySummary> selected;
        for (const ArraySummary& copy : copies_) {
            const StateList own_manifests = filter_states(list_states_in(copy), is_manifest);
            const StoredState* own_newest = find_newest_state(own_manifests);
            if (own_newest == nullptr || (own_newest->point_id != newest->point_id && !needs_earlier_point)) continue;
            // Another bucket has a later restore point, so only a replica can have the last one up to that time.
            if (own_newest->point_id != newest->point_id && !copy.root_copies.empty()) continue;
            SelectedState& result =
                selected.emplace_back(copy).selected = {.catalog_state = *own_newest,
                                                        .base_state = *own_newest,
                                                        .follows_new_points = !selection_.timeline_id,
                                                        .has_later_shards = is_outdated && !needs_earlier_point,
                                                        .corrupt_keys = list_corrupt_manifests(head, *own_newest)};
            if (!selection_.skips_incomplete_points && !selection_.max_time_ms) continue;
            result.follows_new_points = false;
            if (selection_.skips_incomplete_points) result.corrupt_keys.clear();
            for (const StoredState* state : own_manifests) {
                std::ranges::copy(state->earlier_keys, std::back_inserter(result.earlier_manifests));
                if (state == own_newest) continue;
                result.earlier_manifests.push_back(
                    {array_id_, state->hold_id, *state->point_id, state->get_timeline_id()});
            }
            std::ranges::sort(result.earlier_manifests, {}, &RestorePointKey::id);
        }
        return selected;
    }

    std::function<bool(Epoch)> make_view_filter(const StoredState& head) const {
        if (!selection_.timeline_id) return [](Epoch /*view*/) { return true; };
        const std::set<Epoch> views = list_datasets(head);
        std::set<Epoch> foreign_views;
        for (const StoredState* state : list_states(copies_)) {
            if (!graph_.is_ancestor(*state, head)) foreign_views.insert(state->catalog_root.epoch);
        }
        return [views, foreign_views, first_view = get_first_known_view(head),
                has_timelines = head.has_timelines()](Epoch view) {
            const bool is_possible_successor =
                !has_timelines && view > *views.rbegin() && !foreign_views.contains(view);
            return views.contains(view) || view < first_view || is_possible_successor;
        };
    }

    Result<std::vector<ArraySummary>> select_root_copies(const StoredState& head) const {
        const std::vector<std::string> corrupt_keys = list_corrupt_keys(
            [&](const CorruptObject& object) { return !object.timeline_id && has_later_key(object, head); });
        const auto has_shard_roots = [](const StoredState& state) {
            return is_manifest(state) || state.hold_id != kNoHold;
        };
        std::vector<ArraySummary> selected;
        for (const ArraySummary& copy : copies_) {
            const StateList states = list_states_in(copy);
            if (states.empty() || !graph_.is_ancestor(head, *find_newest_state(states)) ||
                std::ranges::any_of(copies_, [&](const ArraySummary& other) { return has_newer_root(other, copy); }))
                continue;
            SelectedState& result = selected.emplace_back(copy).selected = {
                .catalog_state = head, .accepts_view = make_view_filter(head), .corrupt_keys = corrupt_keys};
            if (const StoredState* base = find_newest_state(filter_states(states, has_shard_roots)))
                result.base_state = *base;
        }
        if (!selected.empty()) return selected;
        return make_error(StatusCode::kFailedPrecondition,
                          "[object_store] and [restore_source] each have newer shards of array {:016x}; choose one "
                          "with --bucket, or select a hold with --hold NAME@TIME",
                          array_id_);
    }

    std::span<const ArraySummary> copies_;
    const ArraySelection& selection_;
    ArrayId array_id_ = copies_.front().array_id;
    StateList states_ = list_states(copies_);  // With --timeline, only its states and their ancestors.
    TimelineGraph graph_{states_};
};

}  // namespace

Result<std::vector<ArraySummary>> select_state(std::span<const ArraySummary> copies, const ArraySelection& selection) {
    StateSelector selector(copies, selection);
    Result<std::vector<ArraySummary>> selected = selector.select_copies();
    RETURN_IF_ERROR(selected.status());
    for (ArraySummary& copy : *selected) {
        if (const std::optional<StoredState>& state = copy.selected.catalog_state)
            copy.selected.later_catalogs = selector.list_later_catalogs(*state);
    }
    return selected;
}

void add_later_catalogs(ArraySummary& array, std::span<const ArraySummary> others) {
    if (!array.has_selected_state()) return;
    std::vector<ArraySummary> copies;
    std::ranges::copy_if(others, std::back_inserter(copies), [&](const ArraySummary& other) {
        return other.array_id == array.array_id && other.bucket != array.bucket;
    });
    if (copies.empty()) return;
    const ArraySelection selection;
    std::vector<Catalog>& catalogs = array.selected.later_catalogs;
    std::ranges::move(StateSelector(copies, selection).list_later_catalogs(*array.selected.catalog_state),
                      std::back_inserter(catalogs));
    std::ranges::sort(catalogs, {}, &Catalog::version);
}

}  // namespace vdarray
