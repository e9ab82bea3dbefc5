#include "admin/label_api.h"

#include "admin/catalog_change.h"
#include "catalog/catalog_size.h"
#include "catalog/snapshot_edits.h"
#include "catalog/snapshot_schedules.h"

namespace vdarray {
namespace {

// Returns the new labels of the object `name`.
using LabelEdit = Result<Labels> (*)(Catalog& catalog, const std::string& name, const LabelChanges& changes);

Result<Labels> change_and_copy_labels(Labels& labels, const LabelChanges& changes) {
    RETURN_IF_ERROR(change_labels(labels, changes));
    return labels;
}

Result<Labels> label_volume(Catalog& catalog, const std::string& name, const LabelChanges& changes) {
    const Result<const Volume*> volume = get_volume(catalog, name);
    RETURN_IF_ERROR(volume.status());
    return change_and_copy_labels(catalog.volumes.at((*volume)->id).labels, changes);
}

Result<Labels> label_host(Catalog& catalog, const std::string& name, const LabelChanges& changes) {
    RETURN_IF_ERROR(get_host(catalog, name).status());
    return change_and_copy_labels(catalog.hosts.at(name).labels, changes);
}

Result<Labels> label_schedule(Catalog& catalog, const std::string& name, const LabelChanges& changes) {
    RETURN_IF_ERROR(check_schedule_exists(catalog, name));
    return change_and_copy_labels(catalog.schedules.at(name).labels, changes);
}

Result<Labels> label_snapshot(Catalog& catalog, const std::string& name, const LabelChanges& changes) {
    const Result<std::vector<Volume>> members = get_snapshot_members(catalog, name);
    RETURN_IF_ERROR(members.status());
    const Generation generation = members->front().generation;
    RETURN_IF_ERROR(change_snapshot_labels(catalog, generation, changes));
    return std::ranges::find_if(
               catalog.snapshots.get_entries(),
               [&](const Snapshot& snapshot) { return snapshot.generation == generation && snapshot.is_active(); })
        ->labels;
}

Result<Json> change_object_labels(BlockingController& controller, LabelEdit edit, const ApiRequest& request) {
    RETURN_IF_ERROR(check_field_names(request.body, {"labels"}));
    const Result<LabelChanges> changes = read_labels(request.body);
    RETURN_IF_ERROR(changes.status());
    const auto labels = std::make_shared<Result<Labels>>();
    const auto update = [=, name = request.name](Catalog& catalog) {
        const size_t previous_size = compute_provisioned_size(catalog);
        *labels = edit(catalog, name, *changes);
        RETURN_IF_ERROR(labels->status());
        return compute_provisioned_size(catalog) > previous_size ? check_provisioned_size(catalog) : Status();
    };
    const ChangeScope scope =
        edit == label_snapshot ? make_snapshot_scope(request.name) : make_resource_scope({request.name});
    RETURN_IF_ERROR(change_catalog(controller, request, update, scope).status());
    return Json{{"labels", **labels}};
}

}  // namespace

Result<LabelChanges> read_labels(const Json& body) {
    LabelChanges changes;
    if (!body.contains("labels")) return changes;
    const Json& labels = body["labels"];
    const auto is_valid = [](const Json& value) { return value.is_string() || value.is_null(); };
    if (!labels.is_object() || !std::all_of(labels.begin(), labels.end(), is_valid))
        return make_error(StatusCode::kInvalidArgument, "labels must be an object whose values are strings or null");
    for (const auto& label : labels.items())
        changes[label.key()] = label.value().is_null() ? std::nullopt : std::optional(label.value().get<std::string>());
    return changes;
}

Result<LabelChanges> read_label_selector(const ApiRequest& request) {
    if (!request.parameters.contains("label")) return LabelChanges();
    const std::string text = request.get_parameter("label");
    const size_t index = text.find('=');
    if (index == std::string::npos)
        return make_error(StatusCode::kInvalidArgument, "label is {:?}; use KEY=VALUE", text);
    return LabelChanges{{text.substr(0, index), text.substr(index + 1)}};
}

void add_label_routes(HttpServer& server, BlockingController& controller) {
    const std::pair<const char*, LabelEdit> routes[] = {{"/v1/volumes/{name}/labels", label_volume},
                                                        {"/v1/hosts/{name}/labels", label_host},
                                                        {"/v1/snapshots/{name}/labels", label_snapshot},
                                                        {"/v1/schedules/{name}/labels", label_schedule}};
    for (const auto& [path, edit] : routes) {
        server.add_api_route(HttpMethod::kPatch, path, Precondition::kBaseVersion,
                             std::bind_front(change_object_labels, std::ref(controller), edit));
    }
}

}  // namespace vdarray
