#include "admin/holds.h"

#include "common/names.h"
#include "common/unix_time.h"

namespace vdarray {
Status add_hold(Catalog& catalog, const std::string& name, uint64_t creation_time_ms) {
    RETURN_IF_ERROR(validate_name(name, "hold name"));
    for (auto& [id, hold] : catalog.holds) {
        if (hold.name != name) continue;
        if (is_hold_taken(hold.state)) {
            return make_error(StatusCode::kAlreadyExists, "hold {} exists since {}; release it or use another name",
                              name, format_unix_time(hold.creation_time_ms));
        }
        hold.state = HoldState::kReleasing;
    }
    // Drives copy only live strips from the source, so the hold would depend on the source for ever.
    if (!catalog.restore.needed_source_ids.empty()) {
        return make_error(StatusCode::kFailedPrecondition,
                          "the array still needs the source of its restore; create the hold once `vdarray status` no "
                          "longer says so");
    }
    if (catalog.holds.size() == kMaxHoldCount) {
        // A release cannot end during an outage of the bucket. The next one to end deletes this hold's root copies too.
        const auto released = std::find_if(catalog.holds.rbegin(), catalog.holds.rend(), [](const auto& entry) {
            return entry.second.state == HoldState::kReleasing;
        });
        if (released == catalog.holds.rend()) {
            return make_error(StatusCode::kResourceExhausted, "the array has {} holds, which is the limit; release one",
                              kMaxHoldCount);
        }
        catalog.holds.erase(std::next(released).base());
    }
    catalog.holds[catalog.next_hold_id++] = {name, creation_time_ms};
    return {};
}

Status release_hold(Catalog& catalog, const std::string& name) {
    bool is_found = false;
    for (auto& [id, hold] : catalog.holds) {
        if (hold.name != name) continue;
        hold.state = HoldState::kReleasing;
        is_found = true;
    }
    if (is_found) return {};
    return make_error(StatusCode::kNotFound, "hold {:?} does not exist; see `vdarray array holds`", name);
}

Json describe_holds(const Catalog& catalog) {
    Json holds = Json::array();
    for (const auto& [id, hold] : catalog.holds) {
        holds.push_back(
            {{"name", hold.name},
             {"qualified_name", hold.get_qualified_name()},
             {"state", std::array{"pending", "active", "releasing", "partial"}.at(static_cast<size_t>(hold.state))},
             {"creation_time", format_unix_time(hold.creation_time_ms)}});
    }
    return holds;
}

}  // namespace vdarray
