#include "admin/holds.h"

#include "common/names.h"
#include "common/unix_time.h"

namespace vdarray {
namespace {

Hold* find_hold(Catalog& catalog, const std::string& name) {
    for (auto& [id, hold] : catalog.holds) {
        if (hold.name == name) return &hold;
    }
    return nullptr;
}

}  // namespace

Status add_hold(Catalog& catalog, const std::string& name, uint64_t creation_time_ms) {
    RETURN_IF_ERROR(validate_name(name, "hold name"));
    if (const Hold* hold = find_hold(catalog, name)) {
        if (hold->state == HoldState::kPending) return {};
        return make_error(StatusCode::kAlreadyExists, "hold {} exists since {}; release it or use another name", name,
                          format_unix_time(hold->creation_time_ms));
    }
    // Drives copy only live strips from the source, so the hold would depend on the source for ever.
    if (!catalog.restore.needed_source_ids.empty()) {
        return make_error(StatusCode::kFailedPrecondition,
                          "the array still needs the source of its restore; create the hold once `vdarray status` no "
                          "longer says so");
    }
    if (catalog.holds.size() == kMaxHoldCount) {
        return make_error(StatusCode::kResourceExhausted, "the array has {} holds, which is the limit; release one",
                          kMaxHoldCount);
    }
    catalog.holds[catalog.next_hold_id++] = {name, creation_time_ms};
    return {};
}

Status release_hold(Catalog& catalog, const std::string& name) {
    Hold* hold = find_hold(catalog, name);
    if (hold == nullptr) {
        return make_error(StatusCode::kNotFound, "hold {:?} does not exist; see `vdarray array holds`", name);
    }
    hold->state = HoldState::kReleasing;
    return {};
}

Json describe_holds(const Catalog& catalog) {
    Json holds = Json::array();
    for (const auto& [id, hold] : catalog.holds) {
        holds.push_back({{"name", hold.name},
                         {"state", std::array{"pending", "active", "releasing"}.at(static_cast<size_t>(hold.state))},
                         {"creation_time", format_unix_time(hold.creation_time_ms)}});
    }
    return holds;
}

}  // namespace vdarray
