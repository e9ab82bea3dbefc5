#include "frontend/nbd/connection_recorder.h"

#include "catalog/catalog_size.h"
#include "catalog/nbd_sessions.h"

namespace vdarray::nbd {
namespace {

NbdSession make_session(const Export& target) {
    const BranchId branch = target.dataset.branch == BranchId{target.volume} ? kNoBranch : target.dataset.branch;
    return {target.host.address,      target.host.name_hint, target.volume, target.catalog_version, branch,
            target.dataset.generation};
}

const NbdSession* find_session(const Catalog& catalog, const Export& target) {
    const auto entry = catalog.nbd_sessions.find(target.session_key);
    if (entry == catalog.nbd_sessions.end()) return nullptr;
    const auto session = std::ranges::find_if(entry->second, [&](const NbdSession& stored) {
        return stored.address == target.host.address && stored.volume == target.volume;
    });
    return session == entry->second.end() ? nullptr : &*session;
}

Status check_room_for_session(const Catalog& catalog, const Export& target, uint64_t full_version) {
    return catalog.version != full_version || find_session(catalog, target) != nullptr
               ? Status()
               : make_full_catalog_error("the catalog has no room for another session");
}

Status add_connection(Catalog& catalog, const Export& target, Epoch view, NbdSession& stored_session) {
    RETURN_IF_ERROR(check_new_connection(catalog, target));
    if (target.client) RETURN_IF_ERROR(record_generation(catalog, target));
    // Allocates the entry now, so that a full catalog cannot fail the first write.
    if (target.exclusive_writer) catalog.hosts.at(target.host.name_hint).nbd_writers.try_emplace(target.volume);
    stored_session = add_session_connection(catalog, target.session_key, make_session(target), target.controller, view);
    return {};
}

}  // namespace

Status check_new_connection(const Catalog& catalog, const Export& target) {
    RETURN_IF_ERROR(check_export(catalog, target));
    return check_no_outdated_session(catalog, target.session_key, make_session(target));
}

// The update is not retried, because a failed one may have been applied.
Task<> end_session(VolumeService& service, Export& target) {
    if (!target.session) co_return;
    const CatalogUpdate update = [target](Catalog& catalog) {
        remove_session_connection(catalog, target.session_key, *target.session, target.controller);
        return Status();
    };
    target.session.reset();
    (co_await service.update_catalog(update)).IgnoreError();
}

Task<Status> ConnectionRecorder::record_connection(CatalogSnapshot catalog, Export& target) {
    target.controller = controller_;
    const bool has_new_generation = target.client && !is_generation_recorded(*catalog, target);
    if (!has_new_generation && has_lost_connection(*catalog, target)) co_return Status();
    CO_RETURN_IF_ERROR(check_room_for_session(*catalog, target, *full_version_));
    while (true) {
        const Promise<Result<NbdSession>> promise;
        Future<Result<NbdSession>> future = promise.get_future();
        tasks_.spawn(store_connection(target, promise));
        const Result<NbdSession> session = co_await future;
        if (session.ok()) target.session = *session;
        if (!absl::IsUnavailable(session.status())) co_return session.status();
        if (is_read_only_catalog_error(session.status()) && !has_new_generation) break;
        co_await sleep_for(kUpdateRetryInterval);
    }
    tasks_.spawn(store_deferred_session(target.session_key, make_session(target)));
    co_return Status();
}

bool ConnectionRecorder::has_lost_connection(const Catalog& catalog, const Export& target) const {
    const NbdSession* session = find_session(catalog, target);
    if (session == nullptr) return false;
    const Epoch view = service_.get_view();
    const size_t follower = 1 - view.get_controller();
    if (session->connection_counts[follower] > 0 && session->view_counters[follower] < view.get_counter()) return true;
    const auto [first, last] = abandoned_sessions_.equal_range(target.session_key);
    return std::any_of(first, last, [&](const auto& abandoned) { return is_same_session(abandoned.second, *session); });
}

Task<> ConnectionRecorder::store_connection(Export target, Promise<Result<NbdSession>> result) {
    const auto session = std::make_shared<NbdSession>();
    const auto edited_version = std::make_shared<uint64_t>(0);
    const CatalogUpdate update = [target, view = service_.get_view(), session, edited_version,
                                  full_version = full_version_](Catalog& catalog) {
        *edited_version = catalog.version;
        RETURN_IF_ERROR(check_room_for_session(catalog, target, *full_version));
        return add_connection(catalog, target, view, *session);
    };
    const Status status = co_await commit_client_update(service_, update);
    if (absl::IsResourceExhausted(status)) *full_version_ = *edited_version;
    if (status.ok() && result.is_abandoned()) {
        const Catalog& catalog = *service_.get_cached_catalog();
        std::erase_if(abandoned_sessions_,
                      [&](const auto& entry) { return is_session_outdated(catalog, entry.first, entry.second); });
        abandoned_sessions_.emplace(target.session_key, *session);
    }
    result.set_value(status.ok() ? Result<NbdSession>(*session) : status);
}

Task<> ConnectionRecorder::store_deferred_session(std::string key, NbdSession session) {
    const auto [entry, is_new] = deferred_sessions_.emplace(key, encode(session));
    if (!is_new) co_return;
    const CatalogUpdate update = [key, session, controller = controller_,
                                  view = service_.get_view()](Catalog& catalog) {
        add_session_connection(catalog, key, session, controller, view);
        return Status();
    };
    while (!(co_await commit_client_update(service_, update)).ok()) co_await sleep_for(kUpdateRetryInterval);
    deferred_sessions_.erase(entry);
}

}  // namespace vdarray::nbd
