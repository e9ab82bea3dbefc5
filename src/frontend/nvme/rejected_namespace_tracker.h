// Finds the namespaces that a Linux host has scanned on one path and not added.
//
// Linux rejects a namespace while any path still has the namespace of an earlier grant, because both have one NGUID. It
// tries again only at its next scan. A scan reads the descriptors of a namespace and then Identify Namespace, which it
// repeats once it has accepted the namespace. Only availability depends on this.
#pragma once

#include <map>

#include "catalog/catalog.h"

namespace vdarray::nvme {

class RejectedNamespaceTracker {
public:
    // For a namespace whose id is not that of its volume.
    void add_namespace(NamespaceId id) { stages_[id] = Stage::kUnscanned; }
    void remove_namespace(NamespaceId id) { stages_.erase(id); }

    void record_descriptor_read(NamespaceId id) {
        if (const auto entry = stages_.find(id); entry != stages_.end()) entry->second = Stage::kScanStarted;
    }
    // Returns true if the namespace is rejected unless another such read follows.
    bool record_namespace_read(NamespaceId id) {
        const auto entry = stages_.find(id);
        if (entry == stages_.end() || entry->second == Stage::kUnscanned) return false;
        if (std::exchange(entry->second, Stage::kIdentified) == Stage::kScanStarted) return true;
        stages_.erase(entry);
        return false;
    }
    std::vector<NamespaceId> list_rejected_namespaces() const {
        std::vector<NamespaceId> ids;
        for (const auto& [id, stage] : stages_) {
            if (stage == Stage::kIdentified) ids.push_back(id);
        }
        return ids;
    }

private:
    enum class Stage : uint8_t { kUnscanned, kScanStarted, kIdentified };

    std::map<NamespaceId, Stage> stages_;
};

}  // namespace vdarray::nvme
