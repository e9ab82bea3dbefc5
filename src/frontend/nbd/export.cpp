#include "frontend/nbd/export.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <charconv>

#include "catalog/nbd_sessions.h"
#include "frontend/host_authentication.h"

namespace vdarray::nbd {
namespace {

bool is_valid_client_id(std::string_view id) {
    const auto is_valid = [](char character) {
        return absl::ascii_isalnum(character) || character == '.' || character == '_' || character == '-';
    };
    return !id.empty() && id.size() <= kMaxClientIdLength && std::ranges::all_of(id, is_valid);
}

// Fails if `value` is already set.
template <typename T>
bool try_parse_number(std::string_view text, std::optional<T>& value) {
    if (value) return false;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value.emplace());
    return error == std::errc() && end == text.end();
}

bool try_parse_query(const std::string& query, ExportName& name) {
    std::optional<std::string> client_id;
    std::optional<uint64_t> generation;
    for (const auto parameter : absl::StrSplit(query, '&')) {
        const std::pair<std::string, std::string> entry = absl::StrSplit(parameter, absl::MaxSplits('=', 1));
        const auto& [key, value] = entry;
        const bool is_valid = (key == "id" && try_parse_number(value, name.volume_id)) ||
                              (key == "generation" && try_parse_number(value, generation)) ||
                              (key == "client" && is_valid_client_id(value) && !std::exchange(client_id, value));
        if (!is_valid) return false;
    }
    if (client_id && generation) name.client = {*client_id, *generation};
    return client_id.has_value() == generation.has_value();
}

// The grant of a volume does not extend to its snapshots.
bool is_visible_since(const Catalog& catalog, const Volume& volume, const HostIdentity& host,
                      uint64_t catalog_version) {
    const HostAccess access = catalog.resolve_host_access(host);
    if (volume.is_snapshot() && !catalog.granted_snapshots.contains(volume.id)) return access.is_unrestricted;
    return access.is_volume_visible_since(volume.id, catalog_version);
}

std::optional<uint64_t> find_recorded_generation(const Volume& volume, const ClientGeneration& client) {
    const auto entry = volume.client_generations.find(client.client_id);
    return entry == volume.client_generations.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace

Result<ExportName> parse_export_name(std::string_view text) {
    const size_t separator = text.find('?');
    ExportName name{std::string(text.substr(0, separator))};
    if (separator == std::string_view::npos) return name;
    if (try_parse_query(std::string(text.substr(separator + 1)), name)) return name;
    return make_error(
        StatusCode::kInvalidArgument,
        "malformed export name: use VOLUME, VOLUME?id=N or VOLUME?[id=N&]client=ID&generation=N, where ID has 1 to {} "
        "characters of [A-Za-z0-9._-] and N is a decimal number",
        kMaxClientIdLength);
}

Result<Volume> find_exported_volume(const Catalog& catalog, const ExportName& name, const HostIdentity& host) {
    std::optional<Volume> volume = catalog.find_snapshot(name.volume_name);
    if (const Volume* writable = catalog.find_volume(name.volume_name)) volume = *writable;
    if (!volume || !is_visible_since(catalog, *volume, host, catalog.version)) {
        const bool is_restricted = catalog.access_rules.is_loopback_restricted && is_loopback_host(host.address);
        return make_error(StatusCode::kNotFound,
                          "no such {0} is granted to {1}: see `vdarray {0} list` and `vdarray host grant`{2}",
                          SnapshotName::parse(name.volume_name) ? "snapshot" : "volume", host.address,
                          is_restricted ? ", or set hosts.allow_unrestricted_loopback = true" : "");
    }
    const uint32_t id = get_export_id(*volume);
    if (name.volume_id.value_or(id) == id) return *std::move(volume);
    return make_error(StatusCode::kNotFound, "{0} {1} has id {2}, not {3}: see `vdarray {0} list --json`",
                      volume->is_snapshot() ? "snapshot" : "volume", volume->name, id, *name.volume_id);
}

bool is_host_exclusive(const HostAccess& access) { return access.host != nullptr && !access.host->allows_multi_conn; }

Status check_export(const Catalog& catalog, const Export& target) {
    const HostAccess access = catalog.resolve_host_access(target.host);
    const HostSecretId secret_id = target.secret_id != 0 ? target.secret_id : target.first_secret_id;
    if (is_secret_removed(access, secret_id))
        return make_error(StatusCode::kFailedPrecondition, "secret {} of its host was removed", secret_id);
    if (!target.dataset.is_head()) {
        const std::optional<Volume> snapshot = catalog.find_snapshot(target.dataset);
        if (snapshot && is_visible_since(catalog, *snapshot, target.host, target.catalog_version)) return {};
        return make_error(StatusCode::kNotFound, "snapshot {} was deleted, or its grant was revoked",
                          target.dataset.generation);
    }
    const Volume* volume = catalog.find_volume(target.volume);
    if (volume == nullptr || !access.is_volume_visible_since(target.volume, target.catalog_version)) {
        return make_error(StatusCode::kNotFound, "volume {} was deleted, or its grant was revoked", target.volume);
    }
    if (volume->get_dataset() != target.dataset) {
        return make_error(StatusCode::kNotFound, "volume {} was rolled back", volume->name);
    }
    if (is_host_exclusive(access) != target.exclusive_writer.has_value())
        return make_error(StatusCode::kFailedPrecondition, "the multi-conn setting of host {} changed",
                          access.host_name);
    if (!target.client) return {};
    const uint64_t highest = find_recorded_generation(*volume, *target.client).value_or(0);
    if (highest <= target.client->generation) return {};
    return make_error(StatusCode::kFailedPrecondition, "generation {} of client {} is fenced by generation {}",
                      target.client->generation, target.client->client_id, highest);
}

Status record_generation(Catalog& catalog, const Export& target) {
    RETURN_IF_ERROR(check_export(catalog, target));
    Volume& volume = catalog.volumes.at(target.volume);
    // Evicting a client would lift the fence on its older generations.
    if (!find_recorded_generation(volume, *target.client) && volume.client_generations.size() >= kMaxClientsPerVolume) {
        return make_error(StatusCode::kFailedPrecondition,
                          "volume {} has the maximum of {} client ids: reuse one with a higher generation", volume.name,
                          kMaxClientsPerVolume);
    }
    volume.client_generations[target.client->client_id] = target.client->generation;
    return {};
}

bool is_generation_recorded(const Catalog& catalog, const Export& target) {
    const Volume* volume = catalog.find_volume(target.volume);
    return volume != nullptr && find_recorded_generation(*volume, *target.client) == target.client->generation;
}

WriterIdentity make_writer_identity(const Export& target) {
    WriterIdentity writer;
    if (target.client) {
        writer.host = hash_host_name(target.client->client_id);
        writer.association = writer.host + target.client->generation;
    }
    if (target.exclusive_writer) {
        writer.exclusive_host = hash_host_name("host/" + target.host.name_hint);  // Differs from every client id.
        writer.association = target.exclusive_writer->association;
        if (!target.client) writer.host = writer.exclusive_host;
    }
    return writer;
}

Task<Status> commit_client_update(VolumeService& service, CatalogUpdate update) {
    // Each failed update restarts its batch with a copy of the catalog, and thousands outlast the catalog's lock.
    const auto edit_status = std::make_shared<Status>();
    const CatalogUpdate infallible_update = [update = std::move(update), edit_status](Catalog& catalog) {
        *edit_status = update(catalog);
        return Status();
    };
    const Status status = (co_await service.update_catalog(infallible_update)).status();
    co_return status.ok() ? *edit_status : status;
}

}  // namespace vdarray::nbd
