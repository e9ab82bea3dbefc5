#include <fmt/format.h>

#include <algorithm>

#include "admin/encryption_report.h"
#include "admin/health_checks/assessment.h"
#include "encryption/key_file.h"

namespace vdarray {
namespace {

void check_activation(HealthAssessment& assessment) {
    std::vector<std::string> descriptions;
    bool has_any_key = false;
    for (size_t index = 0; index < kControllerCount; ++index) {
        const std::optional<KeyFileStatus>& file = assessment.status.controllers[index].key_file;
        const bool has_key = file && !file->key_ids.empty();
        has_any_key |= has_key;
        descriptions.push_back(assessment.config.controllers[index].name +
                               (has_key ? fmt::format(" has key {:016x}", file->key_ids.back())
                                : file  ? " has no key"
                                        : " does not respond"));
    }
    if (!has_any_key) return;
    assessment.add_problem(
        Health::kHealthy,
        fmt::format("encryption is off until both controllers have the same key: {}",
                    fmt::join(descriptions, ", and ")),
        "Install the same key file on both controllers, set encryption.key_file, and restart them one at a time.");
}

// A controller without its key serves until it stops, and then cannot return.
void check_key_files(HealthAssessment& assessment, KeyId key_id) {
    for (size_t index = 0; index < kControllerCount; ++index) {
        const std::optional<KeyFileStatus>& file = assessment.status.controllers[index].key_file;
        if (!is_key_missing(assessment.status, index)) continue;
        assessment.add_problem(
            Health::kDegraded,
            fmt::format("{} could not restart, because it needs key {:016x}: {}",
                        assessment.config.controllers[index].name, key_id,
                        file->error.empty() ? fmt::format("{} no longer has that key",
                                                          describe_key_source(assessment.config.encryption))
                                            : file->error),
            "Put the key back. If it is lost, do not stop the controllers: give both a new key, and run `vdarray array "
            "rotate-key --force`.");
    }
}

}  // namespace

void check_encryption(HealthAssessment& assessment) {
    if (!assessment.status.catalog) return;
    const Catalog& catalog = *assessment.status.catalog;
    if (!catalog.encryption.is_enabled()) return check_activation(assessment);
    check_key_files(assessment, catalog.encryption.key_id);
    if (const std::vector<std::string> names = list_plaintext_holds(catalog); !names.empty()) {
        assessment.add_problem(Health::kHealthy,
                               fmt::format("these holds keep plaintext in the bucket: {}", fmt::join(names, ", ")),
                               "Run `vdarray array release NAME` for each, once you no longer need it.");
    }
}

}  // namespace vdarray
