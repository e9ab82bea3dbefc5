#include "admin/holds.h"

#include <set>

#include "common/error_code.h"
#include "common/names.h"
#include "common/unix_time.h"

namespace vdarray {
namespace {

// A release cannot end during an outage of the bucket, so a pending hold in the last free slot is erased at once.
bool start_release(Catalog& catalog, const std::string& name) {
    const bool is_full = catalog.holds.size() == kMaxHoldCount;
    bool is_found = std::erase_if(catalog.holds, [&](const auto& entry) {
                        return is_full && entry.second.name == name && entry.second.state == HoldState::kPending;
                    }) > 0;
    for (auto& [id, hold] : catalog.holds) {
        if (hold.name != name) continue;
        hold.state = HoldState::kReleasing;
        is_found = true;
    }
    return is_found;
}

}  // namespace

Status add_hold(Catalog& catalog, HoldId id, const std::string& name, uint64_t creation_time_ms) {
    RETURN_IF_ERROR(validate_name(name, "hold name"));
    for (const auto& [other_id, hold] : catalog.holds) {
        if (hold.name == name && is_hold_taken(hold.state)) {
            const Status error =
                make_error(StatusCode::kAlreadyExists, "hold {} exists since {}; release it or use another name", name,
                           format_unix_time(hold.creation_time_ms));
            return hold.state == HoldState::kActive ? mark_already_applied(error) : error;
        }
    }
    start_release(catalog, name);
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
    catalog.holds[id] = {.name = name, .creation_time_ms = creation_time_ms, .catalog_version = catalog.version + 1};
    return {};
}

Status release_hold(Catalog& catalog, const std::string& name) {
    if (start_release(catalog, name)) return {};
    return make_error(StatusCode::kNotFound, "hold {:?} does not exist; see `vdarray array holds`", name);
}

Json describe_holds(const Catalog& catalog) {
    std::set<std::pair<uint64_t, HoldId>> creation_order;
    for (const auto& [id, hold] : catalog.holds) creation_order.emplace(hold.catalog_version, id);
    Json holds = Json::array();
    for (const auto& [catalog_version, id] : creation_order) {
        const Hold& hold = catalog.holds.at(id);
        holds.push_back(
            {{"name", hold.name},
             {"qualified_name", hold.get_qualified_name()},
             {"state", std::array{"pending", "active", "releasing", "partial"}.at(static_cast<size_t>(hold.state))},
             {"is_verification_cancelled", hold.is_verification_cancelled},
             {"creation_time", format_unix_time(hold.creation_time_ms)}});
    }
    return holds;
}

}  // namespace vdarray
