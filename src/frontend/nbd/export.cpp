#include "frontend/nbd/export.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <charconv>

#include "frontend/client_connection.h"

namespace vdarray::nbd {
namespace {

bool is_valid_client_id(std::string_view id) {
    const auto is_valid = [](char character) {
        return absl::ascii_isalnum(character) || character == '.' || character == '_' || character == '-';
    };
    return !id.empty() && id.size() <= kMaxClientIdLength && std::ranges::all_of(id, is_valid);
}

std::optional<uint64_t> parse_number(std::string_view text) {
    uint64_t number = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

bool try_parse_query(const std::string& query, ExportName& name) {
    std::map<std::string, std::string> values;
    for (const absl::string_view parameter : absl::StrSplit(query, '&')) {
        const std::pair<std::string, std::string> entry = absl::StrSplit(parameter, absl::MaxSplits('=', 1));
        if (!values.insert(entry).second) return false;
    }
    if (const auto id = values.extract("id")) {
        name.expected_id = parse_number(id.mapped());
        if (!name.expected_id) return false;
    }
    if (values.empty()) return true;
    const std::optional<uint64_t> generation = parse_number(values["generation"]);
    name.client = {values["client"], generation.value_or(0)};
    return generation && is_valid_client_id(name.client->client_id) && values.size() == 2;
}

// The grant of a volume does not extend to its snapshots.
bool is_visible_since(const Catalog& catalog, const Volume& volume, const HostIdentity& host,
                      uint64_t catalog_version) {
    const HostAccess access = catalog.resolve_host_access(host);
    if (volume.is_snapshot() && !catalog.granted_snapshots.contains(volume.id)) return access.is_unrestricted;
    return access.is_volume_visible_since(volume.id, catalog_version);
}

const FormerClient* find_former_client(const Catalog& catalog, const Volume& volume, const ClientGeneration& client) {
    const uint64_t key = FormerClient::make_key(volume.name, client.client_id);
    const auto entry = std::ranges::find(catalog.former_clients, key, &FormerClient::key);
    return entry == catalog.former_clients.end() ? nullptr : &*entry;
}

Status check_identity(const Catalog& catalog, const Volume& volume, const ExportName& name) {
    const uint64_t id = volume.is_snapshot() ? volume.generation : volume.id;
    if (name.expected_id == id) return {};
    if (name.expected_id) {
        return make_error(StatusCode::kFailedPrecondition, "{} has id {}, and the client expects id {}", volume.name,
                          id, *name.expected_id);
    }
    const FormerClient* former = name.client ? find_former_client(catalog, volume, *name.client) : nullptr;
    if (former == nullptr || former->volume == volume.id) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "client {} has used another volume named {}, with id {}: to open the current one, append &id={}",
                      name.client->client_id, volume.name, former->volume, volume.id);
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
    return make_error(StatusCode::kInvalidArgument,
                      "malformed export name: use VOLUME, VOLUME?id=N or VOLUME?client=ID&generation=N, where ID has 1 "
                      "to {} characters of [A-Za-z0-9._-] and N is a decimal number",
                      kMaxClientIdLength);
}

Result<Volume> find_exported_volume(const Catalog& catalog, const ExportName& name, const HostIdentity& host) {
    std::optional<Volume> volume = catalog.find_snapshot(name.volume_name);
    if (const Volume* writable = catalog.find_volume(name.volume_name)) volume = *writable;
    if (!volume || !is_visible_since(catalog, *volume, host, catalog.version)) {
        return make_error(StatusCode::kNotFound,
                          "no such {0} is granted to {1}: see `vdarray {0} list` and `vdarray host grant`",
                          SnapshotName::parse(name.volume_name) ? "snapshot" : "volume", host.address);
    }
    RETURN_IF_ERROR(check_identity(catalog, *volume, name));
    return *std::move(volume);
}

Status check_export(const Catalog& catalog, const Export& target) {
    if (!target.view.is_head()) {
        const std::optional<Volume> snapshot = catalog.find_snapshot(target.view);
        if (snapshot && is_visible_since(catalog, *snapshot, target.host, target.catalog_version)) return {};
        return make_error(StatusCode::kNotFound, "snapshot {} was deleted, or its grant was revoked",
                          target.view.generation);
    }
    const Volume* volume = catalog.find_volume(target.volume);
    if (volume == nullptr || !is_visible_since(catalog, *volume, target.host, target.catalog_version)) {
        return make_error(StatusCode::kNotFound, "volume {} was deleted, or its grant was revoked", target.volume);
    }
    if (volume->get_view() != target.view) {
        return make_error(StatusCode::kNotFound, "volume {} was rolled back", volume->name);
    }
    if (!target.client) return {};
    const uint64_t highest = find_recorded_generation(*volume, *target.client).value_or(0);
    if (highest <= target.client->generation) return {};
    return make_error(StatusCode::kFailedPrecondition, "generation {} of client {} is fenced by generation {}",
                      target.client->generation, target.client->client_id, highest);
}

Status record_client(Catalog& catalog, const Export& target, const std::string& volume_name) {
    RETURN_IF_ERROR(check_export(catalog, target));
    Volume& volume = catalog.volumes.at(target.volume);
    if (volume.name != volume_name) return make_error(StatusCode::kNotFound, "volume {} was renamed", volume_name);
    // Evicting a client would lift the fence on its older generations.
    if (!find_recorded_generation(volume, *target.client) && volume.client_generations.size() >= kMaxClientsPerVolume) {
        return make_error(StatusCode::kFailedPrecondition,
                          "volume {} has the maximum of {} client ids: reuse one with a higher generation", volume.name,
                          kMaxClientsPerVolume);
    }
    volume.client_generations[target.client->client_id] = target.client->generation;
    const uint64_t key = FormerClient::make_key(volume.name, target.client->client_id);
    std::erase_if(catalog.former_clients, [key](const FormerClient& former) { return former.key == key; });
    return {};
}

bool is_client_recorded(const Catalog& catalog, const Export& target) {
    const Volume* volume = catalog.find_volume(target.volume);
    return volume != nullptr && find_recorded_generation(*volume, *target.client) == target.client->generation &&
           find_former_client(catalog, *volume, *target.client) == nullptr;
}

WriterIdentity make_writer_identity(const Export& target) {
    if (!target.client) return {};
    const uint64_t host = hash_host_name(target.client->client_id);
    return {.host = host, .association = host + target.client->generation};
}

}  // namespace vdarray::nbd
