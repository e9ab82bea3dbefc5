#include "catalog/labels.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "catalog/snapshot_edits.h"

namespace vdarray {
namespace {

constexpr size_t kMaxKeyLength = 127;
constexpr size_t kMaxValueLength = 255;
// Leaves room for the largest table without labels within the limit of its decoder.
constexpr size_t kMaxLabeledSnapshotTableSize = 4 * kMiB;

Status validate_label(const std::string& key, const std::string& value) {
    const auto is_key_character = [](char character) {
        return absl::ascii_isalnum(character) || std::string_view("._-/").find(character) != std::string_view::npos;
    };
    if (key.empty() || key.size() > kMaxKeyLength || !absl::ascii_isalnum(key.front()) ||
        !absl::ascii_isalnum(key.back()) || !std::ranges::all_of(key, is_key_character)) {
        return make_error(StatusCode::kInvalidArgument,
                          "label key {:?} is not valid; use 1 to {} letters, digits, '.', '_', '-' or '/', starting "
                          "and ending with a letter or digit",
                          key, kMaxKeyLength);
    }
    if (value.size() <= kMaxValueLength && std::ranges::none_of(value, absl::ascii_iscntrl)) return {};
    return make_error(StatusCode::kInvalidArgument,
                      "the value of label {} is not valid; use at most {} bytes, without control characters", key,
                      kMaxValueLength);
}

}  // namespace

Status change_labels(Labels& labels, const LabelChanges& changes) {
    for (const auto& [key, value] : changes) {
        RETURN_IF_ERROR(validate_label(key, value.value_or("")));
        if (value) {
            labels[key] = *value;
        } else {
            labels.erase(key);
        }
    }
    if (labels.size() <= kMaxLabelCount) return {};
    return make_error(StatusCode::kResourceExhausted, "the object would have {} labels, and the limit is {}",
                      labels.size(), kMaxLabelCount);
}

bool has_labels(const Labels& labels, const LabelChanges& changes) {
    return std::ranges::all_of(changes, [&](const auto& change) {
        const auto label = labels.find(change.first);
        return label == labels.end() ? !change.second : label->second == change.second;
    });
}

Status change_snapshot_labels(Catalog& catalog, Generation generation, const LabelChanges& changes) {
    if (changes.empty()) return {};
    Status status;
    edit_snapshots(catalog, [&](Snapshot& snapshot) {
        if (snapshot.generation == generation && snapshot.state != SnapshotState::kDeleting)
            status.Update(change_labels(snapshot.labels, changes));
    });
    RETURN_IF_ERROR(status);
    // Labels compress well, so the limit of the compressed table does not bound them.
    if (catalog.snapshots.get_uncompressed_size() <= kMaxLabeledSnapshotTableSize) return {};
    return make_error(StatusCode::kResourceExhausted,
                      "the snapshots and their labels would exceed {} bytes; delete some snapshots first",
                      kMaxLabeledSnapshotTableSize);
}

}  // namespace vdarray
