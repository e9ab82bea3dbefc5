#include "frontend/nbd/export.h"

#include <absl/strings/ascii.h>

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

std::optional<ClientGeneration> parse_client_generation(std::string_view query) {
    constexpr std::string_view kClientKey = "client=";
    constexpr std::string_view kGenerationKey = "&generation=";
    const size_t id_end = query.find(kGenerationKey);
    if (!query.starts_with(kClientKey) || id_end == std::string_view::npos) return std::nullopt;
    ClientGeneration client{std::string(query.substr(0, id_end).substr(kClientKey.size()))};
    const std::string_view number = query.substr(id_end + kGenerationKey.size());
    const auto [end, error] = std::from_chars(number.begin(), number.end(), client.generation);
    if (error != std::errc() || end != number.end() || !is_valid_client_id(client.client_id)) return std::nullopt;
    return client;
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
    name.client = parse_client_generation(text.substr(separator + 1));
    if (name.client) return name;
    return make_error(StatusCode::kInvalidArgument,
                      "malformed export name: use VOLUME or VOLUME?client=ID&generation=N, where ID has 1 to {} "
                      "characters of [A-Za-z0-9._-] and N is a decimal number",
                      kMaxClientIdLength);
}

Status check_export(const Catalog& catalog, const Export& target) {
    const Volume* volume = catalog.find_volume(target.volume);
    if (volume == nullptr ||
        !catalog.resolve_host_access(target.host).is_volume_visible_since(target.volume, target.catalog_version)) {
        return make_error(StatusCode::kNotFound, "volume {} was deleted, or its grant was revoked", target.volume);
    }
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
    if (!target.client) return {};
    const uint64_t host = hash_host_name(target.client->client_id);
    return {.host = host, .association = host + target.client->generation};
}

}  // namespace vdarray::nbd
