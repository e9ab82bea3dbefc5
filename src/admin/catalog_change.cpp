#include "admin/catalog_change.h"

#include "common/error_code.h"

namespace vdarray {

CatalogUpdate add_request_checks(const ApiRequest& request, CatalogUpdate update, ChangeScope scope) {
    return [update = std::move(update), scope = std::move(scope), base_version = request.base_version,
            user = request.user, digest = request.token_digest](Catalog& edited) {
        const auto token = edited.tokens.find(user);
        if (digest && (token == edited.tokens.end() || token->second.digest != *digest))
            return make_error(StatusCode::kUnauthenticated, "token {} has been revoked; nothing was changed", user);
        RETURN_IF_ERROR(record_name_changes(edited, scope, base_version));
        return update(edited);
    };
}

Result<CatalogSnapshot> change_catalog(BlockingController& controller, const ApiRequest& request, CatalogUpdate update,
                                       std::optional<ChangeScope> scope) {
    if (!scope) scope = make_resource_scope({request.name});
    return controller.update_catalog(add_request_checks(request, std::move(update), *std::move(scope)));
}

Result<CatalogSnapshot> change_and_enforce_catalog(BlockingController& controller, const ApiRequest& request,
                                                   CatalogUpdate update, std::optional<ChangeScope> scope) {
    Result<CatalogSnapshot> catalog = change_catalog(controller, request, std::move(update), std::move(scope));
    if (catalog.ok() || is_already_applied(catalog.status())) RETURN_IF_ERROR(enforce_on_controllers(controller));
    return catalog;
}

Status enforce_on_controllers(BlockingController& controller) {
    return controller.call([](ControllerNode& node) { return node.enforce_catalog_on_controllers(); });
}

Status check_base_version(BlockingController& controller, const ApiRequest& request) {
    Catalog catalog = *controller.get_recent_catalog();
    return record_name_changes(catalog, {}, request.base_version);
}

// If the confirmation cannot be stored, a later `host remove` only waits for these shards again.
Status confirm_revocations(BlockingController& controller, const CatalogSnapshot& catalog,
                           const std::set<ShardId>& shards) {
    RETURN_IF_ERROR(controller.enforce_catalog(shards));
    const auto update = [catalog, shards](Catalog& edited) {
        erase_confirmed_revocations(edited, *catalog, shards);
        return Status();
    };
    controller.update_catalog(update).IgnoreError();
    return {};
}

}  // namespace vdarray
