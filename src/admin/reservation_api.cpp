#include "admin/reservation_api.h"

#include <fmt/format.h>

#include "admin/catalog_change.h"
#include "catalog/persistent_reservation_edits.h"
#include "catalog/volume_edits.h"

namespace vdarray {
namespace {

// By ReservationType.
constexpr std::array<std::string_view, 7> kTypeNames = {"none",
                                                        "write-exclusive",
                                                        "exclusive-access",
                                                        "write-exclusive-registrants-only",
                                                        "exclusive-access-registrants-only",
                                                        "write-exclusive-all-registrants",
                                                        "exclusive-access-all-registrants"};

// As /etc/nvme/hostid has it.
std::string format_host_id(const NvmeHostId& id) {
    std::string text = fmt::format("{:02x}", fmt::join(id, ""));
    for (const size_t position : {8, 13, 18, 23}) text.insert(position, "-");
    return text;
}

Json describe_reservation(const Catalog& catalog, const Volume& volume) {
    const PersistentReservation& state = get_persistent_reservation(catalog, volume.id);
    Json registrants = Json::array();
    for (const Registrant& registrant : state.registrants) {
        const HostAccess access = catalog.resolve_host_key({.name_hash = registrant.nqn_hash, .has_nqn = true});
        registrants.push_back({{"host", access.host_name},
                               {"host_id", format_host_id(registrant.host_id)},
                               {"key", fmt::format("{:#x}", registrant.key)},
                               {"is_holder", state.is_holder(registrant.id)}});
    }
    return {{"volume", volume.name},
            {"type", kTypeNames.at(static_cast<size_t>(state.type))},
            {"generation", state.generation},
            {"registrants", registrants}};
}

// As for a report over NVMe, what the reply shows is in force.
Result<Json> describe_enforced_reservation(BlockingController& controller, const Result<CatalogSnapshot>& catalog,
                                           const std::string& name) {
    RETURN_IF_ERROR(catalog.status());
    const Result<const Volume*> volume = get_volume(**catalog, name);
    RETURN_IF_ERROR(volume.status());
    RETURN_IF_ERROR(controller.enforce_catalog({(*volume)->shard}));
    return describe_reservation(**catalog, **volume);
}

Result<Json> list_reservations(BlockingController& controller, const ApiRequest& /*request*/) {
    const Result<CatalogSnapshot> catalog = controller.read_catalog();
    RETURN_IF_ERROR(catalog.status());
    Json reservations = Json::array();
    for (const auto& [id, state] : (*catalog)->persistent_reservations) {
        const Volume* volume = (*catalog)->find_volume(id);
        if (volume != nullptr && !state.registrants.empty())
            reservations.push_back(describe_reservation(**catalog, *volume));
    }
    return reservations;
}

Result<Json> get_reservation(BlockingController& controller, const ApiRequest& request) {
    return describe_enforced_reservation(controller, controller.read_catalog(), request.name);
}

// With `generation`, a delayed request cannot undo a later preemption.
Result<Json> clear_reservation(BlockingController& controller, const ApiRequest& request) {
    RETURN_IF_ERROR(check_field_names(request.body, {"generation"}));
    std::optional<uint64_t> generation;
    RETURN_IF_ERROR(read_unsigned_field(request.body, "generation", generation));
    const auto update = [name = request.name, generation](Catalog& catalog) -> Status {
        const Result<const Volume*> volume = get_volume(catalog, name);
        RETURN_IF_ERROR(volume.status());
        const PersistentReservation& state = get_persistent_reservation(catalog, (*volume)->id);
        if (generation && state.generation != *generation && !state.registrants.empty()) {
            return make_error(StatusCode::kAborted,
                              "the reservation of volume {} has generation {}, not {}; nothing was cleared", name,
                              state.generation, *generation);
        }
        clear_persistent_reservation(catalog, (*volume)->id);
        return {};
    };
    return describe_enforced_reservation(controller, change_and_enforce_catalog(controller, request, update),
                                         request.name);
}

}  // namespace

void add_reservation_routes(HttpServer& server, BlockingController& controller) {
    server.add_api_route(HttpMethod::kGet, "/v1/nvme-reservations", Precondition::kNone,
                         std::bind_front(list_reservations, std::ref(controller)));
    server.add_api_route(HttpMethod::kGet, "/v1/volumes/{name}/nvme-reservation", Precondition::kNone,
                         std::bind_front(get_reservation, std::ref(controller)));
    server.add_recovery_route(HttpMethod::kPost, "/v1/volumes/{name}/nvme-reservation/clear",
                              Precondition::kBaseVersion, std::bind_front(clear_reservation, std::ref(controller)));
}

}  // namespace vdarray
