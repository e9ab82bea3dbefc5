#include "admin/events/attachment_reporter.h"

#include <fmt/format.h>

#include "catalog/event_log_edits.h"
#include "catalog/volume_edits.h"

namespace vdarray {
namespace {

// With one more name, a description is still within the limit of EventRecorder::record_event.
constexpr size_t kMaxExtensibleSize = 256;

// The export can have been deleted since.
std::string get_export_name(const Catalog& catalog, const NewAttachment& attachment) {
    const Volume* volume = find_volume_entry(catalog, attachment.volume);
    std::string name = volume != nullptr ? volume->name : fmt::format("(id {})", attachment.volume);
    if (attachment.dataset.is_head() || (volume != nullptr && volume->is_snapshot())) return name;
    const std::vector<Snapshot>& snapshots = catalog.snapshots.get_entries();
    const auto snapshot = std::ranges::find(snapshots, attachment.dataset.generation, &Snapshot::generation);
    return name + '@' +
           (snapshot != snapshots.end() ? snapshot->name : fmt::format("(id {})", attachment.dataset.generation));
}

std::string describe_client(const Catalog& catalog, const NewAttachment& attachment) {
    std::string_view name = catalog.resolve_host_access({attachment.address, attachment.nqn}).host_name;
    if (name.empty()) name = attachment.nqn;
    return name.empty() ? attachment.address : fmt::format("{} at {}", name, attachment.address);
}

}  // namespace

std::vector<std::string> AttachmentReporter::take_descriptions(const Catalog& catalog, uint64_t time_ms) {
    std::erase_if(report_times_ms_,
                  [time_ms](const auto& entry) { return time_ms - entry.second > kEventUpdatePeriodMs; });
    std::vector<std::string> descriptions;
    std::string last_nbd_address;
    for (const NewAttachment& attachment : std::exchange(new_attachments_, {})) {
        if (!report_times_ms_.emplace(attachment, time_ms).second) continue;
        if (!attachment.nqn.empty()) {
            descriptions.push_back(describe_client(catalog, attachment) + " has connected over NVMe/TCP");
        } else if (attachment.address == last_nbd_address && descriptions.back().size() <= kMaxExtensibleSize) {
            descriptions.back() += ' ' + get_export_name(catalog, attachment);
        } else {
            descriptions.push_back(describe_client(catalog, attachment) +
                                   " has opened over NBD: " + get_export_name(catalog, attachment));
            last_nbd_address = attachment.address;
        }
    }
    return descriptions;
}

}  // namespace vdarray
