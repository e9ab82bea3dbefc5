// Describes the attachments of clients in few events: one for several exports, and none for a quick reconnection.
#pragma once

#include <map>
#include <set>

#include "catalog/catalog.h"
#include "controller/host_path.h"

namespace vdarray {

class AttachmentReporter {
public:
    void add_attachment(const NewAttachment& attachment) { new_attachments_.insert(attachment); }
    // Covers those added since the last call, unless the same one was reported within kEventUpdatePeriodMs.
    std::vector<std::string> take_descriptions(const Catalog& catalog, uint64_t time_ms);

private:
    std::set<NewAttachment> new_attachments_;
    std::map<NewAttachment, uint64_t> report_times_ms_;
};

}  // namespace vdarray
