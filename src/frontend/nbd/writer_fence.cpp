#include "frontend/nbd/writer_fence.h"

namespace vdarray::nbd {
namespace {

// Returns whether `target` is the recorded writer. Fails if it is fenced.
Result<bool> check_writer(const Catalog& catalog, const Export& target) {
    RETURN_IF_ERROR(check_export(catalog, target));
    const HostAccess access = catalog.resolve_host_access(target.host);
    const uint64_t association = get_writer_association(*access.host, target.volume);
    if (association == target.exclusive_writer->association) return true;
    if (association == target.exclusive_writer->previous_association) return false;
    return make_error(StatusCode::kFailedPrecondition,
                      "another connection of host {0} has written to volume {1}; parallel writers need "
                      "`vdarray host set {0} --multi-conn`",
                      access.host_name, catalog.find_volume(target.volume)->name);
}

Status record_writer(Catalog& catalog, const Export& target) {
    RETURN_IF_ERROR(check_writer(catalog, target).status());
    catalog.hosts.at(target.host.name_hint).nbd_writers[target.volume] = target.exclusive_writer->association;
    return {};
}

}  // namespace

uint64_t get_writer_association(const Host& host, VolumeId volume) {
    const auto entry = host.nbd_writers.find(volume);
    return entry == host.nbd_writers.end() ? 0 : entry->second;
}

Task<Status> acquire_writer(VolumeService& service, CatalogSnapshot catalog, Export target) {
    const Result<bool> is_recorded = check_writer(*catalog, target);
    if (!is_recorded.ok() || *is_recorded) co_return is_recorded.status();
    co_return co_await commit_client_update(service,
                                            [target](Catalog& edited) { return record_writer(edited, target); });
}

}  // namespace vdarray::nbd
