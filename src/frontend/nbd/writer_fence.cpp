#include "frontend/nbd/writer_fence.h"

namespace vdarray::nbd {
namespace {

bool is_opened_before(const NbdWriter& left, const NbdWriter& right) {
    if (left.open_version != right.open_version) return left.open_version < right.open_version;
    return left.open_sequence != 0 && left.open_sequence < right.open_sequence;
}

// Returns whether `target` is the recorded writer. Fails if it is fenced.
Result<bool> check_writer(const Catalog& catalog, const Export& target) {
    RETURN_IF_ERROR(check_export(catalog, target));
    const HostAccess access = catalog.resolve_host_access(target.host);
    const auto entry = access.host->nbd_writers.find(target.volume);
    if (entry == access.host->nbd_writers.end()) return false;
    if (entry->second.association == target.exclusive_writer->association) return true;
    // Of two concurrent handshakes, the first writer prevails.
    if (is_opened_before(entry->second, *target.exclusive_writer)) return false;
    return make_error(StatusCode::kFailedPrecondition,
                      "a newer connection of host {0} has written to volume {1}; parallel writers need "
                      "`vdarray host set {0} --multi-conn`",
                      access.host_name, catalog.find_volume(target.volume)->name);
}

Status record_writer(Catalog& catalog, const Export& target) {
    RETURN_IF_ERROR(check_writer(catalog, target).status());
    catalog.hosts.at(target.host.name_hint).nbd_writers[target.volume] = *target.exclusive_writer;
    return {};
}

}  // namespace

Task<Status> acquire_writer(VolumeService& service, CatalogSnapshot catalog, Export target) {
    const Result<bool> is_recorded = check_writer(*catalog, target);
    if (!is_recorded.ok() || *is_recorded) co_return is_recorded.status();
    co_return co_await commit_client_update(service,
                                            [target](Catalog& edited) { return record_writer(edited, target); });
}

}  // namespace vdarray::nbd
